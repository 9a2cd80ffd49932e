package io.freshpipe.cli.api;

import static io.freshpipe.cli.api.ClusterFixture.createPayment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.freshpipe.client.DeclaredSource;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.protocol.message.Barrier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Follows two declared sources, one over HTTP and one on the Java client, on node processes. */
class DeclaredSourcesIntegrationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private ClusterFixture fixture;

  @Test
  void sourcesSetBoundUntilRetired(@TempDir Path directory) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory)) {
      fixture = cluster;
      fixture.startCluster();
      applyToPayments("sources: [east, west]");
      assertThat(fixture.readCard(2, "c-1", "").json().path("error").asString())
          .contains("payments/east has not reported a watermark");
      assertThat(fixture.runSuccessfully("status").output())
          .containsPattern("west .* has not reported");

      long laggingTime = System.currentTimeMillis() - 30_000;
      JsonNode firstReport = reportUntilConfirmed(checkPausedIssuer(laggingTime), laggingTime);
      assertThat(firstReport.path("event_time").asLong()).isEqualTo(laggingTime);
      assertThat(reportUntilConfirmed(firstReport, laggingTime - 1).path("event_time").asLong())
          .isEqualTo(laggingTime);
      checkBadReports();
      checkBadBarriers();
      checkLateEvents(laggingTime);
      checkJavaSource();

      assertThat(applyToPayments("retired_sources: [west]")).contains("retired source west");
      assertThat(fixture.callRoute(3, "GET", "/v1/sources", "").json().findValuesAsString("source"))
          .isEmpty();
      assertThat(fixture.readFeatures("c-1").path("count_1d").asInt()).isEqualTo(4);
      checkStalledPartition();
    }
  }

  /** Each source writes one event whose device's partition is stalled, and whose card's is not. */
  private void checkStalledPartition() throws Exception {
    applyToPayments("sources: [east, west]");
    int stalledPartition = locateKey("device", "d-1");
    String cardId = "c-2";
    while (locateKey("card", cardId) == stalledPartition) {
      cardId += "0";
    }
    String healthyCardId = cardId;
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      fixture.callRoute(
          nodeId,
          "POST",
          "/v1/faults",
          "{\"stage\":\"log\",\"partition\":"
              + stalledPartition
              + ",\"delay_ms\":60000,\"duration_ms\":60000}");
    }
    String heldBarrier = fetchBarrier();
    long eventTime = System.currentTimeMillis() - 10_000;
    String event = createPayment("s-1", eventTime, cardId).put("device_id", "d-1").toString();
    JsonNode unknownResult =
        fixture
            .callRoute(1, "POST", "/v1/streams/payments/events?source=east&timeout_ms=2000", event)
            .json()
            .at("/results/0");
    assertThat(unknownResult.path("pending_partitions")).hasToString("[" + stalledPartition + "]");
    assertThat(unknownResult.path("key_count")).hasToString("2");
    String heldPartitions = ",\"partitions\":[{\"partition\":%d,\"barrier\":" + heldBarrier + "}]";
    assertThat(
            reportWatermark(
                    "east", eventTime + heldPartitions.formatted(ClusterFixture.PARTITION_COUNT))
                .status())
        .isEqualTo(400);
    try (FreshpipeClient client =
            FreshpipeClient.builder()
                .bootstrap(fixture.getCluster().getNode(1).httpUrl())
                .maxBlock(Duration.ZERO)
                .connect();
        DeclaredSource west = client.openSource("payments", "west", Duration.ZERO)) {
      var result =
          west.write(
              Map.of(
                  "event_id",
                  "s-2",
                  "event_time",
                  eventTime,
                  "card_id",
                  cardId,
                  "device_id",
                  "d-1"));
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                west.advanceTo(System.currentTimeMillis());
                reportWatermark(
                    "east",
                    System.currentTimeMillis() + heldPartitions.formatted(stalledPartition));
                assertThat(
                        fixture
                            .readCard(3, healthyCardId, "")
                            .json()
                            .at("/results/0/features/count_1d")
                            .asInt(0))
                    .isEqualTo(2);
                assertThat(
                        fixture
                            .callRoute(2, "GET", "/v1/sources", "")
                            .json()
                            .findValues("lagging_partitions"))
                    .hasToString("[[%d], [%d]]", stalledPartition, stalledPartition);
              });
      assertThat(result).isNotDone();
    }
  }

  private int locateKey(String entity, String key) throws Exception {
    return fixture
        .callRoute(1, "GET", "/v1/locate?entity=" + entity + "&key=" + key, "")
        .json()
        .path("partition")
        .asInt();
  }

  /** Returns the answer of a node that cannot confirm the report. */
  private JsonNode checkPausedIssuer(long eventTime) throws Exception {
    String barrier = await().atMost(TIMEOUT).until(this::fetchBarrier, this::isIssuedByNode2);
    fixture.getCluster().pauseNode(2);
    JsonNode answer =
        await()
            .atMost(TIMEOUT)
            .until(() -> postReport("east", barrier, eventTime), result -> result.status() == 200)
            .json();
    fixture.getCluster().resumeNode(2);
    assertThat(answer.path("warning").asString()).contains("continue with the new barrier");
    assertThat(answer.path("event_time").isNull()).as("%s", answer).isTrue();
    return answer;
  }

  private static int parseIssuerId(JsonNode answer) {
    return Barrier.fromToken(answer.path("barrier").asString()).nodeId();
  }

  private boolean isIssuedByNode2(String barrier) {
    return !barrier.isEmpty() && Barrier.fromToken(barrier.replace("\"", "")).nodeId() == 2;
  }

  /** Continues with each answer's barrier, as a producer must after a warning. */
  private JsonNode reportUntilConfirmed(JsonNode previousAnswer, long eventTime) throws Exception {
    Instant deadline = Instant.now().plus(TIMEOUT);
    JsonNode answer = previousAnswer;
    do {
      assertThat(Instant.now()).as("%s", answer).isBefore(deadline);
      ClusterFixture.Answer result =
          postReport("east", answer.path("barrier").toString(), eventTime);
      assertThat(result.status()).as("%s", result).isEqualTo(200);
      int issuerId = parseIssuerId(answer);
      answer = result.json();
      if (answer.has("warning")) {
        assertThat(parseIssuerId(answer)).as("a hedge's answer %s", answer).isNotEqualTo(issuerId);
      }
    } while (answer.has("warning"));
    return answer;
  }

  private void checkBadBarriers() throws Exception {
    String body = "{\"event_time\":" + System.currentTimeMillis() + ",\"barrier\":%s}";
    for (String barrier :
        List.of("null", "\"\"", "\"no barrier\"", fetchBarrier().replaceFirst("\"", "\"A"))) {
      ClusterFixture.Answer answer = postReport("east", body.formatted(barrier));
      assertThat(answer.status()).isEqualTo(400);
      assertThat(answer.json().path("error").asString())
          .contains("GET /v1/streams/payments/sources/east/barrier");
    }
    String foreignBarrier =
        new Barrier(2, 1, System.nanoTime(), System.currentTimeMillis()).toToken();
    assertThat(
            postReport("east", body.formatted('"' + foreignBarrier + '"')).json().propertyNames())
        .contains("barrier", "warning");
    assertThat(
            fixture.callRoute(2, "GET", "/v1/sources", "").json().at("/sources/0/age_ms").asLong())
        .isGreaterThan(30_000);
    assertThat(
            fixture.callRoute(1, "GET", "/v1/streams/payments/sources/north/barrier", "").status())
        .isEqualTo(404);
  }

  private void checkBadReports() throws Exception {
    ClusterFixture.Answer undeclared = reportWatermark("north", 1);
    assertThat(undeclared.status()).isEqualTo(404);
    assertThat(undeclared.json().path("error").asString()).contains("north", "[east, west]");
    assertThat(
            fixture.callRoute(1, "POST", "/v1/streams/payments/events?source=north", "[]").status())
        .isEqualTo(404);
    for (Object time :
        List.of("\"yesterday\"", "1.5", "null", "[]", System.currentTimeMillis() + 3_600_000)) {
      assertThat(reportWatermark("east", time).status()).as("%s", time).isEqualTo(400);
    }
  }

  private void checkLateEvents(long watermark) throws Exception {
    String body =
        "{bad\n"
            + createPayment("late", watermark, "c-1")
            + "\n"
            + createPayment("on-time", watermark + 1, "c-1");
    JsonNode results =
        fixture
            .callRoute(1, "POST", "/v1/streams/payments/events?source=east", body)
            .json()
            .path("results");
    assertThat(results.findValuesAsString("status"))
        .containsExactly("REJECTED", "ACCEPTED", "ACCEPTED");
    assertThat(results.valueStream().map(result -> result.has("late")))
        .containsExactly(false, true, false);
    assertThat(fixture.getText(1, "/metrics"))
        .contains("freshpipe_http_late_events_total{source=\"east\",stream=\"payments\"} 1.0");
  }

  private void checkJavaSource() throws Exception {
    try (FreshpipeClient client =
            FreshpipeClient.builder()
                .bootstrap(fixture.getCluster().getNode(1).httpUrl())
                .connect();
        DeclaredSource west = client.openSource("payments", "west", Duration.ZERO)) {
      assertThatThrownBy(() -> client.openSource("payments", "north", Duration.ZERO))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("north");
      assertThat(west.write(createEvent("w-1", System.currentTimeMillis())).join().late())
          .isFalse();
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                west.advanceTo(System.currentTimeMillis());
                JsonNode result =
                    fixture.readCard(3, "c-1", ",\"on_stale\":\"mark\"").json().at("/results/0");
                assertThat(result.path("warning").asString()).contains("payments/east is behind");
                assertThat(result.path("staleness_bound_ms").asLong()).isGreaterThan(30_000);
              });
      long lateTime = System.currentTimeMillis() - 3_600_000;
      assertThat(west.write(createEvent("w-2", lateTime)).join().late()).isTrue();

      applyToPayments("retired_sources: [east]");
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                west.advanceTo(System.currentTimeMillis());
                return fixture.readCard(3, "c-1", "").status() == 200;
              });
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(fixture.readCard(2, "c-1", "").json().path("error").asString(""))
                      .contains("payments/west"));
      try (DeclaredSource reopened = client.openSource("payments", "west", Duration.ZERO)) {
        assertThat(reopened.write(createEvent("w-2", lateTime)).join().late()).isTrue();
      }
    }
  }

  private static Map<String, Object> createEvent(String eventId, long eventTime) {
    return Map.of("event_id", eventId, "event_time", eventTime, "card_id", "c-1");
  }

  private String applyToPayments(String setting) throws IOException {
    return fixture
        .runSuccessfully(
            "apply", fixture.writeFile("sources.yaml", "streams: {payments: {" + setting + "}}"))
        .output();
  }

  private ClusterFixture.Answer reportWatermark(String source, Object eventTime) throws Exception {
    return postReport(source, fetchBarrier(), eventTime);
  }

  /** Returns a JSON string from node 2, although node 1 takes the reports. */
  private String fetchBarrier() throws Exception {
    return fixture
        .callRoute(2, "GET", "/v1/streams/payments/sources/east/barrier", "")
        .json()
        .path("barrier")
        .toString();
  }

  private ClusterFixture.Answer postReport(String source, String barrier, Object eventTime)
      throws Exception {
    return postReport(source, "{\"barrier\":" + barrier + ",\"event_time\":" + eventTime + "}");
  }

  private ClusterFixture.Answer postReport(String source, String body) throws Exception {
    return fixture.callRoute(
        1, "POST", "/v1/streams/payments/sources/" + source + "/watermark", body);
  }
}
