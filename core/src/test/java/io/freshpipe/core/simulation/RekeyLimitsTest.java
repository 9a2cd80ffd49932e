package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.RekeyFixture.NEW_KEY;
import static io.freshpipe.core.simulation.RekeyFixture.STREAM;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.Fault;
import io.freshpipe.protocol.message.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** What a rekey delays, and where an added key differs from one that the stream always had. */
class RekeyLimitsTest {
  private RekeyFixture fixture;
  private DirectedCluster test;
  private SimulatedClient client;
  private long startTime;

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  @ExpectedToFail(
      value = "Each first key's events are copied apart, and ties follow the copies' offsets",
      withExceptions = AssertionFailedError.class)
  void tiesOfTwoFirstKeysFollowTheOrderOfTheWrites() {
    startCluster(3, 1);
    writeEvent(1, Map.of("device", "d"));
    writeEvent(2, Map.of("card", "c"));

    assertThat(addKeyAndReadAmounts()).isEqualTo(List.of(2L, 1L));
  }

  @Test
  @ExpectedToFail(
      value = "Neither first key has both times, and a copy is a duplicate only by its time",
      withExceptions = AssertionFailedError.class)
  void retryWithANewTimeAndAnotherFirstKeyCountsOnce() {
    startCluster(3, 1);
    writeEvent(1, Map.of("card", "c"));
    writeEvent(1, Map.of("device", "d", "event_time", startTime + 500));

    assertThat(addKeyAndReadAmounts()).isEqualTo(List.of(1L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void aliasWithAnotherValueCountsForThatValue(int delaySeconds) {
    startCluster(3, 1);
    writeEvent(1, Map.of("card", "c", "ip", "other"));
    writeEvent(2, Map.of("card", "c", "ip", ""));
    writeEvent(3, Map.of("card", "c"));
    test.timeline.runFor(delaySeconds * SECOND);
    for (int round = 0; round < 2; round++) {
      writeEvent(1, Map.of("card", "c", "event_time", startTime - 1));
      writeEvent(2, Map.of("card", "c", "event_time", startTime - 1));
      writeEvent(3, Map.of("card", "c", "event_time", startTime - 1, "amount", 30));
    }
    test.timeline.runFor(delaySeconds * SECOND);

    assertThat(addKeyAndReadAmounts()).isEqualTo(List.of(3L, 2L, 1L));
    assertThat(test.readKey(client, new KeyRead("ips", "other")).features().getValue("amounts"))
        .isEqualTo(List.of(1L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void retryWithANewTimeAndAnotherValueCountsOnceForThatValue(int delaySeconds) {
    startCluster(3, 1);
    writeEvent(1, Map.of("card", "c", "ip", "other"));
    writeEvent(2, Map.of("card", "c"));
    for (int round = 1; round <= 2; round++) {
      long retryTime = startTime + round * 2000L;
      test.timeline.runFor(2 * SECOND);
      writeEvent(1, Map.of("card", "c", "event_time", retryTime, "amount", 10 * round));
      writeEvent(2, Map.of("card", "c", "event_time", retryTime, "amount", 99));
    }
    test.timeline.runFor(delaySeconds * SECOND);

    assertThat(addKeyAndReadAmounts()).isEqualTo(List.of(10L, 2L));
    assertThat(test.readKey(client, new KeyRead("ips", "other")).features().getValue("amounts"))
        .isEqualTo(List.of(1L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void retryWithAnotherValueCountsAfterABackfillRowAndItsLiveCopy(int delaySeconds) {
    startCluster(3, 1);
    writeRow(1, Map.of("card", "c", "ip", "other"));
    writeEvent(1, Map.of("card", "c", "ip", "other"));
    writeEvent(1, Map.of("card", "c", "event_time", startTime + 3000));
    test.timeline.runFor(delaySeconds * SECOND);

    assertThat(addKeyAndReadAmounts()).isEqualTo(List.of(1L));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void liveCopyOfABackfillRowStartsTheResendWindowOfItsValue(int copyAmount) {
    startCluster(3, 1);
    writeRow(1, Map.of("card", "c"));
    writeEvent(1, Map.of("card", "c", "ip", "other", "event_time", startTime + 2000));
    writeEvent(1, Map.of("card", "c", "amount", copyAmount));
    addKeyAndReadAmounts();

    writeEvent(1, Map.of("card", "c", "event_time", startTime + 4000));

    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  void reusedIdInTheResendWindowOfAChangedRetryDoesNotCount() {
    startCluster(3, 1);
    writeEvent(1, Map.of("card", "c", "ip", "other"));
    test.timeline.runFor(100 * SECOND);
    writeEvent(1, Map.of("card", "c", "event_time", startTime + 100_000));
    test.timeline.runFor(40 * SECOND);
    writeEvent(1, Map.of("card", "c", "event_time", startTime + 140_000, "amount", 2));

    assertThat(addKeyAndReadAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  void reusedIdCountsAfterTheWindowOfACopiedAlias() {
    startCluster(3, 1);
    writeRow(1, Map.of("card", "c"));
    writeEvent(1, Map.of("card", "c"));
    test.timeline.runFor(60 * SECOND);
    addKeyAndReadAmounts();
    test.timeline.runFor(80 * SECOND);

    writeEvent(1, Map.of("card", "c", "event_time", startTime + 140_000, "amount", 2));

    assertThat(readAmounts()).isEqualTo(List.of(2L, 1L));
  }

  @Test
  void reusedIdCountsAfterAnExactResendOfAnOldAlias() {
    startCluster(3, 1);
    writeRow(1, Map.of("card", "c"));
    writeEvent(1, Map.of("card", "c"));
    test.timeline.runFor(130 * SECOND);
    addKeyAndReadAmounts();
    writeEvent(1, Map.of("card", "c"));

    writeEvent(1, Map.of("card", "c", "event_time", startTime + 130_000, "amount", 2));

    assertThat(readAmounts()).isEqualTo(List.of(2L, 1L));
  }

  @Test
  void firstLiveCopyAtAWholeSecondStartsAResendWindow() {
    startCluster(3, 1);
    writeEvent(3, Map.of("card", "c", "ip", "other", "event_time", startTime - 5000));
    writeEvent(1, Map.of("card", "c"));
    writeEvent(2, Map.of("card", "c", "event_time", startTime - 1));
    test.timeline.runFor(130 * SECOND);
    addKeyAndReadAmounts();
    writeEvent(1, Map.of("card", "c", "event_time", startTime - 1));
    writeEvent(2, Map.of("card", "c"));

    writeEvent(1, Map.of("card", "c", "event_time", startTime + 130_000));
    writeEvent(2, Map.of("card", "c", "event_time", startTime + 130_000));

    assertThat(readAmounts()).isEqualTo(List.of(1L, 2L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000})
  void retryOfTheLiveCopyOfAnErasedRowDoesNotCount(int leadMillis) {
    startCluster(3, 1);
    test.applyPipeline(
        1, "streams: {logins: {retention: 35d, fields: {ip: string}, keys: {ip: ip}}}");
    // Only a row whose copy can follow the erasure is stored under the added key.
    Map<String, ?> row = Map.of("card", "c", "event_time", startTime + leadMillis);
    writeRow(1, row);
    test.runCommand(1, new AdminCommand.Erase("ip", "ip-1", false, 1, 2));
    test.timeline.runFor(130 * SECOND);
    addKeyAndReadAmounts();
    writeEvent(1, row);

    writeEvent(1, Map.of("card", "c", "event_time", test.timeline.getWallMillis()));

    assertThat(readAmounts()).isEqualTo(List.of());
  }

  @Test
  void reusedIdCountsAfterAnExactResendOfAnOldCopy() {
    startCluster(3, 1);
    writeEvent(1, Map.of("card", "c"));
    test.timeline.runFor(130 * SECOND);
    addKeyAndReadAmounts();
    writeEvent(1, Map.of("card", "c"));

    writeEvent(1, Map.of("card", "c", "event_time", startTime + 130_000, "amount", 2));

    assertThat(readAmounts()).isEqualTo(List.of(2L, 1L));
  }

  @Test
  void retryOfALateEventWithAnotherValueCountsForThatValue() {
    startCluster(3, 1);
    writeEvent(1, Map.of("card", "c", "ip", "other", "event_time", startTime - 300_000));
    writeEvent(1, Map.of("card", "c"));

    assertThat(addKeyAndReadAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  @ExpectedToFail(
      value = "No key has stored the resend",
      withExceptions = AssertionFailedError.class)
  void resendWithAnotherValueCountsForThatValue() {
    startCluster(3, 1);
    writeEvent(1, Map.of("card", "c", "ip", "other"));
    writeEvent(1, Map.of("card", "c"));

    assertThat(addKeyAndReadAmounts()).isEqualTo(List.of(1L));
  }

  @Test
  void holdDelaysNoWriteOfAnotherStreamAndKey() throws TimeoutException {
    startClusterWithHold();
    writeLoginsDuringTheLastCopies("other");
  }

  @Test
  void handoverDelaysNoWriteOfAnotherStream() throws TimeoutException {
    startCluster(3, 1);
    writeLoginsDuringTheLastCopies("c");
  }

  @Test
  void holdKeepsTheOrderOfAKeysEventsAcrossStreams() {
    startClusterWithHold();
    startStalledRekeyBesideLogins();
    Random random = new Random(1);
    Map<String, List<List<WriteResult>>> resultsByCard = new HashMap<>();
    for (int count = 0; count < 1000; count++) {
      String card = "c" + random.nextInt(50);
      Map<String, ?> event =
          Map.of("event_id", count, "event_time", startTime, "card", card, "ip", "ip-1");
      resultsByCard
          .computeIfAbsent(card, _ -> new ArrayList<>())
          .add(test.startWrite(client, random.nextBoolean() ? STREAM : "logins", List.of(event)));
      test.timeline.runFor(5 * Timeline.MILLISECOND);
    }
    fixture.areLastCopiesStalled = false;
    test.waitUntilReady("ips", 1);

    for (List<List<WriteResult>> results : resultsByCard.values()) {
      test.waitUntil(() -> results.stream().noneMatch(List::isEmpty));
      assertThat(results.stream().map(List::getFirst).toList())
          .allMatch(result -> result.status() == WriteStatus.ACCEPTED)
          .extracting(result -> result.offsets().get("card"))
          .isSorted();
    }
  }

  @Test
  void retryOfAnEventThatArrivedErasedDuringTheRekeyDoesNotCount() {
    startCluster(3, 1);
    writeEvent(1, Map.of("card", "c"));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    test.runCommand(1, new AdminCommand.Erase("ip", "ip-1", false, 1, 2));
    test.timeline.runFor(SECOND);
    writeEvent(2, Map.of("card", "c"));
    test.runCommand(1, new AdminCommand.Resume("ips", 1));
    test.waitUntilReady("ips", 1);

    writeEvent(2, Map.of("card", "c", "event_time", test.timeline.getWallMillis()));

    assertThat(test.readKey(client, new KeyRead("ips", "ip-1")).features().getValue("amounts"))
        .isEqualTo(List.of());
  }

  @Test
  void statusSaysThatAnUrgentErasureWaitsForARekey() {
    startCluster(3, 1);
    writeEvent(1, Map.of("card", "c"));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    assertThat(test.readStatus(1).erasureWaitReason()).isNull();

    test.runCommand(1, new AdminCommand.Erase("card", "c", true, 1, 2));

    assertThat(test.readStatus(1).erasureWaitReason()).isEqualTo("a rekey is running");
    assertThat(test.readStatus(1).maintenanceJobs())
        .map(job -> job.kind() + " " + job.phase() + ": " + job.waitReason())
        .satisfiesExactly(
            batch -> assertThat(batch).isEqualTo("ERASURE_BATCH PENDING: a rekey is running"),
            rekey -> assertThat(rekey).startsWith("REKEY COPYING: ").doesNotEndWith("null"));
  }

  @Test
  void statusSaysWhyTheRebuildOfAnErasureIsSlow() {
    startCluster(3, 1);
    writeEvent(1, Map.of("card", "c"));
    addKeyAndReadAmounts();
    test.runCommand(1, new AdminCommand.Erase("card", "c", true, 1, 2));
    test.cluster
        .getMachines()
        .forEach(
            machine ->
                machine
                    .getProcess()
                    .getNode()
                    .injectFault(new Fault.SlowStage(Stage.INDEX, null, 1500, 60_000)));
    test.waitUntil(() -> test.cluster.getNewestMetadata().catalog().regrouping() != null);
    test.timeline.runFor(3 * SECOND);

    assertThat(test.readStatus(1).erasureWaitReason()).contains("rebuilding view ips", "no slack");
  }

  /** Each login follows a payment of the card {@code c}, and one of a new card. */
  private void writeLoginsDuringTheLastCopies(String card) throws TimeoutException {
    startStalledRekeyBesideLogins();
    int heldCount = 0;
    for (int count = 0; count < 1000; count++) {
      for (String paymentCard : List.of("c", "c" + count)) {
        test.startWrite(
            client,
            STREAM,
            List.of(Map.of("event_id", count, "event_time", startTime, "card", paymentCard)));
      }
      List<WriteResult> results =
          test.startWrite(
              client,
              "logins",
              List.of(Map.of("event_id", count, "event_time", startTime, "card", card)),
              WriteOptions.DEFAULT.withTimeout(Duration.ofMillis(500)));
      test.waitUntil(() -> !results.isEmpty());
      heldCount += fixture.isCopyingLastEvents() ? 1 : 0;
      if (!results.getFirst().isAcknowledged()) {
        assertThat(fixture.isCopyingLastEvents()).isTrue();
        throw new TimeoutException(results.getFirst().error());
      }
    }
    assertThat(heldCount).isGreaterThan(10);
  }

  private void startStalledRekeyBesideLogins() {
    test.applyPipeline(
        1, "streams: {logins: {retention: 35d, fields: {card: string}, keys: {card: card}}}");
    fixture.areLastCopiesStalled = true;
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 0));
  }

  private void startCluster(int nodeCount, int partitionCount) {
    useFixture(new RekeyFixture(new DirectedCluster(nodeCount, partitionCount), 10));
  }

  private void startClusterWithHold() {
    useFixture(RekeyFixture.createWithHold());
  }

  private void useFixture(RekeyFixture newFixture) {
    fixture = newFixture;
    test = fixture.test;
    client = test.connectClient();
    startTime = test.timeline.getWallMillis() / 1000 * 1000 - 999;
  }

  private void writeEvent(int amount, Map<String, ?> properties) {
    assertThat(test.writeEvents(client, STREAM, List.of(createEvent(amount, properties))))
        .allMatch(WriteResult::isAcknowledged);
  }

  private void writeRow(int amount, Map<String, ?> properties) {
    List<EncodedEvent> rows = List.of(client.encodePayment(createEvent(amount, properties)));
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () -> client.getCore().writeBackfill(rows, WriteOptions.DEFAULT, results::addAll));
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
                "ip",
                "ip-1"));
    event.putAll(properties);
    return event;
  }

  private Object addKeyAndReadAmounts() {
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);
    return readAmounts();
  }

  private Object readAmounts() {
    return test.readKey(client, new KeyRead("ips", "ip-1")).features().getValue("amounts");
  }
}
