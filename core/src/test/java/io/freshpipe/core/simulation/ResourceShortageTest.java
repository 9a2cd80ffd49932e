package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four nodes with one partition. Each shortage has a control without it. */
class ResourceShortageTest {
  private static final long REPLACEMENT_DELAY_MILLIS = 30_000;

  @AutoClose
  private final DirectedCluster fixture =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              4,
              0,
              1,
              MILLISECOND,
              1L << 30,
              1L << 30,
              REPLACEMENT_DELAY_MILLIS,
              new LogTuning(10_000, 2 * SECOND, 500)));

  private SimulatedClient client;
  private List<SimulatedMachine> hosts;
  private long eventCount;

  @BeforeEach
  void writeHistory() {
    fixture.applyPipeline(
        1, "streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}");
    client = fixture.connectClient();
    startWrite(5000);
    fixture.timeline.runFor(10 * SECOND);
    assertThat(countCompleteHistories()).isEqualTo(3);
    hosts =
        fixture.cluster.getNewestMetadata().getPlacement(0).hosts().stream()
            .map(nodeId -> fixture.cluster.getMachines().get(nodeId - 1))
            .toList();
  }

  @Test
  void historyRegainsThreeCopiesOnALargeDisk() throws TimeoutException {
    replaceDiskAndAwaitThreeCopies(1L << 40);
  }

  @Test
  void historyRegainsThreeCopiesBesideASmallDisk() throws TimeoutException {
    replaceDiskAndAwaitThreeCopies(512 << 20);
  }

  @Test
  void nodeThatStartsOnAFullDiskNamesIt() {
    fixture.applyPipeline(
        1,
        """
        streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}
        views:
          activity:
            version: 1
            entity: card
            features: {event_count: {stream: payments, function: count, window: 1h}}
        """);
    fixture.waitUntilReady("activity", 1);
    SimulatedMachine machine = hosts.getLast();
    machine.killProcess();
    startWrite(5000);
    fixture.timeline.runFor(10 * SECOND);
    machine.getDisk().getFiles().setCapacityBytes(0);
    machine.startProcess();

    fixture.timeline.runFor(5 * SECOND);

    assertThat(machine.getProcess().getNode().findUnreadyReason()).contains("free disk space");
  }

  @Test
  void readyNodesAcknowledgeWithinASecond() throws TimeoutException {
    restartHostsAndAwaitWrite(0);
  }

  @Test
  void readyNodesAcknowledgeWithinASecondAlthoughIdsLoadSlowly() throws TimeoutException {
    restartHostsAndAwaitWrite(8 * SECOND);
  }

  private void replaceDiskAndAwaitThreeCopies(long capacityBytes) throws TimeoutException {
    // Recent history is copied at any level of free space.
    for (int round = 0; round < 3; round++) {
      startWrite(1000);
      fixture.timeline.runFor(90 * SECOND);
    }
    SimulatedMachine machine = hosts.getLast();
    machine.killProcess();
    machine.replaceDisk(new SimulatedDisk());
    machine.getDisk().getFiles().setCapacityBytes(capacityBytes);
    machine.startProcess();
    fixture.waitUntil(this::areHostsReady);

    fixture.timeline.runFor(4 * REPLACEMENT_DELAY_MILLIS * MILLISECOND);
    if (countCompleteHistories() < 3) {
      throw new TimeoutException("history has " + countCompleteHistories() + " complete copies");
    }
  }

  private void restartHostsAndAwaitWrite(long idLoadNanos) throws TimeoutException {
    hosts.forEach(SimulatedMachine::killProcess);
    for (SimulatedMachine machine : hosts) {
      machine.startProcess();
      SimulatedProcess process = machine.getProcess();
      assertThat(
              fixture.timeline.runUntil(
                  () -> hasCompleteHistory(machine), SECOND, MILLISECOND / 50))
          .isTrue();
      process.setWorkersStalled(WorkClass.RECOVERY, true);
      fixture.timeline.schedule(
          idLoadNanos, () -> process.setWorkersStalled(WorkClass.RECOVERY, false));
    }
    fixture.waitUntil(this::areHostsReady);
    client = fixture.connectClient();

    List<WriteResult> results = startWrite(1);
    if (!fixture.timeline.runUntil(() -> !results.isEmpty(), SECOND)) {
      throw new TimeoutException("the write took over 1 s");
    }
    assertThat(results).allMatch(WriteResult::isAcknowledged);
  }

  private boolean areHostsReady() {
    return hosts.stream().allMatch(host -> host.getProcess().getNode().findUnreadyReason() == null);
  }

  private long countCompleteHistories() {
    return fixture.cluster.getMachines().stream()
        .filter(ResourceShortageTest::hasCompleteHistory)
        .count();
  }

  private static boolean hasCompleteHistory(SimulatedMachine machine) {
    return machine.getProcess().getNode().collectMetrics().partitions().stream()
        .anyMatch(replica -> replica.historyRecordCount() > 0 && replica.missingOffsetCount() == 0);
  }

  private List<WriteResult> startWrite(int count) {
    return fixture.startWrite(
        client,
        "payments",
        Stream.generate(
                () ->
                    Map.of(
                        "event_id",
                        ++eventCount,
                        "event_time",
                        fixture.timeline.getWallMillis(),
                        "card",
                        "c"))
            .limit(count)
            .toList());
  }
}
