package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.node.NodeInspector;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cluster time on a node without replicas, whose only regular peer is the metadata leader. */
class ClusterTimeTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final SimulatedMachine spareMachine;

  ClusterTimeTest() {
    cluster =
        new SimulatedCluster(new SplittableRandom(1), SimulatedCluster.Shape.SINGLE_PARTITION);
    timeline = cluster.getTimeline();
    spareMachine = cluster.addMachine();
  }

  @BeforeEach
  void electMetadataLeader() {
    timeline.runFor(5 * SECOND);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void outvotesItsOwnClockWhenLinksToMetadataFollowersReturnAfterItsRegistration() {
    spareMachine.setWallErrorMillis(HOUR_MILLIS);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      if (!isMetadataLeader(nodeId)) {
        SimulatedNetwork.Link link = new SimulatedNetwork.Link(nodeId, spareMachine.getId());
        cluster.getNetwork().cutLink(link);
        timeline.schedule(10 * SECOND, () -> cluster.getNetwork().restoreLink(link));
      }
    }
    spareMachine.startProcess();
    timeline.runFor(9 * SECOND);
    assertThat(cluster.getNewestMetadata().findNode(spareMachine.getId())).isNotNull();
    // The node adopts the metadata leader's cluster time.
    assertReadyWithTrueTime();

    timeline.runFor(3 * SECOND);

    assertReadyWithTrueTime();
  }

  @Test
  void replacesSamplesOfACorrectedClockBeforeAnotherClockJumps() {
    spareMachine.startProcess();
    timeline.runFor(5 * SECOND);
    SimulatedMachine follower = cluster.getMachines().get(isMetadataLeader(1) ? 1 : 0);
    follower.setWallErrorMillis(HOUR_MILLIS);
    spareMachine.killProcess();
    spareMachine.startProcess();
    timeline.runFor(5 * SECOND);
    follower.setWallErrorMillis(0);
    timeline.runFor(5 * SECOND);

    spareMachine.setWallErrorMillis(HOUR_MILLIS);
    timeline.runFor(SECOND);

    assertReadyWithTrueTime();
  }

  private boolean isMetadataLeader(int nodeId) {
    return NodeInspector.findGroup(
            cluster.findProcess(nodeId).getNode(), ClusterMetadata.METADATA_GROUP)
        .isLeader();
  }

  private void assertReadyWithTrueTime() {
    assertThat(spareMachine.getProcess().getNode().findUnreadyReason()).isNull();
    assertThat(NodeInspector.getClusterTimeMillis(spareMachine.getProcess().getNode()))
        .isBetween(timeline.getWallMillis() - 1000, timeline.getWallMillis() + 1000);
  }
}
