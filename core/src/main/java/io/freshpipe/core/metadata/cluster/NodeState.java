package io.freshpipe.core.metadata.cluster;

import io.freshpipe.protocol.CodedEnum;

/** A node's state in the cluster metadata. */
public enum NodeState implements CodedEnum {
  UP(0),
  /** The metadata leader has had no report from the node for a few seconds. */
  DOWN(1),
  /** The node's replicas are moving to other nodes. It may or may not be running. */
  DRAINING(2),
  /** The node was drained. Its id never receives replicas again. */
  REMOVED(3);

  private final int code;

  NodeState(int code) {
    this.code = code;
  }

  @Override
  public int getCode() {
    return code;
  }
}
