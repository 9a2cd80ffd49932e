package io.freshpipe.server.topic;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a node also reads the part after its own: when only that part's claims have stopped,
 * as they do if its node leads but cannot reach Kafka. A standby's own claims hide whether the
 * other reader has recovered, so it ends after a lease, and starts again within the budget if need
 * be.
 */
final class StandbyRule {
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long lastOwnClaim;
  private long lastNextClaim;
  private long ownClaimNanos;
  private long silenceStartNanos;
  private long leaseEndNanos;

  StandbyRule(long nowNanos) {
    ownClaimNanos = nowNanos;
    silenceStartNanos = nowNanos;
    leaseEndNanos = nowNanos;
  }

  /**
   * Takes each part's newest claim, which is 0 during its initial load, and returns whether the
   * standby runs.
   */
  boolean updateClaims(long ownClaim, long nextClaim, long nowNanos) {
    boolean isOwnPartSilent = nowNanos - ownClaimNanos > SILENCE_NANOS / 2;
    if (nextClaim == 0 || nextClaim != lastNextClaim || isOwnPartSilent) {
      silenceStartNanos = nowNanos;
    } else if (nowNanos - silenceStartNanos > SILENCE_NANOS) {
      leaseEndNanos = nowNanos + LEASE_NANOS;
    }
    ownClaimNanos = ownClaim == lastOwnClaim ? ownClaimNanos : nowNanos;
    lastOwnClaim = ownClaim;
    lastNextClaim = nextClaim;
    return leaseEndNanos - nowNanos > 0;
  }
}
