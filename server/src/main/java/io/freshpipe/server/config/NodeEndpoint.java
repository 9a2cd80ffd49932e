package io.freshpipe.server.config;

import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.protocol.message.NodeAddress;

/**
 * Where a node runs and how others reach it. A node uses four consecutive ports.
 *
 * @param machine names the physical machine; a partition's replicas avoid sharing one
 * @param zone names the failure zone
 */
public record NodeEndpoint(
    int id, String host, int basePort, String machine, String zone, NodeRole role) {
  public static final int PORT_COUNT = 4;
  public static final int MAX_BASE_PORT = 65_536 - PORT_COUNT;

  public NodeEndpoint(int id, String host, int basePort, String machine, String zone) {
    this(id, host, basePort, machine, zone, NodeRole.REPLICA);
  }

  public int getHttpPort() {
    return basePort;
  }

  public int getKafkaPort() {
    return basePort + 1;
  }

  public int getClientPort() {
    return basePort + 2;
  }

  public int getPeerPort() {
    return basePort + 3;
  }

  public NodeInfo toNodeInfo(boolean isTls) {
    return new NodeInfo(toAddress(isTls), machine, zone, role);
  }

  /** Returns the host as it precedes a port. */
  public String formatHost() {
    return host.contains(":") ? "[" + host + "]" : host;
  }

  public NodeAddress toAddress(boolean isTls) {
    String prefix = formatHost() + ":";
    return new NodeAddress(
        id,
        prefix + getPeerPort(),
        prefix + getClientPort(),
        (isTls ? "https://" : "http://") + prefix + getHttpPort(),
        prefix + getKafkaPort());
  }
}
