package io.freshpipe.core.raft;

import java.util.concurrent.TimeUnit;

/** The deadline of a replica's next campaign. */
final class ElectionTimer {
  private static final long ELECTION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long STAGGER_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
  private static final long CAMPAIGN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_BACKOFF_SHIFT = 5;

  private final RaftHost host;
  private long deadlineNanos;
  private int failedElectionCount;

  ElectionTimer(RaftHost host) {
    this.host = host;
  }

  boolean isExpired(long nowNanos) {
    return nowNanos >= deadlineNanos;
  }

  /** Staggering avoids split votes, and lets the preferred and fit replicas win. */
  void startElectionTimeout(int staggerCount) {
    deadlineNanos =
        host.getNowNanos()
            + ELECTION_TIMEOUT_NANOS
            + staggerCount * STAGGER_NANOS
            + host.getRandom().nextLong(STAGGER_NANOS / 2);
  }

  void startCampaignTimeout() {
    long timeoutNanos = CAMPAIGN_TIMEOUT_NANOS << Math.min(failedElectionCount, MAX_BACKOFF_SHIFT);
    deadlineNanos = host.getNowNanos() + timeoutNanos + host.getRandom().nextLong(timeoutNanos);
  }

  /** Doubles the campaign timeout, so that a slow disk or network cannot fail every election. */
  void increaseBackoff() {
    failedElectionCount++;
  }

  void resetBackoff() {
    failedElectionCount = 0;
  }
}
