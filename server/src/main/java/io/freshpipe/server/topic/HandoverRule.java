package io.freshpipe.server.topic;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a reader stops after its assignment has ended. Its own claims hide whether its
 * successor has caught up, so it suspends them at intervals, and stops once another reader claims.
 */
final class HandoverRule {
  private static final long REPORTING_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Several probe intervals, and well within the staleness budget. */
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** No reader claims while Kafka is down, and a standby replaces a successor that stays silent. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  enum Action {
    CONTINUE,
    SUSPEND_CLAIMS,
    RESUME_CLAIMS,
    STOP
  }

  private final long assignedNanos;
  private long phaseStartNanos;
  private long silenceStartMillis;
  private boolean isSilent;

  /** {@code assignedNanos} is when the reader last had its assignment. */
  HandoverRule(long assignedNanos) {
    this.assignedNanos = assignedNanos;
    phaseStartNanos = assignedNanos;
  }

  /**
   * @param claimedMillis the cluster time of the part's newest claim, or 0 if no claim is expected
   */
  Action selectAction(long claimedMillis, long clusterMillis, long nowNanos) {
    if (isSilent && claimedMillis > silenceStartMillis) {
      return Action.STOP;
    } else if (nowNanos - phaseStartNanos <= (isSilent ? SILENCE_NANOS : REPORTING_NANOS)) {
      return Action.CONTINUE;
    } else if (claimedMillis == 0 || nowNanos - assignedNanos > TIMEOUT_NANOS) {
      return Action.STOP;
    }
    isSilent = !isSilent;
    phaseStartNanos = nowNanos;
    silenceStartMillis = clusterMillis;
    return isSilent ? Action.SUSPEND_CLAIMS : Action.RESUME_CLAIMS;
  }
}
