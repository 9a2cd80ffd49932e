package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.base.freshness.ProofTracker;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.consensus.raft.RaftMessage.Append;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows to be committed, what it may serve, and the proof instant of that. Each
 * advance is reported to the {@link RaftListener}.
 */
final class CommitTracker {
  final ProofTracker proofs = new ProofTracker();

  private final RaftHost host;
  private final GroupStorage storage;
  private final RaftLog log;
  private final RaftListener listener;
  private final Runnable flushScheduler;
  private long commitIndex;
  private long reportedCommitIndex;
  private long readableIndex;
  private long ruleRepeatedNanos = Watermark.NO_PROOF;

  CommitTracker(
      RaftHost host, GroupStorage storage, RaftListener listener, Runnable flushScheduler) {
    this.host = host;
    this.storage = storage;
    this.log = storage.getLog();
    this.listener = listener;
    this.flushScheduler = flushScheduler;
    skipToSnapshot();
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getReadableIndex() {
    return readableIndex;
  }

  long getProofNanos() {
    return proofs.getProofNanos();
  }

  void checkIndexes() {
    assert log.getSnapshot().index() <= readableIndex
            && readableIndex <= commitIndex
            && commitIndex <= log.getLastIndex()
        : "the base, readable, commit and last indexes must ascend, but are "
            + List.of(log.getSnapshot().index(), readableIndex, commitIndex, log.getLastIndex());
  }

  /** Called once the log consists of a base alone. */
  void skipToSnapshot() {
    commitIndex = log.getSnapshot().index();
    readableIndex = commitIndex;
  }

  void onTermChanged() {
    proofs.dropPendingClaims();
  }

  void onRestartRuleRepeated() {
    ruleRepeatedNanos = host.getNowNanos();
  }

  /**
   * Takes the claim and the commit index of an append whose entries {@code follower} has stored.
   */
  void onAppend(Append append, FrameStamp stamp, FollowerState follower) {
    proofs.addClaim(
        append.echoNanos() == RaftMessage.FRAME_ECHO ? stamp.echoNanos() : append.echoNanos(),
        append.lastIndex());
    commitIndex =
        Math.max(commitIndex, Math.min(append.commitIndex(), follower.getVerifiedIndex()));
    advanceFollowerCommit(follower);
  }

  /** Takes the claim that a leader's heartbeat repeats. */
  void onLeaderHeartbeat(FrameStamp stamp, FollowerState follower) {
    proofs.addClaim(stamp.echoNanos(), follower.getClaimedIndex());
    advanceReadableIndex(readableIndex);
  }

  void onFollowerHeartbeats(Leadership leader) {
    addLeaderClaim(leader);
    advanceReadableIndex(readableIndex);
  }

  void addLeaderClaim(Leadership leader) {
    long confirmedNanos = leader.computeConfirmedNanos();
    proofs.addClaim(confirmedNanos, leader.findLastIndexBefore(confirmedNanos));
  }

  void advanceFollowerCommit(FollowerState follower) {
    commitIndex = Math.max(commitIndex, follower.computePairCommitIndex());
    advanceReadableIndex(commitIndex);
  }

  void advanceLeaderCommit(Leadership leader) {
    long quorumIndex = leader.computeCommitIndex();
    long sharedIndex = leader.computeSharedCommitIndex();
    if (quorumIndex > commitIndex) {
      commitIndex = quorumIndex;
      flushScheduler.run();
      if (sharedIndex < commitIndex && host.canFollowersCommit()) {
        // Followers report their commit indexes only when they reply for another reason.
        leader.requestHeartbeats();
      }
    }
    advanceReadableIndex(Math.min(commitIndex, sharedIndex));
  }

  void advanceReadableIndex(long index) {
    long previousProofNanos = proofs.getProofNanos();
    boolean hasNewEntries = index > readableIndex || commitIndex > reportedCommitIndex;
    readableIndex = Math.max(readableIndex, index);
    reportedCommitIndex = commitIndex;
    proofs.proveClaims(readableIndex);
    if (hasNewEntries || proofs.getProofNanos() > previousProofNanos) {
      listener.onProgress();
    }
  }

  /** See {@link RaftGroup#createCommitReport}. */
  @Nullable CommitReport createReport(
      @Nullable Leadership leadership, @Nullable FollowerState followership) {
    if (getProofNanos() <= ruleRepeatedNanos) {
      return null;
    }
    if (leadership != null
        && commitIndex < Math.max(leadership.getFirstIndex(), log.getMembershipIndex())) {
      return null;
    }
    return new CommitReport(
        storage.getGroupId(),
        storage.getTerm(),
        commitIndex,
        log.getLastIndex(),
        leadership == null ? List.of() : log.getMembership().voters(),
        followership == null ? 0 : followership.getMatchIndex());
  }

  /** Commits through {@code index}, which a peer's report has shown to be committed. */
  void adoptCommitIndex(long index) {
    if (index > readableIndex) {
      commitIndex = Math.max(commitIndex, index);
      flushScheduler.run();
      advanceReadableIndex(index);
    }
  }
}
