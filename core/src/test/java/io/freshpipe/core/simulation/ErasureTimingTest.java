package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasures while one node is down, and the other two nodes' cluster times differ by 800 ms. */
class ErasureTimingTest {
  private static final int CARD_COUNT = 6;

  @ParameterizedTest
  @ValueSource(longs = {-400, 400})
  void erasureCoversExactlyTheEventsBeforeItsRequest(long clockErrorMillis) {
    try (ErasureFixture cluster =
        new ErasureFixture(0, 0, StoreFixture.createStorage(false), null)) {
      cluster.postponeBatches();
      List<SimulatedMachine> machines = cluster.test.cluster.getMachines();
      machines.get(2).killProcess();
      cluster.runSeconds(15);
      machines.subList(0, 2).forEach(SimulatedMachine::killProcess);
      machines.get(0).setWallErrorMillis(clockErrorMillis);
      machines.get(1).setWallErrorMillis(-clockErrorMillis);
      machines.subList(0, 2).forEach(SimulatedMachine::startProcess);
      cluster.runSeconds(20);

      for (int index = 0; index < CARD_COUNT; index++) {
        String card = "card-" + index;
        cluster.runSeconds(2);
        writePayment(cluster, card, 1);
        cluster.eraseKey("card", card, false);
        writePayment(cluster, card, 10);
        assertThat(cluster.readFeature("cards", card, "total")).as(card).isEqualTo(10L);
      }
    }
  }

  /** The event is future-dated, so only its log append time can precede the erasure. */
  private static void writePayment(ErasureFixture cluster, String card, long amount) {
    long eventTime = cluster.test.timeline.getWallMillis() + 5000;
    Map<String, Object> event =
        Map.of(
            "event_id",
            card + "-" + amount,
            "event_time",
            eventTime,
            "card",
            card,
            "amount",
            amount);
    assertThat(cluster.test.writeEvents(cluster.client, "payments", List.of(event)))
        .allMatch(WriteResult::isAcknowledged);
  }
}
