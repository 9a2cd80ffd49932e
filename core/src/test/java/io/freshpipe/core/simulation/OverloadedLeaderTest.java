package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.raft.TransferReason;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Leaderships move only to nodes that have capacity for them, and under overload one by one. */
final class OverloadedLeaderTest {
  private static final int PARTITION_COUNT = 60;

  @Test
  void overloadedNodeGivesUpTwoLeadershipsEachSecond() {
    try (DirectedCluster test = new DirectedCluster(3, PARTITION_COUNT)) {
      test.timeline.runFor(5 * SECOND);

      overloadNode(test, 2, 12 * SECOND);

      assertThat(getTransferCounts(test, 2))
          .containsKey(TransferReason.OVERLOAD)
          .doesNotContainKey(TransferReason.FASTER_LINK);
      assertThat(countLeaderships(test, 2)).isBetween(12L, 18L);
    }
  }

  @Test
  void neighborsOfSlowNodesLeadAtMostHalfOfTheirReplicas() {
    try (DirectedCluster test = new DirectedCluster(4, PARTITION_COUNT)) {
      test.timeline.runFor(5 * SECOND);

      delayOutgoingLinks(test, 1);
      test.timeline.runFor(3 * SECOND);
      assertThat(countLeaderships(test, 1)).isZero();
      delayOutgoingLinks(test, 2);
      test.timeline.runFor(5 * SECOND);

      // Each node has 45 replicas.
      assertThat(countLeaderships(test, 3)).isBetween(22L, 23L);
      assertThat(countLeaderships(test, 4)).isBetween(22L, 23L);
    }
  }

  /** Busy peers return the leaderships in doubling steps. */
  @ParameterizedTest
  @CsvSource({"0.1, 5", "0.6, 13"})
  void saturatedNodeYieldsOnlyToLessBusyPeersUntilItHasRecovered(
      double recoveredLoad, int returnSeconds) {
    try (DirectedCluster test = new DirectedCluster(3, PARTITION_COUNT)) {
      test.timeline.runFor(5 * SECOND);

      setLoopLoads(test, 0.9, 0.78, 0.78);
      test.timeline.runFor(20 * SECOND);
      assertThat(countLeaderships(test, 1)).isEqualTo(20);

      setLoopLoads(test, 1, 0.6, 0.6);
      test.timeline.runFor(20 * SECOND);
      assertThat(countLeaderships(test, 1)).isZero();
      // The metadata group moves too, and none moves twice.
      assertThat(getTransferCounts(test, 1).get(TransferReason.OVERLOAD)).isBetween(20L, 21L);

      setLoopLoads(test, recoveredLoad, recoveredLoad, recoveredLoad);
      test.timeline.runFor(5 * SECOND);
      assertThat(countLeaderships(test, 1)).isPositive();
      test.timeline.runFor((returnSeconds - 5) * SECOND);
      assertThat(countLeaderships(test, 1)).isEqualTo(20);
    }
  }

  @Test
  void briefFallsOfEquallyBusyNodesMoveNoLeadership() {
    try (DirectedCluster test = new DirectedCluster(3, PARTITION_COUNT)) {
      test.timeline.runFor(5 * SECOND);
      for (int round = 0; round < 4; round++) {
        setLoopLoads(test, 0.95, 0.95, 0.95);
        test.timeline.runFor(10 * SECOND);
        setLoopLoads(test, 0.95, 0.55, 0.95);
        test.timeline.runFor(SECOND);
      }

      assertThat(getTransferCounts(test, 1)).doesNotContainKey(TransferReason.OVERLOAD);
      assertThat(getTransferCounts(test, 3)).doesNotContainKey(TransferReason.OVERLOAD);
    }
  }

  @Test
  void leadershipsReturnFromBusyPeersInDoublingSteps() {
    try (DirectedCluster test = new DirectedCluster(3, PARTITION_COUNT)) {
      test.timeline.runFor(5 * SECOND);
      setLoopLoads(test, 0.6, 0.6, 0.6);
      test.cluster.getMachines().getFirst().killProcess();
      test.timeline.runFor(2 * SECOND);
      test.cluster.getMachines().getFirst().startProcess();
      setLoopLoads(test, 0.6);
      test.waitUntil(() -> countLeaderships(test, 1) > 0);

      test.timeline.runFor(SECOND);
      assertThat(countLeaderships(test, 1)).isBetween(1L, 2L);
      test.timeline.runFor(4 * SECOND);
      assertThat(countLeaderships(test, 1)).isBetween(3L, 8L);
      test.timeline.runFor(6 * SECOND);
      assertThat(countLeaderships(test, 1)).isEqualTo(20);
    }
  }

  @Test
  void leadershipsReturnToAPausedNodeWithinASecond() {
    try (DirectedCluster test = new DirectedCluster(3, PARTITION_COUNT)) {
      test.timeline.runFor(5 * SECOND);
      setLoopLoads(test, 0.6, 0.6, 0.6);
      test.cluster.findProcess(1).pause();
      test.timeline.runFor(2 * SECOND);
      test.cluster.findProcess(1).resume();
      test.waitUntil(() -> countLeaderships(test, 1) > 0);

      test.timeline.runFor(SECOND);
      assertThat(countLeaderships(test, 1)).isEqualTo(20);
    }
  }

  @Test
  void leadershipDoesNotMoveFromItsThirdChoiceToItsSecond() {
    try (DirectedCluster test = new DirectedCluster(3, PARTITION_COUNT)) {
      test.timeline.runFor(5 * SECOND);
      setLoopLoads(test, 0.1, 0.9, 0.1);
      test.timeline.runFor(2 * SECOND);
      test.cluster.getMachines().getFirst().killProcess();
      test.timeline.runFor(SECOND);
      assertThat(countLeaderships(test, 3)).isEqualTo(40);

      setLoopLoads(test, 0, 0.1, 0.1);
      test.timeline.runFor(10 * SECOND);

      assertThat(countLeaderships(test, 3)).isEqualTo(40);
    }
  }

  @Test
  void saturatedSurvivorOfACrashTakesNoLeadership() {
    try (DirectedCluster test = new DirectedCluster(3, PARTITION_COUNT)) {
      test.timeline.runFor(5 * SECOND);
      setLoopLoads(test, 1, 0.6, 0.6);
      test.timeline.runFor(2 * SECOND);

      test.cluster.getMachines().getLast().killProcess();
      test.timeline.runFor(SECOND);

      assertThat(countLeaderships(test, 2)).isEqualTo(40);
    }
  }

  @ParameterizedTest
  @CsvSource({"0.1, 0.1", "0.85, 0.75"})
  void survivorsOfACrashShareItsLeaderships(double firstLoad, double secondLoad) {
    try (DirectedCluster test = new DirectedCluster(3, PARTITION_COUNT)) {
      test.timeline.runFor(5 * SECOND);
      setLoopLoads(test, firstLoad, secondLoad, secondLoad);
      test.timeline.runFor(2 * SECOND);

      test.cluster.getMachines().getLast().killProcess();
      test.timeline.runFor(SECOND);

      assertThat(countLeaderships(test, 1)).isEqualTo(30);
    }
  }

  private static void setLoopLoads(DirectedCluster test, double... loads) {
    for (int i = 0; i < loads.length; i++) {
      SimulatedProcess process = test.cluster.findProcess(i + 1);
      if (process != null) {
        process.getClock().setLoopLoad(loads[i]);
      }
    }
  }

  /** Makes the node's loop compute for 60 ms between two of its steps. */
  private static void overloadNode(DirectedCluster test, int nodeId, long durationNanos) {
    SimulatedProcess process = test.cluster.findProcess(nodeId);
    long endNanos = test.timeline.getNowNanos() + durationNanos;
    while (test.timeline.getNowNanos() < endNanos) {
      process.pause();
      test.timeline.runFor(60 * MILLISECOND);
      process.getClock().addCpuNanos(60 * MILLISECOND);
      process.resume();
      test.timeline.runFor(MILLISECOND / 10);
    }
  }

  private static void delayOutgoingLinks(DirectedCluster test, int nodeId) {
    for (int peerId : test.listNodesExcept(List.of(nodeId))) {
      test.cluster
          .getNetwork()
          .delayLink(new SimulatedNetwork.Link(nodeId, peerId), 100 * MILLISECOND, 60 * SECOND);
    }
  }

  private static Map<TransferReason, Long> getTransferCounts(DirectedCluster test, int nodeId) {
    return test.cluster.findProcess(nodeId).getNode().collectMetrics().transferCounts();
  }

  private static long countLeaderships(DirectedCluster test, int nodeId) {
    return listGroups(test, nodeId).stream().filter(RaftGroup::isLeader).count();
  }

  private static List<RaftGroup> listGroups(DirectedCluster test, int nodeId) {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(id -> NodeInspector.findGroup(test.cluster.findProcess(nodeId).getNode(), id))
        .filter(Objects::nonNull)
        .toList();
  }
}
