package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Decisions that the client sheds, since their calls have waited for most of their timeouts. */
class ShedDecisionTest {
  private static final long LATE_NANOS = 900 * MILLISECOND;
  private static final List<KeyRead> READS = List.of(KeyRead.ofEvent("card"));

  @AutoClose private final DirectedCluster nodes = new DirectedCluster(3, 3);
  private final List<DecisionContext> decisions = new ArrayList<>();
  private SimulatedClient client;

  @BeforeEach
  void applyPipeline() {
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    client = nodes.connectClient();
  }

  @Test
  void laterDecisionFollowsTheShedEventsOfItsKey() {
    for (int amount = 1; amount <= 3; amount++) {
      sendDecision(createPayment(amount), false, LATE_NANOS, READS);
    }
    assertThat(decisions)
        .hasSize(3)
        .allMatch(decision -> decision.getStatus() == ReadStatus.REFUSED)
        .allMatch(decision -> decision.write().status() == WriteStatus.UNKNOWN);

    sendDecision(createPayment(4), false, 0, READS);
    nodes.waitUntil(() -> decisions.size() == 4);

    var result = decisions.getLast().results().getFirst();
    assertThat(result.beforeWrite()).isTrue();
    assertThat(result.features().getValue("last_amounts")).isEqualTo(List.of(3L, 2L, 1L));
  }

  @Test
  void retryOfAShedDecisionCountsOnceAndGetsItsPosition() {
    EncodedEvent payment = createPayment(1);
    sendDecision(payment, false, LATE_NANOS, READS);
    sendDecision(payment, true, LATE_NANOS, READS);
    sendDecision(payment, true, 0, READS);
    nodes.waitUntil(() -> decisions.size() == 3);

    var result = decisions.getLast().results().getFirst();
    assertThat(result.beforeWrite()).isTrue();
    assertThat(result.features().getValue("payment_count")).isEqualTo(0L);
    assertThat(readPaymentCount()).isEqualTo(1L);
  }

  @Test
  void shedEventOutlastsAnOutageThatExceedsItsDecisionsTimeout() {
    nodes.cutLinks(List.of(client.getId()), List.of(1, 2, 3));
    sendDecision(createPayment(1), false, LATE_NANOS, READS);
    nodes.timeline.runFor(5 * SECOND);
    nodes.restoreLinks();
    nodes.timeline.runFor(5 * SECOND);

    assertThat(readPaymentCount()).isEqualTo(1L);
  }

  @Test
  void shedDecisionWithAnInvalidReadStoresNothing() {
    sendDecision(
        createPayment(1),
        false,
        LATE_NANOS,
        List.of(KeyRead.ofEvent("card").withFeatures("absent")));
    nodes.waitUntil(() -> decisions.size() == 1);
    nodes.timeline.runFor(SECOND);

    assertThat(readPaymentCount()).isEqualTo(0L);
  }

  private EncodedEvent createPayment(long amount) {
    return client.encodePayment(
        Map.of(
            "event_id",
            "e-" + amount,
            "event_time",
            nodes.timeline.getWallMillis(),
            "amount",
            amount,
            "card",
            "c-1",
            "merchant",
            "m-1"));
  }

  private void sendDecision(
      EncodedEvent event, boolean isRetry, long elapsedNanos, List<KeyRead> reads) {
    client.runOnLoop(
        () ->
            client
                .getCore()
                .decide(event, isRetry, reads, ReadOptions.DEFAULT, elapsedNanos, decisions::add));
  }

  private Object readPaymentCount() {
    return nodes.readKey(client, new KeyRead("card", "c-1")).features().getValue("payment_count");
  }
}
