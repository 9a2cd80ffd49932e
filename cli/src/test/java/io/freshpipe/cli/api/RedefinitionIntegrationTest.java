package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class RedefinitionIntegrationTest extends SharedClusterTest {
  @Test
  void mistypedFieldIsReportedAndItsStreamCanBeDefinedAgain() throws Exception {
    applyPipeline("string", 1);
    writeFee("9,000.00");
    assertThat(
            fixture
                .runSuccessfully("get", "fee_totals", "c-1", "--json")
                .parseJson()
                .at("/results/0/incomplete_features"))
        .hasToString("[\"total\"]");
    await()
        .untilAsserted(
            () ->
                assertThat(fixture.runSuccessfully("replay", "status").output())
                    .contains("events that could not be evaluated: 1\n"));

    fixture.runSuccessfully("drop", "fee_totals", "--all");
    fixture.runSuccessfully("drop", "--stream", "fees");
    applyPipeline("double", 2);
    writeFee("5.5");

    assertThat(fixture.runSuccessfully("get", "fee_totals", "c-1").output())
        .containsPattern("total +5.5\n");
  }

  private static void applyPipeline(String amountType, int version) throws Exception {
    String yaml =
        """
      streams:
        fees: {retention: 1d, fields: {card_id: string, amount: %s}, keys: {card: card_id}}
      views:
        fee_totals:
          version: %d
          entity: card
          features:
            total: {stream: fees, function: sum, value: CAST(amount AS DOUBLE), window: 1h}
      """
            .formatted(amountType, version);
    fixture.runSuccessfully("apply", fixture.writeFile("fees.yaml", yaml), "--wait");
  }

  private static void writeFee(String amount) throws Exception {
    String event =
        ClusterFixture.createPayment(amount, System.currentTimeMillis(), "c-1")
            .put("amount", amount)
            .toString();
    assertThat(
            fixture
                .callRoute(1, "POST", "/v1/streams/fees/events", event)
                .json()
                .at("/results/0/status")
                .asString())
        .isEqualTo("ACCEPTED");
  }
}
