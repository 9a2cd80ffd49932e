package io.freshpipe.protocol.message;

import io.freshpipe.protocol.catalog.Catalog;
import java.util.Collections;
import java.util.List;

/**
 * What a client needs to route and decode.
 *
 * @param replicas the node ids of each partition's replicas, with the preferred leader first
 * @param indexNodes the node ids of each partition's index copies; none if its replicas serve reads
 * @param zones the zone of each of {@code nodes}
 */
public record RoutingTable(
    long metadataVersion,
    List<NodeAddress> nodes,
    List<List<Integer>> replicas,
    List<List<Integer>> indexNodes,
    Catalog catalog,
    ClusterHistory history,
    List<String> zones) {
  /** Creates the table of a cluster in one zone that has had no metadata leader. */
  public RoutingTable(
      long metadataVersion,
      List<NodeAddress> nodes,
      List<List<Integer>> replicas,
      List<List<Integer>> indexNodes,
      Catalog catalog) {
    this(
        metadataVersion,
        nodes,
        replicas,
        indexNodes,
        catalog,
        ClusterHistory.INITIAL,
        Collections.nCopies(nodes.size(), ""));
  }

  /** Creates the table of a cluster without index nodes. */
  public RoutingTable(
      long metadataVersion,
      List<NodeAddress> nodes,
      List<List<Integer>> replicas,
      Catalog catalog) {
    this(
        metadataVersion, nodes, replicas, Collections.nCopies(replicas.size(), List.of()), catalog);
  }

  public RoutingTable withHistory(ClusterHistory newHistory) {
    return new RoutingTable(
        metadataVersion, nodes, replicas, indexNodes, catalog, newHistory, zones);
  }

  RoutingTable withCatalog(Catalog newCatalog) {
    return new RoutingTable(
        metadataVersion, nodes, replicas, indexNodes, newCatalog, history, zones);
  }

  public RoutingTable withZones(List<String> newZones) {
    return new RoutingTable(
        metadataVersion, nodes, replicas, indexNodes, catalog, history, newZones);
  }

  /** Returns the nodes that answer a partition's reads. */
  public List<Integer> getReadReplicas(int partition) {
    return (indexNodes.get(partition).isEmpty() ? replicas : indexNodes).get(partition);
  }
}
