package io.freshpipe.core.controller;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.report.NodeReport;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the partitions that no peer serves better than a node, and that so leave it ready. */
final class StalledPartitions {
  private StalledPartitions() {}

  /**
   * Returns the partitions of {@code nodeId} that are fresh on no node of its role. Returns none if
   * those nodes have no fresh partition at all.
   */
  static List<Integer> listPartitions(
      int nodeId, ClusterMetadata metadata, Map<Integer, IndexedReport> reports) {
    NodeEntry node = metadata.findNode(nodeId);
    IndexedReport ownReport = reports.get(nodeId);
    List<Integer> stalePartitions =
        ownReport == null
            ? List.of()
            : ownReport.getReport().replicas().stream()
                .filter(replica -> !isFresh(replica))
                .map(NodeReport.Replica::partition)
                .filter(partition -> partition >= 0 && partition < metadata.getPartitionCount())
                .toList();
    if (node == null || stalePartitions.isEmpty()) {
      return List.of();
    }

    boolean isIndexNode = node.info().role() == NodeRole.INDEX;
    IntPredicate hasFreshCopy =
        partition -> {
          Placement placement = metadata.getPlacement(partition);
          return (isIndexNode ? placement.indexCopies().getHosts() : placement.hosts())
              .stream()
                  .map(reports::get)
                  .anyMatch(report -> report != null && isFresh(report.findReplica(partition)));
        };
    return IntStream.range(0, metadata.getPartitionCount()).anyMatch(hasFreshCopy)
        ? stalePartitions.stream().filter(partition -> !hasFreshCopy.test(partition)).toList()
        : List.of();
  }

  private static boolean isFresh(NodeReport.@Nullable Replica replica) {
    return replica != null
        && replica.serving()
        && replica.watermarkAgeMillis() <= FreshnessBudget.MILLIS;
  }
}
