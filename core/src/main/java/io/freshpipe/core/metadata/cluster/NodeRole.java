package io.freshpipe.core.metadata.cluster;

import io.freshpipe.protocol.CodedEnum;

/** What a node holds. */
public enum NodeRole implements CodedEnum {
  /** Replicas of partitions. In a cluster without index nodes, they also serve the reads. */
  REPLICA(0),
  /**
   * Index copies, which replicas feed. It holds no log. Index nodes about halve the read p99, and
   * keep two copies of a row instead of three. A cluster has none by default, since they can double
   * the median context age. Use them if read latency under replay or row memory matters most
   * (journal/index-nodes.md).
   */
  INDEX(1);

  private final int code;

  NodeRole(int code) {
    this.code = code;
  }

  @Override
  public int getCode() {
    return code;
  }
}
