package io.freshpipe.core.partition;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the busiest key among the live records that this node leads, without storing any key. A
 * sample of the records is counted in hash buckets, so the estimate exceeds the true share by about
 * 1 / {@value #BUCKET_COUNT}, apart from sampling error.
 */
public final class HotKeyTracker {
  static final long WINDOW_MILLIS = 10_000;
  private static final int BUCKET_COUNT = 4096;
  private static final int SAMPLE_INTERVAL = 8;

  private final int[] counts = new int[BUCKET_COUNT];
  private final SplittableRandom random = new SplittableRandom(0);
  private long window;
  private int sampleCount;
  private int maxCount;
  private int hottestPartition;
  private @Nullable Estimate lastEstimate;

  /** The busiest key of the last complete window. {@code share} is of this node's records. */
  public record Estimate(int partition, double share, double recordsPerSecond) {}

  /** Returns the busiest key of several shards, with its share of all their records; or null. */
  public static @Nullable Estimate mergeEstimates(List<Estimate> estimates) {
    double totalRate =
        estimates.stream().mapToDouble(each -> each.recordsPerSecond() / each.share()).sum();
    return estimates.stream()
        .max(Comparator.comparingDouble(Estimate::recordsPerSecond))
        .map(
            busiest ->
                new Estimate(
                    busiest.partition(),
                    busiest.recordsPerSecond() / totalRate,
                    busiest.recordsPerSecond()))
        .orElse(null);
  }

  /** Returns null if the last complete window had no sampled record. */
  public @Nullable Estimate findEstimate(long nowMillis) {
    advanceWindow(nowMillis);
    return lastEstimate;
  }

  void addRecord(int partition, byte[] keyArray, int keyStart, int keyLength, long nowMillis) {
    if (random.nextInt(SAMPLE_INTERVAL) != 0) {
      return;
    }
    advanceWindow(nowMillis);
    long hash = Hashing.komihash5_0().hashBytesToLong(keyArray, keyStart, keyLength);
    int count = ++counts[(int) (hash + partition) & (BUCKET_COUNT - 1)];
    sampleCount++;
    if (count > maxCount) {
      maxCount = count;
      hottestPartition = partition;
    }
  }

  private void advanceWindow(long nowMillis) {
    long newWindow = nowMillis / WINDOW_MILLIS;
    if (newWindow <= window) {
      return;
    }
    lastEstimate =
        newWindow == window + 1 && sampleCount > 0
            ? new Estimate(
                hottestPartition,
                (double) maxCount / sampleCount,
                1000.0 * SAMPLE_INTERVAL * maxCount / WINDOW_MILLIS)
            : null;
    window = newWindow;
    sampleCount = 0;
    maxCount = 0;
    Arrays.fill(counts, 0);
  }
}
