package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.operations.backup.RestorePoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;

/**
 * A simulated cluster with an object store, two partitions, and a view that counts each card's
 * events.
 */
final class StoreFixture implements AutoCloseable {
  static final List<String> CARDS =
      List.of(DirectedCluster.findKey(0, 2), DirectedCluster.findKey(1, 2));

  final DirectedCluster test;
  final SimulatedStore store;
  final SimulatedClient client;
  private int eventCount;

  /** Creates a new cluster, or with {@code point} a restored one. */
  StoreFixture(long seed, int nodeCount, ObjectStorage storage, RestorePoint point) {
    this(seed, nodeCount, storage, point, 5);
  }

  StoreFixture(
      long seed, int nodeCount, ObjectStorage storage, RestorePoint point, long minCopiedRecords) {
    this(seed, nodeCount, storage, point, new LogTuning(1000, 30 * SECOND, minCopiedRecords));
  }

  StoreFixture(
      long seed, int nodeCount, ObjectStorage storage, RestorePoint point, LogTuning tuning) {
    SimulatedCluster.Shape shape =
        new SimulatedCluster.Shape(
            nodeCount,
            0,
            point == null ? CARDS.size() : point.logs().size(),
            MILLISECOND,
            1L << 30,
            1L << 30,
            3_600_000,
            tuning);
    test =
        new DirectedCluster(
            new SimulatedCluster(
                new SplittableRandom(seed),
                shape,
                IntUnaryOperator.identity(),
                _ -> Integer.getInteger("shards", 0),
                storage,
                point));
    store = test.cluster.getStore();
    if (point == null) {
      applyVersion(1);
      test.waitUntilReady("totals", 1);
    }
    waitUntilHealthy();
    client = test.connectClient();
  }

  static ObjectStorage createStorage(boolean keepsRestartInput) {
    return new ObjectStorage(new MemoryObjectStore(), 1000, keepsRestartInput);
  }

  void applyVersion(int version) {
    test.applyPipeline(
        1,
        """
      streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}
      views:
        totals:
          version: %d
          entity: card
          features: {total: {stream: payments, function: count, window: %<dd}}
      """
            .formatted(version));
  }

  SimulatedMachine getMachine(int nodeId) {
    return test.cluster.getMachines().get(nodeId - 1);
  }

  SimulatedProcess findLeader() {
    return test.cluster.getMachines().stream()
        .map(SimulatedMachine::getProcess)
        .filter(process -> NodeInspector.findGroup(process.getNode(), 0).isLeader())
        .findFirst()
        .orElse(null);
  }

  void runSeconds(long secondCount) {
    test.timeline.runFor(secondCount * SECOND);
  }

  void waitUntilHealthy() {
    test.waitUntil(
        () ->
            test.cluster.getMachines().stream()
                .map(machine -> machine.getProcess().getNode())
                .allMatch(
                    node -> node.findUnreadyReason() == null && NodeInspector.holdsAllData(node)));
  }

  Map<String, Object> createEvent(String card) {
    return Map.of(
        "event_id",
        "e" + eventCount++ + "-" + test.getHistoryId().nonce(),
        "event_time",
        test.timeline.getWallMillis(),
        "card",
        card);
  }

  /** Writes {@code count} events of each card, 10 a second, and returns them. */
  List<Map<String, Object>> writeEvents(int count) {
    List<Map<String, Object>> written = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      List<Map<String, Object>> events = CARDS.stream().map(this::createEvent).toList();
      assertThat(test.writeEvents(client, "payments", events))
          .allMatch(WriteResult::isAcknowledged);
      written.addAll(events);
      test.timeline.runFor(100 * MILLISECOND);
    }
    return written;
  }

  void assertTotals(int version, long expectedCount) {
    for (String card : CARDS) {
      assertThat(readTotal(version, card)).as(card).isEqualTo(expectedCount);
    }
  }

  long readTotal(int version, String card) {
    ReadResult result = test.readKey(client, new KeyRead("totals", version, card));
    assertThat(result.status()).as("%s", result).isEqualTo(ReadStatus.FRESH);
    return (Long) result.features().getValue("total");
  }

  /** Replays all history into a new version, and checks its counts. */
  void assertReplayedTotals(int version, long expectedCount) {
    applyVersion(version);
    test.waitUntilReady("totals", version);
    assertTotals(version, expectedCount);
  }

  @Override
  public void close() {
    test.close();
  }
}
