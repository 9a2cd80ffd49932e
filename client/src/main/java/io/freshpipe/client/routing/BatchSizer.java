package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

/**
 * Sizes one partition's batches between two limits. A node handles a batch in one step of its event
 * loop, which delays reads, so a backfill's batches grow only while the round trip limits its rate.
 * Once they queue at the node, larger ones gain nothing.
 */
final class BatchSizer {
  private static final int MIN_OVERLOAD_LIMIT_BYTES = 1 << 10;
  private static final long MAX_QUEUE_DELAY_NANOS = 20 * MILLISECOND;

  private final int minBytes;
  private final int maxBytes;
  private int targetBytes;
  private int overloadLimitBytes;
  private long minLatency = Long.MAX_VALUE;

  BatchSizer(int minBytes, int maxBytes) {
    this.minBytes = minBytes;
    this.maxBytes = maxBytes;
    targetBytes = minBytes;
    overloadLimitBytes = maxBytes;
  }

  /**
   * Returns the size at which a batch takes no more records. A partition with {@code relativeLoad}
   * times the mean load needs batches that much larger, or it would limit the whole import.
   */
  int computeTargetBytes(double relativeLoad) {
    return (int) Math.min(targetBytes * Math.max(1, relativeLoad), overloadLimitBytes);
  }

  /**
   * Halves the batches for an overloaded leader. With large ones, each partition of a node that
   * slows its writes would wait many seconds for its turn.
   */
  void recordRefusal(int byteCount) {
    overloadLimitBytes = Math.max(MIN_OVERLOAD_LIMIT_BYTES, byteCount / 2);
  }

  /** Records the time from the forming of a batch of {@code byteCount} to its acknowledgment. */
  void recordAcknowledgment(int byteCount, long latency) {
    overloadLimitBytes = Math.min(maxBytes, 2 * overloadLimitBytes);
    minLatency = Math.min(minLatency, latency);
    if (latency - minLatency > MAX_QUEUE_DELAY_NANOS + minLatency / 2) {
      targetBytes = Math.max(minBytes, targetBytes / 2);
    } else if (byteCount >= targetBytes) {
      targetBytes = Math.min(maxBytes, targetBytes + targetBytes / 4);
    }
  }
}
