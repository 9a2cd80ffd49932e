package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.operations.backup.RestorePoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;

/** Looked-up values beside crashes, an erasure and a restore. */
class LookupRecoveryTest {
  private static final String PIPELINE =
      """
      streams:
        payments:
          retention: 1d
          fields: {card: string, shop: string, status: string}
          keys: {card: card, shop: shop}
          lookups: {status: {table: cards, key: card, field: status}}
      views:
        by_card: {version: 1, entity: card, features: {statuses: {stream: payments, function: last_n, value: status, n: 100, window: 1d}}}
        by_shop: {version: 1, entity: shop, features: {statuses: {stream: payments, function: last_n, value: status, n: 100, window: 1d}}}
      """;

  @Test
  void eachKeyKeepsTheRowThatPrecededTheEvent() throws IOException {
    ObjectStorage storage = new ObjectStorage(new MemoryObjectStore(), 3_600_000, true);
    List<String> expectedStatuses = new ArrayList<>();
    RestorePoint point;
    try (TableFixture nodes = new TableFixture(1, storage, null)) {
      nodes.test.applyPipeline(1, PIPELINE);
      nodes.test.waitUntilReady("by_shop", 1);
      SplittableRandom random = new SplittableRandom(1);
      for (int round = 0; round < 20; round++) {
        String status = "status " + round;
        nodes.writeRows(List.of(nodes.encodeCard("c", status, null)));
        SimulatedMachine machine = nodes.test.cluster.getMachines().get(random.nextInt(3));
        nodes.test.timeline.schedule(
            random.nextLong(5) * Timeline.MILLISECOND, machine::killProcess);
        Map<String, ?> payment =
            Map.of(
                "event_id",
                round,
                "event_time",
                nodes.test.timeline.getWallMillis(),
                "card",
                "c",
                "shop",
                "s");
        assertThat(nodes.test.writeEvents(nodes.client, "payments", List.of(payment)))
            .allMatch(WriteResult::isAcknowledged);
        expectedStatuses.addFirst(status);
        nodes.runSeconds(1);
        machine.startProcess();
        nodes.runSeconds(5);
      }
      assertThat(readStatuses(nodes, "by_card", "c")).isEqualTo(expectedStatuses);

      nodes.eraseCard("c");
      nodes.waitUntilErased();
      nodes.runSeconds(60);

      assertThat(readStatuses(nodes, "by_card", "c")).isEqualTo(List.of());
      assertThat(readStatuses(nodes, "by_shop", "s")).isEqualTo(expectedStatuses);
      point = new SlowStore(storage.store(), () -> {}).openRepository().readRestorePoint("latest");
    }
    try (TableFixture restored = new TableFixture(2, storage, point)) {
      restored.writeRows(List.of(restored.encodeCard("d", "restored", null)));
      Map<String, ?> payment =
          Map.of(
              "event_id",
              "later",
              "event_time",
              restored.test.timeline.getWallMillis(),
              "card",
              "d",
              "shop",
              "s");
      restored.test.writeEvents(restored.client, "payments", List.of(payment));

      assertThat(readStatuses(restored, "by_shop", "s"))
          .asInstanceOf(InstanceOfAssertFactories.LIST)
          .contains("restored")
          .containsAll(expectedStatuses)
          .hasSize(21);
    }
  }

  private static Object readStatuses(TableFixture nodes, String view, String key) {
    return nodes.readRow(view, key).features().getValue("statuses");
  }
}
