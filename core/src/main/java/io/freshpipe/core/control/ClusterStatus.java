package io.freshpipe.core.control;

import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.Stage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The metadata joined with the nodes' latest reports.
 *
 * @param metadataLeaderId {@link NodeAddress#NO_NODE} in a local status
 * @param warning null if the metadata leader answered; otherwise it says why the status holds only
 *     what the answering node knows
 */
public record ClusterStatus(
    String clusterId,
    long metadataVersion,
    int featureLevel,
    int metadataLeaderId,
    @Nullable String warning,
    List<Node> nodes,
    List<Partition> partitions,
    List<View> views) {
  /** The value of a quantity that no current report gives. */
  public static final long UNKNOWN = -1;

  /** The part of a status that grows with the cluster. */
  record Topology(List<Node> nodes, List<Partition> partitions) {}

  ClusterStatus withTopology(Topology topology) {
    return new ClusterStatus(
        clusterId,
        metadataVersion,
        featureLevel,
        metadataLeaderId,
        warning,
        topology.nodes(),
        topology.partitions(),
        views);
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
      @Nullable String blockedReason) {}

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
