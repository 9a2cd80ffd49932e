package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.ErasureFixture.CARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.storage.objects.StoredErasures;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A resend of an erased event stays erased, even if its event time is after the erasure. */
class ErasedResendTest {
  private static final long CLOCK_LEAD_MILLIS = 240_000;

  private static final String PAIRS_VIEW =
      """
      views:
        pairs: {version: 1, entity: merchant, group_by: [card], features: {total: {stream: payments, function: sum, value: amount, window: 1d}}}
      """;

  private final ObjectStorage storage = StoreFixture.createStorage(false);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendsStayErasedAfterTheirWindowAndRestarts(boolean isBatchAfterWindow) throws IOException {
    try (ErasureFixture cluster =
        new ErasureFixture(0, 0, new ObjectStorage(storage.store(), 1000, false), null)) {
      // This batch makes the next one wait for a day.
      cluster.eraseKey("card", "unknown", false);
      cluster.waitUntilComplete();
      Map<String, Object> futureEvent = createEvent(cluster, "future", CLOCK_LEAD_MILLIS);
      writeEvent(cluster, futureEvent);
      writeEvent(cluster, createEvent(cluster, "retried", 0));
      writeEvent(cluster, createEvent(cluster, "punctual", 0));
      cluster.writePayments(20);
      cluster.eraseKey("card", CARD, false);
      Map<String, Object> retry = createEvent(cluster, "retried", 0);
      assertThat(writeEvent(cluster, retry)).isEqualTo(WriteStatus.DUPLICATE);
      cluster.runSeconds(isBatchAfterWindow ? 135 : 0);
      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();
      assertThat(cluster.findCopies(CARD)).isEmpty();
      assertThat(cluster.getErasures().getResendFilter().entries())
          .singleElement()
          .satisfies(events -> assertThat(events.idHashes()).hasSize(isBatchAfterWindow ? 2 : 23));

      cluster.runSeconds(isBatchAfterWindow ? 0 : 135);
      restartNodes(cluster);
      assertThat(writeEvent(cluster, futureEvent)).isEqualTo(WriteStatus.DUPLICATE);
      assertThat(writeEvent(cluster, retry)).isEqualTo(WriteStatus.DUPLICATE);
      assertThat(cluster.findCopies(CARD)).isEmpty();
      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(0L);
      assertThat(cluster.readFeature("merchants", "7", "total")).isEqualTo(430L);

      assertThat(writeEvent(cluster, createEvent(cluster, "later", 0)))
          .isEqualTo(WriteStatus.ACCEPTED);
      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(10L);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idThatIsReusedAfterItsResendWindowIsALaterEvent(boolean isAfterBatch) {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.postponeBatches();
      writeEvent(cluster, createEvent(cluster, "reused", 0));
      writeEvent(cluster, createEvent(cluster, "future", CLOCK_LEAD_MILLIS));
      cluster.runSeconds(40);
      cluster.eraseKey("card", CARD, isAfterBatch);
      cluster.runSeconds(100);

      assertThat(writeEvent(cluster, createEvent(cluster, "reused", 0)))
          .isEqualTo(WriteStatus.ACCEPTED);
      cluster.runSeconds(1);
      writeEvent(cluster, createEvent(cluster, "reused", 0));
      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();

      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(10L);
    }
  }

  @Test
  void erasedRetryHidesNoEventOfAnotherKeyOfItsCommand() throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.postponeBatches();
      writeEvent(cluster, createEvent(cluster, "retried", 0));
      cluster.eraseKey("card", ErasureFixture.OTHER_CARD, false, CARD);
      Map<String, Object> otherEvent = new HashMap<>(createEvent(cluster, "retried", 0));
      otherEvent.putAll(Map.of("card", ErasureFixture.OTHER_CARD, "merchant", 8L));
      assertThat(writeEvent(cluster, otherEvent)).isEqualTo(WriteStatus.ACCEPTED);
      assertThat(writeEvent(cluster, createEvent(cluster, "retried", 0)))
          .isEqualTo(WriteStatus.DUPLICATE);
      cluster.runSeconds(2);
      assertThat(cluster.getErasures().getResendFilter().entries()).hasSize(1);

      assertThat(cluster.readFeature("cards", ErasureFixture.OTHER_CARD, "total")).isEqualTo(10L);
      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(0L);
      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();
      assertThat(cluster.readFeature("cards", ErasureFixture.OTHER_CARD, "total")).isEqualTo(10L);
      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @Test
  void batchCollectsARetryWhoseReportWasLost() throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.postponeBatches();
      writeEvent(cluster, createEvent(cluster, "retried", 0));
      cluster.eraseKey("card", CARD, false);
      Map<String, Object> retry = createEvent(cluster, "retried", 0);
      writeEvent(cluster, retry);
      restartNodes(cluster);
      cluster.runSeconds(135);
      assertThat(cluster.getErasures().getResendFilter().entries()).isEmpty();

      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();

      assertThat(writeEvent(cluster, retry)).isEqualTo(WriteStatus.DUPLICATE);
      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @Test
  void restoreOfBackupWithoutTheEventSuppressesItsResend() throws IOException {
    SlowStore store = new SlowStore(storage.store(), () -> {});
    String backupId;
    Map<String, Object> futureEvent;
    try (ErasureFixture original = new ErasureFixture(1, 0, storage, null)) {
      backupId = store.tryBackup(original.test.cluster, List.of(), 8);
      futureEvent = createEvent(original, "future", CLOCK_LEAD_MILLIS);
      writeEvent(original, futureEvent);
      original.eraseKey("card", CARD, true);
      StoredErasures.writeErasure(store, original.getErasures().entries().getFirst());
      original.waitUntilComplete();
    }
    try (ErasureFixture copy =
        new ErasureFixture(2, 0, storage, store.openRepository().readRestorePoint(backupId))) {
      copy.waitUntilComplete();
      copy.runSeconds(30);
      writeEvent(copy, futureEvent);
      assertThat(copy.readFeature("cards", CARD, "total")).isEqualTo(0L);
      assertThat(copy.readFeature("merchants", "7", "total")).isEqualTo(10L);
      assertThat(copy.findCopies(CARD)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryOfEventThatArrivedAfterTheErasureStaysErased(boolean isAfterBatch) throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      // This batch makes the next one wait for a day.
      cluster.eraseKey("card", "unknown", false);
      cluster.waitUntilComplete();
      Map<String, Object> lateEvent = createEvent(cluster, "late", 0);
      cluster.eraseKey("card", CARD, isAfterBatch);
      cluster.test.timeline.runUntil(cluster::isComplete, 60 * Timeline.SECOND, Timeline.SECOND);
      writeEvent(cluster, lateEvent);
      restartNodes(cluster);
      Map<String, Object> retry = createEvent(cluster, "late", 0);
      assertThat(writeEvent(cluster, retry)).isEqualTo(WriteStatus.DUPLICATE);
      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(0L);
      assertThat(cluster.readFeature("merchants", "7", "last_card"))
          .asString()
          .startsWith("erased-");
      // Until the batch, the merchant's record has the key, as its earlier ones would.
      assertThat(cluster.findCopies(CARD)).matches(copies -> !isAfterBatch || copies.isEmpty());
      // This batch seals the aliases, so only history has them after their resend window.
      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();
      assertThat(cluster.findCopies(CARD)).isEmpty();
      cluster.runSeconds(135);
      restartNodes(cluster);
      assertThat(writeEvent(cluster, retry)).isEqualTo(WriteStatus.DUPLICATE);
      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(0L);
      assertThat(cluster.readFeature("merchants", "7", "total")).isEqualTo(10L);
      assertThat(cluster.findCopies(CARD)).isEmpty();
      assertThat(writeEvent(cluster, createEvent(cluster, "later", 0)))
          .isEqualTo(WriteStatus.ACCEPTED);
      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(10L);
    }
  }

  @Test
  void retryOfEventThatArrivedAfterTheBatchStoresNoKey() throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      Map<String, Object> lateEvent = createEvent(cluster, "late", 0);
      cluster.eraseKey("card", CARD, true);
      cluster.waitUntilComplete();
      writeEvent(cluster, lateEvent);
      writeEvent(cluster, createEvent(cluster, "late", 0));
      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "card, 60000, 0",
    "card, 0, 0",
    "card, 0, 135",
    "merchant, 60000, 0",
    "merchant, 0, 0",
    "merchant, 0, 135"
  })
  void partialWriteBeforeTheErasureIsErasedUnderAllEntities(
      String firstEntity, long leadMillis, int batchDelaySeconds) throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.postponeBatches();
      Map<String, Object> event = createEvent(cluster, "partial", leadMillis);
      writeUnderEntity(cluster, event, firstEntity);
      cluster.eraseKey("card", CARD, false);
      writeEvent(cluster, leadMillis == 0 ? createEvent(cluster, "partial", 0) : event);
      cluster.runSeconds(batchDelaySeconds);
      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();
      assertThat(cluster.findCopies(CARD)).isEmpty();
      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(0L);
      assertThat(cluster.readFeature("merchants", "7", "total")).isEqualTo(10L);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"card", "merchant"})
  void retryOfAPartialWriteAfterTheBatchStoresNoKey(String firstEntity) throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      writeUnderEntity(cluster, createEvent(cluster, "partial", 0), firstEntity);
      cluster.eraseKey("card", CARD, true);
      cluster.waitUntilComplete();
      writeEvent(cluster, createEvent(cluster, "partial", 0));
      assertThat(cluster.findCopies(CARD)).isEmpty();
      assertThat(cluster.readFeature("merchants", "7", "total")).isEqualTo(10L);
    }
  }

  @Test
  void futureDatedEventThatReachesOnlyItsKeyBeforeTheErasureTimeLeavesNoKey() throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      DirectedCluster test = cluster.test;
      Map<String, Object> event = createEvent(cluster, "partial", 200_000);
      test.runCommand(1, new AdminCommand.Erase("card", CARD, true, 1, 2));
      long erasureTime = cluster.getErasures().entries().getFirst().timeMillis();
      test.waitUntil(() -> test.timeline.getWallMillis() >= erasureTime - 30);
      writeUnderEntity(cluster, event, "card");
      writeEvent(cluster, event);

      cluster.waitUntilComplete();

      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(0L);
      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"card, 0, 0", "card, 60000, 2", "merchant, 0, 2", "merchant, 60000, 0"})
  void retryOfAPartialWriteIsErasedBeforeTheBatch(
      String firstEntity, long leadMillis, int indexNodeCount) throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, indexNodeCount, storage, null)) {
      cluster.test.applyPipeline(1, PAIRS_VIEW);
      cluster.test.waitUntilReady("pairs", 1);
      cluster.postponeBatches();
      Map<String, Object> event = createEvent(cluster, "partial", leadMillis);
      writeUnderEntity(cluster, event, firstEntity);
      cluster.eraseKey("card", CARD, false);
      cluster.runSeconds(2);
      writeEvent(cluster, leadMillis == 0 ? createEvent(cluster, "partial", 0) : event);
      // This read fills the cache of folded rows.
      cluster.readFeature("cards", CARD, "total");
      cluster.runSeconds(1);

      assertRetryIsErased(cluster, 0);
      cluster.runSeconds(61);
      restartNodes(cluster);
      assertRetryIsErased(cluster, 0);
      writeEvent(cluster, createEvent(cluster, "later", 0));
      assertRetryIsErased(cluster, 1);
      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();
      assertRetryIsErased(cluster, 1);
    }
  }

  @Test
  void retryOfAPartialWriteThatArrivedLateIsErasedBeforeTheBatch() {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.postponeBatches();
      Map<String, Object> lateEvent = createEvent(cluster, "partial", 0);
      cluster.eraseKey("card", CARD, false);
      writeUnderEntity(cluster, lateEvent, "card");
      writeEvent(cluster, createEvent(cluster, "partial", 0));
      cluster.runSeconds(1);

      assertThat(cluster.readFeature("merchants", "7", "last_card"))
          .asString()
          .startsWith("erased-");
    }
  }

  @Test
  void retryOfALaterEventIsNotErased() {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.postponeBatches();
      cluster.eraseKey("card", CARD, false);
      writeUnderEntity(cluster, createEvent(cluster, "later", 0), "merchant");
      cluster.eraseKey("card", "unknown", false);
      writeEvent(cluster, createEvent(cluster, "later", 0));
      cluster.runSeconds(2);

      assertThat(cluster.getErasures().getResendFilter().entries()).isEmpty();
      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(10L);
      assertThat(cluster.readFeature("merchants", "7", "last_card")).isEqualTo(CARD);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void retryThatChangesToAnErasedKeyIsALaterEvent(long leadMillis) {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.postponeBatches();
      Map<String, Object> firstAttempt = new HashMap<>(createEvent(cluster, "order", leadMillis));
      firstAttempt.put("card", ErasureFixture.OTHER_CARD);
      writeEvent(cluster, firstAttempt);
      cluster.eraseKey("card", CARD, false);
      writeEvent(cluster, createEvent(cluster, "order", 0));
      writeEvent(cluster, createEvent(cluster, "order", 0));
      cluster.runSeconds(2);
      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(10L);

      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();

      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(10L);
    }
  }

  @Test
  void changedRetryOfAnErasedEventIsReportedForItsOwnKey() {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.postponeBatches();
      writeEvent(cluster, createEvent(cluster, "order", 0));
      cluster.eraseKey("card", CARD, false);
      Map<String, Object> retry = new HashMap<>(createEvent(cluster, "order", 0));
      retry.put("merchant", 8L);
      writeEvent(cluster, retry);
      cluster.runSeconds(2);

      assertThat(cluster.readFeature("merchants", "8", "last_card"))
          .asString()
          .startsWith("erased-");
    }
  }

  @Test
  void retryOfAnErasedEventStaysForAKeyThatWasErasedBeforeIt() {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.postponeBatches();
      cluster.eraseKey("merchant", "7", false);
      Map<String, Object> lateEvent = createEvent(cluster, "late", 0);
      cluster.eraseKey("card", CARD, false);
      writeUnderEntity(cluster, lateEvent, "card");
      writeEvent(cluster, createEvent(cluster, "late", 0));
      cluster.runSeconds(2);

      assertThat(cluster.readFeature("merchants", "7", "total")).isEqualTo(10L);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 135", "135, 0"})
  void wholeSecondResendDoesNotEraseALaterEvent(int resendDelaySeconds, int batchDelaySeconds) {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.postponeBatches();
      cluster.test.timeline.runFor(
          (1050 - cluster.test.timeline.getWallMillis() % 1000) * Timeline.MILLISECOND);
      cluster.eraseKey("card", CARD, false);
      Map<String, Object> event = createEvent(cluster, "later", 0);
      long secondStart = (long) event.get("event_time") / 1000 * 1000;
      assertThat(secondStart).isLessThan(cluster.getErasures().lastId());
      Map<String, Object> resend = new HashMap<>(event);
      resend.put("event_time", secondStart);
      assertThat(writeEvent(cluster, event)).isEqualTo(WriteStatus.ACCEPTED);
      cluster.runSeconds(resendDelaySeconds);
      assertThat(writeEvent(cluster, resend)).isEqualTo(WriteStatus.DUPLICATE);
      assertThat(writeEvent(cluster, event)).isEqualTo(WriteStatus.DUPLICATE);
      cluster.runSeconds(2 + batchDelaySeconds);
      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(10L);

      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();

      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(10L);
      assertThat(cluster.readFeature("merchants", "7", "last_card")).isEqualTo(CARD);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 135", "30000, 0"})
  void backdatedResendOfAPartialWriteDoesNotEraseALaterEvent(
      long lagMillis, int batchDelaySeconds) {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      writeLaterEventAndBackdatedResend(cluster, lagMillis);
      cluster.runSeconds(batchDelaySeconds);

      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();

      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(10L);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 135})
  void laterEventSurvivesABackdatedResendAndAnUnchangedOne(int batchDelaySeconds) {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      writeEvent(cluster, writeLaterEventAndBackdatedResend(cluster, 0));
      cluster.runSeconds(batchDelaySeconds);

      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();

      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(10L);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 135", "135, 135"})
  void lateEventUnderAnotherEntityAndItsRetryAreErased(
      int arrivalDelaySeconds, int batchDelaySeconds) throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      writeLateEventUnderMerchant(cluster, arrivalDelaySeconds);
      writeEvent(cluster, createEvent(cluster, "late", 0));
      cluster.runSeconds(batchDelaySeconds);

      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();

      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(0L);
      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @Test
  void lateEventUnderAnotherEntityCoversItsRetryAfterTheBatch() throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      writeLateEventUnderMerchant(cluster, 0);
      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();

      writeEvent(cluster, createEvent(cluster, "late", 0));

      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(0L);
      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 3000", "true, 3000"})
  void lateEventThatIsRetriedOnceTheBatchIsRequestedLeavesNoKey(
      boolean isAfterBatch, int idLeadMillis) throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.postponeBatches();
      Map<String, Object> lateEvent = createEvent(cluster, "late", 0);
      eraseCardAfterOtherKeys(cluster, idLeadMillis);
      writeEvent(cluster, lateEvent);
      cluster.eraseKey("card", "unknown", true);
      cluster.test.waitUntil(
          () ->
              isAfterBatch
                  ? cluster.isComplete()
                  : cluster.getErasures().getResendFilter().collectedId()
                      == cluster.getErasures().lastId());

      writeEvent(cluster, createEvent(cluster, "late", 0));
      cluster.waitUntilComplete();

      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(0L);
      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @Test
  void lateEventIsADuplicateWhileItsErasureHasAnIdAheadOfTheTime() {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.postponeBatches();
      Map<String, Object> lateEvent = createEvent(cluster, "late", 0);
      eraseCardAfterOtherKeys(cluster, 3000);
      assertThat(cluster.getErasures().lastId())
          .isGreaterThan(cluster.test.timeline.getWallMillis() + 1000);

      assertThat(cluster.test.writeEvents(cluster.client, "payments", List.of(lateEvent)))
          .extracting(WriteResult::status)
          .containsExactly(WriteStatus.DUPLICATE);
    }
  }

  /** Each other key raises the card's erasure id by a millisecond. */
  private static void eraseCardAfterOtherKeys(ErasureFixture cluster, int keyCount) {
    List<String> keys =
        Stream.concat(IntStream.range(0, keyCount).mapToObj(i -> "key-" + i), Stream.of(CARD))
            .toList();
    cluster.eraseKey("card", keys.getFirst(), false, keys.stream().skip(1).toArray(String[]::new));
  }

  private static void writeLateEventUnderMerchant(ErasureFixture cluster, int delaySeconds) {
    cluster.postponeBatches();
    Map<String, Object> lateEvent = createEvent(cluster, "late", 0);
    cluster.eraseKey("card", CARD, false);
    cluster.runSeconds(delaySeconds);
    writeUnderEntity(cluster, lateEvent, "merchant");
  }

  /** Returns the event. Its resend is dated {@code lagMillis} before the erasure's second. */
  private static Map<String, Object> writeLaterEventAndBackdatedResend(
      ErasureFixture cluster, long lagMillis) {
    cluster.postponeBatches();
    cluster.test.timeline.runFor(
        (1050 - cluster.test.timeline.getWallMillis() % 1000) * Timeline.MILLISECOND);
    cluster.eraseKey("card", CARD, false);
    Map<String, Object> event = createEvent(cluster, "later", 0);
    long secondStart = (long) event.get("event_time") / 1000 * 1000;
    assertThat(secondStart).isLessThan(cluster.getErasures().lastId());
    writeUnderEntity(cluster, event, "card");
    Map<String, Object> resend = new HashMap<>(event);
    resend.put("event_time", secondStart - lagMillis);
    writeEvent(cluster, resend);
    assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(10L);
    return event;
  }

  private static void assertRetryIsErased(ErasureFixture cluster, int laterCount) {
    assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(10L * laterCount);
    assertThat(cluster.readFeature("merchants", "7", "total")).isEqualTo(10L + 10L * laterCount);
    assertThat(cluster.readFeature("merchants", "7", "last_card"))
        .asString()
        .startsWith(laterCount == 0 ? "erased-" : CARD);
    KeyRead pair = new KeyRead("pairs", 1, "7").withGroup(CARD);
    assertThat(cluster.test.readKey(cluster.client, pair).features().getValue("total"))
        .isEqualTo(10L * laterCount);
  }

  @Test
  void batchKeepsTheIdsOfAllFutureDatedEvents() {
    try (ErasureFixture cluster =
        new ErasureFixture(0, 0, new ObjectStorage(storage.store(), 172_800_000, false), null)) {
      int eventCount = 101_000;
      int batchSize = 1000;
      long eventTime = cluster.test.timeline.getWallMillis() + 290_000;
      for (int start = 0; start < eventCount; start += batchSize) {
        List<Map<String, Object>> events =
            IntStream.range(start, start + batchSize)
                .mapToObj(
                    id ->
                        Map.<String, Object>of(
                            "event_id", "e" + id, "event_time", eventTime, "card", CARD))
                .toList();
        assertThat(cluster.test.writeEvents(cluster.client, "payments", events))
            .allMatch(WriteResult::isAcknowledged);
      }
      cluster.eraseKey("card", CARD, true);
      cluster.waitUntilComplete();
      assertThat(cluster.getErasures().getResendFilter().entries().getFirst().idHashes().size())
          .isEqualTo(eventCount);
    }
  }

  private static void writeUnderEntity(
      ErasureFixture cluster, Map<String, Object> event, String entity) {
    RoutingCore core = cluster.client.getCore();
    List<EncodedEvent> part =
        List.of(core.getEncoder().encode("payments", event).selectEntity(entity));
    cluster.client.runOnLoop(() -> core.write(part, WriteOptions.DEFAULT, _ -> {}));
    cluster.runSeconds(1);
  }

  private static void restartNodes(ErasureFixture cluster) {
    cluster.test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    cluster.test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    cluster.runSeconds(10);
  }

  private static Map<String, Object> createEvent(
      ErasureFixture cluster, String eventId, long leadMillis) {
    long eventTime = cluster.test.timeline.getWallMillis() + leadMillis;
    return Map.of(
        "event_id", eventId, "event_time", eventTime, "card", CARD, "merchant", 7L, "amount", 10L);
  }

  private static WriteStatus writeEvent(ErasureFixture cluster, Map<String, Object> event) {
    WriteResult result =
        cluster.test.writeEvents(cluster.client, "payments", List.of(event)).getFirst();
    assertThat(result.isAcknowledged()).as("%s", result).isTrue();
    return result.status();
  }
}
