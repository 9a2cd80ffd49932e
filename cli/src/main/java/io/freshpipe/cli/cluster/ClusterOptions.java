package io.freshpipe.cli.cluster;

import io.freshpipe.cli.CommandException;
import io.freshpipe.core.control.IndexCopies;
import io.freshpipe.core.control.NodeRole;
import io.freshpipe.server.config.DataSizes;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.config.NodeEndpoint;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a local cluster. Start from {@link #createDefault} and use the {@code with}
 * methods.
 *
 * @param basePort the first node's HTTP port; each further node starts 10 ports higher
 * @param admissionPolicy the nodes' {@code admission_policy}, or null for the default
 * @param cpuList the CPUs of all nodes in the syntax of {@code taskset -c}, or null for any
 * @param memoryLimitBytes each node's {@code memory_limit}, or null for a share of the machine
 * @param indexNodeIds the index nodes, which {@code nodeCount} includes
 * @param tls whether the nodes require TLS and tokens, as they would beyond loopback
 */
public record ClusterOptions(
    int nodeCount,
    int partitionCount,
    int basePort,
    boolean faultInjection,
    @Nullable String admissionPolicy,
    @Nullable String cpuList,
    @Nullable Long memoryLimitBytes,
    List<Integer> indexNodeIds,
    boolean tls) {
  public static final int MIN_NODE_COUNT = 3;
  public static final int MAX_NODE_COUNT = 1000;
  public static final int PARTITIONS_PER_NODE = 20;
  static final int PORT_STRIDE = 10;

  public ClusterOptions {
    indexNodeIds = List.copyOf(Objects.requireNonNullElse(indexNodeIds, List.of()));
    if (nodeCount < MIN_NODE_COUNT || nodeCount > MAX_NODE_COUNT) {
      throw new CommandException(
          "--nodes must be from %d to %d, since each partition has three replicas, but is %d"
              .formatted(MIN_NODE_COUNT, MAX_NODE_COUNT, nodeCount));
    }
    // Checked here, so that an invalid value is never stored in cluster.json.
    NodeProcesses.countCpus(cpuList);
    if (admissionPolicy != null) {
      NodeConfigFile.parseAdmissionPolicy(admissionPolicy);
    }
    if (memoryLimitBytes != null && memoryLimitBytes < NodeConfigFile.MIN_MEMORY_LIMIT_BYTES) {
      throw new CommandException(
          "--memory-limit must be at least "
              + DataSizes.formatSize(NodeConfigFile.MIN_MEMORY_LIMIT_BYTES)
              + ", but is "
              + memoryLimitBytes
              + " bytes");
    }
    int maxBasePort = NodeEndpoint.MAX_BASE_PORT - (nodeCount - 1) * PORT_STRIDE;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new CommandException(
          "--base-port must be from 1 to %d for %d nodes, but is %d"
              .formatted(maxBasePort, nodeCount, basePort));
    }
  }

  public static ClusterOptions createDefault(int nodeCount, int partitionCount, int basePort) {
    return new ClusterOptions(
        nodeCount, partitionCount, basePort, false, null, null, null, List.of(), false);
  }

  public ClusterOptions withNodeCount(int count) {
    return new ClusterOptions(
        count,
        partitionCount,
        basePort,
        faultInjection,
        admissionPolicy,
        cpuList,
        memoryLimitBytes,
        indexNodeIds,
        tls);
  }

  public ClusterOptions withFaultInjection(boolean enabled) {
    return new ClusterOptions(
        nodeCount,
        partitionCount,
        basePort,
        enabled,
        admissionPolicy,
        cpuList,
        memoryLimitBytes,
        indexNodeIds,
        tls);
  }

  public ClusterOptions withAdmissionPolicy(@Nullable String policy) {
    return new ClusterOptions(
        nodeCount,
        partitionCount,
        basePort,
        faultInjection,
        policy,
        cpuList,
        memoryLimitBytes,
        indexNodeIds,
        tls);
  }

  public ClusterOptions withCpuList(@Nullable String cpus) {
    return new ClusterOptions(
        nodeCount,
        partitionCount,
        basePort,
        faultInjection,
        admissionPolicy,
        cpus,
        memoryLimitBytes,
        indexNodeIds,
        tls);
  }

  /** Appends {@code count} index nodes to the nodes of a new cluster. */
  public ClusterOptions withAddedIndexNodes(int count) {
    if (count != 0 && (count < IndexCopies.COPY_COUNT || count > MAX_NODE_COUNT - nodeCount)) {
      throw new CommandException(
          "--index-nodes must be 0, or from %d to %d, since each partition has two index copies, but is %d"
              .formatted(IndexCopies.COPY_COUNT, MAX_NODE_COUNT - nodeCount, count));
    }
    return new ClusterOptions(
        nodeCount + count,
        partitionCount,
        basePort,
        faultInjection,
        admissionPolicy,
        cpuList,
        memoryLimitBytes,
        IntStream.rangeClosed(nodeCount + 1, nodeCount + count).boxed().toList(),
        tls);
  }

  public ClusterOptions withTls(boolean enabled) {
    return new ClusterOptions(
        nodeCount,
        partitionCount,
        basePort,
        faultInjection,
        admissionPolicy,
        cpuList,
        memoryLimitBytes,
        indexNodeIds,
        enabled);
  }

  NodeEndpoint getEndpoint(int nodeId) {
    String host = NodeConfigFile.LOOPBACK_HOST;
    return new NodeEndpoint(
        nodeId,
        host,
        basePort + (nodeId - 1) * PORT_STRIDE,
        host,
        "default",
        indexNodeIds.contains(nodeId) ? NodeRole.INDEX : NodeRole.REPLICA);
  }

  /** Returns one node's share of the machine's memory. */
  long getMemoryShareBytes() {
    return NodeConfigFile.getMachineMemoryBytes() / nodeCount;
  }
}
