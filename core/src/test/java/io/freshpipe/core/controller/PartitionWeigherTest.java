package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.report.NodeReport;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Partition 0 varies. The eight others have the typical size and rate. */
class PartitionWeigherTest {
  private static final long TYPICAL_BYTES = 32L << 30;
  private static final long TYPICAL_RECORDS_PER_INTERVAL = 360 * 20;

  private final PartitionWeigher weigher = new PartitionWeigher();
  private final List<Placement> partitions =
      new ArrayList<>(TestNodes.createMetadata(3, 9, 1, 1).partitions());
  private int intervalCount;
  private long variedOffset;
  private long readsPerSecond;

  /**
   * Runs {@code count} intervals, and returns the weight of partition 0. It is unreported if its
   * size is 0.
   */
  private int runIntervals(int count, double rateFactor, double sizeFactor) {
    for (int i = 0; i < count; i++) {
      intervalCount++;
      variedOffset += (long) (rateFactor * TYPICAL_RECORDS_PER_INTERVAL);
      List<NodeReport.Replica> replicas = new ArrayList<>();
      if (sizeFactor > 0) {
        replicas.add(
            TestReports.createReplica(
                0, (long) (sizeFactor * TYPICAL_BYTES), variedOffset, readsPerSecond));
      }
      for (int partition = 1; partition < partitions.size(); partition++) {
        replicas.add(
            TestReports.createReplica(
                partition, TYPICAL_BYTES, intervalCount * TYPICAL_RECORDS_PER_INTERVAL));
      }
      weigher
          .measureChangedWeights(
              partitions,
              List.of(TestReports.createReport(replicas, 0)),
              intervalCount * PartitionWeigher.SAMPLE_INTERVAL_NANOS)
          .forEach(
              (partition, weight) ->
                  partitions.set(partition, partitions.get(partition).withWeight(weight)));
    }
    assertThat(partitions.subList(1, partitions.size()))
        .allMatch(placement -> placement.weight() == 1);
    return partitions.getFirst().weight();
  }

  @Test
  void weightFollowsALastingRateAndTheHistorySize() {
    assertThat(runIntervals(5, 34, 1)).isEqualTo(14);
    assertThat(runIntervals(4, 34, 34)).isEqualTo(27);
    assertThat(runIntervals(4, 1, 1)).isOne();
  }

  @Test
  void readsChangeTheWeightWithinTwoMinutes() {
    runIntervals(2, 1, 1);
    readsPerSecond = 4800;

    assertThat(runIntervals(4, 1, 1)).isEqualTo(22);
  }

  @Test
  void burstsAndSmallVariationsChangeNoWeight() {
    assertThat(runIntervals(60, 1.5, 1.5)).isOne();
    assertThat(runIntervals(3, 50, 1)).isOne();
    assertThat(runIntervals(60, 34, 34)).isEqualTo(27);
    assertThat(runIntervals(60, 25, 34)).isEqualTo(27);
  }

  @Test
  void moderateChangeMustLastFifteenMinutes() {
    assertThat(runIntervals(45, 8, 1)).isOne();
    assertThat(runIntervals(1, 8, 1)).isEqualTo(4);
  }

  @Test
  void unreportedPartitionKeepsItsWeight() {
    assertThat(runIntervals(5, 34, 34)).isEqualTo(27);
    assertThat(runIntervals(60, 34, 0)).isEqualTo(27);
    assertThat(runIntervals(1, 34, 34)).isEqualTo(27);
  }
}
