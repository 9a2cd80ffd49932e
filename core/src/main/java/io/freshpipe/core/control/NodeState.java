package io.freshpipe.core.control;

/** A node's state in the cluster metadata. */
public enum NodeState {
  UP,
  /** The metadata leader has had no report from the node for a few seconds. */
  DOWN,
  /** The node's replicas are moving to other nodes. It may or may not be running. */
  DRAINING,
  /** The node was drained. Its id never receives replicas again. */
  REMOVED
}
