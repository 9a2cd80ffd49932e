package io.freshpipe.core.node;

import io.freshpipe.core.admission.PermitBucket;
import java.util.concurrent.TimeUnit;

/** Limits the share of the event loop that large answers take, since one cannot be interrupted. */
final class LargeAnswerBudget {
  /** An answer up to this size never waits for the budget. */
  static final int SMALL_ANSWER_BYTES = 64 << 10;

  private static final int BYTES_PER_SECOND = 128 << 20;

  private final PermitBucket bucket = new PermitBucket(TimeUnit.MILLISECONDS.toNanos(250));

  LargeAnswerBudget(long nowNanos) {
    bucket.setRate(BYTES_PER_SECOND, nowNanos);
  }

  boolean hasPermit(long nowNanos) {
    return bucket.computeWaitNanos(nowNanos) == 0;
  }

  void chargeAnswer(int byteCount) {
    bucket.charge(byteCount);
  }
}
