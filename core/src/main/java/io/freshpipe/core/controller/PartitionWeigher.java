package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.report.NodeReport;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Measures each partition's weight on the metadata leader: its load as a multiple of the median
 * partition's. A fixed cost counts for a fifth, and history bytes and the rate of records and reads
 * for two fifths each. A changed weight moves history, so a difference must last, and a small one
 * must last long. See journal/placement-by-load.md.
 */
public final class PartitionWeigher {
  static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A read costs one replica as much as 12 records, which all three process. */
  public static final int RECORDS_PER_READ = 4;

  // Differences between partitions that are far below these do not justify a move.
  private static final double MIN_TYPICAL_HISTORY_BYTES = 64 << 20;
  private static final double MIN_TYPICAL_RECORDS_PER_SECOND = 50;

  private final List<ChangeRule> rules =
      List.of(
          new ChangeRule(0.2, 0.8, Duration.ofMinutes(15)),
          new ChangeRule(0.5, 4, Duration.ofSeconds(80)));
  private long[] sampledOffsets = {};
  private long sampledNanos;

  /** Changes a weight once all samples of a period differ from it enough, in one direction. */
  private static final class ChangeRule {
    private final double minRelativeChange;
    private final double minAbsoluteChange;
    private final long requiredSampleCount;
    private final Map<Integer, Deviation> deviationsByPartition = new HashMap<>();

    /** Consecutive samples that differ from {@code storedWeight} by {@code change} or more. */
    private record Deviation(int storedWeight, double change, int sampleCount) {}

    ChangeRule(double minRelativeChange, double minAbsoluteChange, Duration period) {
      this.minRelativeChange = minRelativeChange;
      this.minAbsoluteChange = minAbsoluteChange;
      requiredSampleCount = period.toNanos() / SAMPLE_INTERVAL_NANOS;
    }

    /** Returns the weight that the partition should have. */
    int addSample(int partition, double weight, int storedWeight) {
      double change = weight - storedWeight;
      Deviation previous = deviationsByPartition.remove(partition);
      if (Math.abs(change) < Math.max(minAbsoluteChange, minRelativeChange * storedWeight)) {
        return storedWeight;
      }
      int sampleCount = 1;
      if (previous != null
          && previous.storedWeight() == storedWeight
          && previous.change() * change > 0) {
        sampleCount += previous.sampleCount();
        change = Math.abs(change) < Math.abs(previous.change()) ? change : previous.change();
      }
      deviationsByPartition.put(partition, new Deviation(storedWeight, change, sampleCount));
      return sampleCount < requiredSampleCount
          ? storedWeight
          : (int) Math.round(storedWeight + change);
    }
  }

  /** Takes a sample if one is due, and returns the weights that should change, by partition. */
  Map<Integer, Integer> measureChangedWeights(
      List<Placement> partitions, Collection<IndexedReport> reports, long nowNanos) {
    if (sampledOffsets.length > 0 && nowNanos - sampledNanos < SAMPLE_INTERVAL_NANOS) {
      return Map.of();
    }
    double[] rates = sampleRates(reports, partitions.size(), nowNanos);
    double[] bytes =
        Arrays.stream(
                IndexedReport.collectMaxima(
                    reports, partitions.size(), NodeReport.Replica::historyBytes))
            .asDoubleStream()
            .toArray();
    double typicalRate = Math.max(MIN_TYPICAL_RECORDS_PER_SECOND, computeMedian(rates));
    double typicalBytes = Math.max(MIN_TYPICAL_HISTORY_BYTES, computeMedian(bytes));
    Map<Integer, Integer> changedWeights = new TreeMap<>();
    for (int partition = 0; partition < partitions.size(); partition++) {
      if (Double.isNaN(rates[partition])) {
        continue;
      }
      double weight =
          computeWeight(bytes[partition] / typicalBytes, rates[partition] / typicalRate);
      int storedWeight = partitions.get(partition).weight();
      for (ChangeRule rule : rules) {
        int newWeight = rule.addSample(partition, weight, storedWeight);
        if (newWeight != storedWeight) {
          changedWeights.put(partition, newWeight);
        }
      }
    }
    return changedWeights;
  }

  /** Takes a partition's history size and rate as multiples of the median partition's. */
  public static double computeWeight(double relativeBytes, double relativeRate) {
    return Math.max(1, (1 + 2 * relativeBytes + 2 * relativeRate) / 5);
  }

  /** Returns each partition's records a second, with its reads, or NaN without two offsets. */
  private double[] sampleRates(
      Collection<IndexedReport> reports, int partitionCount, long nowNanos) {
    // Adding 1 tells an empty partition from one that no node reports.
    long[] offsets =
        IndexedReport.collectMaxima(reports, partitionCount, replica -> replica.offset() + 1);
    long[] previousOffsets = Arrays.copyOf(sampledOffsets, partitionCount);
    double elapsedSeconds = (nowNanos - sampledNanos) / 1e9;
    sampledOffsets = offsets;
    sampledNanos = nowNanos;
    double[] rates = new double[partitionCount];
    Arrays.setAll(
        rates,
        i ->
            offsets[i] == 0 || previousOffsets[i] == 0
                ? Double.NaN
                : (offsets[i] - previousOffsets[i]) / elapsedSeconds);
    for (IndexedReport report : reports) {
      for (NodeReport.Replica replica : report.getReport().replicas()) {
        if (replica.partition() >= 0 && replica.partition() < partitionCount) {
          rates[replica.partition()] += (double) (RECORDS_PER_READ * replica.readsPerSecond());
        }
      }
    }
    return rates;
  }

  public static double computeMedian(double[] values) {
    double[] sorted = Arrays.stream(values).filter(Double::isFinite).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }
}
