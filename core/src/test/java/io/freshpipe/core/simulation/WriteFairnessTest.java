package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.node.NodeInspector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No producer or partition takes the others' share of the memory for recent ids. */
class WriteFairnessTest {
  private static final int PARTITION_COUNT = 3;

  /** What the ids' share of a 32 MiB heap sustains. */
  private static final int MAX_RECORDS_PER_SECOND = 639;

  private final DirectedCluster test = new DirectedCluster(3, PARTITION_COUNT, (32 << 20) * 6 / 5);
  private int eventCount;

  @BeforeEach
  void createStream() {
    test.applyPipeline(
        1,
        "streams: {payments: {retention: 35d, fields: {fee: long, card: string}, keys: {card: card}}}");
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void lightProducerPassesBesideProducersThatExceedTheCapacity() {
    // Small writes take the shared allowance as soon as it appears.
    for (int i = 0; i < 4; i++) {
      startFlood(test.connectClient(), () -> createEvents(0, 5, 0));
      startFlood(test.connectClient(), () -> createEvents(2, 2000, 0));
    }
    SimulatedClient client = test.connectClient();
    for (int round = 0; round < 20; round++) {
      assertThat(measureWriteMillis(client, 2, 1)).as("while the pacing begins").isLessThan(2000);
      test.timeline.runFor(SECOND);
    }

    long startCount = countStoredRecords();
    long startMillis = test.timeline.getWallMillis();
    for (int round = 0; round < 20; round++) {
      assertThat(measureWriteMillis(client, 2, 1)).as("the flooded partition").isLessThan(700);
      assertThat(measureWriteMillis(client, 1, 80)).as("another partition").isLessThan(100);
      test.timeline.runFor(SECOND);
    }
    assertThat(
            (countStoredRecords() - startCount)
                * 1000.0
                / (test.timeline.getWallMillis() - startMillis))
        .isBetween(0.8 * MAX_RECORDS_PER_SECOND, 1.0 * MAX_RECORDS_PER_SECOND);
  }

  @Test
  void fastProducerClockBlocksNoWriteAndItsResendsStillCountOnce() {
    SimulatedClient client = test.connectClient();
    List<Map<String, Object>> firstEvents = createEvents(0, 10, 290_000);
    test.writeEvents(client, "payments", firstEvents);
    startFlood(test.connectClient(), () -> createEvents(0, 2000, 290_000));

    for (int round = 0; round < 27; round++) {
      test.timeline.runFor(10 * SECOND);
      assertThat(measureWriteMillis(client, 1, 1)).isLessThan(100);
    }
    assertThat(test.writeEvents(client, "payments", firstEvents))
        .extracting(WriteResult::status)
        .containsOnly(WriteStatus.DUPLICATE);

    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    test.timeline.runFor(10 * SECOND);
    assertThat(test.writeEvents(client, "payments", firstEvents))
        .extracting(WriteResult::status)
        .containsOnly(WriteStatus.DUPLICATE);
  }

  @Test
  void goodputOfEventsWithSeveralKeysHoldsAtTenTimesTheCapacity() {
    test.applyPipeline(
        1,
        "streams: {orders: {retention: 35d, fields: {fee: long, card: string, shop: string}, keys: {card: card, shop: shop}}}");
    SimulatedClient client = test.connectClient();
    WriteOptions options = WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(5));
    List<WriteResult> results = new ArrayList<>();
    for (int second = 0; second < 40; second++) {
      if (second == 20) {
        results.clear();
      }
      for (int batchIndex = 0; batchIndex < 10; batchIndex++) {
        List<EncodedEvent> events =
            IntStream.range(0, MAX_RECORDS_PER_SECOND / 2)
                .mapToObj(
                    index ->
                        Map.of(
                            "event_id",
                            "e-" + eventCount++,
                            "event_time",
                            test.timeline.getWallMillis(),
                            "card",
                            "c-" + eventCount,
                            "shop",
                            "s-" + (index % 2) * eventCount))
                .map(event -> client.getCore().getEncoder().encode("orders", event))
                .toList();
        client.runOnLoop(() -> client.getCore().write(events, options, results::addAll));
        test.timeline.runFor(SECOND / 10);
      }
    }

    double recordsPerSecond =
        results.stream().filter(WriteResult::isAcknowledged).count() * 2 / 20.0;
    assertThat(recordsPerSecond).isGreaterThan(0.8 * MAX_RECORDS_PER_SECOND);
  }

  @Test
  void idlePartitionReleasesTheIdsOfItsLastSecond() {
    test.writeEvents(test.connectClient(), "payments", createEvents(0, 5000, 0));
    test.timeline.runFor(SECOND);
    long fullBytes = test.cluster.findProcess(1).getNode().collectMetrics().recentIdBytes();

    test.timeline.runFor(270 * SECOND);

    assertThat(test.cluster.findProcess(1).getNode().collectMetrics().recentIdBytes())
        .isLessThan(fullBytes / 5);
  }

  /** Writes batches without pause. */
  private void startFlood(SimulatedClient client, Supplier<List<Map<String, Object>>> batches) {
    client.runOnLoop(
        () ->
            client
                .getCore()
                .write(
                    batches.get().stream().map(client::encodePayment).toList(),
                    WriteOptions.DEFAULT,
                    _ -> test.timeline.schedule(1, () -> startFlood(client, batches))));
  }

  private long measureWriteMillis(SimulatedClient client, int partition, int count) {
    long startMillis = test.timeline.getWallMillis();
    assertThat(test.writeEvents(client, "payments", createEvents(partition, count, 0)))
        .extracting(WriteResult::status)
        .containsOnly(WriteStatus.ACCEPTED);
    return test.timeline.getWallMillis() - startMillis;
  }

  private long countStoredRecords() {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToLong(
            partition ->
                NodeInspector.findIndexWatermark(test.cluster.findProcess(1).getNode(), partition)
                    .offset())
        .sum();
  }

  private List<Map<String, Object>> createEvents(int partition, int count, long clockErrorMillis) {
    String key = DirectedCluster.findKey(partition, PARTITION_COUNT);
    long eventTime = test.timeline.getWallMillis() + clockErrorMillis;
    return IntStream.range(0, count)
        .mapToObj(
            _ ->
                Map.<String, Object>of(
                    "event_id", "e-" + eventCount++, "event_time", eventTime, "card", key))
        .toList();
  }
}
