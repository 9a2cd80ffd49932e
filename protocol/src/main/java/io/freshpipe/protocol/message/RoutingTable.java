package io.freshpipe.protocol.message;

import io.freshpipe.protocol.catalog.Catalog;
import java.util.List;

/**
 * What a client needs to route and decode.
 *
 * @param replicas the node ids of each partition's replicas, with the preferred leader first
 */
public record RoutingTable(
    long metadataVersion, List<NodeAddress> nodes, List<List<Integer>> replicas, Catalog catalog) {}
