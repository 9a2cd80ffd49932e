package io.freshpipe.cli.cluster;

import io.freshpipe.cli.CommandException;
import io.freshpipe.server.config.DataSizes;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.config.NodeEndpoint;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a local cluster. Start from {@link #createDefault} and use the {@code with}
 * methods.
 *
 * @param basePort the first node's HTTP port; each further node starts 10 ports higher
 * @param admissionPolicy the nodes' {@code admission_policy}, or null for the default
 * @param cpuList the CPUs of all nodes in the syntax of {@code taskset -c}, or null for any
 * @param memoryLimitBytes each node's {@code memory_limit}, or null for a share of the machine
 */
public record ClusterOptions(
    int nodeCount,
    int partitionCount,
    int basePort,
    boolean faultInjection,
    @Nullable String admissionPolicy,
    @Nullable String cpuList,
    @Nullable Long memoryLimitBytes) {
  public static final int MIN_NODE_COUNT = 3;
  public static final int MAX_NODE_COUNT = 1000;
  public static final int PARTITIONS_PER_NODE = 20;
  static final int PORT_STRIDE = 10;

  public ClusterOptions {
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
    return new ClusterOptions(nodeCount, partitionCount, basePort, false, null, null, null);
  }

  public ClusterOptions withNodeCount(int count) {
    return new ClusterOptions(
        count,
        partitionCount,
        basePort,
        faultInjection,
        admissionPolicy,
        cpuList,
        memoryLimitBytes);
  }

  public ClusterOptions withFaultInjection(boolean enabled) {
    return new ClusterOptions(
        nodeCount, partitionCount, basePort, enabled, admissionPolicy, cpuList, memoryLimitBytes);
  }

  public ClusterOptions withAdmissionPolicy(@Nullable String policy) {
    return new ClusterOptions(
        nodeCount, partitionCount, basePort, faultInjection, policy, cpuList, memoryLimitBytes);
  }

  public ClusterOptions withCpuList(@Nullable String cpus) {
    return new ClusterOptions(
        nodeCount,
        partitionCount,
        basePort,
        faultInjection,
        admissionPolicy,
        cpus,
        memoryLimitBytes);
  }

  public ClusterOptions withMemoryLimit(@Nullable Long limitBytes) {
    return new ClusterOptions(
        nodeCount, partitionCount, basePort, faultInjection, admissionPolicy, cpuList, limitBytes);
  }

  NodeEndpoint getEndpoint(int nodeId) {
    String host = NodeConfigFile.LOOPBACK_HOST;
    return new NodeEndpoint(nodeId, host, basePort + (nodeId - 1) * PORT_STRIDE, host, "default");
  }

  /** Returns one node's share of the machine's memory. */
  long getMemoryShareBytes() {
    return NodeConfigFile.getMachineMemoryBytes() / nodeCount;
  }
}
