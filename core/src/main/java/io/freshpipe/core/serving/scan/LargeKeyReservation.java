package io.freshpipe.core.serving.scan;

import io.freshpipe.core.base.runtime.HeapBudget;

/**
 * A scan's claim on the node's heap for the rows of a large key. It takes the whole share, so two
 * scans never wait for each other's part. Thread-safe.
 */
final class LargeKeyReservation {
  private final HeapBudget.Account share;
  private volatile boolean isHeld;
  private boolean isClosed;
  private volatile boolean isRequested;

  LargeKeyReservation(HeapBudget.Account share) {
    this.share = share;
  }

  /** Takes or releases the share. Returns false if it is not free, or this scan is closed. */
  synchronized boolean trySetHeld(boolean isNeeded) {
    if (isNeeded && !isHeld && !isClosed) {
      isHeld = share.tryReserveAll();
    } else if (!isNeeded && isHeld) {
      isHeld = false;
      share.setUsedBytes(0);
    }
    isRequested = isNeeded && !isHeld;
    return !isRequested;
  }

  boolean isWaiting() {
    return isRequested && !share.canReserveAll();
  }

  /** Returns whether the scan must end, since live work needs the heap that it holds. */
  boolean isRecalled() {
    return isHeld && share.isOvercommitted();
  }

  synchronized void close() {
    isClosed = true;
    trySetHeld(false);
  }
}
