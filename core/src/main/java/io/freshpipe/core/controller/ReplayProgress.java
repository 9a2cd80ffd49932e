package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.ReplayQueue;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.operations.rekey.RekeyStates;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The replay counts that this node knows. The leader computes them from reports; other nodes learn
 * them from it. No count decreases.
 */
final class ReplayProgress {
  private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A shorter window could span one report more than its length, and overstate the rate. */
  private static final long MIN_RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Map<Integer, Long> replayedEventCounts = new TreeMap<>();
  private final Map<Integer, Measurement> measurements = new TreeMap<>();

  private record Sample(long nanos, double eventCount) {}

  private static final class Measurement {
    final long[] partitionCounts;
    final long[] partitionTotals;
    final double[] partitionMeanCounts;
    final ArrayDeque<Sample> samples = new ArrayDeque<>();
    long totalEventCount;
    boolean coversAllPartitions;

    Measurement(int partitionCount) {
      partitionCounts = new long[partitionCount];
      partitionTotals = new long[partitionCount];
      partitionMeanCounts = new double[partitionCount];
    }
  }

  /** Returns, by view id, the counts that {@code metadata} does not hold. */
  Map<Integer, Long> collectUnstoredCounts(ClusterMetadata metadata) {
    Map<Integer, Long> counts = new TreeMap<>(replayedEventCounts);
    counts
        .entrySet()
        .removeIf(
            count ->
                count.getValue()
                    <= metadata.replayedEventCounts().getOrDefault(count.getKey(), 0L));
    return counts;
  }

  /** Returns, by view id, the total event counts to which every partition has contributed. */
  Map<Integer, Long> collectCompleteTotals() {
    Map<Integer, Long> totals = new TreeMap<>();
    measurements.forEach(
        (viewId, measurement) -> {
          if (measurement.coversAllPartitions) {
            totals.put(viewId, measurement.totalEventCount);
          }
        });
    return totals;
  }

  /** Raises a view's count to at least {@code eventCount}, and returns the result. */
  long raiseCount(int viewId, long eventCount) {
    return replayedEventCounts.merge(viewId, eventCount, Math::max);
  }

  void removeDroppedViews(Catalog catalog) {
    replayedEventCounts
        .keySet()
        .removeIf(viewId -> viewId < catalog.nextViewId() && catalog.findView(viewId) == null);
    measurements.keySet().removeIf(viewId -> !isUnfinished(catalog.findView(viewId)));
  }

  /** Discards the samples of an earlier term, which would distort the rates. */
  void clearSamples() {
    measurements.values().forEach(measurement -> measurement.samples.clear());
  }

  /** Updates each unfinished view. A partition counts as far as its slowest reported replica. */
  void measureViews(ClusterMetadata metadata, Collection<IndexedReport> reports, long nowNanos) {
    for (ViewEntry view : ReplayQueue.listAdmittedVersions(metadata.catalog())) {
      if (isUnfinished(view)) {
        StreamSchema.KeyBinding key = RekeyStates.findIncompleteKey(metadata.catalog(), view);
        long copiedCount = key == null || key.progress() == null ? 0 : key.progress().countEvents();
        measureView(
            view.definition().id(), metadata.getPartitionCount(), copiedCount, reports, nowNanos);
      }
    }
  }

  long getTotalEventCount(int viewId) {
    Measurement measurement = measurements.get(viewId);
    return measurement == null ? 0 : measurement.totalEventCount;
  }

  long computeEventsPerSecond(int viewId) {
    Measurement measurement = measurements.get(viewId);
    if (measurement == null || measurement.samples.size() < 2) {
      return 0;
    }
    Sample first = measurement.samples.getFirst();
    Sample last = measurement.samples.getLast();
    double seconds = Math.max(MIN_RATE_WINDOW_NANOS, last.nanos() - first.nanos()) / 1e9;
    return Math.round((last.eventCount() - first.eventCount()) / seconds);
  }

  static boolean isUnfinished(@Nullable ViewEntry view) {
    return view != null
        && (view.state() == ViewState.REPLAYING || view.state() == ViewState.PAUSED);
  }

  private void measureView(
      int viewId,
      int partitionCount,
      long copiedCount,
      Collection<IndexedReport> reports,
      long nowNanos) {
    long[] slowestCounts = new long[partitionCount];
    long[] totalCounts = new long[partitionCount];
    long[] summedCounts = new long[partitionCount];
    int[] replicaCounts = new int[partitionCount];
    Arrays.fill(slowestCounts, Long.MAX_VALUE);
    for (IndexedReport report : reports) {
      NodeReport.View view = report.findView(viewId);
      if (view == null) {
        continue;
      }
      for (NodeReport.ViewPartition replica : view.partitions()) {
        int partition = replica.partition();
        if (partition < partitionCount) {
          slowestCounts[partition] =
              Math.min(slowestCounts[partition], replica.replayedRecordCount());
          summedCounts[partition] += replica.replayedRecordCount();
          replicaCounts[partition]++;
          totalCounts[partition] = Math.max(totalCounts[partition], replica.totalRecordCount());
        }
      }
    }
    Measurement measurement =
        measurements.compute(
            viewId,
            (_, previous) ->
                previous != null && previous.partitionCounts.length == partitionCount
                    ? previous
                    : new Measurement(partitionCount));
    long[] counts = measurement.partitionCounts;
    long eventCount = 0;
    measurement.coversAllPartitions =
        Arrays.stream(slowestCounts).noneMatch(count -> count == Long.MAX_VALUE);
    measurement.totalEventCount = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      if (slowestCounts[partition] != Long.MAX_VALUE) {
        counts[partition] = Math.max(counts[partition], slowestCounts[partition]);
        measurement.partitionTotals[partition] = totalCounts[partition];
        measurement.partitionMeanCounts[partition] =
            Math.max(
                measurement.partitionMeanCounts[partition],
                (double) summedCounts[partition] / replicaCounts[partition]);
      }
      eventCount += counts[partition];
      measurement.totalEventCount +=
          Math.max(counts[partition], measurement.partitionTotals[partition]);
    }
    raiseCount(viewId, eventCount);
    // Replicas that fold in different orders make the slowest counts lag and then jump.
    measurement.samples.addLast(
        new Sample(
            nowNanos,
            Math.max((double) copiedCount, Arrays.stream(measurement.partitionMeanCounts).sum())));
    while (nowNanos - measurement.samples.getFirst().nanos() > RATE_WINDOW_NANOS) {
      measurement.samples.removeFirst();
    }
  }
}
