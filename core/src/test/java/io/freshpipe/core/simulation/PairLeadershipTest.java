package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Check-quorum in a group whose third voter is dead and removed. */
class PairLeadershipTest {
  private final DirectedCluster test = new DirectedCluster(3, 1);
  private int leaderId;
  private int followerId;

  @BeforeEach
  void removeThirdVoter() {
    test.cluster.getMachines().getLast().killProcess();
    test.timeline.runFor(15 * SECOND);
    leaderId = inspectReplica(1).leaderId();
    followerId = 3 - leaderId;
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void unresponsiveFollowerCausesNoElection() {
    long term = inspectReplica(leaderId).term();

    test.cutLinks(List.of(leaderId), List.of(followerId));
    test.timeline.runFor(3 * SECOND);
    test.restoreLinks();
    test.timeline.runFor(3 * SECOND);

    assertThat(inspectReplica(followerId).leaderId()).isEqualTo(leaderId);
    assertThat(inspectReplica(followerId).term()).isEqualTo(term);
  }

  @Test
  void leaderStepsDownOnceItsFollowerIsDown() {
    test.cutLinks(List.of(leaderId), List.of(followerId));
    test.timeline.runFor(13 * SECOND);

    assertThat(inspectReplica(leaderId).leaderId()).isNotEqualTo(leaderId);
  }

  @Test
  void operatorRecoversALeaderThatHasNotYetSteppedDown() {
    long term = inspectReplica(leaderId).term();
    test.cutLinks(List.of(leaderId, 3), List.of(followerId));
    test.cluster.getMachines().getLast().startProcess();
    test.timeline.runFor(3 * SECOND);
    assertThat(inspectReplica(leaderId).blockedReason())
        .contains("needs both of its remaining voters");

    for (int nodeId : List.of(leaderId, 3)) {
      SimulatedProcess process = test.cluster.findProcess(nodeId);
      process.runOnLoop(() -> process.getNode().trustDisk(_ -> true));
    }
    test.timeline.runFor(3 * SECOND);

    assertThat(inspectReplica(3).term()).isGreaterThan(term);
    assertThat(inspectReplica(leaderId).blockedReason()).isNull();
  }

  private Response.ReplicaStatus inspectReplica(int nodeId) {
    return (Response.ReplicaStatus) test.sendRequest(nodeId, new Request.Inspect(1, 0));
  }
}
