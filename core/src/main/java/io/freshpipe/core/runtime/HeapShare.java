package io.freshpipe.core.runtime;

import java.util.concurrent.atomic.AtomicLong;

/** The heap that one kind of work holds, as a part of a {@link HeapBudget}. It takes no lock. */
public final class HeapShare {
  private final HeapBudget budget;
  private final AtomicLong usedBytes = new AtomicLong();

  public HeapShare(HeapBudget budget) {
    this.budget = budget;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Reserves bytes, or releases them if {@code byteCount} is negative. Returns the new usage. */
  public long addBytes(long byteCount) {
    budget.reservedBytes().addAndGet(byteCount);
    return usedBytes.addAndGet(byteCount);
  }

  /** Returns the usage that fits beside the resident data and the other shares now. */
  public long computeLimitBytes(long minBytes, long maxBytes) {
    return Math.min(maxBytes, Math.max(minBytes, getUsedBytes() + budget.computeFreeBytes()));
  }
}
