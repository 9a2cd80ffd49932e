package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.node.Fault;
import io.freshpipe.protocol.message.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Two payments of one merchant, of which the first has a card on a stalled partition. See
 * journal/bug-position-below-concurrent-result.md.
 */
class DecisionOrderTest {
  private static final String PIPELINE =
      """
      streams:
        payments:
          retention: 2h
          fields: {card: string, merchant: string}
          keys: {card: card, merchant: merchant}
      views:
        merchant:
          version: 1
          entity: merchant
          features:
            count: {stream: payments, function: count, window: 1h}
      """;

  @AutoClose private final DirectedCluster nodes = new DirectedCluster(3, 2);
  private final List<DecisionContext> deliveredDecisions = new ArrayList<>();
  private SimulatedClient client;

  @Test
  void bothPositionsAreExactAndTheHealthyPaymentDoesNotWait() {
    decideOnBothPayments();

    assertThat(deliveredDecisions).allMatch(decision -> decision.getStatus() == ReadStatus.FRESH);
    assertThat(listResults()).allMatch(ReadResult::beforeWrite);
    assertThat(listResults())
        .map(result -> result.features().getValue("count"))
        .containsExactlyInAnyOrder(0L, 1L);
    assertThat(deliveredDecisions.getFirst().write().isAcknowledged()).isTrue();
    assertThat(deliveredDecisions.getFirst().waitedMillis()).isLessThan(100);
  }

  @Test
  @ExpectedToFail(
      value = "That order would delay the healthy payment, or cost the other its position",
      withExceptions = AssertionError.class)
  void positionsArriveInTheOrderOfTheirOffsets() {
    decideOnBothPayments();

    assertThat(listResults()).map(ReadResult::offset).isSorted();
  }

  private void decideOnBothPayments() {
    nodes.applyPipeline(1, PIPELINE);
    nodes.waitUntilReady("merchant", 1);
    client = nodes.connectClient();
    int healthyPartition =
        client.encodePayment(createPayment(0)).getRecords().getLast().partition();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      nodes
          .cluster
          .findProcess(nodeId)
          .getNode()
          .injectFault(new Fault.SlowStage(Stage.LOG, 1 - healthyPartition, 20_000, 20_000));
    }
    CompletableFuture<DecisionContext> stalled = startDecision(1 - healthyPartition);
    nodes.timeline.runFor(50 * MILLISECOND);
    CompletableFuture<DecisionContext> healthy = startDecision(healthyPartition);
    nodes.waitUntil(() -> stalled.isDone() && healthy.isDone());
  }

  private CompletableFuture<DecisionContext> startDecision(int cardPartition) {
    int cardIndex = 0;
    while (client.encodePayment(createPayment(cardIndex)).getRecords().getFirst().partition()
        != cardPartition) {
      cardIndex++;
    }
    Map<String, Object> payment = createPayment(cardIndex);
    CompletableFuture<DecisionContext> decision = new CompletableFuture<>();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .decide(
                    client.encodePayment(payment),
                    false,
                    List.of(KeyRead.ofEvent("merchant")),
                    ReadOptions.DEFAULT,
                    context -> {
                      deliveredDecisions.add(context);
                      decision.complete(context);
                    }));
    return decision;
  }

  private Map<String, Object> createPayment(int index) {
    return Map.of(
        "event_id",
        index,
        "event_time",
        nodes.timeline.getWallMillis(),
        "card",
        "c-" + index,
        "merchant",
        "m-1");
  }

  private List<ReadResult> listResults() {
    return deliveredDecisions.stream().map(decision -> decision.results().getFirst()).toList();
  }
}
