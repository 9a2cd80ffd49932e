package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Records when this node first saw each {@link NodeState#DOWN} state, so that the replacement delay
 * continues across changes of the metadata leader. If this node misses an {@link NodeState#UP}
 * state between two of them, the downtime is overestimated, which at worst starts copies early.
 */
final class DowntimeTracker {
  private final Map<Integer, Long> downSinceNanos = new TreeMap<>();

  void recordStates(List<NodeEntry> nodes, long nowNanos) {
    for (NodeEntry node : nodes) {
      if (node.state() == NodeState.DOWN) {
        downSinceNanos.putIfAbsent(node.id(), nowNanos);
      } else {
        downSinceNanos.remove(node.id());
      }
    }
  }

  /** Returns the downtime at {@code nowNanos} of each node that is down, by node id. */
  Map<Integer, Long> computeDowntimeNanos(long nowNanos) {
    Map<Integer, Long> downtimeNanos = new TreeMap<>();
    downSinceNanos.forEach(
        (nodeId, sinceNanos) -> downtimeNanos.put(nodeId, nowNanos - sinceNanos));
    return downtimeNanos;
  }
}
