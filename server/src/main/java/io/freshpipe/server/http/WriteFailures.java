package io.freshpipe.server.http;

import io.freshpipe.core.control.BlockedProducer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Tells a blocked HTTP producer from one whose short timeouts expire now and then. Thread-safe. */
final class WriteFailures {
  private final NodeGateway node;
  private final Map<Producer, Period> periods = new ConcurrentHashMap<>();

  private record Producer(String stream, String source) {}

  /** Consecutive failures, with no acknowledged request between them. */
  private record Period(long startNanos, long endNanos) {}

  WriteFailures(NodeGateway node) {
    this.node = node;
  }

  void recordSuccess(String stream, String source) {
    periods.remove(new Producer(stream, source));
  }

  /** Records a request that has failed, after waiting from {@code startNanos}. */
  void recordFailure(String stream, String source, long startNanos, long nowNanos, String reason) {
    Period period =
        periods.merge(
            new Producer(stream, source),
            new Period(startNanos, nowNanos),
            (earlier, later) ->
                nowNanos - earlier.endNanos() > BlockedProducer.RETENTION_NANOS
                    ? later
                    : new Period(Math.min(earlier.startNanos(), startNanos), nowNanos));
    long blockedNanos = nowNanos - period.startNanos();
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
}
