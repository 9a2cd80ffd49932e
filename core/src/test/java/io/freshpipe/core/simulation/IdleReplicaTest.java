package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With this many partitions, an idle replica's own tick comes too late for any timeout. */
class IdleReplicaTest {
  private static final int PARTITION_COUNT = 300;

  @AutoClose private final DirectedCluster nodes = new DirectedCluster(3, PARTITION_COUNT);

  @BeforeEach
  void waitUntilIdle() {
    nodes.timeline.runFor(5 * SECOND);
  }

  /** A node's report visits every replica every 600 ms, so in 5 of the 15 samples. */
  @Test
  void mostReplicasAreNotVisitedInAFifthOfASecond() {
    long[] visitedCounts = new long[15];
    for (int i = 0; i < visitedCounts.length; i++) {
      long startNanos = nodes.cluster.findProcess(1).getClock().getMonotonicNanos();
      nodes.timeline.runFor(200 * MILLISECOND);
      visitedCounts[i] =
          streamGroups(1).filter(group -> group.getProofNanos() > startNanos).count();
    }

    assertThat(Arrays.stream(visitedCounts).filter(count -> count >= PARTITION_COUNT / 3))
        .hasSizeLessThanOrEqualTo(5);
    assertThat(nodes.cluster.findProcess(1).getNode().findUnreadyReason()).isNull();
  }

  @Test
  void silentLeaderIsReplacedWithinTheElectionTimeout() {
    nodes.cluster.findProcess(1).pause();
    nodes.timeline.runFor(600 * MILLISECOND);

    assertThat(countLeaders(2) + countLeaders(3)).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void lostFrameStartsNoElection() {
    List<Long> terms = streamGroups(1).map(RaftGroup::getTerm).toList();

    nodes.cutLinks(List.of(1), List.of(2, 3));
    nodes.timeline.runFor(30 * MILLISECOND);
    nodes.restoreLinks();
    for (int millis = 0; millis < 200; millis++) {
      nodes.timeline.runFor(MILLISECOND);
      assertThat(streamGroups(1).map(RaftGroup::getLeaderId)).doesNotContain(NodeAddress.NO_NODE);
    }

    assertThat(streamGroups(1).map(RaftGroup::getTerm)).containsExactlyElementsOf(terms);
  }

  @Test
  void shutdownHandsOverAllLeadershipsAtOnce() {
    SimulatedProcess process = nodes.cluster.findProcess(1);
    process.runOnLoop(process.getNode()::beginShutdown);
    nodes.timeline.runFor(200 * MILLISECOND);

    assertThat(countLeaders(2) + countLeaders(3)).isEqualTo(PARTITION_COUNT);
  }

  private long countLeaders(int nodeId) {
    return streamGroups(nodeId).filter(RaftGroup::isLeader).count();
  }

  private Stream<RaftGroup> streamGroups(int nodeId) {
    return NodeInspector.getGroups(nodes.cluster.findProcess(nodeId).getNode()).stream()
        .filter(group -> group.getGroupId() >= 0);
  }
}
