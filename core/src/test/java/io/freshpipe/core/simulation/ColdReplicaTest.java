package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.node.WarmUpSample;
import io.freshpipe.core.storage.rowstore.KeySampler.ViewKey;
import io.freshpipe.core.storage.rowstore.RowStoreManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Reads and leaderships avoid the replicas whose rows are on disk, unless all of them are. */
final class ColdReplicaTest {
  private static final int PARTITION_COUNT = 12;
  private static final int CARD_COUNT = 3000;
  private static final int READ_COUNT = 300;
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  /** Holds one version, and a little over a third of another. */
  private static final long SHORT_MEMORY_BYTES = 2600 << 10;

  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 2h, fields: {card: string, note: string}, keys: {card: card}}
      views:
        card:
          version: %d
          entity: card
          features:
            notes: {stream: payments, function: last_n, value: note, window: 1h, n: 100}
      """;

  private DirectedCluster test;
  private SimulatedClient client;
  private int eventCount;

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void promotionWithShortMemoryFindsEachPartitionResidentAtOneReplica() {
    startCluster(SHORT_MEMORY_BYTES);
    test.runCommand(1, new AdminCommand.Apply(PIPELINE.formatted(2), 0, true, false));
    test.waitUntilReady("card", 2);
    for (int nodeId : NODE_IDS) {
      assertThat(getStatistics(nodeId).residentBaseBytes())
          .isLessThan(getStatistics(nodeId).baseBytes() * 5 / 6);
      test.cluster.findProcess(nodeId).setWorkersStalled(WorkClass.REPAIR, true);
      test.cluster.findProcess(nodeId).setWorkersStalled(WorkClass.SEALING, true);
    }

    assertThat(test.runCommand(1, new AdminCommand.Promote("card", 2, false)).status())
        .isEqualTo(AdminResult.Status.OK);

    // The first answer of each node can come from its disk.
    assertThat(countRowLoadsOfReads()).isLessThanOrEqualTo(NODE_IDS.size());
  }

  @Test
  void replicasThatAreAllColdStillAnswerAndLead() {
    startCluster(64 << 10);

    assertThat(countRowLoadsOfReads()).isGreaterThanOrEqualTo(READ_COUNT);
    NODE_IDS.forEach(nodeId -> assertThat(countLeaderships(nodeId)).isEqualTo(PARTITION_COUNT / 3));
  }

  @Test
  void restartedNodeGetsReadsAndLeadershipsOnceItsBasesAreResident() {
    startCluster(1 << 30);
    // Each client ranks the nodes at random.
    while (readCards().getLast().results().getFirst().nodeId() != 1) {
      client = test.connectClient();
    }
    test.cluster.getMachines().getFirst().killProcess();
    test.timeline.runFor(2 * SECOND);
    // The node opens its bases, but can load them only once it has reached a leader.
    test.cutLinks(List.of(1), List.of(2, 3));
    test.cluster.getMachines().getFirst().startProcess();
    test.timeline.runFor(SECOND);
    SimulatedProcess restarted = test.cluster.findProcess(1);
    restarted.setWorkersStalled(WorkClass.RECOVERY, true);
    test.restoreLinks();
    test.timeline.runFor(8 * SECOND);
    assertThat(restarted.getNode().findUnreadyReason()).isNull();

    // Three seconds of reads renew the mark three times.
    assertThat(countRowLoadsOfReads()).isBetween(1L, 4L);
    assertThat(countLeaderships(1)).isZero();

    restarted.setWorkersStalled(WorkClass.RECOVERY, false);
    restarted.setWorkersStalled(WorkClass.REPAIR, true);
    test.timeline.runFor(100 * MILLISECOND);
    assertThat(getStatistics(1).residentBaseBytes()).isEqualTo(getStatistics(1).baseBytes());
    test.timeline.runFor(4 * SECOND);
    assertThat(countLeaderships(1)).isEqualTo(PARTITION_COUNT / 3);
  }

  @Test
  void restartedNodeDoesNotLeadBeforeItsBusyRowsAreLoaded() {
    startCluster(1 << 30);
    test.cluster.getMachines().getFirst().killProcess();
    // Rows join the live path without a fold if their partition has up to 512 new records.
    List<String> cards =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(partition -> DirectedCluster.findKey(partition, PARTITION_COUNT))
            .toList();
    for (int i = 0; i < 30; i++) {
      test.writeEvents(
          client,
          "payments",
          IntStream.range(0, 300)
              .mapToObj(index -> createEvent(cards.get(index % cards.size())))
              .toList());
    }
    test.cluster.getMachines().getFirst().startProcess();
    SimulatedProcess restarted = test.cluster.findProcess(1);
    restarted.setWorkersStalled(WorkClass.SEALING, true);
    test.timeline.runFor(8 * SECOND);
    assertThat(restarted.getNode().findUnreadyReason()).isNull();
    assertThat(countLeaderships(1)).isZero();

    restarted.setWorkersStalled(WorkClass.SEALING, false);
    test.timeline.runFor(4 * SECOND);

    assertThat(countLeaderships(1)).isEqualTo(PARTITION_COUNT / 3);
  }

  @Test
  void warmUpSampleHasKeysWithRows() {
    startCluster(1 << 30);
    SimulatedProcess process = test.cluster.findProcess(1);
    List<WarmUpSample> samples = new ArrayList<>();

    process.runOnLoop(() -> process.getNode().sampleWarmUp(true, samples::add));
    test.waitUntil(() -> !samples.isEmpty());

    WarmUpSample sample = samples.getFirst();
    assertThat(sample.baseBytes()).isGreaterThan(CARD_COUNT * 400L);
    assertThat(sample.hasColdRows() || sample.hasLiveWrites()).isFalse();
    assertThat(sample.keys())
        .hasSizeBetween(PARTITION_COUNT * 32, PARTITION_COUNT * 64)
        .doesNotHaveDuplicates();
    // The rows of keys from "c3" on are last in each base.
    assertThat(sample.keys()).anyMatch(key -> key.key().compareTo("c3") > 0);
    ViewKey key = sample.keys().getLast();
    assertThat(
            test.readKey(client, new KeyRead(key.view(), key.key())).features().getValue("notes"))
        .isEqualTo(List.of("n".repeat(400)));
  }

  private void startCluster(long memoryLimitBytes) {
    test =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3,
                0,
                PARTITION_COUNT,
                MILLISECOND / 4,
                memoryLimitBytes,
                1 << 30,
                3_600_000,
                new LogTuning(64 << 10, SECOND, 100)));
    test.applyPipeline(1, PIPELINE.formatted(1));
    test.waitUntilReady("card", 1);
    client = test.connectClient();
    while (eventCount < CARD_COUNT) {
      test.writeEvents(
          client,
          "payments",
          IntStream.range(0, 100).mapToObj(_ -> createEvent("c" + (eventCount + 1))).toList());
      test.timeline.runFor(100 * MILLISECOND);
    }
    // All updates are then merged into bases.
    test.timeline.runFor(30 * SECOND);
  }

  private Map<String, Object> createEvent(String card) {
    return Map.of(
        "event_id",
        ++eventCount,
        "event_time",
        test.timeline.getWallMillis(),
        "card",
        card,
        "note",
        "n".repeat(400));
  }

  /** Returns how many rows the nodes load from disk for {@link #readCards}. */
  private long countRowLoadsOfReads() {
    long startCount = countRowLoads();
    readCards();
    return countRowLoads() - startCount;
  }

  /** Reads a new card every 10 ms. */
  private List<DecisionContext> readCards() {
    List<DecisionContext> decisions = new ArrayList<>();
    for (int card = 1; card <= READ_COUNT; card++) {
      List<KeyRead> reads = List.of(new KeyRead("card", "c" + card));
      client.runOnLoop(() -> client.getCore().read(reads, ReadOptions.DEFAULT, decisions::add));
      test.timeline.runFor(10 * MILLISECOND);
    }
    test.waitUntil(() -> decisions.size() == READ_COUNT);
    assertThat(decisions)
        .allMatch(decision -> decision.results().getFirst().status() == ReadStatus.FRESH);
    return decisions;
  }

  private long countRowLoads() {
    return NODE_IDS.stream().mapToLong(nodeId -> getStatistics(nodeId).rowLoadCount()).sum();
  }

  private RowStoreManager.Statistics getStatistics(int nodeId) {
    return NodeInspector.getRowStores(test.cluster.findProcess(nodeId).getNode())
        .collectStatistics();
  }

  private long countLeaderships(int nodeId) {
    return NodeInspector.getGroups(test.cluster.findProcess(nodeId).getNode()).stream()
        .filter(group -> group.getGroupId() >= 0 && group.isLeader())
        .count();
  }
}
