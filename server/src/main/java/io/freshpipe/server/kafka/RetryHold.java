package io.freshpipe.server.kafka;

/**
 * The time for which a source's watermark waits for the retries of KafkaJS. That client retries
 * each {@code send()} on a timer of its own, and meanwhile gives its sequence numbers to later
 * ones.
 *
 * <p>By default the first delay is at most 360 ms, and each further one at most 2.4 times the
 * previous one, up to 30 s. A delay is thus at most 360 ms plus 1.4 times the earlier delays' sum.
 */
final class RetryHold {
  private static final long MIN_MILLIS = 500;
  private static final long MAX_MILLIS = 31_000;

  private RetryHold() {}

  /** {@code watermark} is the source's, or 0. No retried event was first sent before it. */
  static long computeEndMillis(long watermark, long nowMillis) {
    long outageMillis = Math.abs(nowMillis - watermark);
    return nowMillis + Math.min(MAX_MILLIS, MIN_MILLIS + outageMillis * 3 / 2);
  }
}
