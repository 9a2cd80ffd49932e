package io.freshpipe.core.serving.scan;

/**
 * Consecutive selected events of a key whose groups do not all fit in memory. A scan first collects
 * the rows that these events read, and then folds the key's history into only those.
 */
final class EventBatch {
  private final long maxEventCount;
  private final long maxEmptyRowBytes;
  private final KeyRows rows = new KeyRows();
  private long eventCount;
  private boolean isCollecting = true;

  EventBatch(long maxEventCount, long maxEmptyRowBytes) {
    this.maxEventCount = maxEventCount;
    this.maxEmptyRowBytes = maxEmptyRowBytes;
  }

  /** Counts an event, unless the batch is full. */
  boolean tryAddEvent() {
    boolean fits = eventCount < maxEventCount && rows.getHeapBytes() <= maxEmptyRowBytes;
    eventCount += fits ? 1 : 0;
    return fits;
  }

  /** Returns the collected rows, which are empty and admit no others. */
  KeyRows finishCollection() {
    isCollecting = false;
    rows.restrictToCurrentRows();
    return rows;
  }

  boolean isCollecting() {
    return isCollecting;
  }

  KeyRows getRows() {
    return rows;
  }

  long getEventCount() {
    return eventCount;
  }

  long getMaxEventCount() {
    return maxEventCount;
  }
}
