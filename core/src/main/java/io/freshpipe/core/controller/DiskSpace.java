package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.storage.history.HistoryResources;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The disk space that the nodes will have left once the planned copies of history are complete. */
final class DiskSpace {
  /** The part of a disk that no copy may take. Merges, rows and growth need it. */
  private static final double HEADROOM_FRACTION = 0.1;

  private final long[] historyBytesByPartition;
  private final Map<Integer, Long> freeBytesByNode = new HashMap<>();
  // The free bytes beyond the headroom.
  private final Map<Integer, Long> spareBytesByNode = new HashMap<>();
  private final Map<Integer, IndexedReport> reports;

  /** Reserves space for what the target nodes of {@code partitions} have yet to copy. */
  DiskSpace(List<Placement> partitions, Map<Integer, IndexedReport> reports) {
    this.reports = reports;
    historyBytesByPartition =
        IndexedReport.collectMaxima(
            reports.values(), partitions.size(), NodeReport.Replica::historyBytes);
    reports.forEach(
        (nodeId, report) -> spareBytesByNode.put(nodeId, computeSpareBytes(report.getReport())));
    reports.forEach(
        (nodeId, report) -> freeBytesByNode.put(nodeId, report.getReport().freeDiskBytes()));
    for (int partition = 0; partition < partitions.size(); partition++) {
      for (int nodeId : partitions.get(partition).target()) {
        reserveSpace(partition, nodeId);
      }
    }
  }

  /** Returns the space of a cluster without history, in which every replica fits on every node. */
  static DiskSpace createForNewCluster(PlacementPlanner.Input input) {
    DiskSpace space = new DiskSpace(input.partitions(), Map.of());
    input.nodes().forEach(node -> space.spareBytesByNode.put(node.id(), 0L));
    return space;
  }

  /**
   * Returns whether a node would copy all history of a group. Nothing fits on one without a report.
   */
  boolean hasSpaceFor(int groupId, int nodeId) {
    long missingBytes = computeMissingBytes(groupId, nodeId);
    return keepsHeadroom(groupId, nodeId)
        && !isWaitingForSpace(groupId, nodeId)
        && (missingBytes == 0
            || freeBytesByNode.getOrDefault(nodeId, 0L) - missingBytes
                >= HistoryResources.computeCopyReserveBytes(historyBytesByPartition[groupId]));
  }

  /** Like {@link #hasSpaceFor}, but on a small disk the copy of old history may stop early. */
  boolean keepsHeadroom(int groupId, int nodeId) {
    return computeMissingBytes(groupId, nodeId) <= spareBytesByNode.getOrDefault(nodeId, -1L);
  }

  boolean isWaitingForSpace(int groupId, int nodeId) {
    IndexedReport report = reports.get(nodeId);
    NodeReport.Replica replica = report == null ? null : report.findReplica(groupId);
    return replica != null && replica.isWaitingForSpace();
  }

  void reserveSpace(int groupId, int nodeId) {
    freeBytesByNode.computeIfPresent(
        nodeId, (_, freeBytes) -> freeBytes - computeMissingBytes(groupId, nodeId));
    spareBytesByNode.computeIfPresent(
        nodeId, (_, spareBytes) -> spareBytes - computeMissingBytes(groupId, nodeId));
  }

  /**
   * Returns whether any of {@code hostIds} has reported, so that the size of their group is known.
   */
  boolean hasAnyReport(IntStream hostIds) {
    return hostIds.anyMatch(spareBytesByNode::containsKey);
  }

  private long computeMissingBytes(int groupId, int nodeId) {
    if (groupId == ClusterMetadata.METADATA_GROUP) {
      return 0;
    }
    IndexedReport report = reports.get(nodeId);
    return historyBytesByPartition[groupId]
        - (report == null ? 0 : report.getHistoryBytes(groupId));
  }

  static long computeSpareBytes(NodeReport report) {
    double capacityBytes =
        (double) report.freeDiskBytes()
            + report.replicas().stream().mapToLong(NodeReport.Replica::historyBytes).sum();
    return report.freeDiskBytes() - (long) (HEADROOM_FRACTION * capacityBytes);
  }
}
