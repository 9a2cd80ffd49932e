package io.freshpipe.cli.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.Nulls;
import io.freshpipe.cli.deploy.ClusterLayout;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.core.metadata.cluster.IndexCopies;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.config.NodeEndpoint;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The settings of a local cluster. Start from {@link #createDefault} and use the {@code with}
 * methods.
 *
 * @param basePort the first node's HTTP port; each further node starts 10 ports higher
 * @param indexNodeIds the index nodes, which {@code nodeCount} includes
 * @param tls whether the nodes require TLS and tokens, as they would beyond loopback
 * @param zoneCount the zones over which the nodes are spread in turn, or 0 for the default zone
 */
public record ClusterOptions(
    int nodeCount,
    int partitionCount,
    int basePort,
    List<Integer> indexNodeIds,
    boolean tls,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int zoneCount,
    @JsonUnwrapped RuntimeOptions runtime) {

  public ClusterOptions {
    indexNodeIds = List.copyOf(Objects.requireNonNullElse(indexNodeIds, List.of()));
    if (nodeCount < ClusterLayout.MIN_NODE_COUNT || nodeCount > ClusterLayout.MAX_NODE_COUNT) {
      throw new CommandException(
          "--nodes must be from %d to %d, since each partition has three replicas, but is %d"
              .formatted(ClusterLayout.MIN_NODE_COUNT, ClusterLayout.MAX_NODE_COUNT, nodeCount));
    }
    int maxBasePort = NodeEndpoint.MAX_BASE_PORT - (nodeCount - 1) * ClusterLayout.PORT_STRIDE;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new CommandException(
          "--base-port must be from 1 to %d for %d nodes, but is %d"
              .formatted(maxBasePort, nodeCount, basePort));
    }
  }

  public static ClusterOptions createDefault(int nodeCount, int partitionCount, int basePort) {
    return new ClusterOptions(
        nodeCount, partitionCount, basePort, List.of(), false, 0, RuntimeOptions.DEFAULT);
  }

  public ClusterOptions withNodeCount(int count) {
    return new ClusterOptions(
        count, partitionCount, basePort, indexNodeIds, tls, zoneCount, runtime);
  }

  public ClusterOptions withRuntime(RuntimeOptions options) {
    return new ClusterOptions(
        nodeCount, partitionCount, basePort, indexNodeIds, tls, zoneCount, options);
  }

  public ClusterOptions withFaultInjection(boolean enabled) {
    return withRuntime(
        new RuntimeOptions(
            enabled,
            runtime.admissionPolicy(),
            runtime.cpuList(),
            runtime.memoryLimitBytes(),
            runtime.nodeConfig()));
  }

  public ClusterOptions withNodeConfig(String yaml) {
    return withRuntime(
        new RuntimeOptions(
            runtime.faultInjection(),
            runtime.admissionPolicy(),
            runtime.cpuList(),
            runtime.memoryLimitBytes(),
            yaml));
  }

  /** Appends {@code count} index nodes to the nodes of a new cluster. */
  public ClusterOptions withAddedIndexNodes(int count) {
    if (count != 0
        && (count < IndexCopies.COPY_COUNT || count > ClusterLayout.MAX_NODE_COUNT - nodeCount)) {
      throw new CommandException(
          "--index-nodes must be 0, or from %d to %d, since each partition has two index copies, but is %d"
              .formatted(IndexCopies.COPY_COUNT, ClusterLayout.MAX_NODE_COUNT - nodeCount, count));
    }
    List<Integer> addedIds =
        IntStream.rangeClosed(nodeCount + 1, nodeCount + count).boxed().toList();
    return new ClusterOptions(
        nodeCount + count, partitionCount, basePort, addedIds, tls, zoneCount, runtime);
  }

  public ClusterOptions withTls(boolean enabled) {
    return new ClusterOptions(
        nodeCount, partitionCount, basePort, indexNodeIds, enabled, zoneCount, runtime);
  }

  public ClusterOptions withZoneCount(int count) {
    if (count < 1 || count > nodeCount) {
      throw new CommandException(
          "--zones must be from 1 to the node count, %d, but is %d".formatted(nodeCount, count));
    }
    return new ClusterOptions(
        nodeCount, partitionCount, basePort, indexNodeIds, tls, count, runtime);
  }

  NodeEndpoint getEndpoint(int nodeId) {
    String host = NodeConfigFile.LOOPBACK_HOST;
    return new NodeEndpoint(
        nodeId,
        host,
        basePort + (nodeId - 1) * ClusterLayout.PORT_STRIDE,
        host,
        zoneCount == 0 ? "default" : "zone-" + ((nodeId - 1) % zoneCount + 1),
        indexNodeIds.contains(nodeId) ? NodeRole.INDEX : NodeRole.REPLICA);
  }

  /** Returns one node's share of the machine's memory. */
  long getMemoryShareBytes() {
    return NodeConfigFile.getMachineMemoryBytes() / nodeCount;
  }
}
