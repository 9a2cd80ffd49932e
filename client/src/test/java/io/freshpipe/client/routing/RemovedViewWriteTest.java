package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Fixtures;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A decision's view is gone, and the leader of its second key answers 100 ms after the first. */
class RemovedViewWriteTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void eventIsRejectedIfBothLeadersHaveTheRemoval() {
    cluster.leaderId = 2;

    assertThat(decideAfterRemoval(ErrorCode.STALE_CATALOG)).isEqualTo(WriteStatus.REJECTED);
    assertThat(cluster.logs).isEmpty();
  }

  @Test
  void eventIsNotSentAgainAfterAnUnansweredAttempt() {
    cluster.getNode(1).isPaused = true;
    cluster.leaderId = 2;
    cluster.term++;

    assertThat(decideAfterRemoval(ErrorCode.STALE_CATALOG)).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(cluster.logs).isEmpty();
  }

  @Test
  void eventIsCompletedIfOneLeaderHasStoredIt() {
    assertThat(decideAfterRemoval(null)).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(cluster.logs).hasSize(2);
  }

  private WriteStatus decideAfterRemoval(ErrorCode secondError) {
    EncodedEvent event =
        IntStream.range(0, 100)
            .mapToObj(id -> Fixtures.createEvent("a", "device_id", id))
            .map(fields -> cluster.core.getEncoder().encode("payments", fields))
            .filter(each -> getPartition(each, 0) != getPartition(each, 1))
            .findFirst()
            .orElseThrow();
    RoutingTable table = cluster.table;
    ViewDefinition other = new ViewDefinition(2, "other", 1, 1, "card", List.of(), List.of());
    List<ViewEntry> views = List.of(new ViewEntry(other, ViewState.READY, true, 0, null));
    cluster.table =
        new RoutingTable(2, table.nodes(), table.replicas(), table.catalog().withViews(views));
    long answerTime = cluster.now + 100 * MILLISECOND;
    cluster.writeValidator =
        write -> {
          if (write.metadataVersion() == 2) {
            return null;
          }
          if (write.partition() == getPartition(event, 0)) {
            return ErrorCode.STALE_CATALOG;
          }
          return cluster.now < answerTime ? ErrorCode.THROTTLED : secondError;
        };
    DecisionContext decision =
        cluster.awaitResult(
            2000,
            callback ->
                cluster.core.decide(
                    event,
                    false,
                    List.of(KeyRead.ofEvent("cards")),
                    ReadOptions.DEFAULT,
                    callback));
    return decision.write().status();
  }

  private static int getPartition(EncodedEvent event, int recordIndex) {
    return event.getRecords().get(recordIndex).partition();
  }
}
