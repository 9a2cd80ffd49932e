package io.freshpipe.cli.api;

import static io.freshpipe.cli.api.ClusterFixture.createPayment;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.cli.api.ClusterFixture.Answer;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

@Timeout(120)
final class DecisionIntegrationTest extends SharedClusterTest {
  private final long now = System.currentTimeMillis();

  @Test
  void concurrentJavaDecisionsSeeConsecutiveCounts() throws Exception {
    try (FreshpipeClient client =
        FreshpipeClient.builder().bootstrap(fixture.getCluster().getNode(1).httpUrl()).connect()) {
      List<CompletableFuture<DecisionContext>> decisions = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        decisions.add(
            client.decide(
                client.encode(
                    "payments", Map.of("event_id", i, "event_time", now, "card_id", "burst")),
                List.of(KeyRead.ofEvent("cards")),
                ReadOptions.DEFAULT.withTimeout(Duration.ofSeconds(20))));
      }

      assertThat(decisions)
          .map(decision -> decision.join().results().getFirst().features().getValue("count_1d"))
          .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 20).boxed().toList());
    }
  }

  @Test
  void retryAtAnotherNodeGetsTheFirstContextAndADuplicateDoesNot() throws Exception {
    Object payment = createPayment("r-1", now, "retried");

    JsonNode first = decide(1, payment, "", "cards").json();
    JsonNode retry = decide(2, payment, ",\"retry\":true", "cards").json();
    JsonNode duplicate = decide(3, payment, "", "cards").json();

    for (JsonNode answer : List.of(first, retry)) {
      assertThat(answer.at("/results/0/before_write").asBoolean()).as("%s", answer).isTrue();
      assertThat(answer.at("/results/0/key").asString()).isEqualTo("retried");
      assertThat(answer.at("/results/0/features/count_1d").asInt()).isZero();
      assertThat(answer.at("/results/0/evaluated_at")).isEqualTo(first.at("/write/source_time"));
    }
    assertThat(retry.at("/write/status").asString()).isEqualTo("DUPLICATE");
    assertThat(duplicate.at("/results/0/before_write").asBoolean()).isFalse();
    assertThat(duplicate.at("/results/0/features/count_1d").asInt()).isOne();
    assertThat(fixture.getText(3, "/metrics"))
        .containsPattern("freshpipe_http_decision_reads_total\\{before_write=\"false\"} [1-9]");
    assertThat(
            fixture.getText(1, "/metrics")
                + fixture.getText(2, "/metrics")
                + fixture.getText(3, "/metrics"))
        .containsPattern("freshpipe_decision_wait_seconds_count\\{step=\"total\"} [1-9]")
        .containsPattern("freshpipe_refused_positions_total\\{.*position_unavailable\"} [1-9]");
  }

  @Test
  void eventKeepsEveryDigitOfItsNumbers() throws Exception {
    String payment =
        "{\"event_id\":1,\"event_time\":%d,\"card_id\":\"digits\",\"amount\":1.00000000000000000001}"
            .formatted(now);

    assertThat(decide(1, payment, "", "cards").json().at("/write/status").asString())
        .isEqualTo("REJECTED");
  }

  @Test
  void invalidRequestWritesNothing() throws Exception {
    Object payment = createPayment("i-1", now, "invalid");

    assertThat(decide(1, payment, "", "missing").status()).isEqualTo(404);
    assertThat(decide(1, payment, ",\"retry\":1", "cards").status()).isEqualTo(400);
    assertThat(decide(1, "[" + payment + "]", "", "cards").status()).isEqualTo(400);
    JsonNode rejected = decide(1, createPayment("i-2", 1, "invalid"), "", "cards").json();

    assertThat(rejected.at("/write/status").asString()).isEqualTo("REJECTED");
    assertThat(rejected.at("/results/0/before_write").asBoolean()).isFalse();
    assertThat(rejected.at("/results/0/features/count_1d").asInt(-1)).isZero();
  }

  @Test
  void requestFieldsFollowTheInputRulesAndPastAnswersMarkUnknownOnes() throws Exception {
    applyPipeline(
        """
        streams:
          orders: {retention: 35d, fields: {card_id: string, amountMinor: long, fee: double, agent: string}, keys: {card: card_id}}
        views:
          order_fields:
            version: 1
            entity: card
            request: {amount_minor: long, event_id: string, fee: long, agent: string, score: double}
            features: {order_count: {stream: orders, function: count, window: 1h}}
            derived: {amount: request.amount_minor, id: request.event_id, whole_fee: request.fee,
              agent_length: length(request.agent), risk: request.score * 2}
        """);
    ObjectNode event =
        createPayment("o-1", now, "fields")
            .put("amount_minor", 1250)
            .put("fee", 30)
            .put("agent", "x".repeat(9000))
            .put("Score", "0.75");

    JsonNode result = decideOnEvent("orders", event, "order_fields");

    assertThat(result.path("features"))
        .hasToString(
            "{\"order_count\":0,\"amount\":1250,\"id\":\"o-1\",\"whole_fee\":30,\"agent_length\":null,\"risk\":1.5}");
    assertThat(result.at("/feature_errors/agent_length").asString()).contains("8192 bytes");
    JsonNode row = buildTrainingRows("orders", "order_fields").getFirst();
    for (String name : List.of("amount", "id", "whole_fee")) {
      assertThat(row.path("order_fields__" + name)).isEqualTo(result.path("features").path(name));
    }
    assertThat(row.path("incomplete_features"))
        .map(JsonNode::asString)
        .containsExactly("order_fields__agent_length", "order_fields__risk");
    ObjectNode query = ((ObjectNode) result).retain("view", "key", "offset", "evaluated_at");
    query.putObject("request").put("amount_minor", 1250).put("fee", 30).putNull("Agent");
    assertThat(
            fixture
                .callRoute(1, "POST", "/v1/explain", query.toString())
                .json()
                .path("incomplete_features"))
        .map(JsonNode::asString)
        .containsExactly("id", "risk");
  }

  @Test
  void invalidUnstoredPropertyFailsOnlyItsFeatures() throws Exception {
    applyPipeline(
        """
        streams:
          visits: {retention: 35d, fields: {card_id: string}, keys: {card: card_id}}
        views:
          visit_fields:
            version: 1
            entity: card
            request: {score: double, device: string, agent: string, is_new: boolean, age: long}
            features: {visit_count: {stream: visits, function: count, window: 1h}}
            derived: {risk: request.score, os: request.device, browser: request.agent,
              is_first: request.is_new, years: request.age}
        """);
    ObjectNode event =
        createPayment("v-1", now, "unstored")
            .put("score", "")
            .put("agent", "x".repeat(9000))
            .put("isNew", 3)
            .put("age", "41");
    event.putObject("device").put("os", "ios");

    JsonNode result = decideOnEvent("visits", event, "visit_fields");

    assertThat(result.path("feature_errors").propertyNames())
        .containsExactlyInAnyOrder("risk", "os", "browser", "is_first");
    assertThat(result.at("/feature_errors/browser").asString()).contains("8192 bytes");
    assertThat(result.at("/features/years").asInt()).isEqualTo(41);
    JsonNode next = decideOnEvent("visits", createPayment("v-2", now, "unstored"), "visit_fields");
    assertThat(next.at("/features/visit_count").asInt()).isEqualTo(1);
  }

  @Test
  void compareConvertsARequestFieldForEachVersion() throws Exception {
    String pipeline =
        """
        streams:
          bills: {retention: 35d, fields: {card_id: string, total: long, code: string}, keys: {card: card_id}}
        views:
          bill_fields:
            version: %d
            entity: card
            request: {total: %s, code: %s}
            features: {bill_count: {stream: bills, function: count, window: 1h}}
            derived: {is_large: request.total > 100, is_seven: CAST(request.code AS BIGINT) = 7,
              code_length: length(CAST(request.code AS VARCHAR))}
        """;
    applyPipeline(pipeline.formatted(1, "long", "string"));
    applyPipeline(pipeline.formatted(2, "double", "long"));
    decideOnEvent(
        "bills",
        createPayment("b-1", now, "types").put("total", 120).put("code", "007"),
        "bill_fields");

    JsonNode result =
        fixture.runSuccessfully("compare", "bill_fields", "1", "2", "--json").parseJson();

    assertThat(result.path("keys").asInt()).isEqualTo(1);
    assertThat(result.path("features").findValuesAsString("different_keys"))
        .containsExactly("0", "0", "0", "1");
  }

  @Test
  void rejectedEventIsReadByItsOwnTimeAndId() throws Exception {
    applyPipeline(
        """
        views:
          card_day:
            version: 1
            entity: card
            group_by: ["date_trunc('day', event_time, 'UTC')"]
            request: {event_time: long, event_id: string}
            features: {payment_count: {stream: payments, function: count, window: 30d}}
            derived: {paid_at: request.event_time, id: request.event_id}
        """);
    long eventTime = now - Duration.ofDays(3).toMillis();
    fixture.writePayments(createPayment("d-1", eventTime, "days"));

    JsonNode result =
        decideOnEvent(
            "payments", createPayment("d-2", eventTime, "days").put("amount", 12.5), "card_day");

    assertThat(result.path("features"))
        .hasToString("{\"payment_count\":1,\"paid_at\":%d,\"id\":\"d-2\"}", eventTime);
  }

  @Test
  void groupComesFromAnyStreamOfAVersionAndItsErrorIsReported() throws Exception {
    String pipeline =
        """
        streams:
          sales: {retention: 35d, fields: {card_id: string, code: string}, keys: {card: card_id}}
          refunds: {retention: 35d, fields: {card_id: string, code: string}, keys: {card: card_id}}
        views:
          by_code:
            version: %d
            entity: card
            group_by: ["CAST(code AS BIGINT)"]
            features:
              sale_count: {stream: sales, function: count, window: 1h}
              %s
        """;
    applyPipeline(pipeline.formatted(1, ""));
    decideOnEvent("sales", createPayment("s-1", now, "codes").put("code", "5411"), "by_code");
    applyPipeline(
        pipeline.formatted(2, "refund_count: {stream: refunds, function: count, window: 1h}"));
    fixture.runSuccessfully("promote", "by_code", "2");

    JsonNode valid =
        decideOnEvent("refunds", createPayment("f-1", now, "codes").put("code", "5411"), "by_code");
    JsonNode failed =
        decideOnEvent(
            "refunds", createPayment("f-2", now + 1, "codes").put("code", "5411x"), "by_code");
    JsonNode absent = decideOnEvent("refunds", createPayment("f-3", now + 2, "codes"), "by_code");

    assertThat(valid.path("features")).hasToString("{\"sale_count\":1,\"refund_count\":0}");
    assertThat(List.of(failed, absent))
        .map(result -> result.path("status").asString())
        .containsOnly("SKIPPED");
    assertThat(failed.path("error").asString()).contains("group_by part CAST(code AS BIGINT)");
    assertThat(absent.has("error")).isFalse();
    List<JsonNode> rows = buildTrainingRows("refunds", "by_code");
    assertThat(rows)
        .map(row -> row.path("by_code__sale_count").toString())
        .containsExactly("1", "null", "null");
    assertThat(rows).map(row -> row.path("incomplete_features").size()).containsExactly(0, 2, 0);
  }

  @Test
  void computedGroupComesFromAStreamThatTheViewDoesNotRead() throws Exception {
    applyPipeline(
        """
        streams:
          logins: {retention: 35d, fields: {card_id: string, code: string}, keys: {card: card_id}}
          payouts: {retention: 35d, fields: {code: string, card_id: string}, keys: {card: card_id}}
          resets: {retention: 35d, fields: {card_id: string}, keys: {card: card_id}}
        views:
          login_codes:
            version: 1
            entity: card
            group_by: ["CAST(code AS BIGINT)"]
            features: {login_count: {stream: logins, function: count, window: 1h}}
        """);
    decideOnEvent("logins", createPayment("l-1", now, "other").put("code", "7"), "login_codes");

    List<JsonNode> results = new ArrayList<>();
    for (String code : List.of("007", "8", "x")) {
      ObjectNode payout = createPayment("p-" + code, now + results.size(), "other");
      results.add(decideOnEvent("payouts", payout.put("code", code), "login_codes"));
    }

    assertThat(results)
        .map(result -> result.at("/features/login_count").toString())
        .containsExactly("1", "0", "");
    assertThat(results.getLast().path("error").asString()).contains("group_by part CAST");
    assertThat(buildTrainingRows("payouts", "login_codes"))
        .map(row -> row.path("login_codes__login_count").toString())
        .containsExactly("1", "0", "null");
    JsonNode refused =
        decide(1, "resets", createPayment("r-1", now, "other"), "", "login_codes").json();
    assertThat(refused.at("/results/0/status").asString()).as("%s", refused).isEqualTo("REFUSED");
    assertThat(refused.at("/results/0/error").asString()).contains("needs a key", "resets", "code");
    assertThat(refused.at("/write/status").asString()).isEqualTo("ACCEPTED");

    applyPipeline(
        "streams: {resets: {retention: 35d, fields: {card_id: string, code: string}, keys: {card: card_id}}}");
    ObjectNode reset = createPayment("r-2", now, "other").put("code", "7");
    assertThat(decideOnEvent("resets", reset, "login_codes").at("/features/login_count").asInt())
        .isOne();
  }

  @Test
  void explainRefusesAnEmptyBodyAndTrailingText() throws Exception {
    assertThat(fixture.callRoute(1, "POST", "/v1/explain", " ").json().toString())
        .contains("must be a JSON object");
    assertThat(fixture.callRoute(1, "POST", "/v1/explain", "{} {}").json().toString())
        .containsIgnoringCase("trailing");
  }

  @Test
  void explainReproducesAnAnswerOfADroppedVersion() throws Exception {
    String pipeline =
        """
        streams:
          refunds: {retention: 35d, fields: {card_id: string, size: long}, keys: {card: card_id}}
        views:
          refund_sizes:
            version: %d
            entity: card
            features:
              refund_count: {stream: refunds, function: count, window: 1h}
              total: {stream: refunds, function: sum, value: size * %1$d, window: 1h}
            derived: {mean: total / refund_count}
        """;
    applyPipeline(pipeline.formatted(1));
    List<JsonNode> results = new ArrayList<>();
    for (int version = 2; version <= 3; version++) {
      for (int size = 1; size <= 2; size++) {
        results.add(
            decideOnEvent(
                "refunds",
                createPayment("r" + version + size, now, "refunded").put("size", size),
                "refund_sizes"));
      }
      applyPipeline(pipeline.formatted(version));
      fixture.runSuccessfully("promote", "refund_sizes", String.valueOf(version));
      fixture.runSuccessfully("drop", "refund_sizes", String.valueOf(version - 1));
    }

    for (JsonNode result : results) {
      ObjectNode query =
          ((ObjectNode) result.deepCopy())
              .retain("view", "version", "key", "offset", "evaluated_at");
      JsonNode explanation = fixture.callRoute(1, "POST", "/v1/explain", query.toString()).json();
      assertThat(explanation.path("features"))
          .as("%s", explanation)
          .isEqualTo(result.path("features"));
    }
    assertThat(results.getLast().at("/features/total").asLong()).isEqualTo(8);
  }

  @Test
  void explainReproducesANegativeZeroAndANonFiniteGroup() throws Exception {
    applyPipeline(
        """
        streams:
          quotes: {retention: 35d, fields: {card_id: string, rate: double, size: long}, keys: {card: card_id}}
        views:
          quote_sizes:
            version: 1
            entity: card
            group_by: [size / 0]
            request: {rate: double}
            features: {quote_count: {stream: quotes, function: count, window: 1h}}
            derived: {inverse: 1 / request.rate}
        """);
    for (int size = -1; size <= 1; size++) {
      for (String rate : List.of("-0.0", "-0", "-0e3")) {
        ObjectNode quote = createPayment("q" + size + rate, now, "zero").put("size", size);
        quote.putRawValue("rate", new RawValue(rate));
        JsonNode result = decideOnEvent("quotes", quote, "quote_sizes");
        assertThat(result.at("/features/inverse").asString())
            .isEqualTo(rate.equals("-0") ? "Infinity" : "-Infinity");
        ObjectNode query =
            ((ObjectNode) result.deepCopy()).retain("view", "key", "offset", "evaluated_at");
        query.putObject("request").putRawValue("rate", new RawValue(rate));

        JsonNode explanation = fixture.callRoute(1, "POST", "/v1/explain", query.toString()).json();

        assertThat(explanation.path("features"))
            .as("%s", explanation)
            .isEqualTo(result.path("features"));
      }
    }
  }

  @Test
  void trainingRowIsIncompleteIfTheDecisionReadAConvertedKey() throws Exception {
    applyPipeline(
        """
        streams:
          transfers: {retention: 35d, fields: {card_id: string}, keys: {account: card_id}}
          account_changes: {retention: 35d, fields: {card_id: long}, keys: {account: card_id}}
        views:
          accounts: {version: 1, entity: account, features: {change_count: {stream: account_changes, function: count, window: 1h}}}
        """);
    decideOnEvent("transfers", createPayment("t-1", now, "007"), "accounts");
    decideOnEvent("transfers", createPayment("t-2", now + 1, "7"), "accounts");

    assertThat(buildTrainingRows("transfers", "accounts"))
        .map(row -> row.path("incomplete_features").size())
        .containsExactly(1, 0);
  }

  private static void applyPipeline(String text) throws Exception {
    fixture.runSuccessfully("apply", fixture.writeFile("added.yaml", text), "--wait");
  }

  private static JsonNode decideOnEvent(String stream, Object event, String view) throws Exception {
    Answer answer = decide(1, stream, event, "", view);
    assertThat(answer.status()).as("%s", answer).isEqualTo(200);
    return answer.json().at("/results/0");
  }

  private static List<JsonNode> buildTrainingRows(String stream, String view) throws Exception {
    Path output = Path.of(fixture.writeFile(stream + ".jsonl", ""));
    Files.delete(output);
    fixture.runSuccessfully("training-set", stream, "--view", view, "--output", output.toString());
    return Files.readAllLines(output).stream().map(JsonMapper.shared()::readTree).toList();
  }

  @Test
  void sessionFallbackOfADuplicateHasTheEvent() throws Exception {
    Object payment = createPayment("f-1", now, "fallback");
    decide(1, payment, "", "cards");

    JsonNode duplicate =
        fixture
            .callRoute(
                2,
                "POST",
                "/v1/context",
                "{\"reads\":[{\"view\":\"cards\"}],\"write\":{\"stream\":\"payments\",\"event\":%s},\"consistency\":\"session\",\"fallback\":\"session\",\"timeout_ms\":20000}"
                    .formatted(payment))
            .json();

    assertThat(duplicate.at("/write/status").asString()).isEqualTo("DUPLICATE");
    assertThat(duplicate.at("/results/0/features/count_1d").asInt()).isOne();
  }

  private static Answer decide(int nodeId, Object event, String writeOptions, String view)
      throws Exception {
    return decide(nodeId, "payments", event, writeOptions, view);
  }

  private static Answer decide(
      int nodeId, String stream, Object event, String writeOptions, String view) throws Exception {
    return fixture.callRoute(
        nodeId,
        "POST",
        "/v1/context",
        "{\"reads\":[{\"view\":\"%s\"}],\"write\":{\"stream\":\"%s\",\"event\":%s%s},\"timeout_ms\":20000}"
            .formatted(view, stream, event, writeOptions));
  }
}
