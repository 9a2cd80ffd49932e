package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.ResourceLimits;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker adds a follower's recent ids, and indexes them after an election. */
class FollowerIdsTest {
  private static final String PIPELINE =
      "streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}";

  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 1);

  @ParameterizedTest
  @CsvSource({"false, 3000", "true, 3000", "false, 12000", "true, 12000"})
  void newLeaderFindsEveryDuplicateAndAnswersWithinASecond(
      boolean areWorkersStalled, int eventCount) {
    test.applyPipeline(1, PIPELINE);
    test.timeline.runFor(5 * SECOND);
    SimulatedClient client = test.connectClient();
    for (SimulatedMachine machine : test.cluster.getMachines()) {
      machine.getProcess().setWorkersStalled(WorkClass.SEALING, areWorkersStalled);
    }
    List<Map<String, Object>> events = createEvents(eventCount);
    test.writeEvents(client, "payments", events);

    test.cluster.getMachines().getFirst().killProcess();
    long killMillis = test.timeline.getWallMillis();

    assertDuplicates(client, events.subList(0, 100));
    assertThat(test.timeline.getWallMillis() - killMillis).isLessThan(1000);
    assertDuplicates(client, events);
  }

  @Test
  void followerWithManyIdsNeedsNoWorkerAfterAnElection() {
    test.applyPipeline(1, PIPELINE);
    test.timeline.runFor(5 * SECOND);
    SimulatedClient client = test.connectClient();
    List<Map<String, Object>> events = createEvents(140_000);
    test.writeEvents(client, "payments", events);
    test.timeline.runFor(10 * SECOND);
    for (SimulatedMachine machine : test.cluster.getMachines()) {
      machine.getProcess().setWorkersStalled(WorkClass.SEALING, true);
    }
    SimulatedProcess leader = test.cluster.findProcess(1);
    long startMillis = test.timeline.getWallMillis();

    leader.getNode().beginShutdown();
    test.waitUntil(() -> !NodeInspector.findGroup(leader.getNode(), 0).isLeader());

    assertDuplicates(client, events.subList(0, 100));
    assertThat(test.timeline.getWallMillis() - startMillis).isLessThan(100);
  }

  @Test
  void followerReservesTheMemoryThatItWouldNeedAsTheLeader() {
    test.applyPipeline(1, PIPELINE);
    test.timeline.runFor(5 * SECOND);
    test.writeEvents(test.connectClient(), "payments", createEvents(12_000));
    test.timeline.runFor(10 * SECOND);

    LongSummaryStatistics idBytes =
        test.cluster.getMachines().stream()
            .map(machine -> NodeInspector.getLimits(machine.getProcess().getNode()))
            .mapToLong(ResourceLimits::getRecentIdBytes)
            .summaryStatistics();
    assertThat(idBytes.getMin()).isGreaterThan(idBytes.getMax() * 9 / 10);
  }

  private List<Map<String, Object>> createEvents(int eventCount) {
    long eventTime = test.timeline.getWallMillis();
    return IntStream.range(0, eventCount)
        .mapToObj(i -> Map.<String, Object>of("event_id", i, "event_time", eventTime, "card", "c"))
        .toList();
  }

  private void assertDuplicates(SimulatedClient client, List<Map<String, Object>> events) {
    assertThat(
            test.writeEvents(client, "payments", events).stream()
                .map(WriteResult::status)
                .distinct())
        .containsExactly(WriteStatus.DUPLICATE);
  }
}
