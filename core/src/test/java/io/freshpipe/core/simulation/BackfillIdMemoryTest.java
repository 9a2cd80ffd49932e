package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BackfillIdMemoryTest {
  /** Its tables hold about 400 ids, fewer than one backfill batch has. */
  private static final long HEAP_BYTES = 160_000;

  @AutoClose private DirectedCluster fixture;

  @Test
  void backfillBatchWhoseIdsDoNotFitIsSplitAndBlocksNoLiveWrite() {
    fixture = new DirectedCluster(3, 1, HEAP_BYTES);
    fixture.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    fixture.waitUntilReady("card", 1);
    SimulatedClient client = fixture.connectClient();
    List<EncodedEvent> events =
        IntStream.range(0, 2000)
            .mapToObj(index -> client.encodePayment(createEvent("b" + index)))
            .toList();

    client.runOnLoop(() -> client.getCore().writeBackfill(events, WriteOptions.DEFAULT, _ -> {}));
    long addedCount = 0;
    for (int i = 0; i < 1000 && addedCount == 0; i++) {
      fixture.timeline.runFor(Timeline.MILLISECOND);
      addedCount = fixture.readKey(client, new KeyRead("card", "c")).offset();
    }
    assertThat(addedCount).as("the records of the first appended batch").isBetween(1L, 400L);
    fixture.timeline.runFor(3 * SECOND);

    assertThat(
            fixture
                .writeEvents(client, SimulatedPipeline.PAYMENTS, List.of(createEvent("live")))
                .getFirst()
                .status())
        .isEqualTo(WriteStatus.ACCEPTED);
    assertThat(fixture.readKey(client, new KeyRead("card", "c")).offset()).isGreaterThan(100);
  }

  @Test
  void waitingRequestStopsABackfillAndRecallsItsIds() {
    fixture = new DirectedCluster(3, 1, 100 * HEAP_BYTES);
    fixture.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    fixture.waitUntilReady("card", 1);
    SimulatedClient client = fixture.connectClient();
    List<EncodedEvent> events =
        IntStream.range(0, 100_000)
            .mapToObj(index -> client.encodePayment(createEvent("b" + index)))
            .toList();
    List<HeapBudget> budgets =
        fixture.cluster.getMachines().stream()
            .map(machine -> machine.getProcess().getNode().getHeapBudget())
            .toList();
    HeapBudget.Account ids = budgets.getFirst().getAccount(HeapShare.RECENT_IDS);
    client.runOnLoop(() -> client.getCore().writeBackfill(events, WriteOptions.DEFAULT, _ -> {}));
    fixture.waitUntil(() -> ids.getUsedBytes() > ids.getMaxBytes() / 2);
    assertThat(budgets.getFirst().computeRecallLimitBytes())
        .isEqualTo(budgets.getFirst().getAccount(HeapShare.DECODED_REQUESTS).getMaxBytes());

    budgets.forEach(budget -> budget.setRequestDemand(budget.getHeapBytes() / 3));
    fixture.timeline.runFor(12 * SECOND);

    assertThat(ids.getUsedBytes()).isLessThan(ids.getMaxBytes() / 20);
  }

  private Map<String, Object> createEvent(String eventId) {
    return Map.of(
        "event_id", eventId, "event_time", fixture.timeline.getWallMillis() - 1000, "card", "c");
  }
}
