package io.freshpipe.cli.bench;

import io.freshpipe.bench.cluster.Fault;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.cli.cluster.ClusterOptions;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.cli.cluster.RuntimeOptions;
import io.freshpipe.cli.deploy.ClusterLayout;
import io.freshpipe.server.config.DataSizes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} that apply only to the cluster that it starts. */
final class LocalClusterOptions {
  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Starts a local cluster of N nodes. Default: 3.")
  int nodeCount = ClusterLayout.MIN_NODE_COUNT;

  @Option(
      names = "--partitions",
      paramLabel = "P",
      description = "The number of partitions. Default: the workload's for each node.")
  @Nullable Integer partitionCount;

  @Option(
      names = "--admission",
      paramLabel = "POLICY",
      description = "The nodes' replay admission policy. Default: slack.")
  @Nullable String admissionPolicy;

  @Option(
      names = "--server-cpus",
      paramLabel = "LIST",
      description = "Pins the nodes to CPUs, such as 0-5, and the generator to the others.")
  @Nullable String cpuList;

  @Option(
      names = "--memory-limit",
      paramLabel = "SIZE",
      description = "Each node's memory_limit. Default: as for 'cluster up'.")
  @Nullable String memoryLimit;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first node's HTTP port. Default: a free range.")
  @Nullable Integer basePort;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Keeps the data and logs in DIR. Default: a temporary directory.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--index-nodes",
      paramLabel = "M",
      description = "Adds M index nodes, whose ids follow the others. Default: 0.")
  int indexNodeCount;

  @Option(
      names = "--fault",
      paramLabel = "KIND[:NODE]@START+DURATION",
      converter = BenchConverters.FaultConverter.class,
      description =
          "Schedules a fault, such as kill@10s+5s; repeatable. KIND is kill, pause, isolate, wipe, rollback, slow-log, slow-processor or slow-index.")
  List<Fault> faults = new ArrayList<>();

  @Option(
      names = "--tls",
      description = "Requires TLS and tokens, as a cluster beyond loopback does.")
  boolean isTls;

  ClusterOptions createClusterOptions(WorkloadFile file) {
    return ClusterOptions.createDefault(
            nodeCount,
            Objects.requireNonNullElse(partitionCount, nodeCount * file.load().partitionsPerNode()),
            basePort == null
                ? LocalCluster.findFreeBasePort(nodeCount + Math.max(0, indexNodeCount))
                : basePort)
        .withAddedIndexNodes(indexNodeCount)
        .withRuntime(
            new RuntimeOptions(
                !faults.isEmpty(),
                admissionPolicy,
                cpuList,
                memoryLimit == null ? null : DataSizes.parseSize(memoryLimit),
                null))
        .withTls(isTls);
  }
}
