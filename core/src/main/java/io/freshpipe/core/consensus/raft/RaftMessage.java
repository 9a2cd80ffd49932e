package io.freshpipe.core.consensus.raft;

import java.util.List;
import java.util.Map;

/** A message between two replicas of a group. */
public sealed interface RaftMessage {
  /** The {@code echoNanos} that stands for the echo in the frame's header. */
  long FRAME_ECHO = -1;

  /** The {@code rejectedAfterIndex} of an accepted append. */
  long NOT_REJECTED = -1;

  /**
   * Entries, or a heartbeat if there are none.
   *
   * @param durableIndex how far the leader's own copy is durable, if that and the follower's are a
   *     majority; otherwise 0
   * @param lastIndex the leader's last appended index, which is the index of the watermark claim
   * @param echoNanos a reading of the follower's clock before which no newer leader existed: {@link
   *     #FRAME_ECHO} if the two are a majority, else one that a majority has confirmed, or 0
   * @param probeId changes whenever the leader goes back, so that it can ignore older rejections
   * @param reachesAllFollowers whether every follower is responsive; set only with {@code
   *     requestsReply}
   */
  record Append(
      long term,
      long previousIndex,
      long previousTerm,
      List<LogEntry> entries,
      long commitIndex,
      long durableIndex,
      long lastIndex,
      long echoNanos,
      int probeId,
      boolean requestsReply,
      boolean reachesAllFollowers)
      implements RaftMessage {}

  /**
   * Entries of the leader of {@code term}, from a follower to another that lacks them. It has the
   * effect of a delayed {@link Append}, but makes no claim.
   */
  record ForwardedEntries(long term, long previousIndex, List<LogEntry> entries)
      implements RaftMessage {}

  /**
   * A follower's state.
   *
   * @param matchIndex the highest index that is durable and agrees with the leader
   * @param rejectedAfterIndex the index after which the leader should resend, or {@link
   *     #NOT_REJECTED}
   * @param archivedOffset the offset up to which the follower has all history sealed
   * @param hasRecentPreVote whether another voter, which lacks a leader, is reaching the follower
   * @param isWalLowOnSpace whether the follower's WAL cannot grow
   */
  record AppendReply(
      long term,
      long matchIndex,
      long commitIndex,
      long rejectedAfterIndex,
      int probeId,
      long archivedOffset,
      LeaderEligibility eligibility,
      boolean acceptsWrites,
      boolean acceptsBackfill,
      boolean requestsProof,
      boolean hasRecentPreVote,
      boolean isWalLowOnSpace)
      implements RaftMessage {}

  /**
   * The leader's base, for a follower that needs compacted entries.
   *
   * @param replicatedOffset the offset up to which two other replicas have all history sealed
   */
  record InstallSnapshot(long term, LogSnapshot base, long replicatedOffset)
      implements RaftMessage {}

  /**
   * A request for a vote or a pre-vote in {@code term}.
   *
   * @param transfer whether the current leader asked for this election
   */
  record VoteRequest(long term, LogPosition position, boolean preVote, boolean transfer)
      implements RaftMessage {}

  /** The answer to a {@link VoteRequest}: a grant has the request's term, a denial the voter's. */
  record VoteReply(long term, boolean preVote, boolean granted) implements RaftMessage {}

  /** Withdraws the sender's last append or reply, which a {@link Heartbeat} would repeat. */
  record Detach() implements RaftMessage {}

  /** Asks a peer to seal its log through {@code offset}, so that the sender can copy it. */
  record SealRequest(long offset) implements RaftMessage {}

  /** Tells a peer of a segment that it may copy. Only the state machine decodes the payload. */
  @SuppressWarnings("ArrayRecordComponent") // The payload is shared, not copied or compared.
  record SegmentOffer(byte[] payload) implements RaftMessage {}

  /** Tells a caught-up follower to take over the leadership. */
  record TimeoutNow(long term) implements RaftMessage {}

  /**
   * A request for a {@link Report}.
   *
   * @param startIds the sender's, for the receiver to store; none until its process has added one
   */
  record ReportRequest(long requestId, StartIds startIds) implements RaftMessage {}

  /**
   * A replica's state, as the restart rule needs it.
   *
   * @param incarnations by node id, the sender's own and those that it has adopted for the members
   * @param startIds by node id, the sender's own and those that it has stored for its peers
   * @param hasStarted whether the sender's own include one of its current process
   */
  record Report(
      long requestId,
      long term,
      LogPosition position,
      Membership membership,
      Map<Integer, Long> incarnations,
      Map<Integer, StartIds> startIds,
      boolean hasStarted)
      implements RaftMessage {}
}
