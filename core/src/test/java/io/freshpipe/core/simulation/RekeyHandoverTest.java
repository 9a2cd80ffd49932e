package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.RekeyFixture.NEW_KEY;
import static io.freshpipe.core.simulation.RekeyFixture.STREAM;
import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.protocol.catalog.RekeyProgress.Phase;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Stage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The end of a rekey, in which producers write the key before its last copies are stored. */
class RekeyHandoverTest {
  private static final WriteOptions DECISION_DEADLINE =
      WriteOptions.DEFAULT.withTimeout(Duration.ofMillis(100));

  @AutoClose private RekeyFixture fixture;
  private DirectedCluster test;
  private SimulatedClient client;
  private long startTime;

  @Test
  void everyWriteIsAcceptedWithinADecisionsDeadline() {
    startCluster(3, 3);
    writeEvent(0, Map.of());
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 0));

    int count = 1;
    for (; !fixture.isViewReady(); count++) {
      assertThat(count).isLessThan(1000);
      assertThat(writeEvent(count, Map.of()).status()).isEqualTo(WriteStatus.ACCEPTED);
      test.timeline.runFor(10 * MILLISECOND);
    }

    assertThat(readAmounts()).isEqualTo(LongStream.range(0, count).boxed().toList().reversed());
  }

  @Test
  @ExpectedToFail(
      value = "The event gets its offset at the release, after its acknowledgment",
      withExceptions = AssertionFailedError.class)
  void stagedEventsResultHasItsStoredOffset() {
    startHandoverWithUncopiedEvent();
    long reportedOffset = writeEvent(2, Map.of()).offsets().get("ip");
    test.waitUntilReady("ips", 1);

    assertThat(reportedOffset).isEqualTo(writeEvent(2, Map.of()).offsets().get("ip"));
  }

  @Test
  void stagedEventFollowsTheLateCopyOfItsTime() {
    startHandoverWithUncopiedEvent();

    assertThat(writeEvent(2, Map.of()).offsets()).containsKey("ip");

    assertThat(readAmounts()).isEqualTo(List.of(2L, 1L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5000})
  void changedResendDoesNotReplaceTheLateCopy(int delayMillis) {
    startHandoverWithUncopiedEvent();

    Map<String, ?> resend = Map.of("amount", 9, "event_time", startTime - delayMillis);
    assertThat(writeEvent(1, resend).status()).isEqualTo(WriteStatus.DUPLICATE);

    assertThat(readAmounts()).isEqualTo(List.of(1L));
    test.timeline.runFor(200 * SECOND);
    assertThat(writeEvent(1, resend).addedKeyCount()).isZero();
  }

  @Test
  void stagedRetryCountsOnceAndKeepsItsResendWindow() {
    startHandoverWithUncopiedEvent();
    writeEvent(2, Map.of());
    writeEvent(2, Map.of("amount", 8, "event_time", startTime + 1));
    test.waitUntilReady("ips", 1);

    writeEvent(2, Map.of("amount", 9, "event_time", startTime + 2));

    assertThat(readAmounts()).isEqualTo(List.of(2L, 1L));
  }

  @Test
  void resendOfAnEventWithOnlyTheAddedKeyIsADuplicate() {
    startHandoverWithUncopiedEvent();

    assertThat(writeEvent(2, Map.of("card", "")).status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(writeEvent(2, Map.of("card", "")).status()).isEqualTo(WriteStatus.DUPLICATE);
  }

  @Test
  void futureDatedEventIsOrderedAtItsStaging() {
    startHandoverWithUncopiedEvent();
    writeEvent(2, Map.of("event_time", startTime + 60_000));
    test.timeline.runFor(500 * MILLISECOND);

    writeEvent(3, Map.of("event_time", test.timeline.getWallMillis()));

    assertThat(readAmounts()).isEqualTo(List.of(3L, 2L, 1L));
  }

  /** The first client does not know of the key yet, and the second one does. */
  @Test
  void futureDatedEventFollowsTheLateCopyOfAFastClocksEvent() {
    startCluster(3, 1);
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 0));
    writeEvent(0, Map.of());
    fixture.waitUntilPhase(Phase.OFFERING);
    test.timeline.runFor(100 * MILLISECOND);
    SimulatedClient currentClient = test.connectClient();
    // Without a record under its first key, no pass copies the second event.
    EncodedEvent futureEvent =
        currentClient.encodePayment(createEvent(2, Map.of("event_time", startTime + 60_000)));

    assertThat(writeEvent(1, Map.of("event_time", test.timeline.getWallMillis() + 90)).offsets())
        .doesNotContainKey("ip");
    writePart(currentClient, futureEvent.selectEntity("ip"));

    assertThat(readAmounts()).isEqualTo(List.of(2L, 1L, 0L));
  }

  @Test
  void stagedEventSurvivesSealsAndAFullStop() {
    startHandoverWithUncopiedEvent();
    writeEvent(2, Map.of());
    // Without a record under its first key, no pass copies this event.
    writePart(client, client.encodePayment(createEvent(3, Map.of())).selectEntity("ip"));
    test.timeline.runFor(2 * SECOND);

    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    test.cluster.getMachines().forEach(SimulatedMachine::startProcess);

    assertThat(readAmounts()).isEqualTo(List.of(3L, 2L, 1L));
  }

  @Test
  void rekeyEndsOnlyAfterTheReleaseHasCommitted() {
    startHandoverWithUncopiedEvent();
    writeEvent(2, Map.of());
    fixture.waitUntilPhase(Phase.RELEASING);
    test.cluster
        .getMachines()
        .forEach(
            machine ->
                machine
                    .getProcess()
                    .getNode()
                    .injectFault(new Fault.SlowStage(Stage.LOG, 0, 1500, 1500)));

    test.timeline.runFor(SECOND);

    assertThat(fixture.findKey().isRekeying()).isTrue();
    assertThat(readAmounts()).isEqualTo(List.of(2L, 1L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handoverWaitsUntilTwoReplicasHaveStoredItsPhase(boolean isReleasing) {
    startCluster(3, 1);
    writeEvent(1, Map.of());
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 0));
    fixture.waitUntilPhase(Phase.OFFERING);
    writeEvent(2, Map.of());
    fixture.waitUntilPhase(isReleasing ? Phase.COMPLETING : Phase.OFFERING);
    test.timeline.runFor(200 * MILLISECOND);
    List<SimulatedMachine> machines = test.cluster.getMachines().subList(1, 3);
    machines.forEach(machine -> machine.setIoErrorProbability(1));

    test.timeline.runFor(8 * SECOND);

    assertThat(fixture.isInPhase(isReleasing ? Phase.RELEASING : Phase.REQUIRING)).isTrue();
    machines.forEach(machine -> machine.setIoErrorProbability(0));
    assertThat(readAmounts()).isEqualTo(List.of(2L, 1L));
  }

  @Test
  void backfillRowWaitsForTheEnd() {
    startHandoverWithUncopiedEvent();
    writeEvent(2, Map.of());
    List<EncodedEvent> rows = List.of(client.encodePayment(createEvent(3, Map.of())));
    List<WriteResult> results = new ArrayList<>();

    client.runOnLoop(
        () -> client.getCore().writeBackfill(rows, WriteOptions.DEFAULT, results::addAll));
    test.waitUntil(() -> !results.isEmpty());

    assertThat(results.getFirst().status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(readAmounts()).isEqualTo(List.of(2L, 1L, 3L));
  }

  @Test
  void erasureCoversAStagedEventAndLeavesNoCopy() throws IOException {
    startHandoverWithUncopiedEvent();
    writeEvent(2, Map.of("ip", "ip-to-erase", "event_time", startTime + 60_000));
    test.timeline.runFor(200 * MILLISECOND);

    test.runCommand(1, new AdminCommand.Erase("ip", "ip-to-erase", true, 1, 2));
    test.waitUntilReady("ips", 1);

    assertThat(test.readKey(client, new KeyRead("ips", "ip-to-erase")).features().getValue("count"))
        .isEqualTo(0L);
    test.waitUntil(
        () -> {
          var erasures = test.cluster.getNewestMetadata().catalog().getErasures();
          return erasures.progress().purgedId() == erasures.lastId();
        });
    assertThat(KeySearch.findCopies(test.cluster, test.cluster.getMachines(), "ip-to-erase"))
        .isEmpty();
  }

  @Test
  void splitAfterTheEndKeepsEachEventOnce() {
    startHandoverWithUncopiedEvent();
    writeEvent(2, Map.of());
    test.waitUntil(() -> !fixture.findKey().isRekeying());

    test.runCommand(1, new AdminCommand.SplitPartitions(2));
    test.waitUntil(() -> test.cluster.getNewestMetadata().getPartitionCount() == 2);
    test.timeline.runFor(40 * SECOND);

    assertThat(readAmounts()).isEqualTo(List.of(2L, 1L));
  }

  /** A backup's metadata can be newer than its logs, and a restore keeps no staged record. */
  @Test
  void restoreRepeatsARekeyThatWasInItsHandover() {
    startHandoverWithUncopiedEvent();
    fixture.waitUntilPhase(Phase.RELEASING);
    ClusterMetadata metadata = test.cluster.getNewestMetadata();
    RestorePoint point =
        new RestorePoint(null, metadata, List.of(), List.of(), test.timeline.getWallMillis(), null);

    StreamSchema stream = point.createMetadata(metadata, 1).catalog().findStream(STREAM);

    assertThat(stream.countWrittenKeys()).isEqualTo(2);
    assertThat(stream.findKey(RekeyFixture.IP_ENTITY_ID).progress()).isNull();
  }

  @Test
  void coldCopyFromTheHandoverKeepsEachEventOnce() throws IOException {
    startHandoverWithUncopiedEvent();
    writeEvent(2, Map.of());
    test.timeline.runFor(SECOND);

    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    for (SimulatedMachine machine : test.cluster.getMachines()) {
      ControlPlane.markRestored(
          machine.openFiles(), Instant.ofEpochMilli(test.timeline.getWallMillis()));
    }
    test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    test.timeline.runFor(5 * SECOND);
    client = test.connectClient();

    assertThat(readAmounts()).isEqualTo(List.of(2L, 1L));
  }

  @Test
  void writesContinueWithoutAMetadataQuorum() {
    int nodeCount = 6;
    startCluster(nodeCount, nodeCount);
    ClusterMetadata metadata = test.cluster.getNewestMetadata();
    List<Integer> stoppedIds = metadata.metadataPlacement().hosts().subList(0, 2);
    int partition =
        IntStream.range(0, nodeCount)
            .filter(
                each ->
                    metadata.getPlacement(each).hosts().stream().noneMatch(stoppedIds::contains))
            .findFirst()
            .orElseThrow();
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 0));
    fixture.waitUntilPhase(Phase.REQUIRING);
    test.timeline.runFor(20 * MILLISECOND);
    stoppedIds.forEach(id -> test.cluster.getMachines().get(id - 1).killProcess());
    test.timeline.runFor(15 * SECOND);
    Map<String, ?> event =
        Map.of(
            "event_id",
            "e",
            "event_time",
            startTime,
            "card",
            DirectedCluster.findKey(partition, nodeCount));

    assertThat(fixture.findKey().isInHandover()).isTrue();
    assertThat(test.writeEvents(client, STREAM, List.of(event)))
        .allMatch(WriteResult::isAcknowledged);
  }

  @Test
  void longStallOfTheLastCopiesLosesNoEventAndAllowsSeals() {
    writeBesideLongStall();

    assertThat(fixture.isInPhase(Phase.COMPLETING)).isTrue();
    RaftGroup group = NodeInspector.findGroup(test.cluster.findProcess(1).getNode(), 0);
    assertThat(group.getSnapshot().index()).isEqualTo(group.getLastIndex());
    assertThat((List<?>) readAmounts()).hasSize(2);
  }

  @Test
  @ExpectedToFail(
      value = "A leader releases its staged records after 30 s, since they prevent seals",
      withExceptions = AssertionFailedError.class)
  void copyThatIsOver30SecondsLateKeepsItsOrder() {
    writeBesideLongStall();

    assertThat(readAmounts()).isEqualTo(List.of(2L, 1L));
  }

  private void writeBesideLongStall() {
    startHandoverWithUncopiedEvent();
    fixture.stallNanos = 40 * SECOND;
    writeEvent(2, Map.of());
    test.timeline.runFor(35 * SECOND);
  }

  /** Returns after the last pass has chosen its end, and before it has copied the event 1. */
  private void startHandoverWithUncopiedEvent() {
    startCluster(3, 1);
    writeEvent(0, Map.of("ip", "other"));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 0));
    fixture.waitUntilPhase(Phase.OFFERING);
    test.timeline.runFor(100 * MILLISECOND);
    assertThat(writeEvent(1, Map.of()).offsets()).containsOnlyKeys("card");
    fixture.waitUntilPhase(Phase.COMPLETING);
    test.timeline.runFor(300 * MILLISECOND);
  }

  private void startCluster(int nodeCount, int partitionCount) {
    LogTuning frequentSeals = new LogTuning(1, SECOND, 1);
    test =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                nodeCount,
                0,
                partitionCount,
                MILLISECOND,
                1L << 30,
                1L << 30,
                3_600_000,
                frequentSeals));
    fixture = new RekeyFixture(test, 10);
    fixture.areLastCopiesStalled = true;
    client = test.connectClient();
    startTime = test.timeline.getWallMillis() / 1000 * 1000 - 999;
  }

  private WriteResult writeEvent(int amount, Map<String, ?> properties) {
    List<WriteResult> results =
        test.startWrite(
            client, STREAM, List.of(createEvent(amount, properties)), DECISION_DEADLINE);
    test.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
    return results.getFirst();
  }

  private void writePart(SimulatedClient writer, EncodedEvent part) {
    List<WriteResult> results = new ArrayList<>();
    writer.runOnLoop(
        () -> writer.getCore().write(List.of(part), DECISION_DEADLINE, results::addAll));
    test.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
  }

  private Map<String, ?> createEvent(int amount, Map<String, ?> properties) {
    Map<String, Object> event =
        new HashMap<>(
            Map.of(
                "event_id",
                "p-" + amount,
                "event_time",
                startTime,
                "amount",
                amount,
                "card",
                "c",
                "ip",
                "ip-1"));
    event.putAll(properties);
    return event;
  }

  private Object readAmounts() {
    test.waitUntilReady("ips", 1);
    return test.readKey(client, new KeyRead("ips", "ip-1")).features().getValue("amounts");
  }
}
