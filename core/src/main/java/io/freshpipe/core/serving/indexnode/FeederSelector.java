package io.freshpipe.core.serving.indexnode;

import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the replica that feeds one index copy. It prefers the leader, which learns of commits
 * first, and which then builds one base for both copies. It moves to the next replica when the
 * proof instant stops advancing, or when the feeder's disk prevents a base that the copy needs.
 */
final class FeederSelector {
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MIN_RETURN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_RETURN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(60);

  private List<Integer> replicaIds;
  private int feederId;
  private int leaderId = NodeAddress.NO_NODE;
  private int timeoutCount;
  private long stalledNanos;
  private long connectedNanos;
  private long returnDelayNanos = MIN_RETURN_DELAY_NANOS;
  private boolean isBaseBlocked;
  private boolean isReturnPostponed;

  FeederSelector(List<Integer> replicaIds) {
    this.replicaIds = replicaIds;
    feederId = replicaIds.getFirst();
  }

  int getFeederId() {
    return feederId;
  }

  /** Returns the leader that the feeder last named. */
  int getLeaderId() {
    return leaderId;
  }

  void setReplicaIds(List<Integer> replicaIds) {
    this.replicaIds = replicaIds;
  }

  /** Records a batch with a newer proof instant. */
  void recordProgress(int feederLeaderId) {
    leaderId = feederLeaderId;
    stalledNanos = 0;
    timeoutCount = 0;
  }

  /** Records that the feeder cannot write a base. */
  void recordBlockedBase() {
    isBaseBlocked = true;
    isReturnPostponed |= feederId == leaderId;
  }

  /** Records that the copy needs no base, so that any replica can feed it. */
  void recordLoadsFinished() {
    isBaseBlocked = false;
    isReturnPostponed = false;
  }

  /**
   * Returns whether the copy must subscribe to another replica.
   *
   * @param listenedNanos the time since the previous call during which this node could receive
   */
  boolean selectFeeder(long listenedNanos) {
    stalledNanos += listenedNanos;
    connectedNanos += listenedNanos;
    if (stalledNanos > computeTimeoutNanos() || !replicaIds.contains(feederId)) {
      timeoutCount++;
      // A leader that this node cannot reach costs a timeout at each return, so returns back off.
      returnDelayNanos =
          feederId == leaderId && connectedNanos < MIN_RETURN_DELAY_NANOS
              ? Math.min(MAX_RETURN_DELAY_NANOS, 4 * returnDelayNanos)
              : MIN_RETURN_DELAY_NANOS;
      switchFeeder(findNextReplicaId());
      return true;
    }
    // The delay limits the rate of subscriptions while no replica can write a base.
    if (isBaseBlocked && connectedNanos > MIN_RETURN_DELAY_NANOS) {
      switchFeeder(findNextReplicaId());
      return true;
    }
    if (feederId != leaderId
        && !isReturnPostponed
        && timeoutCount == 0
        && connectedNanos > returnDelayNanos
        && replicaIds.contains(leaderId)) {
      switchFeeder(leaderId);
      return true;
    }
    return false;
  }

  /** Doubles after each round over the replicas, so that a slow network still gets through. */
  private long computeTimeoutNanos() {
    int roundCount = Math.min(Byte.SIZE, timeoutCount / replicaIds.size());
    return Math.min(MAX_TIMEOUT_NANOS, MIN_TIMEOUT_NANOS << roundCount);
  }

  private int findNextReplicaId() {
    return replicaIds.get((replicaIds.indexOf(feederId) + 1) % replicaIds.size());
  }

  private void switchFeeder(int nodeId) {
    feederId = nodeId;
    isBaseBlocked = false;
    stalledNanos = 0;
    connectedNanos = 0;
  }
}
