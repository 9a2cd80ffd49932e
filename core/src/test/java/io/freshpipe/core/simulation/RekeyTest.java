package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.RekeyFixture.IP_ENTITY_ID;
import static io.freshpipe.core.simulation.RekeyFixture.NEW_KEY;
import static io.freshpipe.core.simulation.RekeyFixture.STREAM;
import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Features;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.freshness.SourceClaim;
import io.freshpipe.core.base.freshness.SourceInstant;
import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.RekeyProgress.Phase;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.protocol.message.SourceProgress;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.protocol.record.CopyTimes;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The rules of a rekey that random faults rarely reach. */
class RekeyTest {
  private static final String IP = "ip-1";
  private static final String SURROGATE = "erased-0000000000000002";
  private static final String CARD_VIEW =
      """
      views:
        cards:
          version: 1
          entity: card
          features: {addresses: {stream: payments, function: last_n, n: 10, value: ip, window: 1d}}
      """;

  private DirectedCluster test = new DirectedCluster(3, 1);
  private RekeyFixture fixture = new RekeyFixture(test, 10);
  private SimulatedClient client = test.connectClient();
  private final long startTime = test.timeline.getWallMillis() / 1000 * 1000 + 1;

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void outdatedClientWritesAKeyThatIsAddedWithItsField() {
    test.applyPipeline(
        1, NEW_KEY.replace("keys: {ip: ip}", "fields: {address: string}, keys: {ip: address}"));
    test.waitUntilReady("ips", 1);

    WriteResult result =
        writeEvent(
            Map.of(
                "event_id", "a", "event_time", startTime, "card", "c", "address", IP, "amount", 1));

    assertThat(result.status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(result.offsets()).containsOnlyKeys("card", "ip");
    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  void leaderStoresNoWriteWithoutTheKeyThatWaitedUntilTheRekeyEnded() {
    useFourthLevel();
    writeEvent(Map.of("event_id", "sealed", "event_time", startTime - 3_000_000, "card", "other"));
    test.timeline.runFor(200 * SECOND);
    List<SimulatedProcess> processes =
        test.cluster.getMachines().stream().map(SimulatedMachine::getProcess).toList();
    processes.forEach(process -> process.setWorkersStalled(WorkClass.LIVE, true));
    test.applyPipeline(
        1,
        "{streams: {payments: {keys: {ip: ip}}}, views: {cards: {version: 1, entity: card, features: {count: {stream: payments, function: count, window: 1d}}}}}");
    // The rest of the rekey is too short for a slow lookup to move the leadership.
    fixture.waitUntilPhase(RekeyProgress.Phase.COPYING);
    test.startWrite(client, STREAM, List.of(createEvent(1, -3_600_000)), WriteOptions.DEFAULT);
    test.timeline.runFor(20 * MILLISECOND);
    // A client that learned of the key would add its record.
    test.cutLinks(List.of(client.getId()), List.of(1, 2, 3));

    test.waitUntil(() -> !fixture.findKey().isRekeying());
    processes.forEach(process -> process.setWorkersStalled(WorkClass.LIVE, false));
    test.waitUntilReady("cards", 1);
    test.timeline.runFor(SECOND);

    assertThat(
            test.readKey(test.connectClient(), new KeyRead("cards", "c"))
                .features()
                .getValue("count"))
        .isEqualTo(0L);
  }

  @Test
  void leaderRefusesAWriteThatItQueuedBeforeTheApply() {
    // A backfill row waits for a worker only if history has a later event.
    writeEvent(Map.of("event_id", "sealed", "event_time", startTime + 2000, "card", "other"));
    test.timeline.runFor(70 * SECOND);
    test.cluster.getMachines().forEach(machine -> machine.getProcess().setReplayStalled(true));
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .writeBackfill(
                    List.of(client.encodePayment(createEvent(1, 0))),
                    WriteOptions.DEFAULT,
                    results::addAll));
    test.applyPipeline(1, NEW_KEY);
    test.timeline.runFor(300 * MILLISECOND);
    assertThat(results).isEmpty();
    test.cluster.getMachines().forEach(machine -> machine.getProcess().setReplayStalled(false));
    test.waitUntil(() -> !results.isEmpty());

    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  void lastCopiesWaitUntilTwoReplicasHaveStoredTheHold() {
    useFourthLevel();
    List<SimulatedMachine> machines = test.cluster.getMachines().subList(1, 3);
    machines.forEach(machine -> machine.setIoErrorProbability(1));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 0));

    assertThat(
            test.timeline.runUntil(
                () -> fixture.isInPhase(Phase.FINISHING), 5 * SECOND, MILLISECOND))
        .isFalse();
    assertThat(fixture.findKey().isRekeying()).isTrue();
    machines.forEach(machine -> machine.setIoErrorProbability(0));
    test.waitUntilReady("ips", 1);
  }

  @Test
  void eventThatCommitsAfterTheStartIsCopied() {
    test.cluster
        .getMachines()
        .forEach(
            machine ->
                machine
                    .getProcess()
                    .getNode()
                    .injectFault(new Fault.SlowStage(Stage.LOG, 0, 1500, 1500)));
    List<WriteResult> results = test.startWrite(client, STREAM, List.of(createEvent(1, 0)));
    test.timeline.runFor(30 * MILLISECOND);
    test.applyPipeline(1, NEW_KEY);
    test.waitUntil(() -> !results.isEmpty());

    assertThat(results.getFirst().offsets()).containsOnlyKeys("card");
    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 130})
  void resendWithANewTimeBeforeTheCopyCountsOnce(int pauseSeconds) {
    writeEvent(createEvent(1, 0));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    assertThat(writeEvent(createEvent(1, 500)).status()).isEqualTo(WriteStatus.DUPLICATE);
    test.timeline.runFor(pauseSeconds * SECOND);
    assertThat(fixture.findKey().isRekeying()).isTrue();
    test.runCommand(1, new AdminCommand.Resume("ips", 1));

    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  void resendWithANewTimeAfterTheCopyCountsOnce() {
    writeEvent(createEvent(1, 0));
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);
    writeEvent(createEvent(1, 500));

    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  void earlierDuplicateThatIsResentBeforeTheCopyCountsOnce() {
    writeEvent(createEvent(1, 0));
    writeEvent(createEvent(1, 500));
    test.timeline.runFor(130 * SECOND);
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));

    writeEvent(createEvent(1, 500));
    test.timeline.runFor(130 * SECOND);
    test.runCommand(1, new AdminCommand.Resume("ips", 1));
    test.waitUntilReady("ips", 1);
    writeEvent(createEvent(1, 0));

    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  void lateResendOfAnEarlierDuplicateCountsOnce() {
    writeEvent(createEvent(1, 0));
    writeEvent(createEvent(1, 500));
    test.timeline.runFor(130 * SECOND);
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);
    writeEvent(createEvent(1, 500));

    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  void sourceThatIsBehindInAnotherPartitionHoldsAnAddedKey() {
    test.applyPipeline(1, NEW_KEY.replace("keys: {ip: ip}", "keys: {ip: ip}, sources: [east]"));
    Catalog catalog = test.cluster.getNewestMetadata().catalog();
    SourceInstant heldInstant = new SourceInstant(1, 1, 1);
    SourceWatermarks watermarks = new SourceWatermarks();

    watermarks.addClaim(
        new SourceClaim(
            new SourceWatermarks.SourceId(1, "east"),
            SourcePart.WHOLE,
            SourceProgress.NO_EVENT_TIMES,
            new PartitionedWatermark<>(new SourceInstant(9, 9, 9), Map.of(1, heldInstant))),
        0);

    assertThat(
            watermarks
                .findOldestSource(
                    catalog.findView("ips", 1).definition().entityId(), _ -> true, catalog, 0, 1)
                .instant())
        .isEqualTo(heldInstant);
  }

  @Test
  void copyWithAFastClockPrecedesALaterLiveEvent() {
    assertThat(readAmountsAroundApply(createEvent(1, 60_000), createEvent(2, 2000)))
        .isEqualTo(List.of(2L, 1L));
  }

  @Test
  void copyPrecedesALaterLiveEventWithItsTime() {
    assertThat(readAmountsAroundApply(createEvent(1, 0), createEvent(2, 0)))
        .isEqualTo(List.of(2L, 1L));
  }

  @Test
  void conflictingResendDoesNotReplaceTheCopy() {
    Map<String, Object> resend = new HashMap<>(createEvent(1, 0));
    resend.put("amount", 900);
    assertThat(readAmountsAroundApply(createEvent(1, 0), resend)).isEqualTo(List.of(1L));
  }

  @Test
  void copyOfALiveEventFollowsBackfillRowsWithItsTime() {
    writeEvent(createEvent(1, -100));
    writeRow(createEvent(2, -100));
    test.timeline.runFor(130 * SECOND);
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);
    writeRow(createEvent(3, -100));

    assertThat(readAmounts()).isEqualTo(List.of(1L, 3L, 2L));
  }

  @Test
  void retryWithAnotherValueCountsIfItsLiveOriginalFollowedABackfillRow() {
    Map<String, Object> original = new HashMap<>(createEvent(1, -100));
    original.put("ip", "other");
    writeRow(original);
    for (Map<String, ?> resend : List.of(original, createEvent(1, 3000))) {
      assertThat(test.writeEvents(client, STREAM, List.of(resend)).getFirst().status())
          .isEqualTo(WriteStatus.DUPLICATE);
    }

    test.applyPipeline(1, NEW_KEY);

    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  void clientThatKnowsTheKeyWritesItOnlyAfterTheRekey() {
    writeEvent(createEvent(1, 0));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    SimulatedClient newClient = test.connectClient();

    assertThat(test.writeEvents(newClient, STREAM, List.of(createEvent(2, 0))).getFirst().offsets())
        .containsOnlyKeys("card");
    test.runCommand(1, new AdminCommand.Resume("ips", 1));
    test.waitUntilReady("ips", 1);
    assertThat(test.writeEvents(newClient, STREAM, List.of(createEvent(3, 0))).getFirst().offsets())
        .containsOnlyKeys("card", "ip");
    assertThat(readAmounts()).isEqualTo(List.of(3L, 2L, 1L));
  }

  @Test
  void copyOfALateEventHasItsResendWindow() {
    writeEvent(createEvent(1, -600_000));
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);
    writeEvent(createEvent(1, 0));

    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  void cappedCopiesOfTwoFirstKeysKeepTheirOrder() {
    Map<String, Object> earlier = new HashMap<>(createEvent(1, 90_000));
    earlier.put("device", earlier.remove("card"));
    writeEvent(earlier);
    test.timeline.runFor(SECOND);
    writeEvent(createEvent(2, 60_000));
    test.applyPipeline(1, NEW_KEY);

    assertThat(readAmounts()).isEqualTo(List.of(2L, 1L));
  }

  @Test
  void resendWithANewTimeLeavesTheTimeOfItsEvent() {
    writeEvent(createEvent(2, -100));

    assertThat(readAmountsAroundApply(createEvent(1, -200), createEvent(1, 0)))
        .isEqualTo(List.of(2L, 1L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesHaveTheResendWindowsOfTheirOriginals(boolean restartsNodes) {
    writeEvent(createEvent(1, 0));
    test.timeline.runFor(130 * SECOND);
    writeEvent(createEvent(1, 130_000));
    test.timeline.runFor(100 * SECOND);
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);
    if (restartsNodes) {
      test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
      test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    }
    test.timeline.runFor(30 * SECOND);

    assertThat(writeEvent(createEvent(1, 260_000)).status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(readAmounts()).isEqualTo(List.of(1L, 1L, 1L));
  }

  @Test
  void eventIsNotCopiedIfTheKeyHasItsResend() {
    writeEvent(createEvent(1, 0));
    writeEvent(createEvent(1, 500));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    Map<String, Object> resend = new HashMap<>(createEvent(1, 500));
    resend.remove("card");
    assertThat(writeEvent(resend).offsets()).containsOnlyKeys("ip");
    test.runCommand(1, new AdminCommand.Resume("ips", 1));

    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  void copiesCatchUpWithProducersAboveTheRateLimit() {
    writeEvent(createEvent(0, 0));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    long maxDelayNanos = 0;
    int count = 1;
    for (; count < 1000 && !fixture.isViewReady(); count++) {
      long startNanos = test.timeline.getNowNanos();
      assertThat(writeEvent(createEvent(count, 0)).status()).isEqualTo(WriteStatus.ACCEPTED);
      maxDelayNanos = Math.max(maxDelayNanos, test.timeline.getNowNanos() - startNanos);
    }

    assertThat(fixture.isViewReady()).isTrue();
    assertThat(maxDelayNanos).isLessThan(300 * MILLISECOND);
    assertThat(readAmounts()).isEqualTo(LongStream.range(0, count).boxed().toList().reversed());
  }

  @Test
  void holdEndsIfTheLastCopiesStall() {
    useFourthLevel();
    fixture.areLastCopiesStalled = true;
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 0));
    int count = 0;
    long delayNanos = 0;
    for (; count < 1000 && delayNanos < 500 * MILLISECOND; count++) {
      long startNanos = test.timeline.getNowNanos();
      assertThat(writeEvent(createEvent(count, 0)).offsets()).containsOnlyKeys("card");
      delayNanos = test.timeline.getNowNanos() - startNanos;
    }

    assertThat(delayNanos).isBetween(500 * MILLISECOND, 1300 * MILLISECOND);
    fixture.areLastCopiesStalled = false;
    assertThat(readAmounts()).isEqualTo(LongStream.range(0, count).boxed().toList().reversed());
  }

  @Test
  void handoverDoesNotStartWhileTheCopiesArePaused() {
    assertPausePreventsPhase(Phase.OFFERING);
  }

  @Test
  void writesAreNotHeldWhileTheCopiesArePaused() {
    useFourthLevel();
    assertPausePreventsPhase(Phase.FENCING);
  }

  private void assertPausePreventsPhase(Phase phase) {
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 0));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    writeEvent(createEvent(1, 0));

    assertThat(test.timeline.runUntil(() -> fixture.isInPhase(phase), 3 * SECOND, MILLISECOND))
        .isFalse();
    assertThat(fixture.findKey().isRekeying()).isTrue();
    assertThat(fixture.findKey().progress().isHistoryCopied()).isTrue();
  }

  @Test
  void laterKeyWaitsForThePausedOne() {
    writeEvent(createEvent(1, 0));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    test.applyPipeline(
        1,
        """
        streams: {payments: {keys: {amount: amount}}}
        views:
          amounts: {version: 1, entity: amount, features: {count: {stream: payments, function: count, window: 1d}}}
        """);
    test.timeline.runFor(3 * SECOND);
    writeEvent(createEvent(2, 0));
    test.runCommand(1, new AdminCommand.Resume("ips", 1));
    test.waitUntilReady("amounts", 1);

    assertThat(test.readKey(client, new KeyRead("amounts", "2")).features().getValue("count"))
        .isEqualTo(1L);
  }

  @Test
  void keysThatAreAddedTogetherGetEachEventOnce() {
    writeEvent(createEvent(1, 0));
    String pipeline =
        NEW_KEY.replace(
            "keys: {ip: ip}", "fields: {address: string}, keys: {address: address, ip: ip}");
    test.runCommand(1, new AdminCommand.Apply(pipeline, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    Map<String, Object> event = new HashMap<>(createEvent(2, 1));
    event.put("address", event.remove("card"));
    writeEvent(event);
    test.runCommand(1, new AdminCommand.Resume("ips", 1));

    assertThat(readAmounts()).isEqualTo(List.of(2L, 1L));
  }

  @Test
  void decisionReadsAnotherStreamByAKeyThatIsBeingRekeyed() {
    test.applyPipeline(
        1,
        """
        streams: {logins: {retention: 35d, fields: {ip: string}, keys: {ip: ip}}}
        views:
          logins: {version: 1, entity: ip, features: {count: {stream: logins, function: count, window: 1d}}}
        """);
    test.waitUntilReady("logins", 1);
    test.writeEvents(
        client, "logins", List.of(Map.of("event_id", "a", "event_time", startTime, "ip", IP)));
    writeEvent(createEvent(1, 0));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    writeEvent(createEvent(2, 0));

    List<DecisionContext> contexts = new ArrayList<>();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .decide(
                    client.encodePayment(createEvent(3, 0)),
                    false,
                    List.of(KeyRead.ofEvent("logins")),
                    ReadOptions.DEFAULT,
                    contexts::add));
    test.waitUntil(() -> !contexts.isEmpty());

    assertThat(fixture.findKey().isRekeying()).isTrue();
    ReadResult result = contexts.getFirst().results().getFirst();
    assertThat(result.features().getValues()).as("%s", result).isEqualTo(Map.of("count", 1L));
  }

  private void writeRow(Map<String, ?> event) {
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .writeBackfill(
                    List.of(client.encodePayment(event)), WriteOptions.DEFAULT, results::addAll));
    test.waitUntil(() -> !results.isEmpty());
    assertThat(results.getFirst().status()).isEqualTo(WriteStatus.ACCEPTED);
  }

  private Object readAmountsAroundApply(Map<String, ?> earlier, Map<String, ?> later) {
    writeEvent(earlier);
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    test.timeline.runFor(3 * SECOND);
    writeEvent(later);
    test.runCommand(1, new AdminCommand.Resume("ips", 1));
    return readAmounts();
  }

  @Test
  void eventThatArrivesAfterItsFirstKeyIsErasedIsCopied() {
    // This batch makes the next one wait for a day.
    test.runCommand(1, new AdminCommand.Erase("card", "unknown", false, 1, 1));
    test.timeline.runFor(10 * SECOND);
    Map<String, Object> event = new HashMap<>(createEvent(1, 0));
    event.put("device", "d");
    test.runCommand(1, new AdminCommand.Erase("card", "c", false, 1, 2));
    test.timeline.runFor(SECOND);
    writeEvent(event);

    test.applyPipeline(1, NEW_KEY);

    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eventWhoseFirstKeyIsErasedIsCopiedFromItsNextKey(boolean awaitsBatch) {
    Map<String, Object> event = new HashMap<>(createEvent(1, 0));
    event.put("device", "d");
    writeEvent(event);
    assertThat(
            test.runCommand(1, new AdminCommand.Erase("card", "c", awaitsBatch, 1, 2))
                .status()
                .name())
        .isEqualTo("OK");
    if (awaitsBatch) {
      test.waitUntil(
          () -> test.cluster.getNewestMetadata().catalog().getErasureProgress().purgedId() > 0);
    }

    test.applyPipeline(1, NEW_KEY);

    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  void erasureBetweenTheScansOfTwoKeysLosesNoEvent() {
    Map<String, Object> properties = new HashMap<>(createEvent(1, -5000));
    properties.putAll(Map.of("card", "erased-card", "device", "d"));
    EncodedEvent event = client.encodePayment(properties);
    writeEncodedEvent(event.selectEntity("device"));
    test.writeEvents(
        client,
        STREAM,
        IntStream.range(2, 22).mapToObj(index -> createEvent(index, index)).toList());
    writeEncodedEvent(event.selectEntity("card"));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 5));
    test.waitUntil(() -> fixture.startedRanges.size() == 2);
    test.runCommand(1, new AdminCommand.Erase("card", "erased-card", false, 1, 2));
    assertThat(fixture.startedRanges).hasSize(2);

    assertThat(readAmounts()).isEqualTo(LongStream.range(1, 22).boxed().toList().reversed());
  }

  @Test
  void keyThatIsErasedAfterTheScanIsNotStoredAgain() {
    writeEvent(createEvent(1, -5000));
    test.timeline.runFor(140 * SECOND);
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.timeline.runFor(300 * MILLISECOND);
    test.runCommand(1, new AdminCommand.Erase("ip", IP, false, 1, 2));

    assertThat(readAmounts()).isEqualTo(List.of());
    // A record's key precedes the length and the text of its event id.
    assertThat(test.cluster.getMachines())
        .allMatch(machine -> machine.getDisk().hasTextInWal("c\3p-1"))
        .noneMatch(machine -> machine.getDisk().hasTextInWal(IP + "\3p-1"));
  }

  @Test
  void recentEventOfAKeyThatIsErasedAfterTheScanLeavesTheWalWithTheBatch() {
    writeEvent(createEvent(1, -5000));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.timeline.runFor(300 * MILLISECOND);
    test.runCommand(1, new AdminCommand.Erase("ip", IP, false, 1, 2));

    assertThat(readAmounts()).isEqualTo(List.of());
    assertThat(test.cluster.getMachines()).allMatch(machine -> machine.getDisk().hasTextInWal(IP));
    waitForErasures();

    assertThat(readAmounts()).isEqualTo(List.of());
    assertThat(test.cluster.getMachines()).noneMatch(machine -> machine.getDisk().hasTextInWal(IP));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void eventIsCopiedAfterTheAliasOfItsResend(int pauseSeconds) {
    // A stalled hold keeps the rekey from ending before the pause.
    useFourthLevel();
    Map<String, Object> event = new HashMap<>(createEvent(1, -100));
    event.put("device", "d");
    EncodedEvent encoded = client.encodePayment(event);
    writeEncodedEvent(encoded.selectEntity("device"));
    event.remove("card");
    event.put("event_time", startTime - 1001);
    assertThat(writeEvent(event).status()).isEqualTo(WriteStatus.DUPLICATE);
    test.applyPipeline(1, NEW_KEY);
    fixture.areLastCopiesStalled = true;
    test.waitUntil(
        () ->
            fixture.findKey().progress() != null && fixture.findKey().progress().isHistoryCopied());
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    test.timeline.runFor((5 + pauseSeconds) * SECOND);
    assertThat(fixture.findKey().isRekeying()).isTrue();
    writeEncodedEvent(encoded.selectEntity("card"));
    fixture.areLastCopiesStalled = false;
    test.runCommand(1, new AdminCommand.Resume("ips", 1));

    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1025})
  void addedKeyWithAnInvalidValueIsNoFirstKey(int valueLength) {
    test.applyPipeline(1, "streams: {payments: {fields: {note: string}}}");
    Map<String, Object> event = new HashMap<>(createEvent(1, 0));
    event.put("note", "n".repeat(valueLength));
    writeEvent(event);
    test.applyPipeline(1, "streams: {payments: {keys: {note: note, amount: amount}}}");
    test.waitUntil(() -> !test.cluster.getNewestMetadata().catalog().isRekeying());
    eraseKey("card", "c", true);
    waitForErasures();

    test.applyPipeline(1, NEW_KEY);

    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  void emptyValueOfAnAddedKeyStaysEmpty() {
    test.applyPipeline(1, CARD_VIEW);
    Map<String, Object> event = new HashMap<>(createEvent(1, 0));
    event.put("ip", "");
    writeEvent(event);
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);
    writeEvent(createEvent(2, 1));

    assertThat(writeEvent(event).conflict()).isFalse();
    event.putAll(Map.of("event_id", "later", "event_time", startTime + 2));
    assertThat(writeEvent(event).offsets()).containsOnlyKeys("card");
    assertThat(readCardAddresses()).isEqualTo(List.of("", IP, ""));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void resendsOfAKeyThatIsErasedDuringItsRekeyDoNotCount(int pauseSeconds) {
    test.applyPipeline(1, CARD_VIEW);
    Map<String, ?> futureEvent = createEvent(1, 290_000);
    writeEvent(futureEvent);
    writeEvent(createEvent(2, 0));
    writeEvent(createEvent(3, 0));
    Map<String, ?> futureRetry = createEvent(3, 280_000);
    writeEvent(futureRetry);
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    eraseKey("ip", IP, false);
    Map<String, ?> laterRetry = createEvent(2, 5000);
    writeEvent(laterRetry);
    test.timeline.runFor(pauseSeconds * SECOND);
    test.runCommand(1, new AdminCommand.Resume("ips", 1));
    test.waitUntilReady("ips", 1);

    for (int round = 0; round < 2; round++) {
      List.of(futureEvent, futureRetry, laterRetry).forEach(this::writeEvent);
      assertThat(readAmounts()).isEqualTo(List.of());
      waitForErasures();
    }
    assertThat(readCardAddresses()).isEqualTo(Collections.nCopies(3, SURROGATE));
    // Only its id covers the alias of laterRetry, which has the key.
    Erasures erasures = test.cluster.getNewestMetadata().catalog().getErasures();
    Erasure erasure = erasures.entries().getFirst();
    assertThat(erasures.getResendFilter().findEvents(erasure.id()).idHashes())
        .contains(erasure.hashEventId(STREAM, "p-2".getBytes(StandardCharsets.UTF_8), 0, 3));
  }

  @Test
  void retryOfAnErasedEventIsADuplicateAsSoonAsTheRekeyEnds() {
    writeEvent(createEvent(1, 0));
    Map<String, ?> futureRetry = createEvent(1, 280_000);
    writeEvent(futureRetry);
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    eraseKey("ip", IP, false);
    test.timeline.runFor(200 * SECOND);
    test.runCommand(1, new AdminCommand.Resume("ips", 1));
    test.waitUntil(() -> fixture.findKey().progress() == null);

    WriteResult result = writeEvent(futureRetry);

    assertThat(result.status()).isEqualTo(WriteStatus.DUPLICATE);
    assertThat(result.addedKeyCount()).isZero();
    assertThat(readAmounts()).isEqualTo(List.of());
  }

  @Test
  void resendsOfAKeyThatIsErasedBeforeItsScanDoNotCount() {
    test.timeline.runFor(SECOND);
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    test.timeline.runFor(3 * SECOND);
    writeEvent(createEvent(1, 200_000));
    writeEvent(createEvent(2, 0));
    eraseKey("ip", IP, false);
    // The leader stores this event with the surrogate.
    writeEvent(createEvent(3, 0));
    test.runCommand(1, new AdminCommand.Resume("ips", 1));
    test.waitUntilReady("ips", 1);

    writeEvent(createEvent(1, 200_000));
    writeEvent(createEvent(2, 20_000));

    assertThat(readAmounts()).isEqualTo(List.of());
    assertThat(test.readKey(client, new KeyRead("ips", SURROGATE)).features().getValue("count"))
        .isEqualTo(0L);
  }

  @Test
  void keyThatIsAddedAfterAnErasureGetsAnotherBatch() {
    test.applyPipeline(1, CARD_VIEW);
    test.applyPipeline(
        1, "streams: {logins: {retention: 35d, fields: {ip: string}, keys: {ip: ip}}}");
    writeEvent(createEvent(1, 0));
    eraseKey("ip", IP, true);
    waitForErasures();
    assertThat(readCardAddresses()).isEqualTo(List.of(IP));

    test.applyPipeline(1, NEW_KEY);

    assertThat(readAmounts()).isEqualTo(List.of());
    waitForErasures();
    assertThat(readCardAddresses()).isEqualTo(List.of(SURROGATE));
    assertThat(test.readKey(client, new KeyRead("ips", SURROGATE)).features().getValue("count"))
        .isEqualTo(0L);
  }

  @Test
  void futureDatedEventFromJustAfterAnErasureCountsUnderTheAddedKey() {
    test.applyPipeline(
        1, "streams: {logins: {retention: 35d, fields: {ip: string}, keys: {ip: ip}}}");
    test.runCommand(1, new AdminCommand.Erase("ip", IP, false, 1, 2));
    long erasureTime =
        test.cluster.getNewestMetadata().catalog().getErasures().entries().getFirst().timeMillis();
    test.waitUntil(() -> test.timeline.getWallMillis() > erasureTime + 20);
    writeEvent(createEvent(1, 290_000));
    assertThat(test.timeline.getWallMillis()).isLessThan(erasureTime + 90);

    test.applyPipeline(1, NEW_KEY);

    assertThat(readAmounts()).isEqualTo(List.of(1L));
    waitForErasures();
    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  /** The other address is erased last, so that the next batch does not repeat this one's entry. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendsOfAKeyThatIsErasedBeforeItIsAddedDoNotCount(boolean isBatchComplete) {
    test.applyPipeline(1, CARD_VIEW);
    test.applyPipeline(
        1, "streams: {logins: {retention: 35d, fields: {ip: string}, keys: {ip: ip}}}");
    Map<String, ?> futureEvent = createEvent(1, 290_000);
    writeEvent(futureEvent);
    writeEvent(createEvent(2, 0));
    eraseKey("ip", IP, true);
    Map<String, ?> retry = createEvent(2, test.timeline.getWallMillis() - startTime);
    writeEvent(retry);
    test.runCommand(1, new AdminCommand.Erase("ip", "other", true, 1, 3));
    if (isBatchComplete) {
      waitForErasures();
    }

    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);

    for (int round = 0; round < 2; round++) {
      List.of(futureEvent, retry).forEach(this::writeEvent);
      assertThat(readAmounts()).isEqualTo(List.of());
      waitForErasures();
    }
    assertThat(readCardAddresses()).isEqualTo(List.of(SURROGATE, SURROGATE));
    assertThat(test.cluster.getNewestMetadata().catalog().getErasures().getResendFilter().entries())
        .anySatisfy(events -> assertThat(events.idHashes()).hasSize(2));
  }

  private void eraseKey(String entity, String key, boolean isUrgent) {
    test.runCommand(1, new AdminCommand.Erase(entity, key, isUrgent, 1, 2));
    test.timeline.runFor(SECOND);
  }

  private void waitForErasures() {
    assertThat(
            test.timeline.runUntil(
                () -> {
                  Erasures erasures = test.cluster.getNewestMetadata().catalog().getErasures();
                  return erasures.progress().purgedId() == erasures.lastId();
                },
                300 * SECOND))
        .isTrue();
  }

  private Object readCardAddresses() {
    test.waitUntilReady("cards", 1);
    return test.readKey(client, new KeyRead("cards", "c")).features().getValue("addresses");
  }

  private void writeEncodedEvent(EncodedEvent event) {
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () -> client.getCore().write(List.of(event), WriteOptions.DEFAULT, results::addAll));
    test.waitUntil(() -> !results.isEmpty());
  }

  @Test
  void laggingIndexGivesNoAnswerWithoutTheCopies() {
    writeEvent(createEvent(1, 0));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.timeline.runFor(800 * MILLISECOND);
    test.cluster
        .findProcess(3)
        .getNode()
        .injectFault(new Fault.SlowStage(Stage.INDEX, null, 1500, 10_000));
    test.waitUntil(
        () ->
            test.cluster.findProcess(3).getNode().getMetadata().catalog().findView("ips", 1).state()
                == ViewState.READY);

    Response response =
        test.sendRequest(
            3, new Request.Read(1, 0, "ips", 1, IP.getBytes(StandardCharsets.UTF_8), 0, false, 0));

    assertThat(response)
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.BEHIND));
  }

  @Test
  void rekeyShowsItsProgressAndContinuesFromItAfterAFullStop() {
    test.writeEvents(
        client,
        STREAM,
        IntStream.range(0, 100).mapToObj(index -> createEvent(index, -index)).toList());
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 20));
    test.waitUntil(
        () ->
            fixture.findKey().progress() != null && fixture.findKey().progress().countEvents() > 0);
    long copiedCount = fixture.findKey().progress().countEvents();
    test.timeline.runFor(SECOND);
    List<ClusterStatus> statuses = new ArrayList<>();
    SimulatedProcess process = test.cluster.findProcess(1);
    process.runOnLoop(
        () -> process.getNode().getClusterStatus(ClusterStatus.Detail.VIEWS, statuses::add));
    test.waitUntil(() -> !statuses.isEmpty());
    assertThat(statuses.getFirst().views().getFirst().remainingMillis()).isPositive();
    assertThat(statuses.getFirst().views().getFirst().throttleReason())
        .isEqualTo("rekeying by ip: %d%%, %d events", copiedCount, copiedCount);
    assertThat(test.readKey(client, new KeyRead("ips", IP)).status()).isEqualTo(ReadStatus.REFUSED);

    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    fixture.startedRanges.clear();
    test.cluster.getMachines().forEach(SimulatedMachine::startProcess);

    assertThat(readAmounts()).isEqualTo(LongStream.range(0, 100).boxed().toList());
    assertThat(fixture.startedRanges.getFirst().minOffset()).isEqualTo(copiedCount + 1);
  }

  @Test
  void trainingRowsFollowEventTimeUntilTheRekeyEnds() {
    writeEvent(createEvent(1, -200));
    writeEvent(createEvent(2, -300));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 2));
    writeEvent(createEvent(3, -100));
    test.waitUntilReady("ips", 1);
    long arrivalTime = writeEvent(createEvent(4, -150)).sourceTime();

    assertThat(readTrainingAmounts())
        .isEqualTo(
            Map.of(
                startTime - 300,
                List.of(),
                startTime - 200,
                List.of(2L),
                startTime - 100,
                List.of(1L, 2L),
                arrivalTime,
                List.of(3L, 1L, 2L)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 125, 600})
  void copyOfALateEventIsInNoEarlierTrainingRow(int rekeyDelaySeconds) {
    long arrivalTime = writeEvent(createEvent(1, -300_000)).sourceTime();
    writeEvent(createEvent(2, -2000));
    writeEvent(createEvent(3, -1000));
    test.timeline.runFor(rekeyDelaySeconds * SECOND);
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);

    assertThat(readTrainingAmounts())
        .isEqualTo(
            Map.of(
                startTime - 2000,
                List.of(),
                startTime - 1000,
                List.of(2L),
                CopyTimes.computeLateTime(arrivalTime) - 1,
                List.of(3L, 2L)));
  }

  @Test
  @ExpectedToFail(
      value = "A copy keeps its original's log append time only if that was over a minute late",
      withExceptions = AssertionFailedError.class)
  void copyOfAnEventUnderAMinuteLateIsInNoEarlierTrainingRow() {
    assertThat(readEarlierRowAfterRekey(/* latenessMillis= */ 30_000, /* rekeyDelaySeconds= */ 0))
        .isEqualTo(List.of());
  }

  @Test
  @ExpectedToFail(
      value = "Below feature level 5, nothing distinguishes a late copy's time from a rounded one",
      withExceptions = AssertionFailedError.class)
  void lateCopyUnderAKeyOfTheFourthLevelIsInNoEarlierTrainingRow() {
    useFourthLevel();

    assertThat(
            readEarlierRowAfterRekey(/* latenessMillis= */ 300_000, /* rekeyDelaySeconds= */ 125))
        .isEqualTo(List.of());
  }

  /** Returns the training row's feature of an event that was stored before a late event arrived. */
  private Object readEarlierRowAfterRekey(long latenessMillis, int rekeyDelaySeconds) {
    writeEvent(createEvent(1, -1000));
    writeEvent(createEvent(2, -latenessMillis));
    test.timeline.runFor(rekeyDelaySeconds * SECOND);
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);
    return readTrainingAmounts().get(startTime - 1000);
  }

  /** Returns the feature of each event's training row, by the time of its evaluation. */
  private Map<Long, Object> readTrainingAmounts() {
    ViewDefinition view = test.cluster.getNewestMetadata().catalog().requireReadyView("ips", 1);
    ScanQuery query =
        new ScanQuery(
            ScanQuery.Kind.ARRIVAL_CONTEXTS,
            IP_ENTITY_ID,
            List.of(view.id()),
            new EventSelection(1, 0, Long.MAX_VALUE),
            List.of());
    CompletableFuture<Response> page = new CompletableFuture<>();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .openScan(
                    new PartitionKeys(0, client.getCore().getRoutingTable().replicas().size()),
                    query.encode(),
                    new byte[0])
                .fetchPage(page));
    test.waitUntil(page::isDone);

    Map<Long, Object> amountsByTime = new HashMap<>();
    for (ScanRow row : ScanRow.decodeRows(((Response.ScanPage) page.join()).rows())) {
      amountsByTime.put(
          row.time(), new Features(view, row.answers().getFirst().features()).getValue("amounts"));
    }
    return amountsByTime;
  }

  @Test
  void restoreOfLogsFromBeforeTheEndRepeatsTheRekey() {
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);
    long rekeyedTime = fixture.findKey().rekeyedTime();

    assertThat(restoreCatalog(rekeyedTime - 1).isRekeying()).isTrue();
    assertThat(restoreCatalog(rekeyedTime - 1).findView("ips", 1).state())
        .isEqualTo(ViewState.REPLAYING);
    Catalog catalog = test.cluster.getNewestMetadata().catalog();
    assertThat(restoreCatalog(rekeyedTime + 5000))
        .isEqualTo(
            catalog.withErasureProgress(catalog.getErasureProgress().withImportPending(true)));
  }

  private Catalog restoreCatalog(long completeTime) {
    ClusterMetadata metadata = test.cluster.getNewestMetadata();
    return new RestorePoint(null, metadata, List.of(), List.of(), completeTime, null)
        .createMetadata(metadata, 1)
        .catalog();
  }

  private Map<String, ?> createEvent(int amount, long timeOffsetMillis) {
    return Map.of(
        "event_id",
        "p-" + amount,
        "event_time",
        startTime + timeOffsetMillis,
        "card",
        "c",
        "ip",
        IP,
        "amount",
        amount);
  }

  private WriteResult writeEvent(Map<String, ?> event) {
    return test.writeEvents(client, STREAM, List.of(event)).getFirst();
  }

  private Object readAmounts() {
    test.waitUntilReady("ips", 1);
    ReadResult result = test.readKey(client, new KeyRead("ips", IP));
    assertThat(result.status()).as("%s", result).isEqualTo(ReadStatus.FRESH);
    return result.features().getValue("amounts");
  }

  private void useFourthLevel() {
    fixture.close();
    fixture = RekeyFixture.createWithHold();
    test = fixture.test;
    client = test.connectClient();
  }
}
