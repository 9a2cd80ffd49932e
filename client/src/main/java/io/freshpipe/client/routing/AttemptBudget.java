package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static io.freshpipe.client.routing.Scheduler.SECOND;

/**
 * Limits all requests beyond a key's first: hedges, repeats after a stale answer or a failure, and
 * further requests for clocks. They cannot then multiply the load on an overloaded cluster.
 *
 * <p>Each such request adds to a debt. Reads pay it off slowly, and a request that wins pays back
 * its own cost, or twice that if it shows spare capacity. So extra requests are unlimited while
 * half of them win, as in a failover, and fall to 5% of the reads while none does.
 *
 * <p>A request may raise the debt only to a <i>share</i> of the limit that depends on its use.
 * Those of little use therefore never take what a failover needs. See journal/attempt-budget.md.
 */
final class AttemptBudget {
  /** The share for a request that only lowers the bound of a fresh answer. */
  static final double OPTIONAL_SHARE = 0.25;

  /** The share for a hedge of a read that is not yet overdue. */
  static final double EARLY_SHARE = 0.4;

  /** The share for a request to a replica that has just failed to give a fresh answer. */
  static final double RETRY_SHARE = 0.5;

  /** The share for a read that has just become overdue, or whose first replica has failed. */
  static final double OVERDUE_SHARE = 0.7;

  /** The share for a request that is always sent. */
  static final double UNLIMITED_SHARE = Double.POSITIVE_INFINITY;

  /** An overdue read's share rises to 1 over this time, so the oldest reads get the last hedges. */
  static final long RAMP_NANOS = 15 * MILLISECOND;

  private static final double CREDIT_PER_READ = 0.05;
  private static final double CREDIT_PER_SECOND = 5;
  private static final double MIN_LIMIT = 96;

  /** A client that has started no read for this long adds little load, and recovers faster. */
  private static final long IDLE_NANOS = 100 * MILLISECOND;

  private static final double CREDIT_PER_IDLE_SECOND = 100;

  /** The limit grows by this much for each read of about the last second. */
  private static final double LIMIT_PER_READ = 0.25;

  private double recentReadCount;
  // A new client has credit, since it hedges too early until it knows the round trips.
  private double debtShare = -0.5;
  private long updatedAt;
  private long lastReadAt;

  /** Returns the share for a read that has been overdue for {@code overdueNanos}. */
  static double computeOverdueShare(long overdueNanos) {
    double progress = Math.max(0, Math.min(1, (double) overdueNanos / RAMP_NANOS));
    return OVERDUE_SHARE + (1 - OVERDUE_SHARE) * progress;
  }

  /** Records a key's first request. */
  void recordRead(long now) {
    advanceTime(now);
    lastReadAt = now;
    recentReadCount++;
    addCredit(CREDIT_PER_READ);
  }

  /** Records an extra request that gave its read the result. */
  void recordWin(boolean showsSpareCapacity) {
    addCredit(showsSpareCapacity ? 2 : 1);
  }

  /** Adds one request to the debt, unless that would exceed {@code maxShare} of the limit. */
  boolean tryAcquire(double maxShare, long now) {
    advanceTime(now);
    double newShare = debtShare + 1 / getLimit();
    if (newShare > maxShare) {
      return false;
    }
    if (maxShare != UNLIMITED_SHARE) {
      debtShare = newShare;
    }
    return true;
  }

  private void advanceTime(long now) {
    double elapsedSeconds = (double) Math.max(0, now - updatedAt) / SECOND;
    double idleSeconds =
        (double) Math.max(0, now - Math.max(updatedAt, lastReadAt + IDLE_NANOS)) / SECOND;
    updatedAt = Math.max(updatedAt, now);
    recentReadCount /= 1 + elapsedSeconds;
    addCredit(elapsedSeconds * CREDIT_PER_SECOND + idleSeconds * CREDIT_PER_IDLE_SECOND);
  }

  private void addCredit(double requestCount) {
    debtShare = Math.max(Math.min(0, debtShare), debtShare - requestCount / getLimit());
  }

  private double getLimit() {
    return MIN_LIMIT + LIMIT_PER_READ * recentReadCount;
  }
}
