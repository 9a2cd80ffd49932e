package io.freshpipe.core.base.runtime;

import io.freshpipe.protocol.message.ErrorCode;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A shard's histograms of the waits of decisions with {@code write}, and its counts of refused
 * positions. The shard's loop records them, and any thread may read them.
 */
public final class DecisionMetrics {
  /** Each bucket's upper bound is twice the previous one. The last bucket has none. */
  public static final int BUCKET_COUNT = 13;

  private static final long FIRST_BOUND_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  // For each wait, its buckets and then its sum.
  private final AtomicLongArray histograms =
      new AtomicLongArray(Wait.values().length * (BUCKET_COUNT + 1));
  private final AtomicLongArray refusalCounts = new AtomicLongArray(2 * ErrorCode.values().length);

  /** See docs/pacing.md. */
  public enum Wait {
    QUEUE,
    APPEND,
    COMMIT,
    READABLE,
    ROWS,
    TOTAL,
    SEND,
    SYNC,
    FOLLOWER
  }

  public static long getUpperBoundNanos(int bucketIndex) {
    return FIRST_BOUND_NANOS << bucketIndex;
  }

  public void recordWait(Wait wait, long nanos) {
    int bucketIndex = Long.SIZE - Long.numberOfLeadingZeros((nanos - 1) / FIRST_BOUND_NANOS);
    addValue(histograms, computeIndex(wait, Math.min(bucketIndex, BUCKET_COUNT - 1)), 1);
    addValue(histograms, computeIndex(wait, BUCKET_COUNT), nanos);
  }

  /** {@code isFirstAttempt} is true for the read that travels with the write. */
  public void countRefusal(ErrorCode code, boolean isFirstAttempt) {
    addValue(refusalCounts, computeIndex(code, isFirstAttempt), 1);
  }

  public long getBucketCount(Wait wait, int bucketIndex) {
    return histograms.get(computeIndex(wait, bucketIndex));
  }

  public long getSumNanos(Wait wait) {
    return histograms.get(computeIndex(wait, BUCKET_COUNT));
  }

  public long getRefusalCount(ErrorCode code, boolean isFirstAttempt) {
    return refusalCounts.get(computeIndex(code, isFirstAttempt));
  }

  @SuppressWarnings("EnumOrdinal") // The index is not stored.
  private static int computeIndex(Wait wait, int bucketIndex) {
    return wait.ordinal() * (BUCKET_COUNT + 1) + bucketIndex;
  }

  @SuppressWarnings("EnumOrdinal")
  private static int computeIndex(ErrorCode code, boolean isFirstAttempt) {
    return 2 * code.ordinal() + (isFirstAttempt ? 1 : 0);
  }

  /** One thread writes, so the addition need not be atomic. */
  private static void addValue(AtomicLongArray values, int index, long value) {
    values.setOpaque(index, values.getPlain(index) + value);
  }
}
