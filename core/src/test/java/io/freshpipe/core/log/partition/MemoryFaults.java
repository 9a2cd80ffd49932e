package io.freshpipe.core.log.partition;

import io.freshpipe.core.log.state.ResourceLimits;

/** Changes the memory usage that a node's {@link ResourceLimits} account for. */
public final class MemoryFaults {
  private MemoryFaults() {}

  /**
   * Adds usage by recent ids until the node admits no live writes, or, with {@code isExhausted},
   * has no memory for admitted entries either.
   */
  public static void fillRecentIdMemory(ResourceLimits limits, boolean isExhausted) {
    while (isExhausted ? !limits.isExhausted() : limits.findExceededLiveLimit() == null) {
      limits.addUsage(0, 4096);
    }
  }
}
