package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** References on node processes, through HTTP, the Kafka port and a real broker's topics. */
class ReferenceIntegrationTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final String PIPELINE =
      """
      streams:
        NAME_payments:
          retention: 35d
          event_id_field: payment_id
          fields: {payment_id: string, card_id: string, amount: long}
          keys: {card: card_id, payment: payment_id}
        NAME_reversals:
          retention: 35d
          fields: {payment_id: string, card_id: string, paid_at: long, change: long}
          keys: {card: card_id}
          reference: {stream: NAME_payments, key: payment_id, fields: {card_id: card_id, paid_at: event_time}}
          window_time_field: paid_at
      views:
        NAME:
          version: 1
          entity: card
          features:
            paid_7d: {stream: NAME_payments, function: sum, value: amount, window: 7d}
            paid_30d: {stream: NAME_payments, function: sum, value: amount, window: 30d}
            changed_7d: {stream: NAME_reversals, function: sum, value: change, window: 7d}
            changed_30d: {stream: NAME_reversals, function: sum, value: change, window: 30d}
          derived:
            net_7d: coalesce(paid_7d, 0) + coalesce(changed_7d, 0)
            net_30d: coalesce(paid_30d, 0) + coalesce(changed_30d, 0)
      """;

  @TempDir static Path directory;
  private static KafkaFixture kafka;
  private static ClusterFixture fixture;

  @BeforeAll
  static void startServers() throws Exception {
    kafka = new KafkaFixture(directory.resolve("kafka"));
    fixture = new ClusterFixture(directory, kafka.createNodeConfig());
    fixture.startNodes();
  }

  @AfterAll
  static void stopServers() {
    Utils.closeQuietly(fixture, "nodes");
    Utils.closeQuietly(kafka, "Kafka");
  }

  @Test
  void reversalCountsOnceInItsPaymentsBucketAndLeavesEarlierTrainingRows() throws Exception {
    applyFile(PIPELINE.replace("NAME", "http"));
    String reversal = formatReversal("r", "old", -900);
    assertThat(writeEvent("http_reversals", reversal).toString()).contains("REJECTED", "'old'");
    writeEvent("http_payments", formatPayment("old", 900, 8));
    writeEvent("http_payments", formatPayment("new", 100, 0));
    List<String> earlierRows = listTrainingSums("before");

    assertThat(writeEvent("http_reversals", reversal).path("status").asString())
        .isEqualTo("ACCEPTED");
    assertThat(writeEvent("http_reversals", reversal).path("status").asString())
        .isEqualTo("DUPLICATE");

    waitForSums("http", "100,100");
    writeEvent("http_payments", formatPayment("later", 1, 0));
    assertThat(listTrainingSums("after"))
        .startsWith(earlierRows.toArray(String[]::new))
        .endsWith("0,900", "100,100");

    Path export = directory.resolve("reversals.jsonl");
    fixture.runSuccessfully("export", "http_reversals", "--output", export.toString());
    applyFile(PIPELINE.replace("NAME", "imported"));
    fixture.runSuccessfully("backfill", "imported_reversals", export.toString());
    waitForSums("imported", "0,-900");
  }

  @Test
  void kafkaPortStoresAReversalWithoutAPaymentAsInvalidOrRejectsItsBatch() throws Exception {
    applyFile(PIPELINE.replace("NAME", "port"));
    writeEvent("port_payments", formatPayment("p", 100, 1));
    String address = fixture.getCluster().getNode(2).kafkaAddress();

    KafkaFixture.sendValues(
        address,
        "port_reversals",
        formatReversal("a", "p", -10),
        formatReversal("b", "missing", -1),
        formatReversal("c", "p", -20));

    waitForSums("port", "70,70");
    assertThat(fixture.runSuccessfully("rejected", "port_reversals").output())
        .containsOnlyOnce("no retained event has payment_id 'missing'");

    applyFile("streams: {port_reversals: {on_invalid: reject_batch}}");
    assertThatThrownBy(
            () ->
                KafkaFixture.sendValues(
                    address, "port_reversals", formatReversal("d", "missing", -1)))
        .hasCauseInstanceOf(ApiException.class)
        .hasMessageContaining("'missing'");
  }

  @Test
  void topicsRecordWaitsWhileThePaymentsLagAndIsThenStoredAsInvalid() throws Exception {
    kafka.createTopic("reversals", 2);
    applyFile(
        PIPELINE
            .replace("NAME", "topic")
            .replace("    event_id_field", "    sources: [bank]\n    event_id_field")
            .replace(
                "    window_time_field",
                "    topic: {cluster: main, name: reversals, start: latest}\n    window_time_field"));
    await().atMost(Duration.ofSeconds(60)).until(() -> isReversalFresh());
    KafkaFixture.sendValues(
        kafka.getAddress(),
        "reversals",
        formatReversal("a", "late", -10),
        formatReversal("b", "missing", -1));

    // It outlasts the timeout of the reader's first write.
    await().pollDelay(Duration.ofSeconds(6)).until(() -> !isReversalFresh());
    await()
        .untilAsserted(
            () ->
                assertThat(fixture.runSuccessfully("status").output())
                    .contains("the reference to payment_id"));
    assertThat(fixture.runSuccessfully("rejected", "topic_reversals").output())
        .doesNotContain("missing");
    assertThat(writeEvent("topic_reversals", formatReversal("c", "late", -5)).toString())
        .contains("REJECTED", "'late'", "lags");

    fixture.callRoute(
        1, "POST", "/v1/streams/topic_payments/events?source=bank", formatPayment("late", 100, 1));
    applyFile("streams: {topic_payments: {retired_sources: [bank]}}");

    waitForSums("topic", "90,90");
    await()
        .untilAsserted(
            () ->
                assertThat(fixture.runSuccessfully("rejected", "topic_reversals").output())
                    .contains("payment_id 'missing'"));
  }

  @Test
  void exportKeepsEventsThatDifferOnlyInACopiedKey() throws Exception {
    applyFile(
        PIPELINE
            .replace("NAME", "shared_id")
            .replace("keys: {card: card_id}", "keys: {card: card_id, payment: payment_id}"));
    long time = System.currentTimeMillis() - DAY_MILLIS;
    String rows = "event_id,event_time,card_id\n1,%1$d,a\n1,%1$d,b\n".formatted(time);
    fixture.runSuccessfully("backfill", "shared_id_reversals", fixture.writeFile("ids.csv", rows));
    Path export = directory.resolve("shared_id.jsonl");

    fixture.runSuccessfully("export", "shared_id_reversals", "--output", export.toString());

    assertThat(Files.readAllLines(export))
        .map(line -> JsonMapper.shared().readTree(line).path("card_id").asString())
        .containsExactlyInAnyOrder("a", "b");
  }

  private static boolean isReversalFresh() throws Exception {
    return readView("topic", ", \"features\": [\"changed_7d\"]")
        .path("status")
        .asString()
        .equals("FRESH");
  }

  private static void waitForSums(String view, String expectedSums) {
    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(
            () -> {
              JsonNode features = readView(view, "").path("features");
              assertThat(features.path("net_7d") + "," + features.path("net_30d"))
                  .isEqualTo(expectedSums);
            });
  }

  private static JsonNode readView(String view, String options) throws Exception {
    String body =
        "{\"reads\": [{\"view\": \"%s\", \"key\": \"c\"%s}], \"timeout_ms\": 500}"
            .formatted(view, options);
    return fixture.callRoute(2, "POST", "/v1/context", body).json().at("/results/0");
  }

  private static List<String> listTrainingSums(String name) throws Exception {
    Path output = directory.resolve(name + ".jsonl");
    fixture.runSuccessfully(
        "training-set", "http_payments", "--view", "http", "--output", output.toString());
    return Files.readAllLines(output).stream()
        .map(JsonMapper.shared()::readTree)
        .map(row -> row.path("http__net_7d") + "," + row.path("http__net_30d"))
        .toList();
  }

  private static void applyFile(String pipeline) throws Exception {
    fixture.runSuccessfully("apply", fixture.writeFile("pipeline.yaml", pipeline), "--wait");
  }

  private static JsonNode writeEvent(String stream, String event) throws Exception {
    return fixture
        .callRoute(1, "POST", "/v1/streams/" + stream + "/events", event)
        .json()
        .at("/results/0");
  }

  private static String formatPayment(String id, long amount, int ageDays) {
    return "{\"payment_id\": \"%s\", \"event_time\": %d, \"card_id\": \"c\", \"amount\": %d}"
        .formatted(id, System.currentTimeMillis() - ageDays * DAY_MILLIS, amount);
  }

  private static String formatReversal(String id, String paymentId, long change) {
    return "{\"event_id\": \"%s\", \"event_time\": %d, \"payment_id\": \"%s\", \"change\": %d}"
        .formatted(id, System.currentTimeMillis(), paymentId, change);
  }
}
