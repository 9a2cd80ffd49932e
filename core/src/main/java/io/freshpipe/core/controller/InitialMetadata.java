package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** Creates the metadata of a new cluster, with its placement. */
public final class InitialMetadata {
  private InitialMetadata() {}

  /**
   * Returns version 1. The result does not depend on the order of {@code foundingNodes}.
   *
   * @throws IllegalArgumentException if there are fewer than 3 nodes, an id is repeated or below 1,
   *     or {@code partitionCount} is out of range
   */
  public static ClusterMetadata createMetadata(
      String clusterId, List<NodeInfo> foundingNodes, int partitionCount) {
    return createMetadata(clusterId, foundingNodes, partitionCount, Catalog.EMPTY);
  }

  public static ClusterMetadata createMetadata(
      String clusterId, List<NodeInfo> foundingNodes, int partitionCount, Catalog catalog) {
    return createMetadata(clusterId, foundingNodes, partitionCount, catalog, _ -> 1);
  }

  /** Balances the nodes by the weight that {@code weightGetter} returns for each partition. */
  public static ClusterMetadata createMetadata(
      String clusterId,
      List<NodeInfo> foundingNodes,
      int partitionCount,
      Catalog catalog,
      IntUnaryOperator weightGetter) {
    if (partitionCount < 1 || partitionCount > ClusterMetadata.MAX_PARTITION_COUNT) {
      throw new IllegalArgumentException(
          "partitionCount is "
              + partitionCount
              + ", expected 1 to "
              + ClusterMetadata.MAX_PARTITION_COUNT);
    }
    long replicaNodeCount =
        foundingNodes.stream().filter(node -> node.role() == NodeRole.REPLICA).count();
    if (replicaNodeCount < Placement.REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "a cluster needs at least 3 nodes that hold replicas, but foundingNodes has "
              + replicaNodeCount);
    }
    Map<Integer, NodeEntry> nodesById = new TreeMap<>();
    for (NodeInfo node : foundingNodes) {
      if (node.id() < 1 || nodesById.put(node.id(), new NodeEntry(node, NodeState.UP)) != null) {
        throw new IllegalArgumentException("node id " + node.id() + " is repeated or below 1");
      }
    }
    List<NodeEntry> nodes = List.copyOf(nodesById.values());
    List<Placement> partitions =
        InitialPlacement.createPlacements(
            ClusterMetadata.selectReplicaNodes(nodes), partitionCount, weightGetter);
    return new ClusterMetadata(
        1,
        clusterId,
        nodes,
        partitions.getFirst().withWeight(1),
        new IndexPlanner(nodes, Set.of(), Set.of()).addInitialCopies(partitions),
        catalog,
        Map.of(),
        List.of());
  }
}
