package io.freshpipe.core.control;

import io.freshpipe.protocol.message.NodeAddress;

/**
 * What a node's configuration says about it.
 *
 * @param machine nodes with equal values share a machine
 * @param zone nodes with equal values share a zone
 */
public record NodeInfo(NodeAddress address, String machine, String zone, NodeRole role) {
  public NodeInfo(NodeAddress address, String machine, String zone) {
    this(address, machine, zone, NodeRole.REPLICA);
  }

  public int id() {
    return address.id();
  }
}
