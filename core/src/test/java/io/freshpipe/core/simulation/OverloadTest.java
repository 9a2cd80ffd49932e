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
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverloadTest {
  private static final int BATCH_EVENT_COUNT = 50;
  private static final long HEAP_BYTES = 4 << 20;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1),
          new SimulatedCluster.Shape(
              3,
              0,
              1,
              MILLISECOND,
              1L << 30,
              HEAP_BYTES,
              60_000,
              new LogTuning(10_000, SECOND, 1_000_000)));
  private final Timeline timeline = cluster.getTimeline();
  private final SimulatedClient client = new SimulatedClient(cluster, 101);

  @Test
  void fullIdTableRefusesWritesKeepsReadsFreshAndEmptiesByItself() {
    try (cluster) {
      cluster.sendAdminCommand(
          cluster.pickMachine(),
          new AdminCommand.Apply(SimulatedPipeline.createFile("card", 1), 0),
          _ -> {});
      timeline.runFor(5 * SECOND);
      client.runOnLoop(
          () ->
              client
                  .getCore()
                  .read(List.of(new KeyRead("card", "c")), ReadOptions.DEFAULT, _ -> {}));
      timeline.runFor(SECOND);
      long eventTime = timeline.getWallMillis();
      int batchCount = 0;
      WriteResult result = writeBatch(batchCount, eventTime);
      while (result.isAcknowledged() && batchCount < 1000) {
        result = writeBatch(++batchCount, eventTime);
      }

      assertThat(result.status()).isEqualTo(WriteStatus.UNKNOWN);
      assertThat(result.error()).contains("memory limit");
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
  }

  /** Writes the numbered batch to one card, and returns the result of its first event. */
  private WriteResult writeBatch(int batchIndex, long eventTime) {
    List<EncodedEvent> events =
        IntStream.range(0, BATCH_EVENT_COUNT)
            .mapToObj(
                index ->
                    Map.of(
                        "event_id", batchIndex + "-" + index, "event_time", eventTime, "card", "c"))
            .map(
                event ->
                    client
                        .getCore()
                        .getEncoder()
                        .encode(SimulatedPipeline.PAYMENTS, event, OptionalLong.empty()))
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

  private ReadResult readCard() {
    List<DecisionContext> decisions = new ArrayList<>();
    ReadOptions options = ReadOptions.DEFAULT.withConsistency(Consistency.LATEST);
    client.runOnLoop(
        () -> client.getCore().read(List.of(new KeyRead("card", "c")), options, decisions::add));
    assertThat(timeline.runUntil(() -> !decisions.isEmpty(), 60 * SECOND)).isTrue();
    return decisions.getFirst().results().getFirst();
  }
}
