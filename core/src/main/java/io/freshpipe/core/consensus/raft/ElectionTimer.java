package io.freshpipe.core.consensus.raft;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** The deadline of a replica's next campaign. */
final class ElectionTimer {
  static final long ELECTION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long STAGGER_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
  private static final long CAMPAIGN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_BACKOFF_SHIFT = 5;

  private final RaftHost host;
  private long deadlineNanos;
  private boolean isStaggerPending;
  private int failedElectionCount;

  ElectionTimer(RaftHost host) {
    this.host = host;
  }

  /** Staggering avoids split votes, and lets the preferred and eligible replicas win. */
  boolean isExpired(long nowNanos, IntSupplier staggerCount) {
    if (isStaggerPending && nowNanos >= deadlineNanos) {
      isStaggerPending = false;
      deadlineNanos +=
          staggerCount.getAsInt() * STAGGER_NANOS + host.getRandom().nextLong(STAGGER_NANOS / 2);
    }
    return nowNanos >= deadlineNanos;
  }

  void startElectionTimeout(long startNanos) {
    deadlineNanos = startNanos + ELECTION_TIMEOUT_NANOS;
    isStaggerPending = true;
  }

  /** Leaves only the stagger after {@code endNanos}. */
  void endElectionTimeout(long endNanos) {
    deadlineNanos = Math.min(deadlineNanos, endNanos);
  }

  /** Allows for a peer's sync of a vote. A peer whose disk is far slower is not awaited. */
  void extendBySyncTime() {
    deadlineNanos +=
        WalLatency.computeTimeoutExtensionNanos(
            host.getWal().getLatency().computePeakNanos(host.getNowNanos()));
  }

  void startCampaignTimeout() {
    isStaggerPending = false;
    long timeoutNanos = CAMPAIGN_TIMEOUT_NANOS << Math.min(failedElectionCount, MAX_BACKOFF_SHIFT);
    deadlineNanos =
        host.getNowNanos()
            + host.getHeartbeats().computeTimeoutExtensionNanos()
            + timeoutNanos
            + host.getRandom().nextLong(timeoutNanos);
  }

  /** Doubles the campaign timeout, so that a slow disk or network cannot fail every election. */
  void increaseBackoff() {
    failedElectionCount++;
  }

  void resetBackoff() {
    failedElectionCount = 0;
  }
}
