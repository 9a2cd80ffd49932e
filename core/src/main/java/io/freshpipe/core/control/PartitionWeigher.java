package io.freshpipe.core.control;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Measures each partition's weight on the metadata leader: its load as a multiple of the median
 * partition's. A fixed cost counts for a fifth, and history bytes and the record rate for two
 * fifths each. A changed weight moves history, so only a large and lasting difference changes it.
 * See journal/placement-by-load.md.
 */
final class PartitionWeigher {
  static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** A partition's rate is its lowest in this many intervals, so a burst has no effect. */
  static final int INTERVAL_COUNT = 3;

  // Differences between partitions that are far below these do not justify a move.
  private static final double MIN_TYPICAL_HISTORY_BYTES = 64 << 20;
  private static final double MIN_TYPICAL_RECORDS_PER_SECOND = 50;

  private static final double MIN_RELATIVE_CHANGE = 0.2;

  private final ArrayDeque<double[]> recentRates = new ArrayDeque<>();
  private long[] sampledOffsets = {};
  private long sampledNanos;

  /** Takes a sample if one is due, and returns the weights that should change, by partition. */
  Map<Integer, Integer> measureChangedWeights(
      List<Placement> partitions, Collection<IndexedReport> reports, long nowNanos) {
    if (sampledOffsets.length > 0 && nowNanos - sampledNanos < SAMPLE_INTERVAL_NANOS) {
      return Map.of();
    }
    // Adding 1 tells an empty partition from one that no node reports.
    recordSample(
        IndexedReport.collectMaxima(reports, partitions.size(), replica -> replica.offset() + 1),
        nowNanos);
    if (recentRates.size() < INTERVAL_COUNT) {
      return Map.of();
    }
    double[] rates =
        IntStream.range(0, partitions.size())
            .mapToDouble(
                partition ->
                    recentRates.stream().mapToDouble(each -> each[partition]).min().orElseThrow())
            .toArray();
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
          Math.max(
              1,
              (1 + 2 * bytes[partition] / typicalBytes + 2 * rates[partition] / typicalRate) / 5);
      int storedWeight = partitions.get(partition).weight();
      if (Math.abs(weight - storedWeight)
          >= Math.max(1 - MIN_RELATIVE_CHANGE, MIN_RELATIVE_CHANGE * storedWeight)) {
        changedWeights.put(partition, (int) Math.round(weight));
      }
    }
    return changedWeights;
  }

  /** Adds the rates since the previous sample. That of a partition without both offsets is NaN. */
  private void recordSample(long[] offsets, long nowNanos) {
    if (sampledOffsets.length > 0) {
      double elapsedSeconds = (nowNanos - sampledNanos) / 1e9;
      double[] rates = new double[offsets.length];
      Arrays.setAll(
          rates,
          i ->
              offsets[i] == 0 || sampledOffsets[i] == 0
                  ? Double.NaN
                  : (offsets[i] - sampledOffsets[i]) / elapsedSeconds);
      recentRates.addLast(rates);
      if (recentRates.size() > INTERVAL_COUNT) {
        recentRates.removeFirst();
      }
    }
    sampledOffsets = offsets;
    sampledNanos = nowNanos;
  }

  private static double computeMedian(double[] values) {
    double[] sorted = Arrays.stream(values).filter(Double::isFinite).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }
}
