package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

final class ViewParametersIntegrationTest extends SharedClusterTest {
  @BeforeAll
  static void replayGroupedView() throws Exception {
    long time = System.currentTimeMillis();
    fixture.writePayments(
        ClusterFixture.createPayment("a", time, "1").put("device_id", "23").put("amount", 100),
        ClusterFixture.createPayment("b", time, "12").put("device_id", "3").put("amount", 500),
        ClusterFixture.createPayment("c", time, "1").put("amount", 900));
    String view =
        """
        views:
          pairs:
            version: 1
            entity: card
            group_by: [device_id, amount > 0]
            request: {amount: long}
            features:
              spend: {stream: payments, function: sum, value: amount, window: 1d}
            derived:
              ratio: request.amount / nullif(spend, 0)
        """;
    fixture.runSuccessfully("apply", fixture.writeFile("pairs.yaml", view), "--wait");
  }

  @Test
  void httpReadsGroupsAndSkipsNullKeys() throws Exception {
    JsonNode answer =
        postReads(
                """
        {"view": "pairs", "key": [1, "23", true]},
        {"view": "pairs", "key": ["12", 3, true], "features": ["ratio"]},
        {"view": "pairs", "key": ["1", null, true]},
        {"view": "cards", "key": null}
        """)
            .json();

    assertThat(answer.path("status").asString()).isEqualTo("FRESH");
    assertThat(answer.has("staleness_bound_ms")).isTrue();
    assertThat(answer.findValues("features"))
        .map(JsonNode::toString)
        .containsExactly("{\"spend\":100,\"ratio\":2.5}", "{\"ratio\":0.5}");
    assertThat(answer.at("/results/2"))
        .hasToString("{\"view\":\"pairs\",\"key\":[\"1\",null,true],\"status\":\"SKIPPED\"}");
    assertThat(answer.at("/results/3"))
        .hasToString("{\"view\":\"cards\",\"key\":null,\"status\":\"SKIPPED\"}");
  }

  @Test
  void invalidReadsAreClientErrors() throws Exception {
    for (String read :
        """
        {"view": "pairs", "key": "1"}
        {"view": "pairs", "key": []}
        {"view": "pairs", "key": ["1", ["23"], true]}
        {"view": "cards", "key": ["1", "23"]}
        {"view": "cards", "key": "1", "features": ["ratio"]}
        {"view": "cards"}
        """
            .lines()
            .toList()) {
      assertThat(postReads(read).status()).as(read).isEqualTo(400);
    }
    assertThat(postReads("{\"view\": \"other\", \"key\": null}").status()).isEqualTo(404);
  }

  @Test
  void requestFieldIsNotRounded() throws Exception {
    String body =
        "{\"request\": {\"amount\": %s}, \"reads\": [{\"view\": \"pairs\", \"key\": [1, 23, true]}]}";

    assertThat(fixture.callRoute(2, "POST", "/v1/context", body.formatted("1.0")).status())
        .isEqualTo(200);
    assertThat(
            fixture
                .callRoute(2, "POST", "/v1/context", body.formatted("1.00000000000000000001"))
                .status())
        .isEqualTo(400);
  }

  @Test
  void getTakesPartsRequestFieldsAndFeatures() throws Exception {
    assertThat(
            fixture
                .runSuccessfully(
                    "get",
                    "pairs",
                    "1",
                    "23",
                    "true",
                    "--request",
                    "{\"amount\": 50}",
                    "--features",
                    "ratio")
                .output())
        .contains("FRESH", "ratio", "0.5")
        .doesNotContain("spend");
  }

  private static ClusterFixture.Answer postReads(String reads) throws Exception {
    return fixture.callRoute(
        2,
        "POST",
        "/v1/context",
        "{\"timeout_ms\": 20000, \"request\": {\"amount\": 250}, \"reads\": [" + reads + "]}");
  }
}
