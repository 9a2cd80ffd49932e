package io.freshpipe.core.consensus.raft;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** What a node provides to its Raft groups, on the event loop. */
public interface RaftHost {
  int getNodeId();

  long getNowNanos();

  RandomGenerator getRandom();

  SharedWal getWal();

  CatchUpBudget getCatchUpBudget();

  Heartbeats getHeartbeats();

  /** Adds a message to the next frame for a peer, which must end with a {@link Heartbeat}. */
  void sendMessage(int peerId, int groupId, RaftMessage message);

  /** Returns false while the connection or the next frame for a peer is full. */
  boolean canSendEntries(int peerId);

  boolean isRefusingConnections(int peerId);

  /**
   * Returns whether this node's disk is an undamaged cold copy that has refused {@code peerId} ever
   * since its restore.
   */
  boolean isRevokedSinceRestore(int peerId);

  /** Returns the incarnation of each of {@code nodeIds} that is this node or an adopted peer. */
  Map<Integer, Long> getIncarnations(List<Integer> nodeIds);

  /** Makes a peer send a frame, which reveals a new incarnation. */
  void requestFrame(int peerId);

  /** Returns whether a peer has answered a frame that was sent after {@code sinceNanos}. */
  boolean hasAnsweredSince(int peerId, long sinceNanos);

  /** Returns whether every node's followers commit what both have synced, as from level 5. */
  default boolean canFollowersCommit() {
    return false;
  }

  default void countTransfer(TransferReason reason) {}

  /** Asks for one call of {@link RaftGroup#flush} before the next frames are sent. */
  void scheduleFlush(RaftGroup group);

  /** Asks for a flush of the WAL and the frames that does not wait for the pacing interval. */
  default void requestUnpacedFlush() {}

  /** Returns the size of entries after which a leader ends an append. */
  long getMaxAppendBytes();
}
