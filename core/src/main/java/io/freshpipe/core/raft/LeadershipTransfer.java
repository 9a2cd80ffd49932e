package io.freshpipe.core.raft;

import io.freshpipe.core.raft.RaftMessage.TimeoutNow;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A leader's transfer of its role: it stops proposing, and tells a successor that has caught up to
 * campaign.
 */
final class LeadershipTransfer {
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

  /** Returns whether {@code leadership} has tried no transfer, or none within the retry delay. */
  boolean canStart(Leadership leadership, long nowNanos) {
    return startedNanos < leadership.getElectedNanos()
        || nowNanos - startedNanos > RETRY_DELAY_NANOS;
  }

  void start(FollowerProgress follower, long nowNanos) {
    successor = follower;
    startedNanos = nowNanos;
    isTimeoutNowSent = false;
    sendTimeoutIfCaughtUp();
  }

  void sendTimeoutIfCaughtUp() {
    if (successor != null && !isTimeoutNowSent && isCaughtUp(successor)) {
      isTimeoutNowSent = true;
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

  void cancel() {
    successor = null;
  }

  void cancelIfExpired(long nowNanos) {
    if (nowNanos - startedNanos > TIMEOUT_NANOS) {
      cancel();
    }
  }

  void onPeerRestarted(int peerId) {
    if (successor != null && successor.nodeId == peerId) {
      cancel();
    }
  }
}
