package io.freshpipe.cli.api;

import static io.freshpipe.cli.api.ClusterFixture.createPayment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshpipe.cli.api.ClusterFixture.Answer;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

@Timeout(120)
final class HttpApiIntegrationTest extends SharedClusterTest {
  private final long now = System.currentTimeMillis();

  @Test
  void sessionTokenCarriesWriteToEveryNode() throws Exception {
    JsonNode written =
        fixture
            .callRoute(
                1,
                "POST",
                "/v1/streams/payments/events",
                "[" + createPayment("s-1", now, "session").put("device_id", "d-1") + "]")
            .json();
    assertThat(written.at("/results/0/offsets").propertyNames())
        .containsExactlyInAnyOrder("card", "device");

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      JsonNode result =
          fixture
              .readCard(
                  nodeId,
                  "session",
                  ",\"timeout_ms\":20000,\"session_token\":" + written.path("session_token"))
              .json()
              .at("/results/0");
      assertThat(result.at("/features/count_1d").asInt()).isEqualTo(1);
      assertThat(result.path("offset").asLong())
          .isGreaterThanOrEqualTo(written.at("/results/0/offsets/card").asLong());
    }
  }

  @Test
  void invalidAndFutureEventsAreRejectedAlone() throws Exception {
    List<String> statuses =
        fixture.writePayments(
            createPayment("m-1", now + Duration.ofDays(1).toMillis(), "mixed"),
            createPayment("m-2", now, "mixed").put("unknown_field", 1),
            "{not json",
            createPayment("m-3", now, "mixed").put("amount", "12x"),
            createPayment("m-4", now, null),
            createPayment("m-5", now - Duration.ofDays(36).toMillis(), "mixed"),
            createPayment("m-6", now, "mixed"));

    assertThat(statuses)
        .containsExactly(
            "REJECTED", "ACCEPTED", "REJECTED", "REJECTED", "REJECTED", "REJECTED", "ACCEPTED");
    assertThat(fixture.readFeatures("mixed").path("count_1d").asInt()).isEqualTo(2);
    assertThat(fixture.getText(1, "/metrics"))
        .contains("freshpipe_http_unknown_fields_total{stream=\"payments\"} 1.0")
        .doesNotContain("mixed");
  }

  @Test
  void lateEventCountsButDoesNotReplaceNewerValue() throws Exception {
    fixture.writePayments(createPayment("l-1", now, "late").put("status", "new"));
    fixture.writePayments(createPayment("l-2", now - 600_000, "late").put("status", "old"));

    JsonNode features = fixture.readFeatures("late");
    assertThat(features.path("count_1d").asInt()).isEqualTo(2);
    assertThat(features.path("last_status").asString()).isEqualTo("new");
  }

  @Test
  void resendAfterRestartInAnotherZoneCountsOnce() throws Exception {
    // Ten hours old, so that reading the offset as UTC would give another valid event.
    Instant time = Instant.ofEpochMilli(now).minus(Duration.ofHours(10));
    assertThat(
            fixture.writePayments(
                createPayment("A", time.toString(), "resent").put("status", "A"),
                createPayment("B", time.toEpochMilli() + 1, "resent").put("status", "B")))
        .containsOnly("ACCEPTED");
    fixture.getCluster().killAllNodes();
    fixture.getCluster().startAllNodes();

    String zonedTime =
        DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atOffset(ZoneOffset.ofHours(2)));
    assertThat(
            fixture.writePayments(
                createPayment("A", zonedTime, "resent"),
                createPayment("C", zonedTime, "resent").put("status", "C")))
        .containsExactly("DUPLICATE", "ACCEPTED");
    JsonNode features = fixture.readFeatures("resent");
    assertThat(features.path("count_1d").asInt()).isEqualTo(3);
    assertThat(features.path("last_status").asString()).isEqualTo("B");
  }

  @Test
  void unknownKeyNullAndZeroAreDistinct() throws Exception {
    fixture.writePayments(
        createPayment("n-1", now, "null-amount").putNull("amount"),
        createPayment("n-2", now, "zero-amount").put("amount", 0));

    assertThat(fixture.readFeatures("no-events").toString())
        .contains("\"count_1d\":0,\"max_amount\":null");
    assertThat(fixture.readFeatures("null-amount").toString())
        .contains("\"count_1d\":1,\"max_amount\":null");
    assertThat(fixture.readFeatures("zero-amount").toString())
        .contains("\"count_1d\":1,\"max_amount\":0");
  }

  @Test
  void integerKeyIsReadByItsDecimalText() throws Exception {
    fixture.writePayments(createPayment("i-1", now, "9007199254740993"));

    String body =
        "{\"reads\":[{\"view\":\"cards\",\"key\":9007199254740993}],\"timeout_ms\":20000}";
    JsonNode result = fixture.callRoute(2, "POST", "/v1/context", body).json().at("/results/0");
    assertThat(result.path("key").stringValue()).isEqualTo("9007199254740993");
    assertThat(result.at("/features/count_1d").longValue()).isEqualTo(1);
  }

  @Test
  void extremeNumbersStayExactAndValidJson() throws Exception {
    fixture.writePayments(
        createPayment("x-1", now, "extreme").put("rate", 1e308).put("amount", Long.MAX_VALUE),
        createPayment("x-2", now, "extreme").put("rate", 1e308));

    JsonNode features = fixture.readFeatures("extreme");
    assertThat(features.path("max_amount").longValue()).isEqualTo(Long.MAX_VALUE);
    assertThat(features.path("rate_sum").stringValue()).isEqualTo("Infinity");
  }

  @Test
  void stalledPartitionMakesOnlyItsOwnKeysStale() throws Exception {
    int partition = locateCard("stalled");
    String otherCard = "idle";
    while (locateCard(otherCard) == partition) {
      otherCard += "x";
    }
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(
              fixture
                  .callRoute(
                      nodeId,
                      "POST",
                      "/v1/faults",
                      "{\"stage\":\"index\",\"partition\":"
                          + partition
                          + ",\"delay_ms\":6000,\"duration_ms\":6000}")
                  .status())
          .isEqualTo(200);
    }
    assertThat(fixture.writePayments(createPayment("t-1", now, "stalled")))
        .containsExactly("ACCEPTED");
    long acknowledgedNanos = System.nanoTime();

    // The limit of 200 ms lets the test finish its reads well before the fault ends.
    Thread.sleep(300);
    String options = ",\"consistency\":\"session\",\"max_staleness_ms\":200,\"timeout_ms\":500";
    long missingMillis = Duration.ofNanos(System.nanoTime() - acknowledgedNanos).toMillis();
    JsonNode marked =
        fixture.readCard(1, "stalled", options + ",\"on_stale\":\"mark\"").json().at("/results/0");
    Answer refused = fixture.readCard(2, "stalled", options);
    JsonNode replicas =
        fixture
            .callRoute(3, "GET", "/v1/watermarks?partition=" + partition, "")
            .json()
            .path("replicas");

    assertThat(marked.path("status").asString()).isEqualTo("STALE");
    assertThat(marked.at("/features/count_1d").asInt()).isZero();
    assertThat(marked.path("staleness_bound_ms").asLong()).isGreaterThanOrEqualTo(missingMillis);
    assertThat(refused.status()).isEqualTo(503);
    assertThat(refused.json().at("/results/0").has("features")).isFalse();
    assertThat(refused.json().at("/results/0/error").asString())
        .contains("partition " + partition, "index");
    assertThat(replicas)
        .hasSize(3)
        .allSatisfy(
            replica ->
                assertThat(replica.at("/index/offset").asLong())
                    .isLessThan(replica.at("/log/offset").asLong()));
    assertThat(fixture.readFeatures(otherCard).path("count_1d").asInt()).isZero();
    assertThat(fixture.readFeatures("stalled").path("count_1d").asInt()).isEqualTo(1);
  }

  @Test
  void statusListsNodesPartitionsAndViews() {
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () -> {
              JsonNode status = fixture.callRoute(2, "GET", "/v1/status", "").json();
              assertThat(status.path("nodes").findValuesAsString("state"))
                  .containsExactly("UP", "UP", "UP");
              assertThat(status.path("partitions"))
                  .hasSize(ClusterFixture.PARTITION_COUNT)
                  .allSatisfy(
                      partition ->
                          assertThat(partition.path("replicas"))
                              .hasSize(3)
                              .contains(partition.path("leader")));
              assertThat(status.at("/views/0/state").asString()).isEqualTo("READY");
              assertThat(fixture.callRoute(2, "GET", "/v1/views", "").json().path("views"))
                  .hasSize(1);
            });
  }

  @Test
  void unknownNamesAreClientErrors() throws Exception {
    assertThat(fixture.callRoute(1, "POST", "/v1/streams/paymnets/events", "[]").status())
        .isEqualTo(404);
    assertThat(
            fixture
                .callRoute(
                    1, "POST", "/v1/context", "{\"reads\":[{\"view\":\"crads\",\"key\":\"c\"}]}")
                .status())
        .isEqualTo(404);
    assertThat(fixture.callRoute(1, "GET", "/v1/locate?entity=crad&key=c", "").status())
        .isEqualTo(404);
    assertThat(fixture.callRoute(1, "GET", "/v1/watermarks?partition=6", "").status())
        .isEqualTo(400);
    assertThat(fixture.callRoute(1, "POST", "/v1/pipeline", "veiws: {}").status()).isEqualTo(400);
    assertThat(
            fixture
                .callRoute(1, "POST", "/v1/streams/payments/events", "[]")
                .json()
                .path("results"))
        .isEmpty();
  }

  @Test
  void locateConvertsALongKeyAsAWriteDoes() throws Exception {
    fixture.runSuccessfully(
        "apply",
        fixture.writeFile(
            "logins.yaml",
            "streams: {logins: {retention: 1d, fields: {id: long}, keys: {account: id}}}"));
    List<Integer> partitions = new ArrayList<>();
    for (String key : List.of("7", "07", "007", "0007", "7.0")) {
      partitions.add(
          fixture
              .callRoute(1, "GET", "/v1/locate?entity=account&key=" + key, "")
              .json()
              .required("partition")
              .asInt());
    }

    assertThat(partitions).containsOnly(partitions.getFirst());
  }

  private static int locateCard(String cardId) throws Exception {
    return fixture
        .callRoute(1, "GET", "/v1/locate?entity=card&key=" + cardId, "")
        .json()
        .path("partition")
        .asInt();
  }
}
