package io.freshpipe.cli.seed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.bench.workload.SeededHistory;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.core.controller.InitialMetadata;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SeededWeightsTest {
  private static final int CLUSTER_SIZE = 100;
  private static final int PARTITION_COUNT = 2000;

  @Test
  void nodesOfTheBusiestPartitionStartWithFewerReplicas() throws IOException {
    SeedTemplate template =
        new SeedTemplate(
            Path.of("unused"),
            WorkloadFile.loadBundled("kestrel.yaml"),
            new SeededHistory(0, 100, null),
            0);
    Catalog catalog = template.compileCatalog();
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, CLUSTER_SIZE)
            .mapToObj(id -> new NodeInfo(new NodeAddress(id, "", "", "", ""), "machine-" + id, "a"))
            .toList();

    int[] weights =
        SeededWeights.estimateWeights(
            template.createWorkload(CLUSTER_SIZE), catalog, PARTITION_COUNT);
    ClusterMetadata metadata =
        InitialMetadata.createMetadata(
            "cluster", nodes, PARTITION_COUNT, catalog, partition -> weights[partition]);

    int[] replicaCounts = new int[CLUSTER_SIZE + 1];
    int busiestPartition = 0;
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      metadata.getPlacement(partition).target().forEach(nodeId -> replicaCounts[nodeId]++);
      busiestPartition =
          weights[partition] > weights[busiestPartition] ? partition : busiestPartition;
    }
    assertThat(Arrays.stream(weights).filter(weight -> weight == 1).count())
        .isGreaterThan(PARTITION_COUNT * 9 / 10);
    assertThat(metadata.getPlacement(busiestPartition).weight()).isBetween(30, 45);
    assertThat(metadata.getPlacement(busiestPartition).target())
        .allMatch(nodeId -> replicaCounts[nodeId] < 40);
  }
}
