package io.freshpipe.core.consensus.raft;

import org.jspecify.annotations.Nullable;

/** The state machine's side of a {@link RaftGroup}. The defaults suit one that only polls. */
public interface RaftListener {
  /** Reports an entry that joined the log, committed or not. */
  default void onEntryAppended(LogEntry entry) {}

  /** Reports an entry that is about to leave the log without being known as committed. */
  default void onEntryDiscarded(LogEntry entry) {}

  /** Reports that the commit index, the readable index or the proof instant may have advanced. */
  default void onProgress() {}

  default void onLeadershipLost() {}

  /** Reports that the replica has begun to follow a leader. */
  default void onLeaderFound() {}

  default void onIdleStateLeft() {}

  /** Reports a peer's {@link RaftGroup#offerSegment}. */
  default void onSegmentOffer(int peerId, byte[] payload) {}

  /**
   * Returns whether the log may be replaced by {@code base} now. If not, the leader offers it
   * again.
   *
   * @param replicatedOffset the offset up to which two other replicas have all history sealed
   */
  default boolean prepareSnapshotInstall(LogSnapshot base, long replicatedOffset) {
    return true;
  }

  default void onSnapshotInstalled() {}

  /** Returns false while the replica can take no data entry from the leader. */
  default boolean canAcceptEntries() {
    return true;
  }

  /**
   * Returns false while memory suffices only for entries that cannot commit without this replica.
   */
  default boolean hasMemoryForEntries() {
    return true;
  }

  /** Returns whether such an entry may be stored beyond the memory limit. */
  default boolean tryAdmitOverflow() {
    return true;
  }

  /** Returns false while memory or WAL space is too short for a leader to admit more writes. */
  default boolean acceptsWrites() {
    return true;
  }

  default boolean acceptsBackfill() {
    return true;
  }

  /** Returns the most severe reason why another replica should lead, or null. */
  default @Nullable TransferReason findTransferReason() {
    return null;
  }

  default LeaderEligibility getEligibility() {
    TransferReason impairment = findTransferReason();
    return impairment == null ? LeaderEligibility.SERVING : impairment.getEligibility();
  }

  /** Returns the offset up to which all history is sealed on this replica. */
  default long getArchivedOffset() {
    return 0;
  }
}
