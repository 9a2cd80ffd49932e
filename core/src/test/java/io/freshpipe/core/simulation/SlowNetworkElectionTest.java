package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections while every round trip exceeds the election timeout. */
class SlowNetworkElectionTest {
  private static final int PARTITION_COUNT = 12;

  @ParameterizedTest
  @ValueSource(ints = {200, 260, 320})
  void oneTermReplacesKilledLeader(int delayMillis) {
    try (DirectedCluster test = startSlowCluster(delayMillis)) {
      List<Long> initialTerms = listTerms(test);

      test.cluster.getMachines().getFirst().killProcess();
      test.timeline.runFor(8 * SECOND);

      assertServing(test, initialTerms, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 260, 320})
  void oneMoreTermReturnsLeadershipToResumedNode(int delayMillis) {
    try (DirectedCluster test = startSlowCluster(delayMillis)) {
      List<Long> initialTerms = listTerms(test);

      test.cluster.findProcess(1).pause();
      test.timeline.runFor(5 * SECOND);
      test.cluster.findProcess(1).resume();
      test.timeline.runFor(20 * SECOND);

      assertServing(test, initialTerms, 2);
    }
  }

  private static DirectedCluster startSlowCluster(int delayMillis) {
    DirectedCluster test = new DirectedCluster(3, PARTITION_COUNT);
    test.timeline.runFor(5 * SECOND);
    for (int fromId = 1; fromId <= 3; fromId++) {
      for (int toId : test.listNodesExcept(List.of(fromId))) {
        test.cluster
            .getNetwork()
            .delayLink(
                new SimulatedNetwork.Link(fromId, toId), delayMillis * MILLISECOND, 100 * SECOND);
      }
    }
    test.timeline.runFor(10 * SECOND);
    return test;
  }

  private static void assertServing(
      DirectedCluster test, List<Long> initialTerms, int maxElectionCount) {
    long nowNanos = test.cluster.findProcess(2).getClock().getMonotonicNanos();
    for (RaftGroup group : listGroups(test)) {
      assertThat(group.getProofNanos())
          .as("the proof instant of partition %d", group.getGroupId())
          .isGreaterThan(nowNanos - SECOND);
      assertThat(group.getTerm() - initialTerms.get(group.getGroupId()))
          .as("the elections of partition %d", group.getGroupId())
          .isLessThanOrEqualTo(maxElectionCount);
    }
  }

  private static List<Long> listTerms(DirectedCluster test) {
    return listGroups(test).stream().map(RaftGroup::getTerm).toList();
  }

  private static List<RaftGroup> listGroups(DirectedCluster test) {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(id -> NodeInspector.findGroup(test.cluster.findProcess(2).getNode(), id))
        .toList();
  }
}
