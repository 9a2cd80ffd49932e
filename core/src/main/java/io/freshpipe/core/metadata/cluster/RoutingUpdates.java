package io.freshpipe.core.metadata.cluster;

import io.freshpipe.protocol.catalog.CatalogDelta;
import io.freshpipe.protocol.catalog.KeyedLists;
import io.freshpipe.protocol.message.RoutingDelta;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds a version's routing table, and its delta from each earlier one, once for all clients. */
public final class RoutingUpdates {
  private final Map<Long, RoutingDelta> deltasByBaseVersion = new HashMap<>();
  private @Nullable RoutingTable table;

  public RoutingTable getTable(ClusterMetadata metadata) {
    if (table == null || table.metadataVersion() != metadata.version()) {
      table = metadata.toRoutingTable();
    }
    return table;
  }

  public RoutingDelta getDelta(ClusterMetadata base, ClusterMetadata metadata) {
    deltasByBaseVersion.values().removeIf(delta -> delta.metadataVersion() != metadata.version());
    return deltasByBaseVersion.computeIfAbsent(base.version(), _ -> computeDelta(base, metadata));
  }

  private static RoutingDelta computeDelta(ClusterMetadata base, ClusterMetadata target) {
    List<RoutingDelta.Partition> partitions = new ArrayList<>();
    List<List<Integer>> hosts = target.listRankedHosts();
    List<List<Integer>> baseHosts = base.listRankedHosts();
    for (int partition = 0; partition < target.getPartitionCount(); partition++) {
      Placement placement = target.getPlacement(partition);
      if (partition >= base.getPartitionCount()
          || !placement.equals(base.getPlacement(partition))
          || !hosts.get(partition).equals(baseHosts.get(partition))) {
        partitions.add(
            new RoutingDelta.Partition(
                partition, hosts.get(partition), placement.indexCopies().getHosts()));
      }
    }
    List<RoutingDelta.Node> baseNodes = listNodes(base);
    List<RoutingDelta.Node> nodes = listNodes(target);
    return new RoutingDelta(
        target.version(),
        KeyedLists.findChanged(baseNodes, nodes, RoutingDelta.Node::id),
        KeyedLists.findRemovedKeys(baseNodes, nodes, RoutingDelta.Node::id),
        partitions,
        CatalogDelta.between(base.catalog(), target.catalog()),
        target.history());
  }

  private static List<RoutingDelta.Node> listNodes(ClusterMetadata metadata) {
    return metadata.nodes().stream()
        .filter(node -> node.state() != NodeState.REMOVED)
        .map(node -> new RoutingDelta.Node(node.info().address(), node.info().zone()))
        .toList();
  }
}
