package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Adds a key to a stream of node processes, with events from before, during and after the rekey.
 */
class RekeyIntegrationTest {
  private static final String NEW_KEY =
      """
      streams: {payments: {keys: {amount: amount}}}
      views:
        amounts:
          version: 1
          entity: amount
          features:
            payment_count: {stream: payments, function: count, window: 30d}
            last_card: {stream: payments, function: last, value: card_id}
      """;

  private static final String SOURCE_PATH = "/v1/streams/payments/sources/east";
  private static final int KEY_COUNT = 16;

  @TempDir Path directory;
  private final List<ObjectNode> events = new ArrayList<>();
  private final long startTime = System.currentTimeMillis() - 86_400_000;

  @Test
  void newKeyHasEveryEventOnceAfterANodeFailure() throws Exception {
    try (ClusterFixture fixture = new ClusterFixture(directory)) {
      fixture.startCluster();
      fixture.runSuccessfully(
          "backfill", "payments", fixture.writeFile("before.jsonl", createEvents(2000)));
      assertThat(fixture.writePayments(createEvents(200))).containsOnly("ACCEPTED");
      String file = fixture.writeFile("key.yaml", NEW_KEY);

      assertThat(fixture.runSuccessfully("apply", file, "--max-rate", "1").output())
          .contains("added key amount to stream payments");
      assertThat(fixture.writePayments(createEvents(200))).isSubsetOf("ACCEPTED", "DUPLICATE");
      fixture.runSuccessfully(
          "backfill", "payments", fixture.writeFile("during.jsonl", createEvents(200)));
      assertThat(
              fixture
                  .callRoute(1, "GET", "/v1/status", "")
                  .json()
                  .at("/rekeys/0/entity")
                  .asString())
          .isEqualTo("amount");
      assertThat(fixture.runSuccessfully("status").output())
          .contains("NEW KEY", "rekeying by amount");
      assertThat(fixture.getText(1, "/metrics"))
          .contains(
              "freshpipe_rekey_progress_ratio{entity=\"amount\",stream=\"payments\"} 0.",
              "freshpipe_rekey_copied_events{entity=\"amount\"",
              "freshpipe_rekey_holds_writes{entity=\"amount\",stream=\"payments\"} 0.0");
      Path output = directory.resolve("rows.parquet");
      assertThat(
              fixture
                  .runCommand(
                      "export",
                      "payments",
                      "--key",
                      "amount=1",
                      "--output",
                      directory.resolve("key.jsonl").toString())
                  .errors())
          .contains("still being rekeyed");
      fixture.getCluster().killNode(2);
      fixture.runSuccessfully("apply", file, "--max-rate", "1000000", "--wait");
      fixture.runSuccessfully(
          "training-set",
          "payments",
          "--view",
          "amounts",
          "--order",
          "event_time",
          "--output",
          output.toString());
      assertRowsEqualRecomputation(output, "true", events.size());
      // By default, an imported event's row omits the live events that were accepted a day late.
      Path defaultOutput = directory.resolve("default.parquet");
      fixture.runSuccessfully(
          "training-set", "payments", "--view", "amounts", "--output", defaultOutput.toString());
      assertRowsEqualRecomputation(
          defaultOutput, "substring(event_id, 3)::INT NOT BETWEEN 2000 AND 2399", 2200);
      assertThat(fixture.writePayments(createEvents(200))).isSubsetOf("ACCEPTED", "DUPLICATE");

      JsonNode answer =
          fixture
              .callRoute(
                  1,
                  "POST",
                  "/v1/context",
                  "{\"reads\": [{\"view\": \"amounts\", \"key\": 1}], \"timeout_ms\": 20000}")
              .json();
      assertThat(answer.at("/results/0/features/payment_count").asLong(-1))
          .as("%s", answer)
          .isEqualTo(events.stream().filter(event -> event.path("amount").asInt(0) == 1).count());
    }
  }

  @Test
  void partitionThatAnHttpSourceHoldsLeavesOtherValuesOfAnAddedKeyFresh() throws Exception {
    try (ClusterFixture fixture = new ClusterFixture(directory)) {
      fixture.startCluster();
      String pipeline = NEW_KEY.replace("{keys:", "{sources: [east], keys:");
      fixture.runSuccessfully("apply", fixture.writeFile("key.yaml", pipeline), "--wait");
      JsonNode heldBarrier = fetchBarrier(fixture);
      // The hold must exceed the freshness budget.
      Thread.sleep(3000);

      // The stream has three keys. A hold for another count may concern any value of the added one.
      for (String property : List.of("", "\"key_count\": 2,", "\"key_count\": 4,")) {
        List<String> statuses = awaitHeldPartition(fixture, heldBarrier, property, 0);
        assertThat(statuses.subList(KEY_COUNT, 2 * KEY_COUNT)).doesNotContain("FRESH");
      }
      awaitHeldPartition(fixture, heldBarrier, "\"key_count\": 3,", KEY_COUNT);
    }
  }

  /**
   * Reports until the {@link #KEY_COUNT} statuses from {@code startIndex} on are stale in the held
   * partition, and fresh in another. Returns all statuses.
   */
  private static List<String> awaitHeldPartition(
      ClusterFixture fixture, JsonNode heldBarrier, String property, int startIndex) {
    return await()
        .pollInterval(Duration.ofMillis(100))
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              reportHeldPartition(fixture, heldBarrier, property);
              return readStatuses(fixture);
            },
            all ->
                all.subList(startIndex, startIndex + KEY_COUNT)
                    .containsAll(List.of("FRESH", "STALE")));
  }

  private static JsonNode fetchBarrier(ClusterFixture fixture) throws Exception {
    return fixture.callRoute(1, "GET", SOURCE_PATH + "/barrier", "").json().path("barrier");
  }

  private static void reportHeldPartition(
      ClusterFixture fixture, JsonNode heldBarrier, String property) throws Exception {
    JsonNode partition =
        fixture.callRoute(1, "GET", "/v1/locate?entity=card&key=0", "").json().path("partition");
    String report =
        """
        {%s "event_time": %d, "barrier": %s, "partitions": [{"partition": %s, "barrier": %s}]}
        """
            .formatted(
                property,
                System.currentTimeMillis(),
                fetchBarrier(fixture),
                partition,
                heldBarrier);
    ClusterFixture.Answer answer = fixture.callRoute(1, "POST", SOURCE_PATH + "/watermark", report);
    assertThat(answer.status()).as("%s", answer).isEqualTo(200);
  }

  /** Reads {@link #KEY_COUNT} keys of {@code cards}, and then as many of {@code amounts}. */
  private static List<String> readStatuses(ClusterFixture fixture) throws Exception {
    List<String> reads = new ArrayList<>();
    for (String view : List.of("cards", "amounts")) {
      for (int key = 0; key < KEY_COUNT; key++) {
        reads.add("{\"view\": \"%s\", \"key\": \"%d\"}".formatted(view, key));
      }
    }
    String body = "{\"reads\": %s, \"on_stale\": \"mark\", \"timeout_ms\": 1000}".formatted(reads);
    return fixture
        .callRoute(1, "POST", "/v1/context", body)
        .json()
        .path("results")
        .findValuesAsString("status");
  }

  private String createEvents(int count) {
    List<String> lines = new ArrayList<>();
    while (lines.size() < count) {
      int index = events.size();
      ObjectNode event =
          ClusterFixture.createPayment(
                  "p-" + index, startTime + 10L * index, index % 5 == 0 ? null : "c-" + index % 97)
              .put("device_id", "d-" + index % 31)
              .put("amount", index % 7 == 0 ? null : Integer.valueOf(index % 11));
      events.add(event);
      lines.add(event.toString());
    }
    return String.join("\n", lines);
  }

  private void assertRowsEqualRecomputation(Path file, String condition, int expectedCount)
      throws Exception {
    String sql =
        """
        SELECT count(*), count(*) FILTER (is_equal) FROM (
          SELECT if(amount IS NULL, amounts__payment_count IS NULL,
            amounts__payment_count = count(*) OVER earlier
              AND amounts__last_card IS NOT DISTINCT FROM last_value(card_id IGNORE NULLS) OVER earlier) AS is_equal
          FROM '%s' WHERE %s
          WINDOW earlier AS (PARTITION BY amount ORDER BY event_time ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING))
        """
            .formatted(file, condition);
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        ResultSet counts = connection.createStatement().executeQuery(sql)) {
      counts.next();
      assertThat(List.of(counts.getInt(1), counts.getInt(2))).containsOnly(expectedCount);
    }
  }
}
