package io.freshpipe.core.partition;

/**
 * One partition's share of the node's memory for recent ids.
 *
 * <p>A write passes if the node's {@link RecentIdPacer} has an allowance for it, or else on the
 * partition's guaranteed rate. Only small writes wait for that rate, in order of arrival. A client
 * has one write in flight and halves one that is refused, so producers take turns, whatever their
 * batch sizes.
 */
final class LiveAdmission {
  private static final double BURST_SECONDS = 1;
  private static final double MAX_TURN_SECONDS = 0.1;

  /** Clients halve their batches down to 1 KiB, which holds fewer records than this. */
  private static final int MIN_TURN_RECORDS = 100;

  private final ResourceLimits limits;
  private double allowedCount;
  private long refilledNanos;

  enum Outcome {
    ADMIT,
    WAIT,
    TOO_LARGE
  }

  LiveAdmission(ResourceLimits limits, long nowNanos) {
    this.limits = limits;
    refilledNanos = nowNanos;
  }

  /** Checks the oldest waiting write, and charges it if it is admitted. */
  Outcome checkWrite(PendingWrite write, long nowNanos) {
    if (limits.getIdPacer().tryReserveIds(write.recordCount, nowNanos)) {
      return Outcome.ADMIT;
    }
    double rate = limits.getGuaranteedRecordRate();
    if (write.recordCount > Math.max(MIN_TURN_RECORDS, rate * MAX_TURN_SECONDS)) {
      return Outcome.TOO_LARGE;
    }
    allowedCount =
        Math.min(rate * BURST_SECONDS, allowedCount + rate * (nowNanos - refilledNanos) / 1e9);
    refilledNanos = nowNanos;
    if (allowedCount <= 0) {
      return Outcome.WAIT;
    }
    allowedCount -= write.recordCount;
    return Outcome.ADMIT;
  }
}
