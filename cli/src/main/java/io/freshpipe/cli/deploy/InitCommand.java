package io.freshpipe.cli.deploy;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.server.StorageFormatter;
import io.freshpipe.server.config.DataSizes;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.config.NodeEndpoint;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code init} command. It validates every option before it writes a file. */
@Command(
    name = "init",
    description = "Generates a cluster's certificates, tokens and node configurations.",
    footer = {
      "%nExamples:",
      "  freshpipe init --hosts pipe-a,pipe-b,pipe-c --output-dir kestrel",
      "  freshpipe init --kubernetes kestrel --namespace fraud --output-dir kestrel"
    },
    sortOptions = false,
    subcommands = {
      UpdateCommand.AddNode.class,
      UpdateCommand.RevokeNode.class,
      UpdateCommand.AddToken.class,
      UpdateCommand.RemoveToken.class,
      UpdateCommand.Renew.class,
      UpdateCommand.AddAuthority.class,
      UpdateCommand.RemoveOldAuthorities.class
    })
@SuppressWarnings("NullAway.Init") // Fields are injected by picocli.
public final class InitCommand implements Callable<Integer> {
  private static final List<String> HOST_OPTIONS =
      List.of(
          "--hosts", "--index-hosts", "--nodes-per-host", "--base-port", "--zones", "--data-dir");
  private static final List<String> KUBERNETES_OPTIONS = List.of("--namespace", "--nodes");

  /** Leaves room in a DNS label for the suffixes of the chart's Jobs and their pods. */
  private static final String RELEASE_PATTERN = "[a-z]([-a-z0-9]{0,38}[a-z0-9])?";

  private static final String NAMESPACE_PATTERN = "[a-z0-9]([-a-z0-9]{0,61}[a-z0-9])?";

  @Spec CommandSpec spec;

  @Option(
      names = "--hosts",
      paramLabel = "HOST",
      split = ",",
      description = "The machines' names or addresses, as nodes and clients reach them.")
  List<String> hosts = new ArrayList<>();

  @Option(
      names = "--kubernetes",
      paramLabel = "RELEASE",
      description = "In place of --hosts: writes the Secret of this release of the Helm chart.")
  @Nullable String release;

  @Option(
      names = "--namespace",
      paramLabel = "NAME",
      description = "The release's namespace. Default: default.")
  String namespace = "default";

  @Option(names = "--nodes", paramLabel = "N", description = "The release's pods. Default: 3.")
  int podCount = ClusterLayout.MIN_NODE_COUNT;

  @Option(
      names = "--index-hosts",
      paramLabel = "HOST",
      split = ",",
      description = "Those of --hosts that run index nodes. Default: none.")
  List<String> indexHosts = new ArrayList<>();

  @Option(
      names = "--output-dir",
      paramLabel = "DIR",
      description = "An empty or absent directory for the files. Required.")
  @Nullable Path outputDirectory;

  @Option(names = "--nodes-per-host", paramLabel = "N", description = "Default: 1.")
  int nodesPerHost = 1;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The HTTP port of a host's first node; each further node starts 10 higher. Default: 7001.")
  int basePort = NodeConfigFile.DEFAULT_BASE_PORT;

  @Option(
      names = "--zones",
      paramLabel = "ZONE",
      split = ",",
      description =
          "The hosts' failure zones, in order. A shorter list repeats. Default: one zone.")
  List<String> zones = new ArrayList<>();

  @Option(
      names = "--partitions",
      paramLabel = "P",
      description = "The initial number of partitions. Default: 20 for each node.")
  @Nullable Integer partitionCount;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "Node N keeps its data in DIR/node-N on its host. Default: beside its node.yaml.")
  @Nullable Path dataParent;

  @Option(
      names = "--memory-limit",
      paramLabel = "SIZE",
      description = "Each node's memory for rows, such as 8GiB. Default: half of its machine.")
  @Nullable String memoryLimit;

  @Option(
      names = "--listen-host",
      paramLabel = "ADDRESS",
      description = "The address on which nodes listen. Default: all.")
  String listenHost = "0.0.0.0";

  @Option(names = "--cluster-id", paramLabel = "ID", description = "Default: a random id.")
  String clusterId = "cluster-" + UUID.randomUUID();

  @Option(
      names = "--admission",
      paramLabel = "POLICY",
      description = "The replay admission policy. Default: slack.")
  @Nullable String admissionPolicy;

  @Option(
      names = "--enable-fault-injection",
      description = "Enables POST /v1/faults, for the admin role.")
  boolean faultInjection;

  @Override
  public Integer call() throws IOException {
    if ((hosts.isEmpty() && release == null) || outputDirectory == null) {
      throw new ParameterException(
          spec.commandLine(),
          "--hosts and --output-dir are required; --kubernetes can replace --hosts");
    }
    for (String option : release == null ? KUBERNETES_OPTIONS : HOST_OPTIONS) {
      requireOption(
          !spec.commandLine().getParseResult().hasMatchedOption(option),
          option + (release == null ? " needs" : " cannot be combined with") + " --kubernetes");
    }
    PrintWriter output = spec.commandLine().getOut();
    if (release == null) {
      writeHostFiles(outputDirectory, output);
    } else {
      writeKubernetesFiles(release, outputDirectory, output);
    }
    output.flush();
    return ExitCode.OK;
  }

  private ClusterSecrets generateSecrets(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(Files.createDirectories(directory))) {
      requireOption(entries.findAny().isEmpty(), "--output-dir " + directory + " is not empty");
    }
    ClusterSecrets secrets = new ClusterSecrets(directory);
    secrets.generateSecrets(clusterId);
    return secrets;
  }

  private void writeKubernetesFiles(String name, Path directory, PrintWriter output)
      throws IOException {
    requireOption(
        name.matches(RELEASE_PATTERN),
        "--kubernetes must be up to 40 lowercase letters, digits and inner '-', starting with a letter");
    requireOption(
        namespace.matches(NAMESPACE_PATTERN),
        "--namespace must be up to 63 lowercase letters, digits and inner '-'");
    requireOption(
        podCount >= ClusterLayout.MIN_NODE_COUNT && podCount <= KubernetesDeployment.MAX_POD_COUNT,
        "--nodes is %d; expected %d to %d"
            .formatted(podCount, ClusterLayout.MIN_NODE_COUNT, KubernetesDeployment.MAX_POD_COUNT));
    Map<String, Object> settings = createSettings(podCount);
    ClusterSecrets secrets = generateSecrets(directory);
    KubernetesDeployment deployment =
        KubernetesDeployment.createDeployment(secrets, name, namespace, settings);
    for (int index = 0; index < podCount; index++) {
      output.println(deployment.addNode());
    }
    output.printf(
        """

        The files are secret, apart from ca.pem. To create the cluster:
          kubectl apply -f %s
          helm install %s ./chart -n %s --set phase=format,nodeCount=%d --wait --wait-for-jobs
          helm upgrade %2$s ./chart -n %3$s --reuse-values --set phase=run
        For client commands in the Kubernetes cluster:
          %5$s FRESHPIPE_URL=https://%6$s:%7$d
        """,
        deployment.writeSecrets(),
        name,
        namespace,
        podCount,
        secrets.formatExportCommand(),
        deployment.getPods().getHttpHost(),
        basePort);
  }

  private void writeHostFiles(Path directory, PrintWriter output) throws IOException {
    List<NodeEndpoint> nodes = createEndpoints();
    Map<String, Object> settings = createSettings(countReplicaNodes(nodes));
    settings.put("security", ClusterSecrets.createConfigSection());
    settings.put("founding_nodes", nodes);
    ClusterSecrets secrets = generateSecrets(directory);
    Deployment deployment = new Deployment(secrets);
    for (NodeEndpoint node : nodes) {
      output.println(deployment.describeNode(deployment.writeNode(node, settings, dataParent)));
    }
    output.println(
        """

        Copy each node's directory to its host, and nothing else: ca.key and the .token files are secret.
        There, run 'freshpipe format --config node.yaml' once, then 'freshpipe node --config node.yaml'.
        For client commands:""");
    output.println(
        "  "
            + secrets.formatExportCommand()
            + " FRESHPIPE_URL="
            + nodes.getFirst().toAddress(true).httpUrl());
  }

  private List<NodeEndpoint> createEndpoints() {
    long nodeCount = (long) hosts.size() * nodesPerHost;
    requireOption(
        nodeCount >= ClusterLayout.MIN_NODE_COUNT && nodeCount <= ClusterLayout.MAX_NODE_COUNT,
        "--hosts and --nodes-per-host give %d nodes; expected %d to %d"
            .formatted(nodeCount, ClusterLayout.MIN_NODE_COUNT, ClusterLayout.MAX_NODE_COUNT));
    requireOption(
        new HashSet<>(hosts).size() == hosts.size(),
        "--hosts names a host twice; use --nodes-per-host");
    requireOption(zones.size() <= hosts.size(), "--zones has more entries than --hosts");
    List<NodeEndpoint> nodes = new ArrayList<>();
    for (int hostIndex = 0; hostIndex < hosts.size(); hostIndex++) {
      String zone = zones.isEmpty() ? "default" : zones.get(hostIndex % zones.size());
      for (int index = 0; index < nodesPerHost; index++) {
        nodes.add(
            Deployment.createEndpoint(
                nodes.size() + 1,
                hosts.get(hostIndex),
                basePort + index * ClusterLayout.PORT_STRIDE,
                zone,
                indexHosts.contains(hosts.get(hostIndex)) ? NodeRole.INDEX : NodeRole.REPLICA));
      }
    }
    requireOption(hosts.containsAll(indexHosts), "--index-hosts must name hosts of --hosts");
    long replicaNodeCount = countReplicaNodes(nodes);
    requireOption(
        replicaNodeCount >= ClusterLayout.MIN_NODE_COUNT && nodeCount - replicaNodeCount != 1,
        "--index-hosts must give at least 2 index nodes, and leave at least 3 other nodes");
    return nodes;
  }

  private static int countReplicaNodes(List<NodeEndpoint> nodes) {
    return (int) nodes.stream().filter(node -> node.role() == NodeRole.REPLICA).count();
  }

  private Map<String, Object> createSettings(int replicaNodeCount) {
    int partitions =
        Objects.requireNonNullElse(
            partitionCount,
            Math.min(
                ClusterMetadata.MAX_PARTITION_COUNT,
                replicaNodeCount * ClusterLayout.PARTITIONS_PER_NODE));
    StorageFormatter.checkPartitionCount(partitions);
    requireOption(
        NodeConfigFile.isValidClusterId(clusterId),
        "--cluster-id must be 1 to 64 letters, digits, '.', '_' or '-'");
    requireOption(
        NetUtil.createByteArrayFromIpAddressString(listenHost) != null && !listenHost.contains("["),
        "--listen-host must be an IP address");
    requireOption(
        dataParent == null || dataParent.isAbsolute(),
        "--data-dir must be an absolute path on the hosts");
    requireOption(
        nodesPerHost == 1 || memoryLimit != null,
        "--nodes-per-host needs --memory-limit, since each node would take half of its machine");
    Map<String, Object> settings = new LinkedHashMap<>();
    settings.put("cluster_id", clusterId);
    settings.put("listen_host", listenHost);
    if (memoryLimit != null) {
      requireOption(
          DataSizes.parseSize(memoryLimit) >= NodeConfigFile.MIN_MEMORY_LIMIT_BYTES,
          "--memory-limit must be at least "
              + DataSizes.formatSize(NodeConfigFile.MIN_MEMORY_LIMIT_BYTES));
      settings.put("memory_limit", memoryLimit);
    }
    if (admissionPolicy != null) {
      NodeConfigFile.parseAdmissionPolicy(admissionPolicy);
      settings.put("admission_policy", admissionPolicy);
    }
    settings.put("fault_injection", faultInjection);
    settings.put("partitions", partitions);
    return settings;
  }

  private void requireOption(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }
}
