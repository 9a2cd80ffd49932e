package io.freshpipe.core.metadata.report;

import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.message.Stage;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a node tells the metadata leader about itself. Each report replaces the previous one. */
public record NodeReport(
    List<Replica> replicas,
    List<View> views,
    long usedMemoryBytes,
    long memoryLimitBytes,
    long freeDiskBytes,
    NodeHealth health) {
  /**
   * One replica of a partition. A replica of the metadata group is ignored.
   *
   * @param leaderId {@link NodeAddress#NO_NODE} if unknown
   * @param serving whether the replica answers reads
   * @param blockedReason why it does not, or else why it takes no writes
   * @param watermarkAgeMillis the age of its index watermark, or -1 if that has no proof
   * @param slowestStage the stage that adds the most to that age
   * @param offset that of its index watermark
   * @param failedEventCounts by group id, the events for which an expression has failed here
   * @param laggingGroupIds the inactive {@code READY} groups that are not level with the index
   * @param fullHistoryViewIds inactive versions whose windowless features are known to start before
   *     every event of this replica
   * @param isWaitingForSpace whether history has not fitted on its disk for the replacement delay,
   *     or for 10 s of a move
   * @param childState null unless the replica is a child of a split
   * @param rewrittenErasureId the running batch of erasures, once the segments have applied it; or
   *     0
   * @param purgedErasureId the same, once no file or object has its keys
   * @param collectedErasureId the last erasure of the next batch, once {@code erasedEvents} has the
   *     partition's part of its resend filter that the catalog lacks; or 0, while it has no or an
   *     earlier page of it
   */
  public record Replica(
      int partition,
      int leaderId,
      long term,
      boolean isLeader,
      long settledEpoch,
      boolean serving,
      @Nullable String blockedReason,
      long watermarkAgeMillis,
      Stage slowestStage,
      long historyBytes,
      long offset,
      long readsPerSecond,
      Map<Integer, Long> failedEventCounts,
      List<Integer> laggingGroupIds,
      List<Integer> fullHistoryViewIds,
      boolean isWaitingForSpace,
      @Nullable ChildState childState,
      long rewrittenErasureId,
      long purgedErasureId,
      long collectedErasureId,
      List<ErasedEvents> erasedEvents) {
    /** Describes an index copy, which has no history. */
    public Replica(
        int partition,
        int leaderId,
        long term,
        boolean isLeader,
        long settledEpoch,
        boolean serving,
        @Nullable String blockedReason,
        long watermarkAgeMillis,
        Stage slowestStage) {
      this(
          partition,
          leaderId,
          term,
          isLeader,
          settledEpoch,
          serving,
          blockedReason,
          watermarkAgeMillis,
          slowestStage,
          0,
          0,
          0,
          Map.of(),
          List.of(),
          List.of(),
          false,
          null,
          0,
          0,
          0,
          List.of());
    }
  }

  /**
   * One view version on this node.
   *
   * @param throttleReason why its replay is slowed or stopped here
   * @param failure why it cannot be built here; this fails a version that is not yet {@code READY}
   */
  public record View(
      int viewId,
      List<ViewPartition> partitions,
      @Nullable String throttleReason,
      @Nullable String failure) {}

  /**
   * The progress of one view version on one replica. The counts remain after the replay ends.
   *
   * @param serving whether the version has joined the live path
   */
  public record ViewPartition(
      int partition, boolean serving, long replayedRecordCount, long totalRecordCount) {}

  /** How far a replica of a split's child has come. */
  public enum ChildState {
    /** It lacks history, rows or recent records. */
    BEHIND,
    /** It is level with its parent, and could serve. */
    READY,
    /** It has taken over its keys, and needs nothing of its parent. */
    SWITCHED
  }
}
