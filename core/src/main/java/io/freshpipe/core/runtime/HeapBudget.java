package io.freshpipe.core.runtime;

/**
 * The shares of a node's Java heap for transient work. Work reserves its bytes in a share before it
 * allocates them. Shares are separate, so that throttled work never holds what live work needs.
 */
public record HeapBudget(long heapBytes) {
  /** Returns the share of one {@link WorkClass}; see {@link SlicedTask#estimateHeapBytes}. */
  public long getWorkClassBytes() {
    return heapBytes / 8;
  }

  /** Returns the further share of each class, and of requests, that only small steps may use. */
  public long getSmallStepBytes() {
    return heapBytes / 32;
  }

  /** Returns the size at which a fold takes no more segments, so that two folds run at once. */
  public long getMaxFoldBytes() {
    return getWorkClassBytes() / 2;
  }

  /**
   * Returns the share of decoded HTTP and Kafka requests, and of the answers that are being
   * encoded.
   */
  public long getRequestBytes() {
    return heapBytes / 8;
  }

  /** Returns the limit of one such request, and of all of them while a very large one runs. */
  public long getMaxRequestBytes() {
    return heapBytes / 3;
  }

  /**
   * Returns the direct memory for clients' incomplete frames. The JVM limits direct memory to the
   * size of the heap.
   */
  public long getIncompleteFrameBytes() {
    return heapBytes / 4;
  }

  /** Returns the limit on WAL batches that are not yet durable. */
  public long getWalBacklogBytes() {
    return Math.min(heapBytes / 8, 64 << 20);
  }

  /** Returns the share of one listener's received requests, and that of its unsent responses. */
  public long getNetworkBufferBytes() {
    return Math.clamp(heapBytes / 8, 32 << 20, 128 << 20);
  }
}
