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

  /** Returns the further share of each class that only its small steps may use. */
  public long getSmallStepBytes() {
    return heapBytes / 32;
  }

  /** Returns the size at which a fold takes no more segments, so that two folds run at once. */
  public long getMaxFoldBytes() {
    return getWorkClassBytes() / 2;
  }
}
