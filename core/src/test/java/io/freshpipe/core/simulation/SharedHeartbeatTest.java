package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A link's heartbeat may repeat only the claims that still hold. */
class SharedHeartbeatTest {
  private final ClusterFixture fixture = createFixture(3);
  private final int leaderId = fixture.getGroup(1).getLeaderId();
  private final int firstId = fixture.cluster.getNewestMetadata().getPlacement(0).target().get(1);
  private final int secondId = fixture.cluster.getNewestMetadata().getPlacement(0).target().get(2);
  private final SimulatedNetwork network = fixture.cluster.getNetwork();

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void idleReplicasStayFreshWithoutMessagesOfTheirOwn() {
    try (ClusterFixture large = createFixture(60)) {
      SimulatedProcess process = large.cluster.findProcess(3);
      process.takeTraffic();
      for (int step = 0; step < 100; step++) {
        large.timeline.runFor(7 * MILLISECOND);
        assertThat(measureAgeMillis(process)).isBetween(0L, 30L);
      }
      // Even 2 bytes for each replica, peer and tick, in both directions, would be more.
      assertThat(process.takeTraffic().getByteCount()).isLessThan(2 * 60 * 2 * 70 * 2);
    }
  }

  @Test
  void idleNodeSendsFewerFramesUntilItsNextRequest() {
    SimulatedProcess process = fixture.cluster.findProcess(firstId);
    fixture.timeline.runFor(10 * SECOND);
    long idleFrameCount = countFramesInOneSecond(process);

    assertThat(measureAgeMillis(process)).isBetween(0L, 60L);

    assertThat(countFramesInOneSecond(process)).isGreaterThan(idleFrameCount * 3 / 2);
  }

  @Test
  void entriesThatCannotBeSentStillHoldTheFollowersWatermarksBack() {
    SimulatedProcess follower = fixture.cluster.findProcess(firstId);
    // The end of a sync causes an append too, so the sync must be slow.
    fixture.getMachine(leaderId).setExtraDiskNanos(20 * MILLISECOND);
    for (int round = 0; round < 20; round++) {
      fixture.getMachine(leaderId).setCongested(true);
      for (int millis = 0; millis < 40; millis++) {
        fixture.timeline.schedule(
            millis * MILLISECOND,
            () -> {
              // Other groups keep frames, and so heartbeats, flowing in both directions.
              NodeInspector.getGroups(follower.getNode()).stream()
                  .filter(group -> group.getGroupId() != 0)
                  .forEach(RaftGroup::requestProof);
              measureAgeMillis(follower);
            });
      }
      fixture.timeline.schedule(
          40 * MILLISECOND, () -> fixture.getMachine(leaderId).setCongested(false));
      fixture.measureWriteMillis(0);
      fixture.timeline.runFor(43 * MILLISECOND);
    }
    fixture.cluster.getObserver().checkWatermarks();
  }

  @Test
  void followerIsFreshAgainSoonAfterALostFrame() {
    network.cutLink(new Link(leaderId, firstId), 30 * MILLISECOND);
    fixture.timeline.runFor(150 * MILLISECOND);

    assertThat(measureAgeMillis(fixture.cluster.findProcess(firstId))).isBetween(0L, 30L);
  }

  @Test
  void heartbeatsOfAFollowerInANewTermConfirmNoOldLeader() {
    network.cutLink(new Link(leaderId, firstId));
    network.cutLink(new Link(firstId, leaderId));
    // A delay loses no frame, so only the follower's own message can detach it.
    network.delayLink(new Link(leaderId, secondId), 3 * SECOND, 10 * SECOND);
    fixture.timeline.runFor(1200 * MILLISECOND);

    assertThat(fixture.getGroup(firstId).isLeader()).isTrue();
    assertThat(fixture.getGroup(leaderId).isLeader()).isFalse();
  }

  private long countFramesInOneSecond(SimulatedProcess process) {
    long startCount = process.getNode().collectMetrics().sentFrameCount();
    fixture.timeline.runFor(SECOND);
    return process.getNode().collectMetrics().sentFrameCount() - startCount;
  }

  private static long measureAgeMillis(SimulatedProcess process) {
    List<Response> responses = new ArrayList<>();
    process.runOnLoop(
        () -> process.getNode().onClientRequest(new Request.Inspect(1, 0), responses::add));
    return ((Response.ReplicaStatus) responses.getFirst()).watermarks().getLast().ageMillis();
  }

  private static ClusterFixture createFixture(int partitionCount) {
    return new ClusterFixture(
        new SimulatedCluster.Shape(
            3, 0, partitionCount, MILLISECOND, 1L << 30, 1L << 30, 60_000, LogTuning.DEFAULT));
  }
}
