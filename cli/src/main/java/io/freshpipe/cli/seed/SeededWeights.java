package io.freshpipe.cli.seed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.core.controller.PartitionWeigher;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.Arrays;
import java.util.List;

/**
 * Estimates the placement weights that a cluster has measured after 35 days of a workload. A seeded
 * cluster cannot move its replicas during a run, since a copy of hard-linked history takes real
 * space.
 */
final class SeededWeights {
  private static final int SAMPLE_EVENT_COUNT = 1_000_000;

  private SeededWeights() {}

  /** Returns each partition's weight. Equal arguments give equal results on every machine. */
  static int[] estimateWeights(Workload workload, Catalog catalog, int partitionCount) {
    EventGenerator generator = new EventGenerator(workload, "placement weights");
    int[] entityIds =
        workload.getKeySpaces().stream().mapToInt(keys -> keys.findEntityId(catalog)).toArray();
    double sampleSeconds = SAMPLE_EVENT_COUNT / workload.getEventRate();
    double[] recordRates = new double[partitionCount];
    for (int index = 0; index < SAMPLE_EVENT_COUNT; index++) {
      // Each event has another burst period, so that no burst looks like a lasting load.
      GeneratedEvent event = generator.createLiveEvent(0, index * 60_000L);
      List<KeySpace> keySpaces = event.stream().keySpaces();
      for (int slot = 0; slot < keySpaces.size(); slot++) {
        recordRates[
                computePartition(
                    keySpaces.get(slot), event.keyIndexes()[slot], entityIds, partitionCount)] +=
            1 / sampleSeconds;
      }
    }
    double[] rates = recordRates.clone();
    for (int index = 0; index < sampleSeconds * workload.getDecisionRate(); index++) {
      int[] keys = generator.sampleDecisionKeys(index * 60_000L);
      for (ViewModel view : workload.getViews()) {
        rates[
                computePartition(
                    view.keySpace(), keys[view.keySpace().getId()], entityIds, partitionCount)] +=
            PartitionWeigher.RECORDS_PER_READ / sampleSeconds;
      }
    }
    // A partition's history is proportional to its record rate.
    double typicalRecordRate = PartitionWeigher.computeMedian(recordRates);
    double typicalRate = PartitionWeigher.computeMedian(rates);
    int[] weights = new int[partitionCount];
    Arrays.setAll(
        weights,
        partition ->
            (int)
                Math.round(
                    PartitionWeigher.computeWeight(
                        recordRates[partition] / typicalRecordRate,
                        rates[partition] / typicalRate)));
    return weights;
  }

  private static int computePartition(
      KeySpace keySpace, int keyIndex, int[] entityIds, int partitionCount) {
    return Partitioner.computePartition(
        entityIds[keySpace.getId()], keySpace.formatKey(keyIndex).getBytes(UTF_8), partitionCount);
  }
}
