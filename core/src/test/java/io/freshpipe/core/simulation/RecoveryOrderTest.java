package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The order of a restarted follower's work. Its history is ahead of its base. */
class RecoveryOrderTest {
  private static final int ROUND_EVENT_COUNT = 200;

  @AutoClose
  private final DirectedCluster test =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3,
              0,
              1,
              MILLISECOND,
              1L << 30,
              1L << 30,
              3_600_000,
              new LogTuning(50_000, SECOND, 100)));

  private final SimulatedMachine follower = test.cluster.getMachines().getLast();
  private SimulatedClient client;
  private int eventCount;

  @BeforeEach
  void sealEventsAndKillFollower() {
    test.applyPipeline(
        1,
        """
        streams:
          payments: {retention: 2h, fields: {card: string}, keys: {card: card}}
        views:
          card:
            version: 1
            entity: card
            features: {payment_count: {stream: payments, function: count, window: 1h}}
        """);
    test.waitUntilReady("card", 1);
    client = test.connectClient();
    writeRound();
    test.timeline.runFor(2 * SECOND);
    follower.killProcess();
  }

  @Test
  void historyIsFoldedBeforeTheLogCatchesUp() {
    test.cutLinks(List.of(3), List.of(1, 2));
    follower.startProcess();
    test.timeline.runFor(SECOND);

    assertThat(getFoldedCount()).isEqualTo(ROUND_EVENT_COUNT);
    assertThat(getNode().findUnreadyReason()).isNotNull();

    test.restoreLinks();
    test.waitUntil(() -> getNode().findUnreadyReason() == null);
    assertThat(getFoldedCount()).isEqualTo(ROUND_EVENT_COUNT);
  }

  @Test
  void afterALongOutageAPeersBaseReplacesTheEarlyFold() {
    for (int round = 0; round < 10; round++) {
      writeRound();
    }
    test.timeline.runFor(300 * SECOND);
    writeRound();
    test.timeline.runFor(15 * SECOND);
    test.cutLinks(List.of(3), List.of(1, 2));
    follower.startProcess();
    test.timeline.runFor(SECOND);

    test.restoreLinks();
    test.waitUntil(() -> getNode().findUnreadyReason() == null);

    assertThat(getFoldedCount()).isEqualTo(ROUND_EVENT_COUNT);
  }

  @Test
  void shortGapIsFoldedAlthoughPeersHaveNewerBases() {
    createShortGap();
    follower.startProcess();

    test.waitUntil(() -> getNode().findUnreadyReason() == null);

    assertThat(getFoldedCount()).isEqualTo(2 * ROUND_EVENT_COUNT);
  }

  @Test
  void peersBaseReplacesAShortGapThatNoPeerSupplies() {
    createShortGap();
    for (SimulatedMachine peer : test.cluster.getMachines().subList(0, 2)) {
      peer.getDisk()
          .listHistoryFiles()
          .forEach(name -> peer.getDisk().getFiles().corruptByte(name, 20));
    }
    follower.startProcess();

    test.waitUntil(() -> getNode().findUnreadyReason() == null);

    assertThat(getFoldedCount()).isZero();
  }

  /** Leaves the follower with a base and a slow disk. The peers have merged two more rounds. */
  private void createShortGap() {
    follower.startProcess();
    test.timeline.runFor(30 * SECOND);
    follower.killProcess();
    writeRound();
    test.timeline.runFor(300 * SECOND);
    writeRound();
    test.timeline.runFor(15 * SECOND);
    follower.setExtraDiskNanos(100 * MILLISECOND);
  }

  @Test
  void recentIdsAreLoadedAfterTheRows() {
    follower.setExtraDiskNanos(100 * MILLISECOND);
    follower.startProcess();

    test.waitUntil(() -> getNode().collectMetrics().recentIdBytes() > 0);

    assertThat(getFoldedCount()).isEqualTo(ROUND_EVENT_COUNT);
  }

  private void writeRound() {
    List<Map<String, Object>> events =
        IntStream.range(eventCount, eventCount + ROUND_EVENT_COUNT)
            .mapToObj(
                index ->
                    Map.<String, Object>of(
                        "event_id",
                        "e-" + index,
                        "event_time",
                        test.timeline.getWallMillis(),
                        "card",
                        "c-" + index))
            .toList();
    eventCount += ROUND_EVENT_COUNT;
    assertThat(test.writeEvents(client, "payments", events)).allMatch(WriteResult::isAcknowledged);
  }

  private long getFoldedCount() {
    return NodeInspector.getLocallyFoldedCount(getNode(), 1);
  }

  private SimulatedNode getNode() {
    return follower.getProcess().getNode();
  }
}
