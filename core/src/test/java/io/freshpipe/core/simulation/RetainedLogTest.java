package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.log.state.ResourceLimits;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The sealed log entries that a replica keeps in memory while an index node loads a version. */
class RetainedLogTest {
  private static final HeapBudget BUDGET = new HeapBudget(32 << 20);
  private static final long TAIL_LIMIT_BYTES = BUDGET.getBytes(HeapShare.LOG_TAIL);
  private static final int PARTITION_COUNT = 12;
  private static final List<String> KEYS =
      IntStream.range(0, PARTITION_COUNT)
          .mapToObj(partition -> DirectedCluster.findKey(partition, PARTITION_COUNT))
          .toList();

  @AutoClose
  private final DirectedCluster fixture =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3,
              2,
              PARTITION_COUNT,
              MILLISECOND,
              1L << 30,
              BUDGET.getHeapBytes(),
              3_600_000,
              new LogTuning(4 << 20, SECOND / 2, 250_000)));

  private final Set<String> refusalReasons = new HashSet<>();
  private SimulatedClient client;
  private long eventCountPerKey;
  private long maxTailBytes;

  @BeforeEach
  void createHistory() {
    fixture.applyPipeline(
        1,
        "streams: {payments: {retention: 35d, fields: {card: string, note: string}, keys: {card: card}}}");
    client = fixture.connectClient();
    writeEventsFor(2 * SECOND);
  }

  @Test
  void stalledCopyOfABaseGetsNoLiveWriteRefused() {
    setCopiesStalled(true);
    applyView();

    writeEventsFor(30 * SECOND);

    assertThat(refusalReasons).isEmpty();
    assertThat(maxTailBytes).isGreaterThan(TAIL_LIMIT_BYTES / 2);
    setCopiesStalled(false);
    assertViewHasAllEvents();
  }

  @Test
  void indexNodeWithAFullDiskPinsNoEntries() {
    setIndexDiskCapacity(0);
    applyView();

    assertLogIsCompacted();

    setIndexDiskCapacity(1L << 40);
    assertViewHasAllEvents();
  }

  @Test
  void pausedReplayPinsNoEntries() {
    setCopiesStalled(true);
    applyView();
    fixture.runCommand(1, new AdminCommand.Pause("totals", 1));
    fixture.timeline.runFor(SECOND);
    setCopiesStalled(false);

    assertLogIsCompacted();

    fixture.runCommand(1, new AdminCommand.Resume("totals", 1));
    assertViewHasAllEvents();
  }

  private void assertLogIsCompacted() {
    writeEventsFor(30 * SECOND);
    assertThat(refusalReasons).isEmpty();
    assertThat(maxTailBytes).isLessThan(TAIL_LIMIT_BYTES / 2);
  }

  private void applyView() {
    // An index node joins a shorter log from the empty base, which needs no copy.
    fixture.writeEvents(client, "payments", createEvents(600, ""));
    fixture.timeline.runFor(2 * SECOND);
    fixture.applyPipeline(
        1,
        "views: {totals: {version: 1, entity: card, features: {total: {stream: payments, function: count, window: 1d}}}}");
    fixture.timeline.runFor(2 * SECOND);
  }

  private void writeEventsFor(long durationNanos) {
    long endNanos = fixture.timeline.getNowNanos() + durationNanos;
    List<List<WriteResult>> results = new ArrayList<>();
    while (fixture.timeline.getNowNanos() < endNanos) {
      results.add(fixture.startWrite(client, "payments", createEvents(1, "n".repeat(4000))));
      for (int step = 0; step < 10; step++) {
        fixture.timeline.runFor(10 * MILLISECOND);
        IntStream.rangeClosed(1, 3).forEach(this::sampleLimits);
      }
    }
    fixture.waitUntil(() -> results.stream().noneMatch(List::isEmpty));
    assertThat(results.stream().flatMap(List::stream)).allMatch(WriteResult::isAcknowledged);
  }

  private void sampleLimits(int nodeId) {
    ResourceLimits limits = NodeInspector.getLimits(fixture.cluster.findProcess(nodeId).getNode());
    maxTailBytes = Math.max(maxTailBytes, limits.getTailBytes());
    Optional.ofNullable(limits.findExceededLiveLimit()).ifPresent(refusalReasons::add);
  }

  private List<Map<String, Object>> createEvents(int countPerKey, String note) {
    List<Map<String, Object>> events = new ArrayList<>();
    long time = fixture.timeline.getWallMillis();
    for (int index = 0; index < countPerKey; index++) {
      long id = ++eventCountPerKey;
      KEYS.forEach(
          key -> events.add(Map.of("event_id", id, "event_time", time, "card", key, "note", note)));
    }
    return events;
  }

  private void assertViewHasAllEvents() {
    fixture.waitUntilReady("totals", 1);
    for (String key : KEYS) {
      assertThat(
              fixture.readKey(client, new KeyRead("totals", 1, key)).features().getValue("total"))
          .isEqualTo(eventCountPerKey);
    }
  }

  private void setCopiesStalled(boolean isStalled) {
    listIndexMachines()
        .forEach(
            machine -> machine.getProcess().setWorkersStalled(WorkClass.REPLAY_COPY, isStalled));
  }

  private void setIndexDiskCapacity(long capacityBytes) {
    listIndexMachines()
        .forEach(machine -> machine.getDisk().getFiles().setCapacityBytes(capacityBytes));
  }

  private List<SimulatedMachine> listIndexMachines() {
    return fixture.cluster.getMachines().subList(3, 5);
  }
}
