package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The serial waits of a decision with {@code write} on busy nodes, in virtual time. A transit takes
 * 1 to 2 ms, a sync 0.2 to 3 ms, and urgent flushes are 10 ms apart.
 */
final class DecisionLatencyTest {
  private static final int DECISION_COUNT = 600;

  private final DirectedCluster nodes = new DirectedCluster(3, 12);
  private final SplittableRandom random = new SplittableRandom(1);
  private List<SimulatedClient> clients;
  private int eventCount;

  @BeforeEach
  void startBusyCluster() {
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    clients = Stream.generate(nodes::connectClient).limit(4).toList();
    nodes.cluster.getMachines().forEach(each -> each.getProcess().getClock().setLoopLoad(0.8));
    nodes.timeline.runFor(4 * SECOND);
  }

  @AfterEach
  void closeCluster() {
    nodes.close();
  }

  /** Two syncs in turn would take 15 ms, and the transits and waits for flushes 11 or more. */
  @Test
  void decisionWaitsForOneSync() {
    setExtraDiskMillis(List.of(1, 2, 3), 6);

    List<Long> latencies = measureLatencies();

    assertThat(latencies.get(DECISION_COUNT / 2)).isLessThan(25 * MILLISECOND);
    assertThat(latencies.get(DECISION_COUNT * 99 / 100)).isLessThan(33 * MILLISECOND);
  }

  @Test
  void replyThatMissedItsFramesFollowsItsSync() {
    setExtraDiskMillis(List.of(1, 2, 3), 20);

    assertThat(measureLatencies().get(DECISION_COUNT / 2)).isLessThan(38 * MILLISECOND);
  }

  @Test
  void syncsAndPollsAddFewFramesToThoseOfTheFlushes() {
    setExtraDiskMillis(List.of(1, 2, 3), 5);
    SimulatedProcess process = nodes.cluster.findProcess(1);
    List<Response> responses = new ArrayList<>();
    byte[] key = DirectedCluster.findKey(0, 12).getBytes(StandardCharsets.UTF_8);
    Request read = new Request.Read(1, 0, "card", 1, key, 0, true, 50);
    for (int i = 0; i < 250; i++) {
      nodes.timeline.schedule(
          (20 + 2 * i) * MILLISECOND, () -> process.submitRequests(List.of(read), responses::add));
    }
    long startNanos = nodes.timeline.getNowNanos();
    long startCount = process.getNode().collectMetrics().sentFrameCount();

    measureLatencies();

    long flushCount = (nodes.timeline.getNowNanos() - startNanos) / (10 * MILLISECOND);
    assertThat(process.getNode().collectMetrics().sentFrameCount() - startCount)
        .isLessThan(2 * flushCount * 5 / 4);
    assertThat(responses).hasSize(250).allMatch(Response.Context.class::isInstance);
  }

  @Test
  void decisionDoesNotWaitForOneStalledDisk() {
    setExtraDiskMillis(List.of(1), 150);

    assertThat(measureLatencies().getLast()).isLessThan(32 * MILLISECOND);
  }

  @Test
  void decisionMeetsAFollowersFlushSoonAfterItsLeaders() {
    assertThat(measureLatencies().get(DECISION_COUNT / 2)).isLessThan(16 * MILLISECOND);
  }

  @Test
  void decisionFollowsATransferWithoutAProbe() {
    SimulatedProcess process = nodes.cluster.findProcess(1);
    nodes.timeline.schedule(
        100 * MILLISECOND, () -> process.runOnLoop(process.getNode()::beginShutdown));

    assertThat(measureLatencies().getLast()).isLessThan(50 * MILLISECOND);
  }

  private void setExtraDiskMillis(List<Integer> nodeIds, long millis) {
    nodeIds.forEach(
        id -> nodes.cluster.getMachines().get(id - 1).setExtraDiskNanos(millis * MILLISECOND));
  }

  /** Returns the sorted durations of decisions, each of which must get its position. */
  private List<Long> measureLatencies() {
    List<Long> latencies = new ArrayList<>();
    for (int i = 0; i < DECISION_COUNT; i++) {
      SimulatedClient client = clients.get(i % clients.size());
      long startNanos = nodes.timeline.getNowNanos();
      Map<String, Object> payment =
          Map.of(
              "event_id",
              ++eventCount,
              "event_time",
              nodes.timeline.getWallMillis(),
              "card",
              "c-" + eventCount);
      client.startDecision(
          payment,
          "card",
          decision -> {
            assertThat(decision.results().getFirst().beforeWrite()).isTrue();
            latencies.add(nodes.timeline.getNowNanos() - startNanos);
          });
      nodes.timeline.runFor(random.nextLong(2 * MILLISECOND));
    }
    nodes.waitUntil(() -> latencies.size() == DECISION_COUNT);
    return latencies.stream().sorted().toList();
  }
}
