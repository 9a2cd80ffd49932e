package io.freshpipe.core.metadata.cluster;

/**
 * A registered node.
 *
 * @param keepsClockVote whether the node is {@code DOWN}, and still counts in {@link ClockVoters}
 */
public record NodeEntry(NodeInfo info, NodeState state, boolean keepsClockVote) {
  public NodeEntry(NodeInfo info, NodeState state) {
    this(info, state, false);
  }

  public int id() {
    return info.id();
  }

  public NodeEntry withState(NodeState newState) {
    return new NodeEntry(info, newState);
  }
}
