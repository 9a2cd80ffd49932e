package io.freshpipe.core.base.runtime;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * A shard's part of its node's partitions, by which it shares the node's limits. Any thread may
 * read it.
 */
public final class ShardWeight {
  private final AtomicInteger nodePartitionCount;
  private volatile int partitionCount;

  /** Creates the weight of a node's only shard. */
  public ShardWeight() {
    this(new AtomicInteger());
  }

  /** All shards of a node pass the same {@code nodePartitionCount}. */
  public ShardWeight(AtomicInteger nodePartitionCount) {
    this.nodePartitionCount = nodePartitionCount;
  }

  /** Sets the number of replicas or index copies. Only the shard's loop may call this. */
  public void setPartitionCount(int count) {
    nodePartitionCount.addAndGet(count - partitionCount);
    partitionCount = count;
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  public int getNodePartitionCount() {
    return nodePartitionCount.get();
  }

  /**
   * Returns the shard's part of {@code nodeAmount}. A shard with no partition counts as having one.
   */
  public long computePart(long nodeAmount) {
    double fraction = getFraction();
    return fraction == 1 ? nodeAmount : (long) (nodeAmount * fraction);
  }

  public double getFraction() {
    int ownCount = Math.max(1, partitionCount);
    return (double) ownCount / Math.max(ownCount, nodePartitionCount.get());
  }
}
