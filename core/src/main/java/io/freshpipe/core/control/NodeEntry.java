package io.freshpipe.core.control;

/** A registered node. */
public record NodeEntry(NodeInfo info, NodeState state) {
  public int id() {
    return info.id();
  }

  NodeEntry withState(NodeState newState) {
    return new NodeEntry(info, newState);
  }
}
