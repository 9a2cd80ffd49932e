package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.log.state.ResourceLimits;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The computed strings of a fold, and the ids that a restart loads, stay within their shares. */
class UnreservedHeapTest {
  @AutoClose private DirectedCluster fixture;
  private SimulatedClient client;

  @Test
  void foldWithComputedStringsTakesFewerSegmentsAtOnce() {
    HeapBudget budget = new HeapBudget(256 << 20);
    int featureCount = 250;
    String note = "x".repeat(8000);
    startCluster(1, budget.getHeapBytes());
    for (int segment = 0; segment < 20; segment++) {
      writeEvents(createEvents("c" + segment, note, 1), WriteStatus.ACCEPTED);
      fixture.timeline.runFor(SECOND);
    }

    String yaml =
        IntStream.range(0, featureCount)
            .mapToObj(
                index ->
                    "f%d: {stream: payments, function: count_distinct, window: 1d, value: note || '%d'}"
                        .formatted(index, index))
            .collect(
                Collectors.joining(
                    ", ", "views: {notes: {version: 1, entity: card, features: {", "}}}"));
    fixture.cluster.sendAdminCommand(
        fixture.cluster.getMachines().getFirst(), new AdminCommand.Apply(yaml, 0), _ -> {});

    // A fold has one open file for each section whose strings it holds.
    long sectionCount =
        measureMaximum(machine -> machine.getDisk().getFiles().getOpenHandleCount());
    assertThat(sectionCount * featureCount * note.length())
        .isBetween(1L, budget.getAccount(HeapShare.REPLAY_FOLDS).computeTaskBytes());
    fixture.waitUntilReady("notes", 1);
  }

  @Test
  void restartLoadsNoExpiredIdsOfIdlePartitions() {
    int partitionCount = 4;
    startCluster(partitionCount, 32 << 20);
    List<Map<String, Object>> events = List.of();
    for (int partition = 0; partition < partitionCount; partition++) {
      events = createEvents(DirectedCluster.findKey(partition, partitionCount), "", 5000);
      writeEvents(events, WriteStatus.ACCEPTED);
      fixture.timeline.runFor(130 * SECOND);
    }

    fixture.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    fixture.cluster.getMachines().forEach(SimulatedMachine::startProcess);

    assertThat(
            measureMaximum(
                machine ->
                    NodeInspector.getLimits(machine.getProcess().getNode()).getRecentIdBytes()))
        .isLessThan(5000 * 20);
    writeEvents(events.subList(0, 100), WriteStatus.DUPLICATE);
  }

  @Test
  void idsCountWhileTheyLoad() {
    startCluster(1, 256 << 20);
    writeEvents(createEvents("c", "", 20_000), WriteStatus.ACCEPTED);
    fixture.timeline.runFor(SECOND);
    SimulatedMachine machine = fixture.cluster.getMachines().getFirst();
    machine.killProcess();
    machine.setExtraDiskNanos(200 * MILLISECOND);
    machine.startProcess();
    ResourceLimits limits = NodeInspector.getLimits(machine.getProcess().getNode());

    fixture.waitUntil(() -> limits.getRecentIdBytes() > 0);
    long firstBytes = limits.getRecentIdBytes();
    fixture.timeline.runFor(5 * SECOND);

    assertThat(firstBytes).isLessThan(limits.getRecentIdBytes() / 2);
  }

  private void startCluster(int partitionCount, long heapBytes) {
    fixture =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3,
                0,
                partitionCount,
                MILLISECOND,
                1L << 30,
                heapBytes,
                3_600_000,
                new LogTuning(4 << 20, SECOND / 10, 250_000)));
    fixture.applyPipeline(
        1,
        "streams: {payments: {retention: 35d, fields: {card: string, note: string}, keys: {card: card}}}");
    client = fixture.connectClient();
  }

  private List<Map<String, Object>> createEvents(String card, String note, int eventCount) {
    long eventTime = fixture.timeline.getWallMillis();
    return IntStream.range(0, eventCount)
        .<Map<String, Object>>mapToObj(
            index -> Map.of("event_id", index, "event_time", eventTime, "card", card, "note", note))
        .toList();
  }

  private void writeEvents(List<Map<String, Object>> events, WriteStatus expectedStatus) {
    assertThat(fixture.writeEvents(client, "payments", events))
        .extracting(WriteResult::status)
        .containsOnly(expectedStatus);
  }

  /** Returns the highest value on any machine in the next 10 s. */
  private long measureMaximum(ToLongFunction<SimulatedMachine> getValue) {
    long maxValue = 0;
    for (int step = 0; step < 100_000; step++) {
      fixture.timeline.runFor(MILLISECOND / 10);
      for (SimulatedMachine machine : fixture.cluster.getMachines()) {
        maxValue = Math.max(maxValue, getValue.applyAsLong(machine));
      }
    }
    return maxValue;
  }
}
