package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.ErasureFixture.CARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known cases in which an erasure misses its key, or changes a count. */
class ErasureLimitsTest {
  private final ErasureFixture cluster =
      new ErasureFixture(
          0,
          0,
          new ObjectStorage(StoreFixture.createStorage(false).store(), 172_800_000, false),
          null);

  /** Tells the known limit from a failure of a test's setup. */
  private static final class LimitError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  @ExpectedToFail(
      value = "A top_k does not tell which occurrences of a value are from before the erasure",
      withExceptions = LimitError.class)
  void frequentValuesHaveTheKeyOfLaterEventsBeforeTheBatch() {
    cluster.test.applyPipeline(
        1,
        """
        views:
          regulars: {version: 1, entity: merchant, features: {cards: {stream: payments, function: top_k, n: 2, value: card, window: 1d}}}
        """);
    cluster.test.waitUntilReady("regulars", 1);
    cluster.postponeBatches();
    cluster.eraseKey("card", CARD, false);
    cluster.writePayments(1);
    Object cards = cluster.readFeature("regulars", "7", "cards");
    failIfLimitExists(cards.toString().contains("erased-") && !cards.toString().contains(CARD));
    assertThat(cards).asString().contains(CARD);
  }

  @Test
  @ExpectedToFail(
      value = "The card's partition learns of the earlier copy only through the metadata",
      withExceptions = LimitError.class)
  void retryOfAPartialWriteDoesNotCountForAnInstant() {
    cluster.postponeBatches();
    RoutingCore core = cluster.client.getCore();
    List<EncodedEvent> part =
        List.of(core.getEncoder().encode("payments", createPayment()).selectEntity("merchant"));
    cluster.client.runOnLoop(() -> core.write(part, WriteOptions.DEFAULT, _ -> {}));
    cluster.runSeconds(1);
    assertThat(cluster.readFeature("merchants", "7", "total")).isEqualTo(10L);
    cluster.eraseKey("card", CARD, false);
    cluster.test.writeEvents(cluster.client, "payments", List.of(createPayment()));
    Object total = cluster.readFeature("cards", CARD, "total");
    failIfLimitExists(total.equals(10L));
    assertThat(total).isEqualTo(0L);
  }

  @Test
  @ExpectedToFail(
      value = "The merchant's partition learns of the earlier copy only through the metadata",
      withExceptions = LimitError.class)
  void retryOfAPartialWriteShowsNoKeyUnderAnotherEntityForAnInstant() {
    cluster.postponeBatches();
    RoutingCore core = cluster.client.getCore();
    List<EncodedEvent> part =
        List.of(core.getEncoder().encode("payments", createPayment()).selectEntity("card"));
    cluster.client.runOnLoop(() -> core.write(part, WriteOptions.DEFAULT, _ -> {}));
    cluster.runSeconds(1);
    assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(10L);
    cluster.eraseKey("card", CARD, false);
    cluster.runSeconds(2);
    cluster.test.writeEvents(cluster.client, "payments", List.of(createPayment()));
    Object lastCard = cluster.readFeature("merchants", "7", "last_card");
    failIfLimitExists(CARD.equals(lastCard));
    assertThat(lastCard).asString().startsWith("erased-");
  }

  @Test
  @ExpectedToFail(
      value = "Only a value that has the whole key is masked",
      withExceptions = LimitError.class)
  void partOfTheKeyIsMaskedBeforeTheBatch() {
    cluster.test.applyPipeline(
        1,
        """
        views:
          labels: {version: 1, entity: merchant, features: {label: {stream: payments, function: last, value: "substring(card, 6)"}}}
        """);
    cluster.test.waitUntilReady("labels", 1);
    cluster.postponeBatches();
    cluster.writePayments(1);
    cluster.eraseKey("card", CARD, false);
    failIfLimitExists(cluster.readFeature("labels", "7", "label").toString().contains("forgotten"));
  }

  @Test
  @ExpectedToFail(
      value = "An erasure's ids are final after its batch, and the card has no earlier copy",
      withExceptions = LimitError.class)
  void retryOfAPartialWriteThatArrivedAfterTheBatchDoesNotCount() {
    retryLateEventAfterTheBatch("merchant");
    Object total = cluster.readFeature("cards", CARD, "total");
    failIfLimitExists(total.equals(10L));
    assertThat(total).isEqualTo(0L);
  }

  @Test
  @ExpectedToFail(
      value = "An erasure's ids are final after its batch, and the merchant has no earlier copy",
      withExceptions = LimitError.class)
  void retryOfAPartialWriteThatArrivedAfterTheBatchShowsNoKey() {
    retryLateEventAfterTheBatch("card");
    Object lastCard = cluster.readFeature("merchants", "7", "last_card");
    failIfLimitExists(CARD.equals(lastCard));
    assertThat(lastCard).asString().startsWith("erased-");
  }

  @Test
  @ExpectedToFail(
      value = "The id of a future-dated event covers every record until its event time",
      withExceptions = LimitError.class)
  void idOfAFutureDatedEventCountsAgainAfterItsResendWindow() {
    Map<String, Object> futureEvent = new HashMap<>(createPayment());
    futureEvent.put("event_time", cluster.test.timeline.getWallMillis() + 240_000);
    cluster.test.writeEvents(cluster.client, "payments", List.of(futureEvent));
    cluster.eraseKey("card", CARD, true);
    cluster.runSeconds(140);
    cluster.test.writeEvents(cluster.client, "payments", List.of(createPayment()));
    Object total = cluster.readFeature("cards", CARD, "total");
    failIfLimitExists(total.equals(0L));
    assertThat(total).isEqualTo(10L);
  }

  private void retryLateEventAfterTheBatch(String firstEntity) {
    RoutingCore core = cluster.client.getCore();
    List<EncodedEvent> part =
        List.of(core.getEncoder().encode("payments", createPayment()).selectEntity(firstEntity));
    cluster.eraseKey("card", CARD, true);
    cluster.waitUntilComplete();
    cluster.client.runOnLoop(() -> core.write(part, WriteOptions.DEFAULT, _ -> {}));
    cluster.runSeconds(1);
    cluster.test.writeEvents(cluster.client, "payments", List.of(createPayment()));
    cluster.runSeconds(3);
  }

  private static void failIfLimitExists(boolean hasLimit) {
    if (hasLimit) {
      throw new LimitError();
    }
  }

  private Map<String, Object> createPayment() {
    long eventTime = cluster.test.timeline.getWallMillis();
    return Map.of(
        "event_id",
        "partial",
        "event_time",
        eventTime,
        "card",
        CARD,
        "merchant",
        7L,
        "amount",
        10L);
  }
}
