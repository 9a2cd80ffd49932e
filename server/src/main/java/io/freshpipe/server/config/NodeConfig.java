package io.freshpipe.server.config;

import io.freshpipe.core.base.admission.AdmissionPolicy;
import io.freshpipe.protocol.message.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's validated configuration. docs/configuration.md describes each key.
 *
 * @param endpoint this node's id, advertised host and ports
 * @param seeds the nodes through which a node with an empty disk joins
 * @param foundingNodes the members of a new cluster, for {@code freshpipe format}
 * @param faultInjection enables {@code POST /v1/faults}, which drills need. It is off because a
 *     fault makes a healthy node stale; turn it on only in a test cluster (journal/fault-drills.md)
 * @param partitionCount the partitions of a new cluster, for {@code freshpipe format}
 * @param security null only if {@code listenHost} is a loopback address
 */
public record NodeConfig(
    NodeEndpoint endpoint,
    String clusterId,
    Path dataDirectory,
    String listenHost,
    List<NodeEndpoint> seeds,
    List<NodeEndpoint> foundingNodes,
    long memoryLimitBytes,
    long diskReserveBytes,
    int shardCount,
    boolean faultInjection,
    AdmissionPolicy admissionPolicy,
    Duration replacementDelay,
    @Nullable Integer partitionCount,
    @Nullable SecurityFiles security,
    Map<String, KafkaClusterConfig> kafkaClusters,
    @Nullable ObjectStoreConfig objectStore) {

  public boolean isTls() {
    return security != null;
  }

  public NodeAddress getAddress() {
    return endpoint.toAddress(isTls());
  }

  public int getNodeId() {
    return endpoint.id();
  }
}
