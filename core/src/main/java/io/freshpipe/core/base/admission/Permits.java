package io.freshpipe.core.base.admission;

import java.util.concurrent.TimeUnit;

/** Enforces an {@link Allowance}. Work pays after it has run. Not thread-safe. */
final class Permits {
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  // One long slice must not stop its class for longer.
  private static final double MAX_DEBT_NANOS = 20e6;
  private static final double MAX_DEBT_BYTES = 4 << 20;

  private final PermitBucket time = new PermitBucket(BURST_NANOS);
  private final PermitBucket bytes = new PermitBucket(BURST_NANOS);

  /** Returns 0 if work may start under {@code allowance}, else how long to wait. */
  long computeWaitNanos(Allowance allowance, long nowNanos) {
    time.setRate(allowance.workers() * 1e9, nowNanos);
    bytes.setRate(allowance.bytesPerSecond(), nowNanos);
    return Math.max(time.computeWaitNanos(nowNanos), bytes.computeWaitNanos(nowNanos));
  }

  /** Charges without a limit on the debt of time, for work that no thread priority restrains. */
  void chargeFullUsage(long elapsedNanos, long byteCount, long nowNanos) {
    time.charge((double) elapsedNanos);
    bytes.chargeCapped((double) byteCount, MAX_DEBT_BYTES, nowNanos);
  }

  void chargeUsage(long elapsedNanos, long byteCount, long nowNanos) {
    time.chargeCapped((double) elapsedNanos, MAX_DEBT_NANOS, nowNanos);
    bytes.chargeCapped((double) byteCount, MAX_DEBT_BYTES, nowNanos);
  }
}
