package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.consensus.raft.RaftMessage.AppendReply;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What a leader knows about one incarnation of one follower. */
final class FollowerProgress {
  private static final long RESPONSIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  final int nodeId;
  final HeartbeatLink.Attachment attachment;
  private final HeartbeatLink link;
  // When the leader began to wait for this incarnation, or last had a reply from an earlier one.
  private final long waitStartNanos;
  boolean isVoter;
  long nextIndex;
  long matchIndex;

  /** Entries after this index count as in flight. */
  long windowStartIndex;

  int probeId;

  /**
   * Whether one entry at most is in flight, since the follower has stored none since it rejected.
   */
  boolean isProbing;

  /** The log's last index when entries were last selected for the follower. */
  long offeredIndex;

  /** The highest index that the follower has been told is committed, or durable on the leader. */
  long announcedIndex;

  /**
   * The {@code lastIndex} of the last append, which heartbeats repeat; or 0 if they repeat none.
   */
  long claimedIndex;

  boolean isHeartbeatDue = true;

  /** The latest reply in this term. */
  @Nullable AppendReply reply;

  long repliedNanos;

  /** When the follower was last seen to have stored the membership, or else was first tracked. */
  long membershipStoredNanos;

  // Since when the follower has been responsive, with the same eligibility.
  private long stableSinceNanos;

  /** The latest reading of the leader's clock that the follower echoed in this term. */
  long echoedNanos;

  // Where leader and follower are not a majority, a follower's reading is echoed only after a
  // majority has confirmed the leadership at a time later than its receipt.
  @Nullable FrameStamp unconfirmedStamp;
  long confirmedFollowerNanos;

  FollowerProgress(HeartbeatLink link, long nextIndex, int probeId, long waitStartNanos) {
    this.waitStartNanos = waitStartNanos;
    membershipStoredNanos = waitStartNanos;
    this.link = link;
    nodeId = link.peerId;
    attachment = link.new Attachment();
    this.nextIndex = nextIndex;
    this.windowStartIndex = nextIndex - 1;
    this.offeredIndex = nextIndex - 1;
    this.probeId = probeId;
  }

  /** Only a reply restarts the removal timeout, so that a node in a crash loop is removed too. */
  FollowerProgress createForRestart(long newNextIndex) {
    return new FollowerProgress(
        link, newNextIndex, probeId + 1, Math.max(waitStartNanos, repliedNanos));
  }

  void recordReply(AppendReply newReply, FrameStamp stamp) {
    if (getEligibility(stamp.receivedNanos()) != newReply.eligibility()) {
      stableSinceNanos = stamp.receivedNanos();
    }
    reply = newReply;
    attachment.selectSender(stamp);
    attachment.attach();
    recordContact(stamp);
    matchIndex = Math.max(matchIndex, newReply.matchIndex());
    isProbing &= matchIndex <= windowStartIndex;
    windowStartIndex = Math.max(windowStartIndex, matchIndex);
    nextIndex = Math.max(nextIndex, matchIndex + 1);
    isHeartbeatDue |= newReply.requestsProof();
    if (unconfirmedStamp == null) {
      unconfirmedStamp = stamp;
    }
    if (newReply.rejectedAfterIndex() != RaftMessage.NOT_REJECTED
        && newReply.probeId() == probeId) {
      restartAfter(Math.max(matchIndex, newReply.rejectedAfterIndex()));
    }
  }

  void recordContact(FrameStamp stamp) {
    repliedNanos = stamp.receivedNanos();
    echoedNanos = Math.max(echoedNanos, stamp.echoNanos());
  }

  long getStableSinceNanos() {
    return Math.max(stableSinceNanos, link.getStableSinceNanos());
  }

  void restartAfter(long index) {
    nextIndex = index + 1;
    windowStartIndex = index;
    probeId++;
    isProbing = true;
  }

  boolean hasWalSpace() {
    return reply != null && !reply.isWalLowOnSpace();
  }

  long getWalPeakNanos() {
    return link.getPeerWalPeakNanos();
  }

  boolean hasFasterLink() {
    return link.isPeerFaster();
  }

  boolean hasSpareCapacity(long nowNanos) {
    return link.computeSpareLeadershipCount(nowNanos) > 0;
  }

  int getStallMillis() {
    return link.getPeerStallMillis();
  }

  int getLoadPercent() {
    return link.getPeerLoadPercent();
  }

  long getPacingNanos() {
    return link.getPeerPacingNanos();
  }

  long getUnresponsiveNanos(long nowNanos) {
    return nowNanos - Math.max(waitStartNanos, repliedNanos);
  }

  boolean wasLinkSilentAt(long nanos) {
    return nanos - link.getReceivedNanos() >= RESPONSIVE_NANOS + getPacingNanos();
  }

  /** Returns whether the node's heartbeats have arrived without a gap since {@code sinceNanos}. */
  boolean isLinkStableSince(long sinceNanos, long nowNanos) {
    return link.getStableSinceNanos() <= sinceNanos && !wasLinkSilentAt(nowNanos);
  }

  boolean isResponsive(long nowNanos) {
    return reply != null && nowNanos - repliedNanos < RESPONSIVE_NANOS + getPacingNanos();
  }

  /** Returns the reported eligibility; a silent follower counts as stalled. */
  LeaderEligibility getEligibility(long nowNanos) {
    return reply != null && isResponsive(nowNanos)
        ? reply.eligibility()
        : LeaderEligibility.STALLED;
  }
}
