package io.freshpipe.bench.check;

import io.freshpipe.bench.workload.ViewModel;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A FRESH or STALE result for one key.
 *
 * @param clientIndex identifies the session
 * @param sentNanos no later than the send of the request
 * @param receivedNanos no earlier than the delivery of the result
 * @param latest whether the read had {@code latest} consistency
 * @param features called only if the values are checked
 * @param written the event of a decision with {@code write}
 */
public record Answer(
    int clientIndex,
    ViewModel view,
    int version,
    int keyIndex,
    long sentNanos,
    long receivedNanos,
    boolean latest,
    boolean fresh,
    long boundMillis,
    long offset,
    long evaluatedAt,
    Supplier<Map<String, @Nullable Object>> features,
    @Nullable TrackedWrite written) {
  /** The freshness budget of every read. */
  public static final long BUDGET_MILLIS = 2000;

  /** Returns the time before which every acknowledged event must be in the answer. */
  public long computeCoveredNanos() {
    return latest ? sentNanos : sentNanos - TimeUnit.MILLISECONDS.toNanos(boundMillis);
  }

  String describe() {
    return "%s version %d, key %s, client %d, sent at %.3f s, offset %d, bound %d ms, evaluated_at %d"
        .formatted(
            view.name(),
            version,
            view.keySpace().formatKey(keyIndex),
            clientIndex,
            sentNanos / 1e9,
            offset,
            boundMillis,
            evaluatedAt);
  }
}
