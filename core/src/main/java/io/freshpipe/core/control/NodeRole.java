package io.freshpipe.core.control;

/** What a node holds. The ordinal is the wire code. */
public enum NodeRole {
  /** Replicas of partitions. In a cluster without index nodes, they also serve the reads. */
  REPLICA,
  /** Index copies, which replicas feed. It holds no log. */
  INDEX
}
