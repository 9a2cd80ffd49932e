package io.freshpipe.core.log.write;

import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.KeyFields;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the busiest key among the live records that this node leads. A sample of the records is
 * counted in hash buckets, so the estimate exceeds the true share by about 1 / {@value
 * #BUCKET_COUNT}, apart from sampling error.
 */
public final class HotKeyTracker {
  static final long WINDOW_MILLIS = 10_000;
  private static final int BUCKET_COUNT = 4096;
  private static final int SAMPLE_INTERVAL = 8;
  private static final double RATE_PER_SAMPLE = 1000.0 * SAMPLE_INTERVAL / WINDOW_MILLIS;

  private final int[] counts = new int[BUCKET_COUNT];
  private final SplittableRandom random = new SplittableRandom(0);
  private long window;
  private int sampleCount;
  private int maxCount;
  private int hottestPartition;
  private String hottestKey = "";
  private final EventRate eventRate = new EventRate();
  private Map<Integer, Double> partitionRates = new TreeMap<>();
  private Map<Integer, Double> lastPartitionRates = Map.of();
  private @Nullable Estimate lastEstimate;

  /** The busiest key of the last complete window. {@code share} is of this node's records. */
  public record Estimate(int partition, String key, double share, double recordsPerSecond) {}

  /** The recent events a second, and the last complete window's records a second by partition. */
  public record Rates(double eventsPerSecond, Map<Integer, Double> partitionRates) {}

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
                    busiest.key(),
                    busiest.recordsPerSecond() / totalRate,
                    busiest.recordsPerSecond()))
        .orElse(null);
  }

  /** Returns null if the last complete window had no sampled record. */
  public @Nullable Estimate findEstimate(long nowMillis) {
    advanceWindow(nowMillis);
    return lastEstimate;
  }

  public Rates getRates(long nowMillis) {
    advanceWindow(nowMillis);
    return new Rates(
        SAMPLE_INTERVAL * eventRate.computeSamplesPerSecond(nowMillis), lastPartitionRates);
  }

  void addRecord(int partition, RecordCursor record, Catalog catalog, long nowMillis) {
    if (random.nextInt(SAMPLE_INTERVAL) != 0) {
      return;
    }
    advanceWindow(nowMillis);
    StreamSchema stream = catalog.findStream(record.getStreamId());
    if (stream == null) {
      return;
    }
    if (KeyFields.findFirstEntityId(record, stream) == record.getEntityId()) {
      eventRate.addSample(nowMillis);
    }
    partitionRates.merge(partition, RATE_PER_SAMPLE, Double::sum);
    long hash =
        Hashing.komihash5_0()
            .hashBytesToLong(record.getArray(), record.getKeyStart(), record.getKeyLength());
    int count = ++counts[(int) (hash + partition) & (BUCKET_COUNT - 1)];
    sampleCount++;
    if (count > maxCount) {
      maxCount = count;
      hottestPartition = partition;
      for (StreamSchema.KeyBinding key : stream.keys()) {
        hottestKey =
            key.entityId() == record.getEntityId()
                ? key.entity() + "=" + record.decodeKey()
                : hottestKey;
      }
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
                hottestKey,
                (double) maxCount / sampleCount,
                RATE_PER_SAMPLE * maxCount)
            : null;
    lastPartitionRates = newWindow == window + 1 ? partitionRates : Map.of();
    partitionRates = new TreeMap<>();
    window = newWindow;
    sampleCount = 0;
    maxCount = 0;
    Arrays.fill(counts, 0);
  }
}
