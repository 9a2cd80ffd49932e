package io.freshpipe.core.node;

import io.freshpipe.core.metadata.report.ReadCounts;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Counts answered and refused reads by the second, for the status. Thread-safe. */
final class ReadCounter {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final long[] readCounts = new long[ReadCounts.WINDOW_SECONDS];
  private final long[] refusedCounts = new long[ReadCounts.WINDOW_SECONDS];
  private long second = Long.MIN_VALUE / SECOND_NANOS;
  private int index;
  private @Nullable String lastReason;

  synchronized void addReads(
      long readCount, long refusedCount, @Nullable String reason, long nowNanos) {
    advanceWindow(nowNanos);
    readCounts[index] += readCount;
    refusedCounts[index] += refusedCount;
    if (reason != null) {
      lastReason = reason;
    }
  }

  synchronized ReadCounts getCounts(long nowNanos) {
    advanceWindow(nowNanos);
    long refusedCount = Arrays.stream(refusedCounts).sum();
    return new ReadCounts(
        Arrays.stream(readCounts).sum(), refusedCount, refusedCount == 0 ? null : lastReason);
  }

  private void advanceWindow(long nowNanos) {
    long newSecond = Math.floorDiv(nowNanos, SECOND_NANOS);
    for (second = Math.max(second, newSecond - readCounts.length); second < newSecond; second++) {
      index = (index + 1) % readCounts.length;
      readCounts[index] = 0;
      refusedCounts[index] = 0;
    }
  }
}
