package io.freshpipe.core.node;

import io.freshpipe.core.admission.PermitBucket;
import java.util.concurrent.TimeUnit;

/** Limits the share of the event loop that large answers take, since one cannot be interrupted. */
final class LargeAnswerBudget {
  /** An answer up to this size never waits for the budget. */
  static final int SMALL_ANSWER_BYTES = 64 << 10;

  private static final double LOOP_SHARE = 0.25;

  /** The cost of framing, encrypting and sending, which happen after the measurement. */
  private static final long SEND_NANOS_PER_BYTE = 2;

  private final PermitBucket bucket = new PermitBucket(TimeUnit.MILLISECONDS.toNanos(250));

  LargeAnswerBudget(long nowNanos) {
    bucket.setRate(LOOP_SHARE * TimeUnit.SECONDS.toNanos(1), nowNanos);
  }

  boolean hasPermit(long nowNanos) {
    return bucket.computeWaitNanos(nowNanos) == 0;
  }

  void chargeAnswer(long elapsedNanos, int byteCount) {
    bucket.charge((double) (elapsedNanos + SEND_NANOS_PER_BYTE * byteCount));
  }
}
