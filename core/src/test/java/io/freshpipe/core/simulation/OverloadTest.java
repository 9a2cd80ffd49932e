package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.control.AdminCommand;
import io.freshpipe.core.partition.LogTuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class OverloadTest {
  private static final int BATCH_EVENT_COUNT = 50;
  private static final long HEAP_BYTES = 4 << 20;

  private SimulatedCluster cluster;
  private Timeline timeline;
  private SimulatedClient client;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void rateAboveTheIdCapacityIsSlowedAndNeverStopped() {
    startCluster(1L << 30, HEAP_BYTES, SimulatedPipeline.createFile("card", 1));
    long startMillis = timeline.getWallMillis();
    int batchCount = 0;
    long longestWaitMillis = 0;
    while (timeline.getWallMillis() < startMillis + 300_000) {
      long sentMillis = timeline.getWallMillis();
      assertThat(writeBatch(batchCount++, sentMillis).status()).isEqualTo(WriteStatus.ACCEPTED);
      longestWaitMillis = Math.max(longestWaitMillis, timeline.getWallMillis() - sentMillis);
    }

    assertThat(cluster.getMachines())
        .anyMatch(
            machine ->
                machine.getProcess().getNode().collectMetrics().report().replicas().stream()
                    .anyMatch(
                        replica ->
                            String.valueOf(replica.blockedReason())
                                .contains("event rate is above")));
    // The tables hold about 12,500 ids, and the guaranteed rate is one batch a second.
    assertThat(longestWaitMillis).isBetween(500L, 2500L);
    assertThat(batchCount * BATCH_EVENT_COUNT).isBetween(25_000, 37_500);
    assertThat(writeBatch(batchCount - 50, timeline.getWallMillis()).status())
        .isEqualTo(WriteStatus.DUPLICATE);
    assertThat(writeBatch(0, startMillis).status()).isEqualTo(WriteStatus.DUPLICATE);
  }

  /**
   * The pacing starts with a full burst allowance, while the ids of the window are loaded again.
   */
  @Test
  void fullIdTableRefusesWritesKeepsReadsFreshAndEmptiesByItself() {
    startCluster(1L << 30, HEAP_BYTES, SimulatedPipeline.createFile("card", 1));
    long eventTime = timeline.getWallMillis();
    int batchCount = 0;
    WriteResult result = writeBatch(batchCount, eventTime);
    while (result.isAcknowledged() && batchCount < 1000) {
      if (++batchCount % 90 == 0) {
        cluster.getMachines().forEach(SimulatedMachine::killProcess);
        cluster.getMachines().forEach(SimulatedMachine::startProcess);
        timeline.runFor(3 * SECOND);
      }
      result = writeBatch(batchCount, eventTime);
    }

    assertThat(result.status()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(result.error()).contains("recent event ids have reached their memory limit");
    assertThat(cluster.getMachines())
        .anySatisfy(
            machine ->
                assertThat(
                        machine
                            .getProcess()
                            .getNode()
                            .collectMetrics()
                            .report()
                            .replicas()
                            .getFirst()
                            .blockedReason())
                    .contains("recent event ids"));
    ReadResult read = readCard();
    assertThat(read.status()).isEqualTo(ReadStatus.FRESH);
    assertThat(read.features().getValues())
        .containsEntry("payment_count", (long) batchCount * BATCH_EVENT_COUNT);

    timeline.runFor(140 * SECOND);
    assertThat(writeBatch(batchCount, eventTime).status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(writeBatch(0, eventTime).status()).isEqualTo(WriteStatus.DUPLICATE);
  }

  private ReadResult readCard() {
    List<DecisionContext> decisions = new ArrayList<>();
    ReadOptions options = ReadOptions.DEFAULT.withConsistency(Consistency.LATEST);
    client.runOnLoop(
        () -> client.getCore().read(List.of(new KeyRead("card", "c")), options, decisions::add));
    assertThat(timeline.runUntil(() -> !decisions.isEmpty(), 60 * SECOND)).isTrue();
    return decisions.getFirst().results().getFirst();
  }

  private void startCluster(long rowMemoryLimitBytes, long heapBytes, String pipelineFile) {
    cluster =
        new SimulatedCluster(
            new SplittableRandom(1),
            new SimulatedCluster.Shape(
                3,
                0,
                1,
                MILLISECOND,
                rowMemoryLimitBytes,
                heapBytes,
                60_000,
                new LogTuning(10_000, SECOND, 1_000_000)));
    timeline = cluster.getTimeline();
    client = new SimulatedClient(cluster, 101);
    cluster.sendAdminCommand(
        cluster.pickMachine(), new AdminCommand.Apply(pipelineFile, 0), _ -> {});
    timeline.runFor(5 * SECOND);
    client.runOnLoop(
        () ->
            client.getCore().read(List.of(new KeyRead("card", "c")), ReadOptions.DEFAULT, _ -> {}));
    timeline.runFor(SECOND);
  }

  /** Writes the numbered batch to one card, and returns the result of its first event. */
  private WriteResult writeBatch(int batchIndex, long eventTime) {
    return writeBatch(batchIndex, eventTime, _ -> "c");
  }

  private WriteResult writeBatch(
      int batchIndex, long eventTime, UnaryOperator<String> cardOfEventId) {
    List<EncodedEvent> events =
        IntStream.range(0, BATCH_EVENT_COUNT)
            .mapToObj(index -> batchIndex + "-" + index)
            .map(
                eventId ->
                    Map.of(
                        "event_id",
                        eventId,
                        "event_time",
                        eventTime,
                        "card",
                        cardOfEventId.apply(eventId)))
            .map(event -> client.encodePayment(event))
            .toList();
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .write(
                    events,
                    WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(5)),
                    results::addAll));
    assertThat(timeline.runUntil(() -> !results.isEmpty(), 60 * SECOND)).isTrue();
    return results.getFirst();
  }
}
