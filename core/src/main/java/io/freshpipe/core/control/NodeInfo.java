package io.freshpipe.core.control;

import io.freshpipe.protocol.VersionRange;
import io.freshpipe.protocol.message.NodeAddress;

/**
 * What a node's configuration and release say about it.
 *
 * @param machine nodes with equal values share a machine
 * @param zone nodes with equal values share a zone
 * @param featureLevels the {@link FeatureLevels} that the node's release supports
 */
public record NodeInfo(
    NodeAddress address, String machine, String zone, NodeRole role, VersionRange featureLevels) {
  /** Describes a node of this release. */
  public NodeInfo(NodeAddress address, String machine, String zone, NodeRole role) {
    this(address, machine, zone, role, FeatureLevels.SUPPORTED);
  }

  public NodeInfo(NodeAddress address, String machine, String zone) {
    this(address, machine, zone, NodeRole.REPLICA);
  }

  public int id() {
    return address.id();
  }
}
