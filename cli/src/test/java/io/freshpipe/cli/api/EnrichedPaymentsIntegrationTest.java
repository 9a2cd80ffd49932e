package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A table, both kinds of lookup and a reference in one pipeline, on node processes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EnrichedPaymentsIntegrationTest {
  private static final String PIPELINE =
      """
      tables:
        merchants: {key: merchant_id, fields: {merchant_id: string, category: string}}
        holders: {key: card_id, entity: card, fields: {card_id: string, tier: long}}
      streams:
        payments:
          retention: 180d
          event_id_field: payment_id
          fields: {payment_id: string, card_id: string, device_id: string, merchant_id: string, category: string, linked_count: long}
          keys: {card: card_id, device: device_id, merchant: merchant_id, payment: payment_id}
          lookups:
            category: {table: merchants, key: merchant_id, field: category}
            linked_count: {view: risk, feature: reversal_count, function: max, key: {view: devices, key: device_id, feature: top_cards}}
        reversals:
          retention: 180d
          fields: {payment_id: string, card_id: string, merchant_id: string, category: string}
          keys: {card: card_id, merchant: merchant_id}
          reference: {stream: payments, key: payment_id, fields: {card_id: card_id, merchant_id: merchant_id, category: category}}
      views:
        cards:
          version: 1
          entity: card
          request: {category: string, linked_count: long}
          features:
            count: {stream: payments, function: count, window: 1d}
            fuel: {stream: payments, function: count, window: 1d, where: "category = 'fuel'"}
            reversed_fuel: {stream: reversals, function: count, window: 1d, where: "category = 'fuel'"}
          derived: {own_category: request.category, own_linked_count: request.linked_count}
        risk: {version: 1, entity: card, features: {reversal_count: {stream: reversals, function: count, window: 1d}}}
        devices: {version: 1, entity: device, features: {top_cards: {stream: payments, function: top_k, value: card_id, n: 4, window: 1d}}}
        shops: {version: 1, entity: merchant, features: {reversal_count: {stream: reversals, function: count, window: 1d}}}
      """;
  private static final long EVENT_TIME = System.currentTimeMillis();

  @TempDir static Path directory;
  private static ClusterFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.startNodes();
    applyFile(PIPELINE);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  @Test
  void paymentKeepsTheCategoryOfItsTimeInARetryAReplayAndATrainingRow() throws Exception {
    writeCategory("changed", "fuel");
    ObjectNode first = createPayment("first", "changed", "changed").put("category", "ignored");
    decide(first, false, 20_000);
    writeCategory("changed", "hotel");

    JsonNode retry = decide(first, true, 20_000);
    writeEvent("payments", createPayment("second", "changed", "changed"));

    assertThat(retry.at("/write/status").asString()).isEqualTo("DUPLICATE");
    assertThat(retry.at("/write/conflict").asBoolean(false)).isFalse();
    assertThat(retry.at("/results/0/before_write").asBoolean()).as("%s", retry).isTrue();
    assertThat(retry.at("/results/0/features/own_category").asString()).isEqualTo("fuel");
    applyFile(
        "views: {replayed: {version: 1, entity: card, features: {categories: {stream: payments, function: last_n, value: category, n: 4, window: 2d}}}}");
    assertThat(fixture.readFreshResult("view", "replayed", "changed").at("/features/categories"))
        .hasToString("[\"hotel\",\"fuel\"]");
    assertThat(listRows("training-set", "payments", "--view", "cards"))
        .filteredOn(row -> row.path("card_id").asString().equals("changed"))
        .map(row -> row.path("cards__own_category").asString() + row.path("cards__fuel"))
        .containsExactlyInAnyOrder("fuel0", "hotel1");
  }

  @Test
  void furtherHopTakesTheHighestValueOfTheDevicesCards() throws Exception {
    for (String card : List.of("clean", "reversed")) {
      writeEvent("payments", createPayment(card, card, "unknown").put("device_id", "shared"));
    }
    writeEvent("reversals", createReversal("a", "reversed"));
    writeEvent("reversals", createReversal("b", "reversed"));

    JsonNode features =
        decide(
                createPayment("linked", "linked", "unknown").put("device_id", "shared"),
                false,
                20_000)
            .at("/results/0/features");

    assertThat(features.path("own_linked_count").asLong()).as("%s", features).isEqualTo(2);
    assertThat(features.path("own_category").isNull()).isTrue();
  }

  @Test
  void stalledTableMarksOnlyTheFeaturesOfItsLookupAndOfACopy() throws Exception {
    writeCategory("stalled", "fuel");
    int partition =
        fixture.readFreshResult("table", "merchants", "stalled").path("partition").asInt();
    String card = findKeyOutside("card", partition);
    String paymentId = findKeyOutside("payment", partition);
    String fault =
        "{\"stage\": \"index\", \"partition\": %d, \"delay_ms\": 4000, \"duration_ms\": 4000}"
            .formatted(partition);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      fixture.callRoute(nodeId, "POST", "/v1/faults", fault);
    }
    writeCategory("stalled", "fuel");

    JsonNode decision = decide(createPayment(paymentId, card, "stalled"), false, 3000);

    assertThat(decision.path("status").asString()).as("%s", decision).isEqualTo("FRESH");
    assertThat(decision.at("/write/status").asString()).isEqualTo("ACCEPTED");
    assertThat(decision.at("/write/lookups/category/status").asString()).isEqualTo("REFUSED");
    writeEvent("reversals", createReversal("of-failed", paymentId));
    JsonNode result = fixture.readFreshResult("view", "cards", card);
    assertThat(result.at("/features/count").asLong()).isOne();
    assertThat(result.path("incomplete_features").valueStream().map(JsonNode::asString))
        .contains("fuel", "reversed_fuel")
        .doesNotContain("count");
    fixture.readFreshResult("table", "merchants", "stalled");
  }

  @Test
  void nothingCanRemoveALookedUpFeatureOrCopyAKeyIntoAnotherField() throws Exception {
    applyFile(
        "views: {risk: {version: 2, entity: card, features: {renamed: {stream: reversals, function: count, window: 1d}}}}");
    String copyOfKey =
        fixture.writeFile(
            "copy.yaml",
            "streams: {payments: {fields: {holder: string}, lookups: {holder: {table: holders, key: card_id, field: card_id}}}}");

    assertThat(
            List.of(
                fixture.runCommand("promote", "risk", "2"),
                fixture.runCommand("drop", "risk", "--all"),
                fixture.runCommand("drop", "--table", "merchants")))
        .allSatisfy(
            result -> {
              assertThat(result.exitCode()).isOne();
              assertThat(result.errors()).contains("stream payments");
            });
    assertThat(fixture.runCommand("apply", copyOfKey).errors()).contains("an erasure would miss");
  }

  @Test
  void resendOfAReversalIsRejectedOnceItsPaymentHasExpired() throws Exception {
    long expiryTime = System.currentTimeMillis() + 4000;
    writeEvent(
        "payments",
        createPayment("old", "old", "old")
            .put("event_time", expiryTime - Duration.ofDays(180).toMillis()));
    ObjectNode reversal = createReversal("of-old", "old");
    assertThat(writeEvent("reversals", reversal)).contains("ACCEPTED");

    await().until(() -> System.currentTimeMillis() > expiryTime + 500);

    assertThat(writeEvent("reversals", reversal)).contains("REJECTED", "'old'");
    assertThat(
            fixture.readFreshResult("view", "risk", "old").at("/features/reversal_count").asLong())
        .isOne();
  }

  @Test
  void importedPaymentsTrainingRowLacksALabelThatArrivedLater() throws Exception {
    long time = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
    String rows =
        createPayment("labeled", "imported", null)
                .put("event_time", time - 2000)
                .put("category", "fuel")
            + "\n"
            + createPayment("following", "imported", null).put("event_time", time);
    fixture.runSuccessfully("backfill", "payments", fixture.writeFile("imported.jsonl", rows));
    writeEvent("reversals", createReversal("label", "labeled").put("event_time", time - 1000));

    assertThat(List.of("arrival", "event_time"))
        .map(
            order ->
                listRows("training-set", "payments", "--view", "cards", "--order", order).stream()
                    .filter(row -> row.path("event_id").asString().equals("following"))
                    .map(row -> row.path("cards__reversed_fuel").asLong())
                    .toList())
        .containsExactly(List.of(0L), List.of(1L));
  }

  @Test
  void newWindowlessFeatureIsIncompleteInARowWhoseEventHasExpired() throws Exception {
    String view =
        "views: {terms: {version: %d, entity: merchant, features: {plan: {stream: terms, function: last, value: plan}%s}}}";
    applyFile(
        "streams: {terms: {retention: 1d, fields: {id: string, plan: string, fee: long}, keys: {merchant: id}}}\n"
            + view.formatted(1, ""));
    long expiryTime = System.currentTimeMillis() + 3000;
    ObjectNode terms =
        JsonMapper.shared()
            .createObjectNode()
            .put("event_id", "t")
            .put("id", "m")
            .put("plan", "flat")
            .put("fee", 3);
    assertThat(
            writeEvent(
                "terms", terms.put("event_time", expiryTime - Duration.ofDays(1).toMillis())))
        .contains("ACCEPTED");
    await().until(() -> System.currentTimeMillis() > expiryTime + 500);

    applyFile(view.formatted(2, ", fee: {stream: terms, function: last, value: fee}"));
    fixture.runSuccessfully("promote", "terms", "2");

    assertThat(fixture.readFreshResult("view", "terms", "m").path("incomplete_features"))
        .hasToString("[\"fee\"]");
  }

  /** It is last, since the erasure's batch rebuilds every view. */
  @Test
  @Order(Integer.MAX_VALUE)
  void erasedCardLosesItsRowAndItsPaymentsReversalCountsOnlyForTheMerchant() throws Exception {
    fixture.callRoute(
        1, "POST", "/v1/tables/holders/rows", "{\"card_id\": \"erased\", \"tier\": 1}");
    writeEvent("payments", createPayment("with-merchant", "erased", "kept"));
    writeEvent("payments", createPayment("without-merchant", "erased", null));
    assertThat(fixture.readFreshResult("table", "holders", "erased").path("exists").asBoolean())
        .isTrue();

    fixture.callRoute(
        1, "POST", "/v1/erasures", "{\"entity\": \"card\", \"keys\": [\"other\", \"erased\"]}");

    assertThat(fixture.readFreshResult("table", "holders", "erased").path("exists").asBoolean(true))
        .isFalse();
    assertThat(writeEvent("reversals", createReversal("counted", "with-merchant")))
        .contains("ACCEPTED");
    assertThat(writeEvent("reversals", createReversal("keyless", "without-merchant")))
        .contains("REJECTED");
    assertThat(
            fixture
                .readFreshResult("view", "shops", "kept")
                .at("/features/reversal_count")
                .asLong())
        .isOne();
    assertThat(listRows("export", "reversals", "--key", "merchant=kept"))
        .singleElement()
        .matches(row -> !row.hasNonNull("card_id"));
  }

  private static void applyFile(String pipeline) throws IOException {
    fixture.runSuccessfully("apply", fixture.writeFile("pipeline.yaml", pipeline), "--wait");
  }

  private static ObjectNode createPayment(String paymentId, String card, String merchant) {
    return JsonMapper.shared()
        .createObjectNode()
        .put("payment_id", paymentId)
        .put("event_time", System.currentTimeMillis())
        .put("card_id", card)
        .put("merchant_id", merchant);
  }

  private static ObjectNode createReversal(String eventId, String paymentId) {
    return JsonMapper.shared()
        .createObjectNode()
        .put("event_id", eventId)
        .put("event_time", EVENT_TIME)
        .put("payment_id", paymentId);
  }

  private static void writeCategory(String merchant, String category) throws Exception {
    String row = "{\"merchant_id\": \"%s\", \"category\": \"%s\"}".formatted(merchant, category);
    assertThat(fixture.callRoute(1, "POST", "/v1/tables/merchants/rows", row).json().toString())
        .contains("ACCEPTED");
  }

  private static String writeEvent(String stream, ObjectNode event) throws Exception {
    return fixture
        .callRoute(1, "POST", "/v1/streams/" + stream + "/events", event.toString())
        .json()
        .at("/results/0")
        .toString();
  }

  private static JsonNode decide(ObjectNode payment, boolean isRetry, int timeoutMillis)
      throws Exception {
    String body =
        "{\"write\": {\"stream\": \"payments\", \"event\": %s, \"retry\": %b}, \"reads\": [{\"view\": \"cards\"}], \"timeout_ms\": %d}"
            .formatted(payment, isRetry, timeoutMillis);
    return fixture.callRoute(2, "POST", "/v1/context", body).json();
  }

  private static String findKeyOutside(String entity, int partition) throws Exception {
    for (int index = 0; ; index++) {
      String key = "outside-" + index;
      if (fixture
              .callRoute(1, "GET", "/v1/locate?entity=" + entity + "&key=" + key, "")
              .json()
              .path("partition")
              .asInt()
          != partition) {
        return key;
      }
    }
  }

  private static List<JsonNode> listRows(String... command) throws IOException {
    Path output = Files.createTempDirectory(directory, "output").resolve("rows.jsonl");
    fixture.runSuccessfully(
        Stream.concat(Stream.of(command), Stream.of("--output", output.toString()))
            .toArray(String[]::new));
    return Files.readAllLines(output).stream().map(JsonMapper.shared()::readTree).toList();
  }
}
