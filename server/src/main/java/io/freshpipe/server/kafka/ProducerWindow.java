package io.freshpipe.server.kafka;

import java.util.concurrent.TimeUnit;

/**
 * Detects a producer whose rate only the latency limits. Kafka's Java producer keeps five requests
 * in flight, each with one batch of 16 KiB by default. While those are full, they form one write,
 * which waits for no round of a paced node. See journal/kafka-protocol.md.
 */
final class ProducerWindow {
  private static final int MAX_IN_FLIGHT_REQUESTS = 5;

  /** A full batch has over half of its size. */
  private static final int MIN_FULL_BYTES = MAX_IN_FLIGHT_REQUESTS * (8 << 10);

  /** A larger window saturates the connection's loop even at the paced latency. */
  private static final int MAX_LIMITING_BYTES = 1 << 20;

  private static final long REFILL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private boolean isLimiting;
  private long refillDeadlineNanos;

  /** Takes the size of the connection's unanswered requests, just before it answers some. */
  void recordUnansweredRequests(int requestCount, int byteCount, long nowNanos) {
    isLimiting =
        requestCount == MAX_IN_FLIGHT_REQUESTS
            && byteCount >= MIN_FULL_BYTES
            && byteCount <= MAX_LIMITING_BYTES;
    refillDeadlineNanos = nowNanos + REFILL_TIMEOUT_NANOS;
  }

  boolean isLimiting() {
    return isLimiting;
  }

  /** Returns how long {@code requestCount} requests should wait for the rest of the window. */
  long computeRefillWaitNanos(int requestCount, long nowNanos) {
    return isLimiting && requestCount < MAX_IN_FLIGHT_REQUESTS
        ? Math.max(0, refillDeadlineNanos - nowNanos)
        : 0;
  }
}
