package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.stream.IntStream;

/** Node descriptions for tests. */
public final class TestNodes {
  static final String CLUSTER_ID = "test-cluster";

  private TestNodes() {}

  static NodeInfo createNode(int id, String machine, String zone) {
    String prefix = "host-" + id + ".invalid:";
    return new NodeInfo(
        new NodeAddress(id, prefix + 3, prefix + 2, "http://" + prefix + 0, prefix + 1),
        machine,
        zone);
  }

  /** Returns a node that is assigned to a machine and a zone in round-robin order. */
  static NodeInfo createNode(int id, int machineCount, int zoneCount) {
    int machine = id % machineCount;
    return createNode(id, "machine-" + machine, "zone-" + machine % zoneCount);
  }

  public static ClusterMetadata createMetadata(
      int nodeCount, int partitionCount, int machineCount, int zoneCount) {
    return InitialMetadata.createMetadata(
        CLUSTER_ID,
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(id -> createNode(id, machineCount, zoneCount))
            .toList(),
        partitionCount);
  }
}
