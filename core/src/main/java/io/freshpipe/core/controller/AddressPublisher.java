package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.PeerTransport;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives the transport the addresses of peers. If this node and all its seeds have moved, the cached
 * addresses are withheld: the data may be a copy, and the original cluster may still run at them.
 * As the metadata leader, the node erases them, so that no later process of the copy uses them.
 */
final class AddressPublisher {
  private final NodeAddress self;
  private final PeerTransport transport;
  private final Map<Integer, NodeAddress> committedAddresses = new HashMap<>();
  // Registered with this node, but not yet in the metadata, which needs a leader.
  private final Map<Integer, NodeAddress> pendingAddresses = new TreeMap<>();
  private final Set<Integer> withheldIds = new HashSet<>();
  private long leaderlessNanos;
  private boolean hasRunningNodeWithoutAddress;

  AddressPublisher(NodeAddress self, PeerTransport transport, @Nullable ClusterMetadata cached) {
    this.self = self;
    this.transport = transport;
    if (cached != null
        && hasMoved(cached)
        && cached.nodes().stream()
            .noneMatch(
                node -> node.id() != self.id() && transport.isSeedAddress(node.info().address()))) {
      cached.getAddresses().forEach(address -> committedAddresses.put(address.id(), address));
      withheldIds.addAll(committedAddresses.keySet());
    }
  }

  /** Publishes only the changed addresses, since the transport may know newer ones. */
  void applyMetadata(ClusterMetadata metadata) {
    hasRunningNodeWithoutAddress =
        metadata.nodes().stream()
            .anyMatch(
                node ->
                    node.state() == NodeState.UP && node.info().address().peerAddress().isEmpty());
    for (NodeAddress address : metadata.getAddresses()) {
      if (!address.equals(committedAddresses.put(address.id(), address))) {
        pendingAddresses.remove(address.id());
        withheldIds.remove(address.id());
        transport.updateAddresses(List.of(address));
      }
    }
  }

  void recordRegistration(NodeAddress address) {
    transport.updateAddresses(List.of(address));
    NodeAddress committed = committedAddresses.get(address.id());
    if (committed == null || committed.equals(address)) {
      pendingAddresses.remove(address.id());
    } else {
      pendingAddresses.put(address.id(), address);
    }
  }

  List<NodeAddress> listPendingAddresses() {
    return List.copyOf(pendingAddresses.values());
  }

  /**
   * Publishes the withheld addresses of nodes that a leader has had time to find down, but did not.
   */
  void onTick(ClusterMetadata metadata, boolean hasLeaderContact, long nowNanos) {
    if (!hasLeaderContact) {
      leaderlessNanos = nowNanos;
    } else if (!withheldIds.isEmpty()
        && nowNanos - leaderlessNanos > 2 * ControlPlane.computeSilenceTimeoutNanos(metadata)) {
      for (NodeEntry node : metadata.nodes()) {
        if (node.state() != NodeState.DOWN && withheldIds.remove(node.id())) {
          transport.updateAddresses(List.of(node.info().address()));
        }
      }
    }
  }

  /** Returns why the metadata's addresses could lead a client to another cluster, or null. */
  @Nullable String findOutdatedReason(ClusterMetadata metadata) {
    if (metadata.findNode(self.id()) == null) {
      return "is new, and no metadata leader has registered it";
    }
    if (hasMoved(metadata)) {
      return "has moved, and no metadata leader has registered its new address";
    }
    return hasRunningNodeWithoutAddress
            || (!withheldIds.isEmpty()
                && metadata.nodes().stream()
                    .anyMatch(
                        node -> node.state() != NodeState.DOWN && withheldIds.contains(node.id())))
        ? "has moved, and waits for the new addresses of its peers"
        : null;
  }

  /**
   * Returns {@code node} with empty peer, client and Kafka addresses if they are withheld, and this
   * node's move is not registered yet. The delta that registers the move thus erases the original's
   * addresses.
   */
  NodeInfo eraseWithheldAddress(NodeInfo node, ClusterMetadata metadata) {
    if (!withheldIds.contains(node.id()) || !hasMoved(metadata)) {
      return node;
    }
    return new NodeInfo(
        new NodeAddress(node.id(), "", "", node.address().httpUrl(), ""),
        node.machine(),
        node.zone(),
        node.role(),
        node.featureLevels(),
        node.bootId());
  }

  private boolean hasMoved(ClusterMetadata metadata) {
    NodeEntry entry = metadata.findNode(self.id());
    return entry != null && !entry.info().address().peerAddress().equals(self.peerAddress());
  }
}
