package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections and leadership transfers while WAL syncs take about as long as an election timeout. */
class SlowDiskElectionTest {
  private static final int PARTITION_COUNT = 12;
  private static final long WRITE_INTERVAL_NANOS = 30 * MILLISECOND;

  private final List<List<WriteResult>> writeResults = new ArrayList<>();
  private List<String> keys =
      IntStream.range(0, PARTITION_COUNT)
          .mapToObj(partition -> DirectedCluster.findKey(partition, PARTITION_COUNT))
          .toList();
  @AutoClose private DirectedCluster test;
  private SimulatedClient client;
  private long maxProofAgeNanos;

  @ParameterizedTest
  @ValueSource(ints = {200, 250, 500, 1000})
  void equallySlowDisksCauseNoElection(int syncMillis) {
    startCluster(3);
    Map<Integer, Long> initialTerms = collectTerms();

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      setSyncMillis(syncMillis, nodeId);
      runLoad(3 * WRITE_INTERVAL_NANOS);
    }
    runLoad(10 * SECOND);
    setSyncMillis(0, 1, 2, 3);
    runLoad(5 * SECOND);

    assertThat(collectTerms()).isEqualTo(initialTerms);
    assertThat(maxProofAgeNanos).isLessThan((2 * syncMillis + 150) * MILLISECOND);
    assertWritesAcknowledged();
  }

  @Test
  void idleFollowerWithSlowDiskIsNoSuccessor() {
    startCluster(6);
    keys = keys.subList(0, 1);
    runLoad(5 * SECOND);
    Map<Integer, Long> initialTerms = collectTerms();

    setSyncMillis(500, 1, 2, 3, 4, 5, 6);
    runLoad(5 * SECOND);

    assertThat(collectTerms()).isEqualTo(initialTerms);
  }

  @ParameterizedTest
  @CsvSource({"250, 1", "2000, 1", "250, 2"})
  void slowDisksLoseTheirLeadershipsOnceUntilTheyRecover(int syncMillis, int slowNodeCount) {
    startCluster(3);
    Map<Integer, Long> initialTerms = collectTerms();
    long initialLeaderCount = countLeaderships(1);
    int[] slowIds = IntStream.rangeClosed(1, slowNodeCount).toArray();

    for (int nodeId : slowIds) {
      setSyncMillis(syncMillis, nodeId);
      runLoad(4 * WRITE_INTERVAL_NANOS);
    }
    runLoad(10 * SECOND);

    assertThat(IntStream.of(slowIds).mapToLong(this::countLeaderships)).containsOnly(0L);
    assertAtMostOneElection(initialTerms);

    setSyncMillis(0, slowIds);
    runLoad(8 * SECOND);

    assertThat(countLeaderships(1)).isEqualTo(initialLeaderCount);
    assertWritesAcknowledged();
  }

  @Test
  void leadershipDoesNotReturnToDiskJustBelowStallThreshold() {
    startCluster(3);
    setSyncMillis(250, 1);
    runLoad(5 * SECOND);

    setSyncMillis(180, 1);
    runLoad(10 * SECOND);

    assertThat(countLeaderships(1)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 300", "1000, 0", "250, 250", "1000, 1000"})
  void oneElectionReplacesPausedLeader(int secondSyncMillis, int thirdSyncMillis) {
    startCluster(3);
    setSyncMillis(Math.min(secondSyncMillis, thirdSyncMillis), 1);
    setSyncMillis(secondSyncMillis, 2);
    setSyncMillis(thirdSyncMillis, 3);
    runLoad(5 * SECOND);
    Map<Integer, Long> initialTerms = collectTerms();

    test.cluster.findProcess(1).pause();
    runLoad((600 + 2L * Math.max(secondSyncMillis, thirdSyncMillis)) * MILLISECOND);

    assertThat(countLeaderships(2) + countLeaderships(3)).isEqualTo(initialTerms.size());
    assertAtMostOneElection(initialTerms);
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 1000})
  void oneElectionCompletesShutdownTransfer(int syncMillis) {
    startCluster(3);
    setSyncMillis(syncMillis, 2);
    setSyncMillis(syncMillis * 7 / 10, 1, 3);
    runLoad(5 * SECOND);
    Map<Integer, Long> initialTerms = collectTerms();

    SimulatedProcess leader = test.cluster.findProcess(1);
    leader.runOnLoop(leader.getNode()::beginShutdown);
    runLoad((200 + 4L * syncMillis) * MILLISECOND);

    assertThat(countLeaderships(2) + countLeaderships(3)).isEqualTo(initialTerms.size());
    assertAtMostOneElection(initialTerms);
  }

  @Test
  void candidateDoesNotLeadBeforeItsVoteIsDurable() {
    startCluster(3);
    long initialLeaderCount = countLeaderships(2);
    test.timeline.runFor(SECOND);

    test.cluster.findProcess(2).setWalStalled(true);
    SimulatedProcess leader = test.cluster.findProcess(1);
    leader.runOnLoop(leader.getNode()::beginShutdown);
    test.timeline.runFor(300 * MILLISECOND);

    assertThat(countLeaderships(1)).isZero();
    assertThat(countLeaderships(2)).isEqualTo(initialLeaderCount);
  }

  private void startCluster(int nodeCount) {
    test = new DirectedCluster(nodeCount, PARTITION_COUNT);
    test.applyPipeline(
        1, "streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}");
    test.timeline.runFor(5 * SECOND);
    client = test.connectClient();
    runLoad(SECOND);
  }

  private void setSyncMillis(int syncMillis, int... nodeIds) {
    for (int nodeId : nodeIds) {
      test.cluster.findProcess(nodeId).setSyncDurationNanos(syncMillis * MILLISECOND);
    }
  }

  private void runLoad(long durationNanos) {
    for (long count = durationNanos / WRITE_INTERVAL_NANOS; count > 0; count--) {
      int eventId = writeResults.size();
      Map<String, ?> event =
          Map.of(
              "event_id", eventId,
              "event_time", test.timeline.getWallMillis(),
              "card", keys.get(eventId % keys.size()));
      writeResults.add(test.startWrite(client, "payments", List.of(event)));
      test.timeline.runFor(WRITE_INTERVAL_NANOS);
      SimulatedProcess process = test.cluster.findProcess(2);
      for (RaftGroup group : NodeInspector.getGroups(process.getNode())) {
        maxProofAgeNanos =
            Math.max(
                maxProofAgeNanos, process.getClock().getMonotonicNanos() - group.getProofNanos());
      }
    }
  }

  private long countLeaderships(int nodeId) {
    return NodeInspector.getGroups(test.cluster.findProcess(nodeId).getNode()).stream()
        .filter(RaftGroup::isLeader)
        .count();
  }

  private Map<Integer, Long> collectTerms() {
    Map<Integer, Long> termsByGroupId = new TreeMap<>();
    for (SimulatedMachine machine : test.cluster.getMachines()) {
      for (RaftGroup group : NodeInspector.getGroups(machine.getProcess().getNode())) {
        termsByGroupId.merge(group.getGroupId(), group.getTerm(), Math::max);
      }
    }
    return termsByGroupId;
  }

  private void assertAtMostOneElection(Map<Integer, Long> initialTerms) {
    assertThat(collectTerms())
        .allSatisfy(
            (groupId, term) ->
                assertThat(term - initialTerms.get(groupId))
                    .as("the elections of group %d", groupId)
                    .isLessThanOrEqualTo(1));
  }

  private void assertWritesAcknowledged() {
    test.waitUntil(() -> writeResults.stream().noneMatch(List::isEmpty));
    assertThat(writeResults.stream().flatMap(List::stream)).allMatch(WriteResult::isAcknowledged);
  }
}
