package io.freshpipe.bench.run;

import io.freshpipe.bench.check.Answer;
import io.freshpipe.bench.check.TrackedWrite;
import io.freshpipe.bench.oracle.ViewOracle;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One key's read, as the checker needs it. */
record ReadRequest(
    int clientIndex,
    ViewModel view,
    int keyIndex,
    long sentNanos,
    boolean latest,
    @Nullable TrackedWrite written) {
  ReadRequest(int clientIndex, ViewModel view, int keyIndex, long sentNanos, boolean latest) {
    this(clientIndex, view, keyIndex, sentNanos, latest, null);
  }

  /**
   * Returns whether {@code result} must have every event that was acknowledged before {@code
   * nanos}.
   */
  boolean coversInstant(ReadResult result, long nanos) {
    return result.status() != ReadStatus.REFUSED
        && toAnswer(result, sentNanos).computeCoveredNanos() >= nanos;
  }

  ReadRequest withSessionConsistency() {
    return new ReadRequest(clientIndex, view, keyIndex, sentNanos, false, written);
  }

  KeyRead toKeyRead(int version) {
    return new KeyRead(view.name(), version, view.keySpace().formatKey(keyIndex));
  }

  /** Converts a result that is not REFUSED. */
  Answer toAnswer(ReadResult result, long receivedNanos) {
    return new Answer(
        clientIndex,
        view,
        result.version(),
        keyIndex,
        sentNanos,
        receivedNanos,
        latest,
        result.status() == ReadStatus.FRESH,
        result.stalenessBoundMillis().orElseThrow(),
        result.offset(),
        result.evaluatedAt(),
        () ->
            addIncompleteNames(
                result.features().getValues(), result.features().getIncompleteFeatures()),
        written);
  }

  static Map<String, @Nullable Object> addIncompleteNames(
      Map<String, @Nullable Object> values, List<String> names) {
    if (names.isEmpty()) {
      return values;
    }
    Map<String, @Nullable Object> marked = new HashMap<>(values);
    marked.put(ViewOracle.INCOMPLETE_FEATURES, names);
    return marked;
  }
}
