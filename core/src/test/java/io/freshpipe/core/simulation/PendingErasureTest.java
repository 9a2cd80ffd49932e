package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.ErasureFixture.CARD;
import static io.freshpipe.core.simulation.ErasureFixture.OTHER_CARD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Features;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Other entities' answers between the acceptance of an erasure and the end of its batch. */
class PendingErasureTest {
  private static final String VIEWS =
      """
      views:
        recent:
          version: 1
          entity: merchant
          features:
            cards: {stream: payments, function: last_n, n: 9, value: card, window: 1d}
            first_card: {stream: payments, function: first, value: card, where: "amount > 1", window: 1d}
        pairs:
          version: 1
          entity: merchant
          group_by: [card]
          features: {total: {stream: payments, function: sum, value: amount, window: 1d}}
        shops: {version: 1, entity: card, features: {merchants: {stream: payments, function: count_distinct, value: merchant, window: 1d}}}
      """;
  private static final String COMPUTED_VIEWS =
      """
      views:
        labels:
          version: 1
          entity: merchant
          features:
            converted: {stream: payments, function: last_n, n: 9, value: "lower(card)", window: 1d}
            delimited: {stream: payments, function: last_n, n: 9, value: "upper(card) || ':' || amount", window: 1d}
            joined: {stream: payments, function: last_n, n: 9, value: "concat(amount, card)", window: 1d}
            frequent: {stream: payments, function: top_k, n: 9, value: "upper(card)", window: 1d}
        visits: {version: 1, entity: card, features: {shops: {stream: payments, function: last_n, n: 9, value: "'shop ' || merchant", window: 1d}}}
      """;

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void answersHaveTheKeyOnlyForLaterEventsAsAfterTheBatch(int indexNodeCount) {
    try (ErasureFixture cluster = createCluster(indexNodeCount)) {
      cluster.postponeBatches();
      writePayment(cluster, "punctual", 0, CARD, 7, 1);
      writePayment(cluster, "future", 60_000, CARD, 7, 1);
      writePayment(cluster, "other", 0, OTHER_CARD, 7, 1);
      cluster.eraseKey("card", CARD, false);
      assertThat(readPairTotal(cluster, CARD)).isEqualTo(0L);
      writePayment(cluster, "later", 0, CARD, 7, 10);
      writePayment(cluster, "later-future", 60_000, CARD, 7, 10);

      Object cards = cluster.readFeature("recent", "7", "cards");
      assertThat(cards.toString())
          .matches("\\[%s, %<s, %s, erased-\\w+, erased-\\w+]".formatted(CARD, OTHER_CARD));
      assertThat(cluster.readFeature("recent", "7", "first_card")).isEqualTo(CARD);
      assertThat(cluster.readFeature("merchants", "7", "last_card")).isEqualTo(CARD);
      assertThat(readPairTotal(cluster, CARD)).isEqualTo(20L);
      assertThat(readPairTotal(cluster, OTHER_CARD)).isEqualTo(1L);

      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();
      assertThat(cluster.readFeature("recent", "7", "cards")).isEqualTo(cards);
      assertThat(readPairTotal(cluster, CARD)).isEqualTo(20L);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void computedStringsWithTheKeyAreMasked(int indexNodeCount) {
    String card = "Cus_Größe17";
    try (ErasureFixture cluster = createCluster(indexNodeCount)) {
      cluster.test.applyPipeline(1, COMPUTED_VIEWS);
      List.of("labels", "visits").forEach(view -> cluster.test.waitUntilReady(view, 1));
      cluster.postponeBatches();
      writePayment(cluster, "erased", 0, card, 7, 1);
      writePayment(cluster, "longer-key", 0, card + "0", 7, 1);
      writePayment(cluster, "other", 0, OTHER_CARD, 7, 1);
      writePayment(cluster, "other-merchant", 0, OTHER_CARD, 70, 1);
      cluster.eraseKey("card", card, false);
      cluster.runSeconds(2);
      writePayment(cluster, "later", 0, card, 7, 2);

      assertThat(cluster.readFeature("labels", "7", "converted").toString())
          .matches("\\[cus_größe17, 5500-other-card, cus_größe170, erased-\\w+]");
      assertThat(cluster.readFeature("labels", "7", "delimited").toString())
          .matches("\\[CUS_GRÖẞE17:2, 5500-OTHER-CARD:1, CUS_GRÖẞE170:1, erased-\\w+]");
      assertThat(cluster.readFeature("labels", "7", "joined").toString())
          .matches("\\[2Cus_Größe17, 15500-other-card, 1Cus_Größe170, erased-\\w+]");
      assertThat(cluster.readFeature("labels", "7", "frequent").toString())
          .contains("5500-OTHER-CARD", "CUS_GRÖẞE170")
          .doesNotContainPattern("17\\b(?<!erased-\\w{16})");
      assertThat(readIncompleteFeatures(cluster, "labels", "7")).hasSize(4);
      assertThat(readIncompleteFeatures(cluster, "labels", "70")).isEmpty();

      cluster.eraseKey("merchant", "7", false);
      assertThat(cluster.readFeature("visits", OTHER_CARD, "shops").toString())
          .matches("\\[shop 70, erased-\\w+]");
    }
  }

  @Test
  void largeAnswersOfAnErasedGroupEndNoNode() {
    try (ErasureFixture cluster = createCluster(0)) {
      cluster.test.applyPipeline(
          1,
          """
          streams:
            notes: {retention: 35d, fields: {card: string, merchant: long, text: string}, keys: {card: card, merchant: merchant}}
            refunds: {retention: 35d, fields: {card: string, merchant: long}, keys: {merchant: merchant}}
          views:
            mixed:
              version: 1
              entity: merchant
              group_by: [card]
              features:
                texts: {stream: notes, function: last_n, n: 100, value: text, window: 1d}
                refund_count: {stream: refunds, function: count, window: 1d}
          """);
      cluster.test.waitUntilReady("mixed", 1);
      cluster.postponeBatches();
      cluster.eraseKey("card", CARD, false);
      cluster.runSeconds(2);
      for (int index = 0; index < 100; index++) {
        cluster.test.writeEvents(
            cluster.client,
            "notes",
            List.of(
                Map.of(
                    "event_id",
                    "n-" + index,
                    "event_time",
                    cluster.test.timeline.getWallMillis(),
                    "card",
                    CARD,
                    "merchant",
                    7,
                    "text",
                    "x".repeat(8000))));
      }
      KeyRead read = new KeyRead("mixed", 1, "7").withGroup(CARD);

      // These reads use up the budget for large answers.
      for (int index = 0; index < 300; index++) {
        cluster.client.runOnLoop(
            () -> cluster.client.getCore().read(List.of(read), ReadOptions.DEFAULT, _ -> {}));
      }
      cluster.runSeconds(10);

      Features features = cluster.test.readKey(cluster.client, read).features();
      assertThat((List<?>) features.getValue("texts")).hasSize(100);
      assertThat(features.getIncompleteFeatures()).containsExactly("refund_count");
    }
  }

  @Test
  void groupLosesTheKeysEventsBesideAStreamWithoutThatKey() {
    try (ErasureFixture cluster = createCluster(0)) {
      cluster.test.applyPipeline(
          1,
          """
          streams:
            refunds: {retention: 35d, fields: {card: string, merchant: long}, keys: {merchant: merchant}}
          views:
            mixed:
              version: 1
              entity: merchant
              group_by: [card]
              features:
                amounts: {stream: payments, function: last_n, n: 9, value: amount, window: 1d}
                refund_count: {stream: refunds, function: count, window: 1d}
          """);
      cluster.test.waitUntilReady("mixed", 1);
      cluster.postponeBatches();
      cluster.writePayments(1);
      cluster.eraseKey("card", CARD, false);
      writePayment(cluster, "later", 0, CARD, 7, 1);

      KeyRead read = new KeyRead("mixed", 1, "7");
      Features erased = cluster.test.readKey(cluster.client, read.withGroup(CARD)).features();
      assertThat(erased.getValue("amounts")).hasToString("[1]");
      assertThat(erased.getIncompleteFeatures()).containsExactly("refund_count");
      Features other = cluster.test.readKey(cluster.client, read.withGroup(OTHER_CARD)).features();
      assertThat(other.getValue("amounts")).hasToString("[10]");
      assertThat(other.getIncompleteFeatures()).isEmpty();
    }
  }

  @Test
  void manyPendingErasuresChangeNoUnrelatedValue() {
    try (ErasureFixture cluster = createCluster(0)) {
      cluster.test.applyPipeline(1, COMPUTED_VIEWS);
      cluster.test.waitUntilReady("labels", 1);
      cluster.postponeBatches();
      writePayment(cluster, "erased", 0, CARD, 7, 1);
      writePayment(cluster, "long-key", 0, "x".repeat(1000), 7, 1);
      eraseLongKeys(cluster);
      cluster.eraseKey("card", CARD, false);

      assertThat(cluster.readFeature("labels", "7", "joined").toString())
          .matches("\\[1x{1000}, erased-\\w+]");
      assertThat(cluster.readFeature("labels", "7", "delimited").toString())
          .matches("\\[X{1000}:1, erased-\\w+]");
    }
  }

  @Test
  void keyThatContainsTheErasedOneIsUnchanged() {
    try (ErasureFixture cluster = createCluster(0)) {
      cluster.test.applyPipeline(
          1,
          """
          views:
            labels:
              version: 1
              entity: merchant
              features:
                exact: {stream: payments, function: last_n, n: 9, value: "'É' || card || ':' || amount", window: 1d}
                converted: {stream: payments, function: last_n, n: 9, value: "lower('É' || card || ':' || amount)", window: 1d}
                unseparated: {stream: payments, function: last_n, n: 9, value: "concat(amount, card, amount)", window: 1d}
          """);
      cluster.test.waitUntilReady("labels", 1);
      cluster.postponeBatches();
      for (String card :
          List.of(" ann@a.org ", "jo. ann@a.org ", " ann@a.org .uk", " Ann@a.org ")) {
        writePayment(cluster, "e" + card, 0, card, 7, 1);
      }
      cluster.eraseKey("card", " ann@a.org ", false);

      assertThat(cluster.readFeature("labels", "7", "exact").toString())
          .matches("\\[É Ann@a.org :1, É ann@a.org .uk:1, Éjo. ann@a.org :1, erased-\\w+]");
      assertThat(cluster.readFeature("labels", "7", "converted").toString())
          .matches("\\[erased-\\w+, é ann@a.org .uk:1, éjo. ann@a.org :1, erased-\\w+]");
      assertThat(cluster.readFeature("labels", "7", "unseparated").toString())
          .matches("\\[1 Ann@a.org 1, .*erased-\\w+]");
    }
  }

  @Test
  void featureBeyondTheLimitOfTheSearchIsAnError() {
    try (ErasureFixture cluster = createCluster(0)) {
      cluster.test.applyPipeline(
          1,
          """
          views:
            labels:
              version: 1
              entity: merchant
              features:
                unseparated: {stream: payments, function: last_n, n: 20, value: "concat(amount, card, amount)", window: 1d}
                converted: {stream: payments, function: last, value: "upper(card)"}
                total: {stream: payments, function: sum, value: amount, window: 1d}
          """);
      cluster.test.waitUntilReady("labels", 1);
      cluster.postponeBatches();
      writePayment(cluster, "erased", 0, CARD, 7, 1);
      for (int index = 0; index < 10; index++) {
        writePayment(cluster, "long-key-" + index, 0, "x".repeat(1000), 7, 1);
      }
      eraseLongKeys(cluster);
      cluster.eraseKey("card", CARD, false);

      Features features =
          cluster.test.readKey(cluster.client, new KeyRead("labels", 1, "7")).features();
      assertThat(features.getErrors()).containsOnlyKeys("unseparated");
      assertThat(features.getErrors().get("unseparated")).contains("32 MiB");
      assertThat(features.getValue("converted")).isEqualTo("X".repeat(1000));
      assertThat(features.getValue("total")).isEqualTo(11L);
    }
  }

  private static void eraseLongKeys(ErasureFixture cluster) {
    for (int length = 100; length < 140; length++) {
      cluster.eraseKey("card", "y".repeat(length), false);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void computedGroupLosesOnlyTheErasedKeysEvents(int indexNodeCount) {
    try (ErasureFixture cluster = createCluster(indexNodeCount)) {
      cluster.test.applyPipeline(
          1,
          """
          views:
            converted:
              version: 1
              entity: merchant
              group_by: ["lower(card)"]
              features: {total: {stream: payments, function: sum, value: amount, window: 1d}}
            labeled:
              version: 1
              entity: merchant
              group_by: ["upper(card) || ':' || merchant"]
              features: {total: {stream: payments, function: sum, value: amount, window: 1d}}
          """);
      List.of("converted", "labeled").forEach(view -> cluster.test.waitUntilReady(view, 1));
      cluster.postponeBatches();
      writePayment(cluster, "erased", 0, "card-one", 7, 1);
      writePayment(cluster, "longer-key", 0, "card-one-b", 7, 2);
      cluster.eraseKey("card", "card-one", false);
      KeyRead converted = new KeyRead("converted", 1, "7").withGroup("card-one");
      assertThat(cluster.test.readKey(cluster.client, converted).features().getValue("total"))
          .isEqualTo(0L);
      writePayment(cluster, "later", 0, "card-one", 7, 10);

      KeyRead read = new KeyRead("labeled", 1, "7");
      Features erased =
          cluster.test.readKey(cluster.client, read.withGroup("CARD-ONE:7")).features();
      assertThat(erased.getValue("total")).isEqualTo(10L);
      assertThat(erased.getIncompleteFeatures()).containsExactly("total");
      Features other =
          cluster.test.readKey(cluster.client, read.withGroup("CARD-ONE-B:7")).features();
      assertThat(other.getValue("total")).isEqualTo(2L);
      assertThat(other.getIncompleteFeatures()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          trim(card || ':' || merchant)                    ; %s:7
          trim(BOTH FROM merchant || ' ' || card)          ; 7 %s
          rtrim(card || ' ' || if(amount > 99, 'big', '')) ; %s
          trim(card)                                       ; %s
          substring(card, 1, 20)                           ; %s
          """)
  void trimmedGroupLosesOnlyTheErasedKeysEvents(String expression, String groupFormat) {
    try (ErasureFixture cluster = createCluster(0)) {
      cluster.test.applyPipeline(
          1,
          """
          views:
            trimmed:
              version: 1
              entity: merchant
              group_by: ["%s"]
              features: {total: {stream: payments, function: sum, value: amount, window: 1d}}
          """
              .formatted(expression));
      cluster.test.waitUntilReady("trimmed", 1);
      cluster.postponeBatches();
      List<String> cards = List.of("card-one", "card-one-b", "b-card-one", "CARD-ONE");
      cards.forEach(card -> writePayment(cluster, card, 0, card, 7, 1));

      cluster.eraseKey("card", "card-one", false);

      assertThat(cards)
          .map(card -> new KeyRead("trimmed", 1, "7").withGroup(groupFormat.formatted(card)))
          .map(read -> cluster.test.readKey(cluster.client, read).features().getValue("total"))
          .containsExactly(0L, 1L, 1L, 1L);
    }
  }

  @Test
  void trimmedValueOfAKeyWithSurroundingSpacesIsMasked() {
    try (ErasureFixture cluster = createCluster(0)) {
      cluster.test.applyPipeline(
          1,
          """
          views:
            labels: {version: 1, entity: merchant, features: {cards: {stream: payments, function: last_n, n: 9, value: "trim(card)", window: 1d}}}
          """);
      cluster.test.waitUntilReady("labels", 1);
      cluster.postponeBatches();
      List.of(" Card-one ", "Card-two", "card-two")
          .forEach(card -> writePayment(cluster, "e" + card, 0, card, 7, 1));

      cluster.eraseKey("card", " Card-one ", false);
      cluster.eraseKey("card", "Card-two", false);

      assertThat(cluster.readFeature("labels", "7", "cards").toString())
          .matches("\\[card-two, erased-\\w+, erased-\\w+]");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "2, false", "0, true", "2, true"})
  void lateEventDuringTheBatchAddsNoDistinctString(int indexNodeCount, boolean areIdsCollected) {
    try (ErasureFixture cluster = createCluster(indexNodeCount)) {
      cluster.writePayments(1);
      writePayment(cluster, "other", 0, OTHER_CARD, 8, 1);
      startBatch(cluster, "card", CARD, areIdsCollected);
      writePayment(cluster, "late", -10_000, CARD, 7, 1);
      writePayment(cluster, "first", -10_000, CARD, 8, 1);
      assertCountUntilComplete(cluster, "merchants", List.of("7", "8"), "cards");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateEventDuringTheBatchAddsNoDistinctLong(boolean areIdsCollected) {
    try (ErasureFixture cluster = createCluster(0)) {
      writePayment(cluster, "erased", 0, CARD, 7, 1);
      writePayment(cluster, "other", 0, CARD, 8, 1);
      startBatch(cluster, "merchant", "7", areIdsCollected);
      writePayment(cluster, "late", -10_000, CARD, 7, 1);
      assertCountUntilComplete(cluster, "shops", List.of(CARD), "merchants");
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 3", "2, 1", "2, 3", "3, 1", "3, 2"})
  void replicaThatLacksTheBatchCountsNoSurrogate(int nodeId, int slowPeerId) {
    try (ErasureFixture cluster = createCluster(0)) {
      DirectedCluster test = cluster.test;
      cluster.postponeBatches();
      List<String> merchants = List.of("1", "2", "3", "4");
      merchants.forEach(
          key -> writePayment(cluster, "first" + key, 0, CARD, Long.parseLong(key), 1));
      cluster.eraseKey("card", CARD, false);
      long pendingId = cluster.getErasures().lastId();
      test.cluster.sendAdminCommand(
          test.cluster.getMachines().getFirst(),
          new AdminCommand.Erase("card", "unknown", true, 1, 2),
          _ -> {});
      test.waitUntil(() -> cluster.getErasures().lastId() > pendingId);
      // The node still receives the third node's entries, but no metadata.
      for (SimulatedNetwork.Link link :
          List.of(
              new SimulatedNetwork.Link(slowPeerId, nodeId),
              new SimulatedNetwork.Link(nodeId, slowPeerId),
              new SimulatedNetwork.Link(nodeId, 6 - nodeId - slowPeerId))) {
        test.cluster.getNetwork().delayLink(link, 1500 * Timeline.MILLISECOND, 3 * Timeline.SECOND);
      }

      List<Response> responses = new ArrayList<>();
      Catalog catalog = test.cluster.getNewestMetadata().catalog();
      ViewDefinition view = catalog.findView("merchants", 1).definition();
      for (int step = 0; step < 15; step++) {
        test.timeline.runFor(100 * Timeline.MILLISECOND);
        for (String merchant : merchants) {
          Map<String, Object> late =
              Map.of(
                  "event_id",
                  "late" + step,
                  "event_time",
                  pendingId - 1000,
                  "card",
                  CARD,
                  "merchant",
                  merchant);
          var _ = test.startWrite(cluster.client, "payments", List.of(late));
          byte[] key = merchant.getBytes(UTF_8);
          int partition =
              Partitioner.computePartition(view.entityId(), key, ErasureFixture.PARTITION_COUNT);
          test.cluster
              .findProcess(nodeId)
              .runOnLoop(
                  () ->
                      test.cluster
                          .findProcess(nodeId)
                          .getNode()
                          .onClientRequest(
                              new Request.Read(1, partition, "merchants", 1, key, 0, false, 0),
                              responses::add));
        }
      }
      cluster.runSeconds(5);

      assertThat(responses)
          .filteredOn(Response.Context.class::isInstance)
          .extracting(
              response ->
                  new Features(view, ((Response.Context) response).features()).getValue("cards"))
          .containsOnly(1L);
    }
  }

  /** An urgent batch is requested before the erasure's time, which is 100 ms ahead. */
  @Test
  void partialWriteDuringAnUrgentErasureIsErasedUnderAllEntities() {
    try (ErasureFixture urgent = new ErasureFixture(0, 0, null, null)) {
      DirectedCluster test = urgent.test;
      Map<String, Object> event =
          Map.of(
              "event_id",
              "partial",
              "event_time",
              test.timeline.getWallMillis() + 200_000,
              "card",
              ErasureFixture.CARD,
              "merchant",
              7L,
              "amount",
              10L);
      RoutingCore core = urgent.client.getCore();
      List<EncodedEvent> part =
          List.of(core.getEncoder().encode("payments", event).selectEntity("merchant"));
      test.runCommand(1, new AdminCommand.Erase("card", ErasureFixture.CARD, true, 1, 2));
      long erasureTime = urgent.getErasures().entries().getFirst().timeMillis();
      test.waitUntil(() -> test.timeline.getWallMillis() >= erasureTime - 20);
      assertThat(urgent.getErasures().isBatchRequested()).isTrue();
      urgent.client.runOnLoop(() -> core.write(part, WriteOptions.DEFAULT, _ -> {}));
      urgent.waitUntilComplete();

      test.writeEvents(urgent.client, "payments", List.of(event));

      assertThat(urgent.readFeature("merchants", "7", "last_card"))
          .asString()
          .startsWith("erased-");
      assertThat(urgent.readFeature("cards", ErasureFixture.CARD, "total")).isEqualTo(0L);
    }
  }

  private static ErasureFixture createCluster(int indexNodeCount) {
    ErasureFixture cluster =
        new ErasureFixture(0, indexNodeCount, StoreFixture.createStorage(false), null);
    cluster.test.applyPipeline(1, VIEWS);
    List.of("recent", "pairs", "shops").forEach(view -> cluster.test.waitUntilReady(view, 1));
    cluster.runSeconds(1);
    return cluster;
  }

  /** Leaders store a late event with the surrogate only after the collection of ids. */
  private static void startBatch(
      ErasureFixture cluster, String entity, String key, boolean waitsForCollection) {
    cluster.eraseKey(entity, key, true);
    cluster.test.waitUntil(() -> cluster.getErasures().getResendFilter().requestedId() > 0);
    if (waitsForCollection) {
      // By the batch's start, the end of the collection has reached the leaders.
      cluster.test.waitUntil(() -> cluster.getErasures().progress().batchId() > 0);
    }
  }

  private static void assertCountUntilComplete(
      ErasureFixture cluster, String view, List<String> keys, String feature) {
    assertThat(cluster.getErasures().progress().rewrittenId()).isZero();
    for (int step = 0; step < 600 && !cluster.isComplete(); step++) {
      keys.forEach(key -> assertThat(cluster.readFeature(view, key, feature)).isEqualTo(2L));
      cluster.test.timeline.runFor(200 * Timeline.MILLISECOND);
    }
    assertThat(cluster.isComplete()).isTrue();
  }

  private static void writePayment(
      ErasureFixture cluster, String id, long leadMillis, String card, long merchant, long amount) {
    long eventTime = cluster.test.timeline.getWallMillis() + leadMillis;
    Map<String, Object> event =
        Map.of(
            "event_id",
            id,
            "event_time",
            eventTime,
            "card",
            card,
            "merchant",
            merchant,
            "amount",
            amount);
    assertThat(cluster.test.writeEvents(cluster.client, "payments", List.of(event)))
        .allMatch(WriteResult::isAcknowledged);
    cluster.test.timeline.runFor(10 * Timeline.MILLISECOND);
  }

  private static Collection<String> readIncompleteFeatures(
      ErasureFixture cluster, String view, String key) {
    return cluster
        .test
        .readKey(cluster.client, new KeyRead(view, 1, key))
        .features()
        .getIncompleteFeatures();
  }

  private static Object readPairTotal(ErasureFixture cluster, String card) {
    ReadResult result =
        cluster.test.readKey(cluster.client, new KeyRead("pairs", 1, "7").withGroup(card));
    assertThat(result.status()).as("%s", result).isEqualTo(ReadStatus.FRESH);
    return result.features().getValue("total");
  }
}
