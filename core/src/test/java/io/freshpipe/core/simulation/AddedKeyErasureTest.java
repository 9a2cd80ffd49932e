package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.RekeyFixture.NEW_KEY;
import static io.freshpipe.core.simulation.RekeyFixture.STREAM;
import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Features;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.core.controller.ErasureRepeater;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasures before and during a rekey, until their batches are complete. */
class AddedKeyErasureTest {
  private static final String IP = "ip-1";
  private static final String SURROGATE = "erased-0000000000000002";
  private static final String CARD_VIEW =
      """
      views:
        cards:
          version: 1
          entity: card
          features:
            addresses: {stream: payments, function: last_n, n: 10, value: ip, window: 1d}
            label: {stream: payments, function: last, value: "card || ':' || ip", window: 1d}
            address_count: {stream: payments, function: count_distinct, value: ip, window: 1d}
      """;

  private final DirectedCluster test = new DirectedCluster(3, 1);
  private final RekeyFixture fixture = new RekeyFixture(test, 10);
  private final SimulatedClient client = test.connectClient();
  private final long startTime = test.timeline.getWallMillis() / 1000 * 1000 - 999;

  @BeforeEach
  void createEntity() {
    test.applyPipeline(
        1, "streams: {logins: {retention: 35d, fields: {ip: string}, keys: {ip: ip}}}");
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void batchThatPrecedesTheKeyRevealsNoErasedEvent() {
    writeEvent(1, IP, startTime);
    test.runCommand(1, new AdminCommand.Erase("ip", IP, false, 1, 2));
    test.runCommand(1, new AdminCommand.Erase("ip", "other", true, 1, 3));
    waitForBatchRequest();
    test.timeline.runFor(2 * Erasure.TIME_MARGIN_MILLIS * MILLISECOND);
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);
    writeEvent(2, IP, test.timeline.getWallMillis());

    checkUntilErasuresComplete(() -> assertThat(readAmounts()).isEqualTo(List.of(2L)));
  }

  @Test
  void otherEntityHasTheSurrogateFromTheAdditionOfTheKey() {
    test.applyPipeline(1, CARD_VIEW);
    test.waitUntilReady("cards", 1);
    writeEvent(1, IP, startTime);
    test.runCommand(1, new AdminCommand.Erase("ip", IP, true, 1, 2));
    test.runCommand(1, new AdminCommand.Erase("ip", "other", true, 1, 3));
    checkUntilErasuresComplete(
        () -> assertThat(readCard().getValue("addresses")).isEqualTo(List.of(IP)));

    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));

    assertThat(readCard().getValue("addresses")).isEqualTo(List.of(SURROGATE));
    assertThat(readCard().getValue("label")).isEqualTo(SURROGATE);
    // A restart compiles the view with a catalog that has the key.
    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    test.timeline.runFor(5 * SECOND);
    writeEvent(2, IP, startTime);
    assertThat(readCard().getValue("address_count")).isEqualTo(1L);
    test.runCommand(1, new AdminCommand.Resume("ips", 1));
    test.waitUntil(() -> getCatalog().getErasures().isBatchRequested());
    writeEvent(3, IP, startTime);
    checkUntilErasuresComplete(
        () -> {
          Features card = readCard();
          assertThat(card.getValue("addresses"))
              .isEqualTo(List.of(SURROGATE, SURROGATE, SURROGATE));
          assertThat(card.getValue("address_count")).isEqualTo(1L);
        });
  }

  /** An erasure's id is {@link Erasure#TIME_MARGIN_MILLIS} ahead of the clock. */
  @ParameterizedTest
  @ValueSource(longs = {0, 2 * Erasure.TIME_MARGIN_MILLIS})
  void retryStaysErasedUnderAKeyThatIsAddedAfterTheBatchRequest(long delayMillis) {
    writeEvent(1, "other", startTime);
    test.timeline.runFor(SECOND);
    test.runCommand(1, new AdminCommand.Erase("ip", IP, true, 1, 2));
    waitForBatchRequest();
    test.timeline.runFor(delayMillis * MILLISECOND);
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    test.timeline.runFor(SECOND);
    writeEvent(2, IP, startTime);
    test.runCommand(1, new AdminCommand.Resume("ips", 1));
    test.waitUntilReady("ips", 1);

    writeEvent(2, IP, test.timeline.getWallMillis());

    checkUntilErasuresComplete(() -> assertThat(readAmounts()).isEqualTo(List.of()));
  }

  @Test
  void eventCountsIfItsFirstKeyIsErasedAfterTheScanOfItsOtherKey() {
    Map<String, Object> event =
        Map.of(
            "event_id",
            "p-1",
            "event_time",
            startTime,
            "card",
            "erased",
            "device",
            "d",
            "amount",
            1,
            "ip",
            IP);
    writeUnderEntity(event, "device");
    IntStream.range(2, 100).forEach(amount -> writeEvent(amount, "other", startTime));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 20));
    test.waitUntil(
        () ->
            fixture.findKey().progress() != null && fixture.findKey().progress().countEvents() > 0);
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    test.runCommand(1, new AdminCommand.Erase("card", "erased", true, 1, 2));
    test.timeline.runFor(SECOND);

    assertThat(test.writeEvents(client, STREAM, List.of(event)))
        .allMatch(WriteResult::isAcknowledged);
    test.runCommand(1, new AdminCommand.Resume("ips", 1));
    test.waitUntilReady("ips", 1);

    checkUntilErasuresComplete(() -> assertThat(readAmounts()).isEqualTo(List.of(1L)));
  }

  @ParameterizedTest
  @CsvSource({"card, true", "device, true", "card, false", "device, false"})
  void retryOfAPartialWriteCountsOnceIfItsFirstKeyHasAnErasure(
      String firstEntity, boolean isErasedBeforeTheKey) {
    AdminCommand erasure = new AdminCommand.Erase("card", "erased", false, 1, 2);
    if (isErasedBeforeTheKey) {
      test.runCommand(1, erasure);
      test.timeline.runFor(SECOND);
    }
    Map<String, Object> event =
        new HashMap<>(Map.of("event_id", "p", "card", "erased", "device", "d", "ip", IP));
    event.putAll(Map.of("event_time", test.timeline.getWallMillis(), "amount", 1));
    writeUnderEntity(event, firstEntity);
    event.putAll(Map.of("event_time", test.timeline.getWallMillis(), "amount", 2));
    test.writeEvents(client, STREAM, List.of(event));
    test.runCommand(1, new AdminCommand.Apply(NEW_KEY, 1));
    test.runCommand(1, new AdminCommand.Pause("ips", 1));
    if (!isErasedBeforeTheKey) {
      test.runCommand(1, erasure);
    }
    test.runCommand(1, new AdminCommand.Resume("ips", 1));
    test.waitUntilReady("ips", 1);

    // Only after an earlier erasure is the second key a source of copies.
    long expectedAmount = isErasedBeforeTheKey || firstEntity.equals("card") ? 1 : 2;
    assertThat(readAmounts()).isEqualTo(List.of(expectedAmount));
  }

  @Test
  void futureDatedBackfillRowStaysErasedUnderTheAddedKey() {
    Map<String, Object> row =
        Map.of(
            "event_id", "p", "event_time", startTime + 200_000, "card", "c", "amount", 1, "ip", IP);
    List<EncodedEvent> rows = List.of(client.encodePayment(row));
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () -> client.getCore().writeBackfill(rows, WriteOptions.DEFAULT, results::addAll));
    test.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
    test.runCommand(1, new AdminCommand.Erase("ip", IP, true, 1, 2));
    test.timeline.runFor(SECOND);

    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);

    checkUntilErasuresComplete(() -> assertThat(readAmounts()).isEqualTo(List.of()));
  }

  @Test
  void surrogateOfAnotherEntityInTheSameFieldIsNoKey() {
    test.writeEvents(
        client,
        STREAM,
        List.of(Map.of("event_id", "p", "event_time", startTime, "card", "c", "device", "d")));
    test.runCommand(1, new AdminCommand.Erase("device", "d", true, 1, 2));
    test.waitUntil(this::areErasuresComplete);

    test.applyPipeline(1, NEW_KEY.replace("{ip: ip}", "{ip: device}"));
    test.waitUntilReady("ips", 1);

    assertThat(test.readKey(client, new KeyRead("ips", SURROGATE)).features().getValue("count"))
        .isEqualTo(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryWithAnotherValueCountsAlthoughAnotherKeyHasAnErasure(boolean isFirstAttemptErased) {
    writeChangedRetryAndAddKey(isFirstAttemptErased);

    checkUntilErasuresComplete(() -> assertThat(readAmounts()).isEqualTo(List.of(1L)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changedRetryHasTheSurrogateOnlyIfItsEventIsErased(boolean isFirstAttemptErased) {
    writeChangedRetryAndAddKey(isFirstAttemptErased);

    assertThat(readLastDevice()).isEqualTo(isFirstAttemptErased ? SURROGATE : "d");
  }

  /** The id table has only the low bits of a late event's time. */
  @ParameterizedTest
  @CsvSource({"500, false", "700, true"})
  void changedRetryOfALateEventHasTheSurrogateOnlyIfItsEventIsErased(
      int delaySeconds, boolean isErased) {
    test.runCommand(1, new AdminCommand.Erase("device", "d", true, 1, 2));
    test.timeline.runFor(600 * SECOND);
    long time = test.timeline.getWallMillis();
    Map<String, Object> event = new HashMap<>(Map.of("event_id", "p", "card", "c", "device", "d"));
    event.putAll(Map.of("event_time", time - 1000L * delaySeconds, "ip", "other"));
    test.writeEvents(client, STREAM, List.of(event));
    event.putAll(Map.of("event_time", time, "ip", IP));
    test.writeEvents(client, STREAM, List.of(event));
    test.applyPipeline(1, NEW_KEY);

    assertThat(readLastDevice()).isEqualTo(isErased ? SURROGATE : "d");
  }

  @Test
  void twoChangedRetriesWithDifferentKeysCountOnceUnderTheAddedKey() {
    test.runCommand(1, new AdminCommand.Erase("card", "c", true, 1, 2));
    test.waitUntil(this::areErasuresComplete);
    for (Map<String, String> fields :
        List.of(
            Map.of("device", "d", "ip", "other"),
            Map.of("ip", IP),
            Map.of("device", "d", "ip", IP))) {
      test.timeline.runFor(2 * SECOND);
      Map<String, Object> event = new HashMap<>(fields);
      event.putAll(
          Map.of(
              "event_id",
              "p",
              "event_time",
              test.timeline.getWallMillis(),
              "card",
              "c",
              "amount",
              1));
      assertThat(test.writeEvents(client, STREAM, List.of(event)))
          .allMatch(WriteResult::isAcknowledged);
    }
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);

    assertThat(readAmounts()).isEqualTo(List.of(1L));
  }

  private void writeChangedRetryAndAddKey(boolean isFirstAttemptErased) {
    test.runCommand(1, new AdminCommand.Erase("device", "d", true, 1, 2));
    test.waitUntil(this::areErasuresComplete);
    for (String ip : List.of("other", IP)) {
      test.timeline.runFor(2 * SECOND);
      long eventTime =
          isFirstAttemptErased && !ip.equals(IP) ? startTime : test.timeline.getWallMillis();
      Map<String, Object> event =
          Map.of(
              "event_id",
              "p",
              "event_time",
              eventTime,
              "card",
              "c",
              "device",
              "d",
              "ip",
              ip,
              "amount",
              1);
      assertThat(test.writeEvents(client, STREAM, List.of(event)))
          .allMatch(WriteResult::isAcknowledged);
    }
    test.applyPipeline(1, NEW_KEY);
    test.waitUntilReady("ips", 1);
  }

  private void writeUnderEntity(Map<String, Object> event, String entity) {
    RoutingCore core = client.getCore();
    List<EncodedEvent> part = List.of(core.getEncoder().encode(STREAM, event).selectEntity(entity));
    client.runOnLoop(() -> core.write(part, WriteOptions.DEFAULT, _ -> {}));
    test.timeline.runFor(2 * SECOND);
  }

  private Catalog getCatalog() {
    return test.cluster.getNewestMetadata().catalog();
  }

  private void waitForBatchRequest() {
    assertThat(
            test.timeline.runUntil(
                () -> getCatalog().getErasures().isBatchRequested(), SECOND, MILLISECOND))
        .isTrue();
  }

  /** Runs {@code check} every 20 ms, and once after all erasures are complete. */
  private void checkUntilErasuresComplete(Runnable check) {
    long deadlineMillis = test.timeline.getWallMillis() + 300_000;
    while (!areErasuresComplete()) {
      assertThat(test.timeline.getWallMillis()).isLessThan(deadlineMillis);
      check.run();
      test.timeline.runFor(20 * MILLISECOND);
    }
    check.run();
  }

  private boolean areErasuresComplete() {
    Catalog catalog = getCatalog();
    return catalog.getErasures().entries().stream()
        .allMatch(
            erasure ->
                ErasureRepeater.computeMinBatchId(catalog, erasure)
                    <= catalog.getErasureProgress().purgedId());
  }

  private void writeEvent(int amount, String ip, long timeMillis) {
    Map<String, Object> event =
        Map.of(
            "event_id",
            "p-" + amount,
            "event_time",
            timeMillis,
            "card",
            "c",
            "amount",
            amount,
            "ip",
            ip);
    assertThat(test.writeEvents(client, STREAM, List.of(event)))
        .allMatch(WriteResult::isAcknowledged);
  }

  private Object readLastDevice() {
    test.applyPipeline(
        1,
        "views: {devices: {version: 1, entity: ip, features: {device: {stream: payments, function: last, value: device, window: 1d}}}}");
    test.waitUntilReady("devices", 1);
    return test.readKey(client, new KeyRead("devices", IP)).features().getValue("device");
  }

  private Features readCard() {
    return test.readKey(client, new KeyRead("cards", "c")).features();
  }

  private Object readAmounts() {
    return test.readKey(client, new KeyRead("ips", IP)).features().getValue("amounts");
  }
}
