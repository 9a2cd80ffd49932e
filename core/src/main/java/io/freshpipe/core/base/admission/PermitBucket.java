package io.freshpipe.core.base.admission;

import java.util.concurrent.TimeUnit;

/** A token bucket whose holder pays after the work, so that it can be in debt. Not thread-safe. */
public final class PermitBucket {
  private long burstNanos;
  private double ratePerNano;
  private double balance;
  private long refilledNanos;

  /** Creates an empty bucket that saves up at most {@code burstNanos} of its rate. */
  public PermitBucket(long burstNanos) {
    this.burstNanos = burstNanos;
  }

  public void setBurstNanos(long burstNanos) {
    this.burstNanos = burstNanos;
  }

  public void setRate(double unitsPerSecond, long nowNanos) {
    refill(nowNanos);
    ratePerNano = unitsPerSecond / TimeUnit.SECONDS.toNanos(1);
  }

  public void charge(double units) {
    balance -= units;
  }

  /** Charges the balance as of {@code nowNanos}, for a holder that seldom reads it. */
  public void chargeAt(double units, long nowNanos) {
    refill(nowNanos);
    charge(units);
  }

  /** Charges for work that has just ended, and cancels the debt beyond {@code maxDebt} units. */
  void chargeCapped(double units, double maxDebt, long nowNanos) {
    // What accrued during the work pays for it, even beyond the burst.
    charge(units);
    refill(nowNanos);
    balance = Math.max(balance, -maxDebt);
  }

  /** Returns 0 if work may start, else how long to wait; {@link Long#MAX_VALUE} at rate 0. */
  public long computeWaitNanos(long nowNanos) {
    refill(nowNanos);
    if (ratePerNano == 0) {
      return Long.MAX_VALUE;
    }
    return balance >= 0 ? 0 : (long) Math.ceil(-balance / ratePerNano);
  }

  public double computeBalance(long nowNanos) {
    refill(nowNanos);
    return balance;
  }

  private void refill(long nowNanos) {
    if (nowNanos > refilledNanos) {
      balance =
          Math.min(burstNanos * ratePerNano, balance + (nowNanos - refilledNanos) * ratePerNano);
      refilledNanos = nowNanos;
    }
  }
}
