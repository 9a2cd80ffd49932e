package io.freshpipe.core.metadata.report;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.metadata.cluster.MaintenanceJob;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Stage;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The metadata joined with the nodes' latest reports.
 *
 * @param metadataLeaderId {@link NodeAddress#NO_NODE} in a local status
 * @param warning null if the metadata leader answered; otherwise it says why the status holds only
 *     what the answering node knows
 * @param split null unless partitions are being split
 * @param controlProblem why the metadata leader cannot make some changes, or null
 * @param erasureWaitReason why a batch of erasures does not advance, or null
 * @param placementProblem why replicas that must move stay on their nodes, or null
 * @param zones the leader zones in their order, and then the others by name
 */
public record ClusterStatus(
    String clusterId,
    long metadataVersion,
    int featureLevel,
    int metadataLeaderId,
    @Nullable String warning,
    List<Node> nodes,
    List<Partition> partitions,
    List<View> views,
    @Nullable Split split,
    @Nullable String controlProblem,
    @Nullable String erasureWaitReason,
    @Nullable String placementProblem,
    List<Zone> zones,
    List<MaintenanceJob> maintenanceJobs) {
  /** The value of a quantity that no current report gives. */
  public static final long UNKNOWN = -1;

  public ClusterStatus(
      String clusterId,
      long metadataVersion,
      int featureLevel,
      int metadataLeaderId,
      @Nullable String warning,
      List<Node> nodes,
      List<Partition> partitions,
      List<View> views) {
    this(
        clusterId,
        metadataVersion,
        featureLevel,
        metadataLeaderId,
        warning,
        nodes,
        partitions,
        views,
        null,
        null,
        null,
        null,
        List.of(),
        List.of());
  }

  /**
   * A running split.
   *
   * @param partitionCount the count that it leads to
   * @param finishedCount the new partitions that have finished {@code phase}
   * @param problem why a new partition cannot start, or null
   */
  public record Split(
      PartitionSplit.Phase phase,
      int partitionCount,
      int finishedCount,
      @Nullable String waitReason,
      @Nullable String problem) {}

  /** How much of the cluster a status lists. */
  public enum Detail {
    /** No node or partition. */
    VIEWS,
    /** Only the worst partition of each of up to 1,000 equal ranges. */
    CONDENSED,
    FULL
  }

  /** The part of a status that grows with the cluster. */
  public record Topology(List<Node> nodes, List<Partition> partitions, List<Zone> zones) {
    private static final int MAX_CONDENSED_COUNT = 1000;
    private static final Comparator<Partition> SEVERITY =
        Comparator.comparing(
                (Partition partition) ->
                    partition.leaderId() == NodeAddress.NO_NODE
                        || partition.watermarkAgeMillis() == UNKNOWN
                        || partition.watermarkAgeMillis() > FreshnessBudget.MILLIS)
            .thenComparing(partition -> partition.blockedReason() != null)
            .thenComparingLong(Partition::watermarkAgeMillis);

    public Topology selectDetail(Detail detail) {
      if (detail == Detail.FULL) {
        return this;
      }
      int rangeSize = Math.ceilDiv(partitions.size(), MAX_CONDENSED_COUNT);
      return new Topology(
          nodes,
          partitions.stream()
              .gather(Gatherers.windowFixed(rangeSize))
              .map(range -> Collections.max(range, SEVERITY))
              .toList(),
          zones);
    }
  }

  public ClusterStatus withTopology(Topology topology) {
    return new ClusterStatus(
        clusterId,
        metadataVersion,
        featureLevel,
        metadataLeaderId,
        warning,
        topology.nodes(),
        topology.partitions(),
        views,
        split,
        controlProblem,
        erasureWaitReason,
        placementProblem,
        topology.zones(),
        maintenanceJobs);
  }

  /**
   * A node. Without a current report, its byte counts are {@link #UNKNOWN} and its health is null.
   */
  public record Node(
      NodeInfo info,
      NodeState state,
      int replicaCount,
      int leaderCount,
      long usedMemoryBytes,
      long memoryLimitBytes,
      long freeDiskBytes,
      @Nullable NodeHealth health) {
    public int id() {
      return info.id();
    }
  }

  /**
   * A zone.
   *
   * @param lagMillis the greatest index watermark age that its nodes report, or {@link #UNKNOWN}
   */
  public record Zone(
      String name,
      boolean isLeaderZone,
      int nodeCount,
      int reportingNodeCount,
      int leaderCount,
      long lagMillis) {}

  /**
   * A partition.
   *
   * @param leaderId {@link NodeAddress#NO_NODE} if it has no known leader
   * @param replicas the target voters, with the preferred leader first
   * @param leavingReplicas the nodes that it is moving away from
   * @param indexNodes the nodes with an index copy; none if the replicas serve reads
   * @param watermarkAgeMillis the greatest index watermark age of a serving replica, or {@link
   *     #UNKNOWN}
   * @param slowestNodeId the node of that replica, or {@link NodeAddress#NO_NODE}
   * @param slowestStage the stage that adds the most to that age
   * @param blockedReason why a replica does not serve reads or take writes
   * @param staleNodeIds the nodes of the serving replicas whose bounds can exceed the budget
   */
  public record Partition(
      int id,
      int leaderId,
      List<Integer> replicas,
      List<Integer> leavingReplicas,
      List<Integer> indexNodes,
      int servingReplicaCount,
      long watermarkAgeMillis,
      int slowestNodeId,
      @Nullable Stage slowestStage,
      @Nullable String blockedReason,
      List<Integer> staleNodeIds) {}

  /**
   * A view version.
   *
   * @param replayedEventCount counts each source event once, and never decreases
   * @param remainingMillis the estimated time until the replay ends, or {@link #UNKNOWN}
   * @param maxReplayRate the cap in events a second, or 0 for none
   * @param throttleReason why the replay is slowed or stopped on some node
   * @param failedEventCount the events that running nodes have left out of a feature, because an
   *     expression failed
   */
  public record View(
      int id,
      String name,
      int version,
      ViewState state,
      boolean active,
      long replayedEventCount,
      long totalEventCount,
      long eventsPerSecond,
      long remainingMillis,
      long maxReplayRate,
      @Nullable String throttleReason,
      @Nullable String failure,
      long failedEventCount) {}
}
