package io.freshpipe.server.topic;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a node also reads the part after its own: when only that part's claims have stopped,
 * as they do if its node leads but cannot reach Kafka. A standby's own claims hide whether the
 * other reader has recovered, so it ends after a lease. Its reader then runs on without claims, and
 * resumes them after a short silence. A part makes no claim before its initial load has ended, so
 * there its stored positions show whether it is read, and the standby stays until the first claim.
 */
final class TopicReaderFailover {
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A reader stores its positions once a second, and may first have to connect. */
  private static final long LOAD_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Several probe intervals, so a working reader claims within it. */
  private static final long RESUME_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private boolean hasHadLease;
  private long lastOwnClaim;
  private long lastNextOffsetSum;
  private long lastNextClaim;
  private long ownClaimNanos;
  private long silenceStartNanos;
  private long leaseEndNanos;

  TopicReaderFailover(long nowNanos) {
    ownClaimNanos = nowNanos;
    silenceStartNanos = nowNanos;
    leaseEndNanos = nowNanos;
  }

  /** Returns whether the standby runs, or may soon run again after its lease. */
  boolean hasRecentLease(long nowNanos) {
    return hasHadLease && nowNanos - leaseEndNanos < LEASE_NANOS;
  }

  /**
   * Takes each part's newest claim, which is 0 during its initial load, and returns whether the
   * standby runs.
   *
   * @param nextOffsetSum the sum of the next part's stored offsets; used only before its first
   *     claim
   */
  boolean updateClaims(long ownClaim, long nextClaim, long nextOffsetSum, long nowNanos) {
    boolean isOwnPartSilent = nowNanos - ownClaimNanos > SILENCE_NANOS / 2;
    boolean isLoading = nextClaim == 0;
    if (isLoading && leaseEndNanos - nowNanos > 0) {
      leaseEndNanos = nowNanos + LEASE_NANOS;
    } else if (nextClaim != lastNextClaim
        || (isLoading && nextOffsetSum != lastNextOffsetSum)
        || isOwnPartSilent) {
      silenceStartNanos = nowNanos;
    } else if (nowNanos - silenceStartNanos > selectSilenceNanos(isLoading, nowNanos)) {
      leaseEndNanos = nowNanos + LEASE_NANOS;
    }
    hasHadLease |= leaseEndNanos - nowNanos > 0;
    ownClaimNanos = ownClaim == lastOwnClaim ? ownClaimNanos : nowNanos;
    lastOwnClaim = ownClaim;
    lastNextClaim = nextClaim;
    lastNextOffsetSum = nextOffsetSum;
    return leaseEndNanos - nowNanos > 0;
  }

  private long selectSilenceNanos(boolean isLoading, long nowNanos) {
    if (isLoading) {
      return LOAD_SILENCE_NANOS;
    }
    long sinceLeaseNanos = nowNanos - leaseEndNanos;
    return hasHadLease && sinceLeaseNanos >= 0 && sinceLeaseNanos < 2 * SILENCE_NANOS
        ? RESUME_SILENCE_NANOS
        : SILENCE_NANOS;
  }
}
