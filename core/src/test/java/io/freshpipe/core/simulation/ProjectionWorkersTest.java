package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The records that replicas and feeds project on workers. */
class ProjectionWorkersTest {
  private static final int PARTITION_COUNT = 24;
  private static final int FEATURE_COUNT = 150;
  private static final String NOTE = "x".repeat(8000);

  @AutoClose private DirectedCluster fixture;
  private SimulatedClient client;
  private long eventCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void oneResultWaitsForABusyEventLoop(int indexNodeCount) {
    queueLargeResults(indexNodeCount);

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      var scheduler = fixture.cluster.findProcess(nodeId).getNode().getScheduler();
      int sliceCount = 0;
      while (scheduler.runNextSlice(WorkClass.SEALING) == 0) {
        sliceCount++;
      }
      // The other slice refills the page pool.
      assertThat(sliceCount).isBetween(1, 2);
    }

    setWorkersStalled(WorkClass.SEALING, false);
    assertLargeResultsArrive();
  }

  @Test
  void congestedLinkGetsAtMostOneResult() {
    int indexNodeCount = 2;
    queueLargeResults(indexNodeCount);
    SimulatedMachine machine = fixture.cluster.getMachines().getFirst();
    long startBytes = machine.getProcess().getNode().collectMetrics().sentFrameBytes();

    machine.setCongested(true);
    setWorkersStalled(WorkClass.SEALING, false);
    // After a longer time, the copies would change their feeder.
    fixture.timeline.runFor(20 * MILLISECOND);

    assertThat(machine.getProcess().getNode().collectMetrics().sentFrameBytes() - startBytes)
        .isLessThan((indexNodeCount + 1L) * FEATURE_COUNT * NOTE.length());
    machine.setCongested(false);
    assertLargeResultsArrive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void versionBecomesReadyWhileAllLiveEventsAreCostly(int indexNodeCount) {
    startCountView(indexNodeCount);
    writeCostlyEvents(3);

    applyCostlyVersion();
    writeCostlyEvents(20);

    assertThat(fixture.cluster.getNewestMetadata().catalog().findView("notes", 2).state())
        .isEqualTo(ViewState.READY);
    long foldedCount =
        NodeInspector.getLocallyFoldedCount(fixture.cluster.findProcess(1).getNode(), 2);
    writeCostlyEvents(5);
    assertCountsAllEvents();
    assertThat(NodeInspector.getLocallyFoldedCount(fixture.cluster.findProcess(1).getNode(), 2))
        .isEqualTo(foldedCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void promotedVersionDoesNotWaitForSlack(int indexNodeCount) {
    startCountView(indexNodeCount);
    applyCostlyVersion();
    fixture.waitUntilReady("notes", 2);
    setWorkersStalled(WorkClass.REPLAY, true);
    writeCostlyEvents(3);
    assertThat(fixture.readKey(client, new KeyRead("notes", 2, "c")).status())
        .isEqualTo(ReadStatus.REFUSED);

    fixture.runCommand(1, new AdminCommand.Promote("notes", 2, true));

    assertCountsAllEvents();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void versionCatchesUpAfterTheLogHasPassedItsWorker(int indexNodeCount) {
    startCountView(indexNodeCount);
    applyCostlyVersion();
    fixture.waitUntilReady("notes", 2);
    setWorkersStalled(WorkClass.REPLAY, true);
    writeCostlyEvents(60);

    setWorkersStalled(WorkClass.REPLAY, false);
    fixture.timeline.runFor(10 * SECOND);

    assertCountsAllEvents();
  }

  private void startCluster(int indexNodeCount, int partitionCount, String features) {
    startCluster(LogTuning.DEFAULT, indexNodeCount, partitionCount, features);
  }

  private void startCluster(
      LogTuning tuning, int indexNodeCount, int partitionCount, String features) {
    fixture =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3,
                indexNodeCount,
                partitionCount,
                MILLISECOND,
                1L << 30,
                1L << 30,
                3_600_000,
                tuning));
    fixture.applyPipeline(
        1,
        """
        streams: {payments: {retention: 35d, fields: {card: string, note: string}, keys: {card: card}}}
        views: {notes: {version: 1, entity: card, features: {%s}}}
        """
            .formatted(features));
    fixture.waitUntilReady("notes", 1);
    client = fixture.connectClient();
  }

  private void queueLargeResults(int indexNodeCount) {
    // A seal would add slices to the class of the projections.
    startCluster(
        new LogTuning(
            1L << 40, LogTuning.DEFAULT.sealAgeNanos(), LogTuning.DEFAULT.minCopiedRecords()),
        indexNodeCount,
        PARTITION_COUNT,
        IntStream.range(0, FEATURE_COUNT)
            .mapToObj("f%d: {stream: payments, function: last, value: note || '%<d'}"::formatted)
            .collect(Collectors.joining(", ")));
    setWorkersStalled(WorkClass.SEALING, true);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      writeEvent(DirectedCluster.findKey(partition, PARTITION_COUNT), NOTE);
    }
    fixture.timeline.runFor(SECOND / 10);
  }

  private void assertLargeResultsArrive() {
    fixture.timeline.runFor(SECOND);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      KeyRead read = new KeyRead("notes", DirectedCluster.findKey(partition, PARTITION_COUNT));
      assertThat(fixture.readKey(client, read).features().getValue("f7")).isEqualTo(NOTE + 7);
    }
  }

  private void startCountView(int indexNodeCount) {
    startCluster(indexNodeCount, 1, "total: {stream: payments, function: count, window: 1h}");
  }

  private void applyCostlyVersion() {
    fixture.applyPipeline(
        1,
        "views: {notes: {version: 2, entity: card, features: {total: {stream: payments, function: count, window: 1h, where: \"%s\"}}}}"
            .formatted("card = 'c'" + " OR note LIKE '%y'".repeat(30)));
  }

  private void writeCostlyEvents(int count) {
    for (int index = 0; index < count; index++) {
      writeEvent("c", NOTE.repeat(25));
      fixture.timeline.runFor(SECOND / 20);
    }
  }

  private void writeEvent(String card, String note) {
    Map<String, ?> event =
        Map.of(
            "event_id",
            ++eventCount,
            "event_time",
            fixture.timeline.getWallMillis(),
            "card",
            card,
            "note",
            note);
    assertThat(fixture.writeEvents(client, "payments", List.of(event)))
        .allMatch(WriteResult::isAcknowledged);
  }

  private void assertCountsAllEvents() {
    assertThat(fixture.readKey(client, new KeyRead("notes", 2, "c")).features().getValue("total"))
        .isEqualTo(eventCount);
  }

  private void setWorkersStalled(WorkClass workClass, boolean isStalled) {
    fixture
        .cluster
        .getMachines()
        .forEach(machine -> machine.getProcess().setWorkersStalled(workClass, isStalled));
  }
}
