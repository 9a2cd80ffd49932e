package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.node.Fault;
import io.freshpipe.protocol.message.Stage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Concurrent payments of one merchant, of which some have a card on a slow partition. See
 * journal/bugs/clients-and-sessions/position-below-concurrent-result.md.
 */
class DecisionOrderTest {
  private static final long LATE_AGE_MILLIS = 600_000;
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
  private final List<Integer> deliveredIndexes = new ArrayList<>();
  private SimulatedClient client;
  private int merchantPartition;
  private int paymentCount;

  @BeforeEach
  void connectClient() {
    nodes.applyPipeline(1, PIPELINE);
    nodes.waitUntilReady("merchant", 1);
    client = nodes.connectClient();
    merchantPartition = client.encodePayment(createPayment(0)).getRecords().getLast().partition();
  }

  @Test
  void resultsOfABusyKeyKeepTheirPositionsAndArriveInOrder() {
    slowOtherPartition(30);

    for (int i = 0; i < 200; i++) {
      startDecision(i % 3 == 0 ? 1 - merchantPartition : merchantPartition);
      client.runOnLoop(
          () ->
              client
                  .getCore()
                  .read(
                      List.of(new KeyRead("merchant", "m-1")),
                      ReadOptions.DEFAULT,
                      deliveredDecisions::add));
      nodes.timeline.runFor(2 * MILLISECOND);
    }
    nodes.waitUntil(() -> deliveredDecisions.size() == 400);

    assertThat(deliveredDecisions).allMatch(decision -> decision.getStatus() == ReadStatus.FRESH);
    assertThat(listResults()).map(ReadResult::offset).isSorted();
    assertThat(listResults())
        .filteredOn(ReadResult::beforeWrite)
        .map(result -> result.features().getValue("count"))
        .containsExactlyElementsOf(LongStream.range(0, 200).boxed().toList());
  }

  @Test
  void stalledPaymentGetsALatestReadAndDelaysNoOther() {
    slowOtherPartition(20_000);
    startDecision(1 - merchantPartition);
    nodes.timeline.runFor(50 * MILLISECOND);
    startDecision(merchantPartition);
    nodes.waitUntil(() -> deliveredDecisions.size() == 2);

    assertThat(deliveredDecisions).allMatch(decision -> decision.getStatus() == ReadStatus.FRESH);
    assertThat(listResults()).map(ReadResult::offset).isSorted();
    assertThat(listResults()).map(ReadResult::beforeWrite).containsExactly(true, false);
    // The later position has the stalled payment, so it serves as that one's latest read.
    assertThat(listResults())
        .map(result -> result.features().getValue("count"))
        .containsExactly(1L, 1L);
    assertThat(deliveredDecisions.getFirst().write().isAcknowledged()).isTrue();
    assertThat(deliveredDecisions.getFirst().waitedMillis()).isLessThan(100);
  }

  @Test
  void longStallLeavesABusyKeyFreshAndUndelayed() {
    slowOtherPartition(20_000);

    for (int i = 0; i < 300; i++) {
      startDecision(i % 2 == 0 ? 1 - merchantPartition : merchantPartition);
      nodes.timeline.runFor(5 * MILLISECOND);
    }
    nodes.waitUntil(() -> deliveredDecisions.size() == 300);

    assertThat(deliveredDecisions).allMatch(decision -> decision.getStatus() == ReadStatus.FRESH);
    assertThat(listResults()).map(ReadResult::offset).isSorted();
    List<DecisionContext> healthyDecisions =
        deliveredDecisions.stream().filter(each -> each.write().isAcknowledged()).toList();
    assertThat(healthyDecisions)
        .hasSize(150)
        .allMatch(decision -> decision.results().getFirst().beforeWrite());
    assertThat(healthyDecisions.subList(10, 150)).allMatch(each -> each.waitedMillis() < 50);
  }

  @Test
  void lateEventsKeepTheOrderOfTheirCallsAndTheirPositions() {
    nodes.timeline.runFor(300_000 * MILLISECOND);

    for (int i = 0; i < 100; i++) {
      startMerchantDecision(i % 2 * LATE_AGE_MILLIS);
      nodes.timeline.runFor(MILLISECOND / 5);
    }
    nodes.waitUntil(() -> deliveredDecisions.size() == 100);

    assertThat(listResults()).allMatch(ReadResult::beforeWrite);
    assertThat(deliveredIndexes).isSorted();
  }

  @Test
  void stalledLookupHoldsTheRecordsOfItsKeyOnlyUntilATimeout() {
    nodes.timeline.runFor(300_000 * MILLISECOND);
    nodes
        .cluster
        .getMachines()
        .forEach(machine -> machine.getProcess().setWorkersStalled(WorkClass.LIVE, true));

    for (int i = 0; i < 200; i++) {
      startMerchantDecision(i == 0 ? LATE_AGE_MILLIS : 0);
      nodes.timeline.runFor(2 * MILLISECOND);
    }
    nodes.waitUntil(() -> deliveredDecisions.size() == 200);

    assertThat(deliveredDecisions).filteredOn(each -> each.write().isAcknowledged()).hasSize(199);
  }

  private void startMerchantDecision(long ageMillis) {
    int index = ++paymentCount;
    Map<String, Object> payment = new HashMap<>(createPayment(index));
    payment.put("event_time", nodes.timeline.getWallMillis() - ageMillis);
    client.startDecision(
        payment,
        "merchant",
        decision -> {
          deliveredDecisions.add(decision);
          deliveredIndexes.add(index);
        });
  }

  private void slowOtherPartition(int delayMillis) {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      nodes
          .cluster
          .findProcess(nodeId)
          .getNode()
          .injectFault(new Fault.SlowStage(Stage.LOG, 1 - merchantPartition, delayMillis, 20_000));
    }
  }

  private void startDecision(int cardPartition) {
    EncodedEvent payment =
        Stream.generate(() -> client.encodePayment(createPayment(++paymentCount)))
            .filter(event -> event.getRecords().getFirst().partition() == cardPartition)
            .findFirst()
            .orElseThrow();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .decide(
                    payment,
                    false,
                    List.of(KeyRead.ofEvent("merchant")),
                    ReadOptions.DEFAULT,
                    deliveredDecisions::add));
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
