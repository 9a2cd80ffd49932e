package io.freshpipe.cli.api;

import static io.freshpipe.cli.api.ClusterFixture.createPayment;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.cli.api.ClusterFixture.Answer;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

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

  private static Answer decide(int nodeId, Object event, String writeOptions, String view)
      throws Exception {
    return fixture.callRoute(
        nodeId,
        "POST",
        "/v1/context",
        "{\"reads\":[{\"view\":\"%s\"}],\"write\":{\"stream\":\"payments\",\"event\":%s%s},\"timeout_ms\":20000}"
            .formatted(view, event, writeOptions));
  }
}
