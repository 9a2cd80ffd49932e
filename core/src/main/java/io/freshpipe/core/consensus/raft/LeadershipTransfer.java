package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.consensus.raft.RaftMessage.TimeoutNow;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's transfer of its role: it stops proposing, and tells a successor that has caught up to
 * campaign.
 */
final class LeadershipTransfer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipTransfer.class);
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final RaftHost host;
  private final GroupStorage storage;
  private @Nullable FollowerProgress successor;
  private long startedNanos = -RETRY_DELAY_NANOS;
  private boolean isTimeoutNowSent;

  LeadershipTransfer(RaftHost host, GroupStorage storage) {
    this.host = host;
    this.storage = storage;
  }

  boolean isActive() {
    return successor != null;
  }

  /** Returns whether the last transfer's successor may still be campaigning. */
  boolean isRecent(long nowNanos) {
    return nowNanos - startedNanos < TIMEOUT_NANOS;
  }

  /** Returns whether {@code leadership} has tried no transfer, or none within the retry delay. */
  boolean canStart(Leadership leadership, long nowNanos) {
    return startedNanos < leadership.getElectedNanos()
        || nowNanos - startedNanos > RETRY_DELAY_NANOS;
  }

  /** Tells {@code follower} to campaign at once, because the leader has lost its quorum. */
  void abandonLeadership(FollowerProgress follower) {
    recordTransfer(follower, TransferReason.LOST_QUORUM);
    host.sendMessage(follower.nodeId, storage.getGroupId(), new TimeoutNow(storage.getTerm()));
  }

  void start(FollowerProgress follower, TransferReason reason, long nowNanos) {
    recordTransfer(follower, reason);
    successor = follower;
    startedNanos = nowNanos;
    isTimeoutNowSent = false;
    sendTimeoutIfCaughtUp();
  }

  void sendTimeoutIfCaughtUp() {
    if (successor != null && !isTimeoutNowSent && isCaughtUp(successor)) {
      isTimeoutNowSent = true;
      host.requestUnpacedFlush();
      host.sendMessage(successor.nodeId, storage.getGroupId(), new TimeoutNow(storage.getTerm()));
    }
  }

  /**
   * Over a slow link, an acknowledgment could outlast the timeout. The entries that were sent
   * arrive before the request to campaign.
   */
  private boolean isCaughtUp(FollowerProgress follower) {
    long lastIndex = storage.getLog().getLastIndex();
    return follower.matchIndex == lastIndex
        || (follower.hasFasterLink() && !follower.isProbing && follower.nextIndex > lastIndex);
  }

  private void recordTransfer(FollowerProgress follower, TransferReason reason) {
    LOGGER.info(
        "group {}: transferring the leadership of term {} to node {}: {}",
        storage.getGroupId(),
        storage.getTerm(),
        follower.nodeId,
        reason);
    host.countTransfer(reason);
    host.getHeartbeats().recordTransfer(follower.nodeId, reason, host.getNowNanos());
    host.requestUnpacedFlush();
  }

  void cancel() {
    successor = null;
  }

  void cancelIfExpired(long nowNanos) {
    if (successor != null
        && nowNanos - startedNanos
            > TIMEOUT_NANOS
                + successor.getPacingNanos()
                + WalLatency.computeTimeoutExtensionNanos(successor.getWalPeakNanos())) {
      cancel();
    }
  }

  void onPeerRestarted(int peerId) {
    if (successor != null && successor.nodeId == peerId) {
      cancel();
    }
  }
}
