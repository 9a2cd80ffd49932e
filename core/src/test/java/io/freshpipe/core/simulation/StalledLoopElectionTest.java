package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stall of a node's own event loop is no evidence that a peer has failed. */
class StalledLoopElectionTest {
  @Test
  void everyReplicaKeepsItsLeaderThroughStallsOfAllNodes() {
    try (DirectedCluster test = new DirectedCluster(3, 6)) {
      test.timeline.runFor(5 * SECOND);
      List<SimulatedProcess> processes =
          test.cluster.getMachines().stream().map(SimulatedMachine::getProcess).toList();
      List<Integer> leaderIds = listLeaderIds(processes);

      for (int stall = 0; stall < 5; stall++) {
        processes.forEach(SimulatedProcess::pause);
        test.timeline.runFor(700 * MILLISECOND);
        processes.forEach(SimulatedProcess::resume);

        for (int millis = 0; millis < 100; millis++) {
          test.timeline.runFor(MILLISECOND);
          assertThat(listLeaderIds(processes)).isEqualTo(leaderIds);
        }
      }
    }
  }

  /** The frames that waited during a stall look like those of a slow leader. */
  @ParameterizedTest
  @ValueSource(ints = {20, 40, 50})
  void stallStartsNoElectionBeforeTheNextRoundTrip(int linkDelayMillis) {
    try (DirectedCluster test = new DirectedCluster(3, 6)) {
      test.timeline.runFor(5 * SECOND);
      List<SimulatedProcess> processes =
          test.cluster.getMachines().stream().map(SimulatedMachine::getProcess).toList();
      List<Integer> leaderIds = listLeaderIds(processes);

      for (int fromId = 1; fromId <= 3; fromId++) {
        for (int toId : test.listNodesExcept(List.of(fromId))) {
          test.cluster
              .getNetwork()
              .delayLink(
                  new SimulatedNetwork.Link(fromId, toId),
                  linkDelayMillis * MILLISECOND,
                  100 * SECOND);
        }
      }

      for (int stall = 0; stall < 20; stall++) {
        processes.forEach(SimulatedProcess::pause);
        test.timeline.runFor(700 * MILLISECOND);
        processes.forEach(SimulatedProcess::resume);

        assertThat(
                test.timeline.runUntil(
                    () -> !listLeaderIds(processes).equals(leaderIds),
                    300 * MILLISECOND,
                    MILLISECOND))
            .as("a replica has lost its leader after stall %d", stall)
            .isFalse();
      }
    }
  }

  private static List<Integer> listLeaderIds(List<SimulatedProcess> processes) {
    return processes.stream()
        .flatMap(process -> NodeInspector.getGroups(process.getNode()).stream())
        .map(RaftGroup::getLeaderId)
        .toList();
  }
}
