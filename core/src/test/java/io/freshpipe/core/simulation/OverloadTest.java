package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.log.partition.IdPacerFaults;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.NodeInspector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OverloadTest {
  private static final int BATCH_EVENT_COUNT = 50;
  private static final long HEAP_BYTES = (4 << 20) * 6 / 5;

  private DirectedCluster test;
  private Timeline timeline;
  private SimulatedClient client;
  private long acknowledgedCount;

  @BeforeEach
  void startCluster() {
    test =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3,
                0,
                1,
                MILLISECOND,
                1L << 30,
                HEAP_BYTES,
                60_000,
                new LogTuning(10_000, SECOND, 1_000_000)));
    timeline = test.timeline;
    test.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    test.waitUntilReady("card", 1);
    client = test.connectClient();
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void rateAboveTheIdCapacityIsSlowedAndNeverStopped() {
    long startMillis = timeline.getWallMillis();
    int batchCount = 0;
    long longestWaitMillis = 0;
    while (timeline.getWallMillis() < startMillis + 300_000) {
      long sentMillis = timeline.getWallMillis();
      assertThat(writeBatch(batchCount++, sentMillis).status()).isEqualTo(WriteStatus.ACCEPTED);
      longestWaitMillis = Math.max(longestWaitMillis, timeline.getWallMillis() - sentMillis);
    }

    assertThat(test.cluster.getMachines())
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

  /** Each restart loads the ids of the window, and a fault grants another burst allowance. */
  @Test
  void fullIdTableRefusesWritesKeepsReadsFreshAndEmptiesByItself() throws Exception {
    long eventTime = timeline.getWallMillis();
    int batchCount = 0;
    WriteResult result = writeBatch(batchCount, eventTime);
    while (result.isAcknowledged() && batchCount < 1000) {
      if (++batchCount % 90 == 0) {
        test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
        test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
        timeline.runFor(3 * SECOND);
        for (SimulatedMachine machine : test.cluster.getMachines()) {
          IdPacerFaults.clearCounts(NodeInspector.getLimits(machine.getProcess().getNode()));
        }
      }
      result = writeBatch(batchCount, eventTime);
    }

    assertThat(result.status()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(result.error()).contains("recent event ids have reached their memory limit");
    assertThat(test.cluster.getMachines())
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
    ReadResult read = test.readKey(client, new KeyRead("card", "c"));
    assertThat(read.status()).isEqualTo(ReadStatus.FRESH);
    assertThat(read.features().getValues()).containsEntry("payment_count", acknowledgedCount);

    timeline.runFor(140 * SECOND);
    assertThat(writeBatch(batchCount, eventTime).status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(writeBatch(0, eventTime).status()).isEqualTo(WriteStatus.DUPLICATE);
  }

  /** Writes the numbered batch to one card, and returns the result of its last event. */
  private WriteResult writeBatch(int batchIndex, long eventTime) {
    List<Map<String, Object>> events =
        IntStream.range(0, BATCH_EVENT_COUNT)
            .mapToObj(
                index ->
                    Map.<String, Object>of(
                        "event_id", batchIndex + "-" + index, "event_time", eventTime, "card", "c"))
            .toList();
    List<WriteResult> results =
        test.startWrite(
            client,
            SimulatedPipeline.PAYMENTS,
            events,
            WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(5)));
    test.waitUntil(() -> !results.isEmpty());
    // A leader may take only a prefix of a backlog's batch.
    acknowledgedCount += results.stream().filter(WriteResult::isAcknowledged).count();
    return results.getLast();
  }
}
