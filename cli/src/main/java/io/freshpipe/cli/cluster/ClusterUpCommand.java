package io.freshpipe.cli.cluster;

import io.freshpipe.cli.deploy.ClusterLayout;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.cli.node.RestoreCommand;
import io.freshpipe.cli.node.RoleOption;
import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.core.storage.objects.RoleRecord;
import io.freshpipe.server.StorageFormatter;
import io.freshpipe.server.config.DataSizes;
import io.freshpipe.server.config.NodeConfig;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.objects.ObjectStores;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code cluster up} command. On an existing directory, an omitted option keeps its value. */
@Command(
    name = "up",
    description = "Creates or restarts a cluster, and returns when every node is ready.",
    footer = {
      "%nExamples:",
      "  freshpipe cluster up",
      "  freshpipe cluster up --nodes 5 --partitions 100 --base-port 8001"
    },
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // Fields are injected by picocli.
final class ClusterUpCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin DirectoryOption directory = new DirectoryOption();

  @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes. Default: 3.")
  @Nullable Integer nodeCount;

  @Option(
      names = "--index-nodes",
      paramLabel = "M",
      description = "Adds M nodes that hold the index and serve the reads. Default: 0.")
  @Nullable Integer indexNodeCount;

  @Option(
      names = "--partitions",
      paramLabel = "P",
      description = "The number of partitions. Default: 20 for each node.")
  @Nullable Integer partitionCount;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description = "Spreads the nodes in turn over the zones zone-1 to zone-N. Default: 1.")
  @Nullable Integer zoneCount;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The first node's HTTP port; each further node starts 10 higher. Default: 7001.")
  @Nullable Integer basePort;

  @Option(
      names = "--enable-fault-injection",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "true|false",
      description = "Enables POST /v1/faults.")
  @Nullable Boolean faultInjection;

  @Option(
      names = "--admission",
      paramLabel = "POLICY",
      description = "The replay admission policy. Default: slack.")
  @Nullable String admissionPolicy;

  @Option(
      names = "--cpus",
      paramLabel = "LIST",
      description = "Pins the nodes to CPUs, such as 0-5.")
  @Nullable String cpuList;

  @Option(
      names = "--memory-limit",
      paramLabel = "SIZE",
      description =
          "Each node's memory for rows, such as 2GiB. Default: a share of half the machine.")
  @Nullable String memoryLimit;

  @Option(
      names = "--node-config",
      paramLabel = "FILE",
      description = "Adds the file's keys to each node's node.yaml.")
  @Nullable Path nodeConfigFile;

  @Option(
      names = "--backup",
      paramLabel = "ID",
      description =
          "Creates the cluster from a backup, or from 'latest', in the object_store of --node-config.")
  @Nullable String backupId;

  @Mixin RoleOption roleOption = new RoleOption();

  // Off because a local cluster listens only on loopback, and every client would need a token. Turn
  // it on to rehearse a deployment, or if the machine has other users (journal/tls.md).
  @Option(
      names = "--tls",
      description = "Requires TLS and tokens in a new cluster, and generates them in DIR.")
  boolean isTls;

  @Override
  public Integer call() throws IOException {
    if (roleOption.isPresent() && backupId == null) {
      throw new CommandException("--role requires --backup");
    }
    LocalCluster cluster =
        LocalCluster.containsCluster(directory.path) ? reopenCluster() : createCluster();
    cluster.startAllNodes();
    PrintWriter output = spec.commandLine().getOut();
    List<LocalNode> nodes = cluster.getNodes();
    nodes.forEach(node -> output.println(ClusterCommand.describeNode(node)));
    output.println("The cluster is ready. Dashboard: " + nodes.getFirst().httpUrl());
    if (cluster.getOptions().tls()) {
      output.println(
          "For client commands: "
              + cluster.getSecrets().formatExportCommand()
              + " FRESHPIPE_URL="
              + nodes.getFirst().httpUrl());
    }
    return ExitCode.OK;
  }

  private LocalCluster createCluster() throws IOException {
    int nodes = Objects.requireNonNullElse(nodeCount, ClusterLayout.MIN_NODE_COUNT);
    RestorePoint point = backupId == null ? null : readRestorePoint(backupId);
    ClusterOptions options =
        ClusterOptions.createDefault(
                nodes,
                Objects.requireNonNullElse(
                    partitionCount,
                    point == null
                        ? nodes * ClusterLayout.PARTITIONS_PER_NODE
                        : point.logs().size()),
                Objects.requireNonNullElse(basePort, NodeConfigFile.DEFAULT_BASE_PORT))
            .withAddedIndexNodes(Objects.requireNonNullElse(indexNodeCount, 0));
    if (zoneCount != null) {
      options = options.withZoneCount(zoneCount);
    }
    options = applyRuntimeOptions(options.withTls(isTls));
    if (point == null) {
      return LocalCluster.createCluster(directory.path, options);
    }
    spec.commandLine().getOut().println(RestoreCommand.describeRestorePoint(point));
    RoleRecord role = roleOption.selectRole(point);
    spec.commandLine().getOut().println(RoleOption.describeRole(role));
    return LocalCluster.createCluster(
        directory.path,
        options,
        (configs, _) -> {
          StorageFormatter formatter = new StorageFormatter(configs.getFirst(), point, role);
          for (NodeConfig config : configs) {
            formatter.formatStorage(config);
          }
        });
  }

  private RestorePoint readRestorePoint(String id) throws IOException {
    if (nodeConfigFile == null) {
      throw new CommandException("--backup requires --node-config, with the backup's object_store");
    }
    RestorePoint point =
        ObjectStores.openBackups(NodeConfigFile.readObjectStore(nodeConfigFile))
            .readRestorePoint(id);
    if (partitionCount != null && partitionCount != point.logs().size()) {
      throw new CommandException(
          "--partitions is %d, but the backup has %d"
              .formatted(partitionCount, point.logs().size()));
    }
    return point;
  }

  private LocalCluster reopenCluster() throws IOException {
    if (backupId != null) {
      throw new CommandException(
          "--backup creates a cluster, but "
              + directory.path
              + " already has one; use another --data-dir");
    }
    LocalCluster cluster = LocalCluster.openCluster(directory.path);
    ClusterOptions stored = cluster.getOptions();
    requireUnchanged("--nodes", nodeCount, stored.nodeCount() - stored.indexNodeIds().size());
    requireUnchanged("--index-nodes", indexNodeCount, stored.indexNodeIds().size());
    requireUnchanged("--partitions", partitionCount, stored.partitionCount());
    requireUnchanged("--zones", zoneCount, Math.max(1, stored.zoneCount()));
    requireUnchanged("--base-port", basePort, stored.basePort());
    if (isTls && !stored.tls()) {
      throw new CommandException(
          "the cluster in "
              + directory.path
              + " was created without --tls; use another --data-dir");
    }
    ClusterOptions options = applyRuntimeOptions(stored);
    if (!options.equals(stored)) {
      cluster.updateOptions(options);
      cluster.stopAllNodes();
    }
    return cluster;
  }

  private ClusterOptions applyRuntimeOptions(ClusterOptions options) throws IOException {
    RuntimeOptions stored = options.runtime();
    return options.withRuntime(
        new RuntimeOptions(
            Objects.requireNonNullElse(faultInjection, stored.faultInjection()),
            admissionPolicy == null ? stored.admissionPolicy() : admissionPolicy,
            cpuList == null ? stored.cpuList() : cpuList,
            memoryLimit == null
                ? stored.memoryLimitBytes()
                : Long.valueOf(DataSizes.parseSize(memoryLimit)),
            nodeConfigFile == null
                ? stored.nodeConfig()
                : ClusterDirectory.readNodeConfig(nodeConfigFile)));
  }

  private void requireUnchanged(String option, @Nullable Integer requested, int stored) {
    if (requested != null && requested != stored) {
      throw new CommandException(
          "%s %d conflicts with the cluster in %s, which has %s %d; omit the option, or use another --data-dir"
              .formatted(option, requested, directory.path, option, stored));
    }
  }
}
