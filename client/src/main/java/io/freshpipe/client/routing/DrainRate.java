package io.freshpipe.client.routing;

/** The rate at which an overloaded leader takes one partition's records from this client. */
final class DrainRate {
  private static final long WINDOW_NANOS = Scheduler.SECOND;

  private long windowStartedAt;
  private long recordCount;
  private boolean hasRefusal;
  private long nanosPerRecord;
  private long previousNanosPerRecord;

  /** Starts to measure when the partition's queue stops being empty. */
  void startBacklog(long now) {
    nanosPerRecord = 0;
    previousNanosPerRecord = 0;
    startWindow(now);
  }

  void recordRefusal() {
    hasRefusal = true;
  }

  void recordAcknowledgment(int acknowledgedCount, long now) {
    recordCount += acknowledgedCount;
    if (now - windowStartedAt >= WINDOW_NANOS) {
      previousNanosPerRecord = nanosPerRecord;
      // A backlog with no refusal may come from an election, and then drains far faster than it
      // grew.
      nanosPerRecord = hasRefusal || nanosPerRecord > 0 ? (now - windowStartedAt) / recordCount : 0;
      startWindow(now);
    }
  }

  /**
   * Returns how long {@code queuedCount} records will take, or 0 unless the leader is overloaded.
   */
  long estimateDelayNanos(int queuedCount) {
    // One slow window may be an outage that has just ended, such as a full disk.
    return queuedCount * Math.min(nanosPerRecord, previousNanosPerRecord);
  }

  private void startWindow(long now) {
    windowStartedAt = now;
    recordCount = 0;
    hasRefusal = false;
  }
}
