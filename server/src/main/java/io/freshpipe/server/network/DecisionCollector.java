package io.freshpipe.server.network;

import io.freshpipe.core.base.runtime.DecisionMetrics;
import io.freshpipe.core.base.runtime.DecisionMetrics.Wait;
import io.freshpipe.protocol.message.ErrorCode;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Exports the sum of all shards' {@link DecisionMetrics}. */
final class DecisionCollector implements MultiCollector {
  private final Supplier<List<DecisionMetrics>> shardMetrics;

  DecisionCollector(Supplier<List<DecisionMetrics>> shardMetrics) {
    this.shardMetrics = shardMetrics;
  }

  @Override
  public MetricSnapshots collect() {
    return MetricSnapshots.of(collectWaits(), collectRefusals());
  }

  private HistogramSnapshot collectWaits() {
    HistogramSnapshot.Builder snapshot =
        HistogramSnapshot.builder()
            .name("freshpipe_decision_wait_seconds")
            .help("The waits of decisions with write on this node, by step.");
    for (Wait wait : Wait.values()) {
      ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
      for (int i = 0; i < DecisionMetrics.BUCKET_COUNT; i++) {
        int bucketIndex = i;
        buckets.bucket(
            i < DecisionMetrics.BUCKET_COUNT - 1
                ? DecisionMetrics.getUpperBoundNanos(i) / 1e9
                : Double.POSITIVE_INFINITY,
            sumShards(metrics -> metrics.getBucketCount(wait, bucketIndex)));
      }
      snapshot.dataPoint(
          HistogramDataPointSnapshot.builder()
              .labels(Labels.of("step", formatLabel(wait)))
              .classicHistogramBuckets(buckets.build())
              .sum(sumShards(metrics -> metrics.getSumNanos(wait)) / 1e9)
              .build());
    }
    return snapshot.build();
  }

  private CounterSnapshot collectRefusals() {
    CounterSnapshot.Builder snapshot =
        CounterSnapshot.builder()
            .name("freshpipe_refused_positions")
            .help("Refused reads before an event, by error code and attempt.");
    for (ErrorCode code : ErrorCode.values()) {
      for (boolean isFirst : List.of(true, false)) {
        long count = sumShards(metrics -> metrics.getRefusalCount(code, isFirst));
        if (count > 0) {
          snapshot.dataPoint(
              CounterDataPointSnapshot.builder()
                  .labels(
                      Labels.of("code", formatLabel(code), "attempt", isFirst ? "first" : "later"))
                  .value((double) count)
                  .build());
        }
      }
    }
    return snapshot.build();
  }

  private long sumShards(ToLongFunction<DecisionMetrics> value) {
    return shardMetrics.get().stream().mapToLong(value).sum();
  }

  private static String formatLabel(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
