package io.freshpipe.core.metadata.cluster;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.protocol.VersionRange;
import io.freshpipe.protocol.message.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * What a node's configuration and release say about it.
 *
 * @param machine nodes with equal values share a machine
 * @param zone nodes with equal values share a zone
 * @param featureLevels the {@link FeatureLevels} that the node's release supports
 * @param bootId identifies the running kernel, whose clocks the node reads; null if unknown
 */
public record NodeInfo(
    NodeAddress address,
    String machine,
    String zone,
    NodeRole role,
    VersionRange featureLevels,
    @Nullable String bootId) {
  public NodeInfo(
      NodeAddress address, String machine, String zone, NodeRole role, VersionRange featureLevels) {
    this(address, machine, zone, role, featureLevels, null);
  }

  /** Describes a node of this release. */
  public NodeInfo(NodeAddress address, String machine, String zone, NodeRole role) {
    this(address, machine, zone, role, FeatureLevels.SUPPORTED);
  }

  public NodeInfo(NodeAddress address, String machine, String zone) {
    this(address, machine, zone, NodeRole.REPLICA);
  }

  public NodeInfo withBootId(@Nullable String newBootId) {
    return new NodeInfo(address, machine, zone, role, featureLevels, newBootId);
  }

  public int id() {
    return address.id();
  }
}
