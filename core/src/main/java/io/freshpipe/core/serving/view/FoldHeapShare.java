package io.freshpipe.core.serving.view;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that one capped replay's folds may hold on a node. A fold keeps its heap while it waits
 * for the rate cap, which can take hours. Thread-safe. See journal/capped-replays-together.md.
 */
final class FoldHeapShare {
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicLong minStepBytes = new AtomicLong();
  private final AtomicLong peakStepBytes = new AtomicLong();
  private volatile long limitBytes = Long.MAX_VALUE;

  /** Returns 0 if the replay must wait for faster ones. */
  long getLimitBytes() {
    return limitBytes;
  }

  void setLimitBytes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns the heap that a fold of one segment has needed, or 0 before the first. */
  long getMinStepBytes() {
    return minStepBytes.get();
  }

  void recordMinStepBytes(long byteCount) {
    minStepBytes.accumulateAndGet(byteCount, Math::max);
  }

  /** One fold may always run, and others while they fit beside it. */
  boolean allowsStep() {
    long byteCount = heldBytes.get();
    return limitBytes > 0 && (byteCount == 0 || byteCount + peakStepBytes.get() <= limitBytes);
  }

  boolean isExceeded() {
    return heldBytes.get() > limitBytes;
  }

  /** Records that a fold's heap has changed from {@code previousBytes} to {@code byteCount}. */
  void updateStepBytes(long previousBytes, long byteCount) {
    heldBytes.addAndGet(byteCount - previousBytes);
    peakStepBytes.accumulateAndGet(byteCount, Math::max);
  }
}
