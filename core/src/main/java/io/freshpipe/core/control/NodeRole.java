package io.freshpipe.core.control;

/** What a node holds. The ordinal is the wire code. */
public enum NodeRole {
  /** Replicas of partitions. In a cluster without index nodes, they also serve the reads. */
  REPLICA,
  /**
   * Index copies, which replicas feed. It holds no log. Index nodes about halve the read p99, and
   * keep two copies of a row instead of three. A cluster has none by default, since they can double
   * the median context age. Use them if read latency under replay or row memory matters most
   * (journal/index-nodes.md).
   */
  INDEX
}
