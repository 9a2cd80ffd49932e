package io.freshpipe.client.routing;

import static io.freshpipe.client.Fixtures.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client limits the bytes that one node has not answered. */
class UnansweredBytesTest {
  private static final int EVENT_COUNT = 200;

  private final FakeCluster cluster = new FakeCluster();

  @BeforeEach
  void addPartitions() {
    RoutingTable table = cluster.table;
    cluster.table =
        new RoutingTable(
            2, table.nodes(), Collections.nCopies(32, List.of(1, 2, 3)), table.catalog());
    cluster.runFor(6000);
  }

  @Test
  void answeredBytesDoNotRaiseTheLimit() {
    List<WriteResult> results = startBurst("a");
    cluster.runFor(1000);
    assertThat(results).hasSize(EVENT_COUNT).allMatch(WriteResult::isAcknowledged);
    cluster.writes.clear();
    cluster.getNode(1).delay = Scheduler.SECOND;

    startBurst("b");
    cluster.runFor(500);

    WriteRouter.Profile profile = WriteRouter.LIVE;
    assertThat(cluster.writes.stream().mapToInt(write -> write.records().length).sum())
        .isBetween(profile.targetNodeBytes(), profile.targetNodeBytes() + profile.maxBatchBytes());
  }

  @Test
  void forwardingContinuesWhileTheLeadersQueueIsFull() {
    cluster.forwardsWrites = true;
    cluster.killNode(1);
    // New connections now hang, as over a link that drops all packets.
    cluster.getNode(1).isKilled = false;
    cluster.getNode(1).isPaused = true;
    cluster.runFor(100);

    List<WriteResult> results = startBurst("a");
    cluster.runFor(1500);

    assertThat(results).hasSize(EVENT_COUNT).allMatch(WriteResult::isAcknowledged);
  }

  /** Starts a write of 20 MB, and returns the list that receives its results. */
  private List<WriteResult> startBurst(String eventId) {
    String note = "x".repeat(100_000);
    List<EncodedEvent> events =
        IntStream.range(0, EVENT_COUNT)
            .mapToObj(index -> createEvent(eventId, "card_id", "c-" + index, "note", note))
            .map(event -> cluster.core.getEncoder().encode("payments", event))
            .toList();
    List<WriteResult> results = new ArrayList<>();
    cluster.core.write(events, WriteOptions.DEFAULT, results::addAll);
    return results;
  }
}
