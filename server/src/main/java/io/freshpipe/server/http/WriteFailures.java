package io.freshpipe.server.http;

import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.server.gateway.DataGateway;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells a blocked HTTP producer from one whose short timeouts expire now and then. Thread-safe. */
final class WriteFailures {
  private static final int MAX_RESENT_BODY_COUNT = 1024;

  private final DataGateway node;
  private final Map<Producer, Period> periods = new ConcurrentHashMap<>();

  /**
   * Producers without a source share a key whose {@code bodyHash} is null. Each also has the key of
   * the body that it resends, which the others' successes do not remove.
   */
  private record Producer(String stream, String source, @Nullable Long bodyHash) {}

  /** Consecutive failures, with no acknowledged request between them. */
  private record Period(long startNanos, long endNanos, boolean isRepeated) {}

  WriteFailures(DataGateway node) {
    this.node = node;
  }

  void recordSuccess(String stream, String source, byte[] body, long nowNanos) {
    if (periods.isEmpty()) {
      return;
    }
    boolean hasFailed = periods.remove(new Producer(stream, source, null)) != null;
    hasFailed |= periods.remove(new Producer(stream, source, computeHash(body))) != null;
    removeEndedPeriods(nowNanos);
    if (hasFailed && !hasBlockedResender(stream, source)) {
      node.recordResumedProducer(BlockedProducer.Protocol.HTTP, source, stream);
    }
  }

  private boolean hasBlockedResender(String stream, String source) {
    return periods.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getValue().isRepeated()
                    && entry.getKey().stream().equals(stream)
                    && entry.getKey().source().equals(source));
  }

  /** Records a request that has failed, after waiting from {@code startNanos}. */
  void recordFailure(
      String stream, String source, byte[] body, long startNanos, long nowNanos, String reason) {
    removeEndedPeriods(nowNanos);
    Period failure = new Period(startNanos, nowNanos, false);
    long blockedNanos = extendPeriod(new Producer(stream, source, null), failure);
    if (source.isEmpty()) {
      Producer resender = new Producer(stream, source, computeHash(body));
      if (periods.size() < MAX_RESENT_BODY_COUNT || periods.containsKey(resender)) {
        blockedNanos = Math.max(blockedNanos, extendPeriod(resender, failure));
      }
    }
    if (blockedNanos >= BlockedProducer.MIN_BLOCKED_NANOS) {
      node.recordBlockedProducer(
          new BlockedProducer(
              BlockedProducer.Protocol.HTTP,
              source,
              stream,
              TimeUnit.NANOSECONDS.toMillis(blockedNanos),
              reason));
    }
  }

  /** Returns the length of the producer's period. */
  private long extendPeriod(Producer producer, Period failure) {
    Period period =
        periods.merge(
            producer,
            failure,
            (earlier, later) ->
                new Period(
                    Math.min(earlier.startNanos(), later.startNanos()), later.endNanos(), true));
    return period.endNanos() - period.startNanos();
  }

  private void removeEndedPeriods(long nowNanos) {
    periods
        .values()
        .removeIf(period -> nowNanos - period.endNanos() > BlockedProducer.RETENTION_NANOS);
  }

  private static long computeHash(byte[] body) {
    return Hashing.komihash5_0().hashBytesToLong(body);
  }
}
