package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one node's failure and return cost the other two, in virtual time and bytes. */
class FailoverTest {
  private static final int MIB = 1 << 20;
  private static final int BATCH_EVENT_COUNT = 64;
  private static final int BATCHES_PER_MIB = 16;
  // An event has two records, with three copies of the key: about 1 KiB.
  private static final String KEY = "c".repeat(320);

  private SimulatedCluster cluster;
  private Timeline timeline;
  private SimulatedClient client;
  private int partitionCount = 1;
  private int leaderId;
  private int laggingId;
  private int healthyId;
  private int eventCount;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void backlogOfAReturningFollowerIsPaced() {
    createBacklog(64 * MIB, 8);
    restoreLinks(laggingId);

    long maxIntervalBytes = 0;
    for (int interval = 0; interval < 50; interval++) {
      maxIntervalBytes = Math.max(maxIntervalBytes, measureLeaderBytes(20 * MILLISECOND));
    }

    assertThat(maxIntervalBytes).isLessThan(MIB / 2);
    assertThat(getGroup(laggingId).getLastIndex()).isEqualTo(getGroup(leaderId).getLastIndex());
  }

  @Test
  void followerCatchesUpWithWritesAboveThePacedRate() {
    createBacklog(64 * MIB, 4);
    restoreLinks(laggingId);

    // 25 MiB/s for 800 ms.
    for (int step = 0; step < 80; step++) {
      sendEvents(4 * BATCH_EVENT_COUNT);
      timeline.runFor(10 * MILLISECOND);
    }

    RaftGroup leader = getGroup(leaderId);
    assertThat(leader.getBytesBetween(getGroup(laggingId).getLastIndex(), leader.getLastIndex()))
        .isLessThan(MIB);
  }

  @Test
  void followerThatTheQuorumNeedsIsNotPaced() {
    createBacklog(64 * MIB, 16);
    restoreLinks(laggingId);
    timeline.runFor(50 * MILLISECOND);

    cutLinks(healthyId);

    assertThat(measureWriteMillis()).isLessThan(500);
  }

  @Test
  void followerThatRefusesEntriesGetsOneAtATime() {
    createBacklog(4 * MIB, 6);
    assertThat(getGroup(leaderId).getSnapshot().index())
        .isGreaterThan(getGroup(laggingId).getLastIndex());
    // With one other copy of the history in reach, it must fetch that before it takes the base.
    cluster.getMachines().get(laggingId - 1).setFileTransferBlocked(true);
    cutLinks(healthyId);
    timeline.runFor(300 * MILLISECOND);
    restoreLinks(laggingId);
    cluster.getNetwork().delayLink(new Link(laggingId, leaderId), 30 * MILLISECOND, 10 * SECOND);
    timeline.runFor(300 * MILLISECOND);

    long byteCount = measureLeaderBytes(200 * MILLISECOND);

    assertThat(getGroup(laggingId).getLastIndex())
        .isLessThan(getGroup(leaderId).getSnapshot().index());
    assertThat(byteCount).isLessThan(MIB);
  }

  @Test
  void leaderThatReceivesNothingIsReplacedWithin700Millis() {
    createBacklog(64 * MIB, 0);
    restoreLinks(laggingId);
    timeline.runFor(SECOND);

    cluster.getNetwork().cutLink(new Link(laggingId, leaderId));
    cluster.getNetwork().cutLink(new Link(healthyId, leaderId));

    assertThat(measureWriteMillis()).isLessThan(700);
  }

  @ParameterizedTest
  @ValueSource(ints = {70, 80, 90})
  void simultaneousPreVotesCauseNoSplitVote(int delayMillis) {
    createBacklog(64 * MIB, 0);
    restoreLinks(laggingId);
    timeline.runFor(SECOND);
    long term = getGroup(leaderId).getTerm();
    cluster
        .getNetwork()
        .delayLink(new Link(laggingId, healthyId), delayMillis * MILLISECOND, 9 * SECOND);
    cluster
        .getNetwork()
        .delayLink(new Link(healthyId, laggingId), delayMillis * MILLISECOND, 9 * SECOND);

    cluster.getMachines().get(leaderId - 1).killProcess();
    measureWriteMillis();

    assertThat(getGroup(healthyId).getTerm()).isEqualTo(term + 1);
  }

  @Test
  void leaderBehindASlowLinkYieldsUntilTheLinkRecovers() {
    partitionCount = 3;
    createBacklog(64 * MIB, 0);
    restoreLinks(laggingId);
    timeline.runFor(5 * SECOND);

    for (int followerId : List.of(laggingId, healthyId)) {
      cluster.getNetwork().delayLink(new Link(leaderId, followerId), 120 * MILLISECOND, 8 * SECOND);
    }
    timeline.runFor(1500 * MILLISECOND);
    long term = getGroup(healthyId).getTerm();
    timeline.runFor(6 * SECOND);
    assertThat(getGroup(healthyId).getLeaderId()).isIn(laggingId, healthyId);
    assertThat(getGroup(healthyId).getTerm()).isEqualTo(term);

    timeline.runFor(5 * SECOND);
    assertThat(getGroup(healthyId).getLeaderId()).isEqualTo(leaderId);
  }

  @Test
  void leadershipReturnsOnlyAfterTheNodeHasRebuiltItsOtherReplicas() {
    createBacklog(64 * MIB, 0);
    restoreLinks(laggingId);
    SimulatedMachine machine = cluster.getMachines().get(leaderId - 1);
    machine.killProcess();
    timeline.runFor(SECOND);
    machine.startProcess();
    long endNanos = timeline.getNowNanos() + 4 * SECOND;
    SlicedTask<Boolean> rebuild = () -> timeline.getNowNanos() < endNanos ? null : true;
    SimulatedProcess process = machine.getProcess();
    process.runOnLoop(
        () ->
            process
                .getNode()
                .getScheduler()
                .submitTask(WorkClass.RECOVERY, 0, rebuild, _ -> {}, _ -> {}));

    timeline.runFor(4 * SECOND);
    assertThat(getGroup(leaderId).isLeader()).isFalse();
    timeline.runFor(3 * SECOND);
    assertThat(getGroup(leaderId).isLeader()).isTrue();
  }

  @Test
  void busyLeaderYieldsOverALinkThatIsSlowerThanTheTransferTimeout() {
    partitionCount = 3;
    createBacklog(64 * MIB, 0);
    restoreLinks(laggingId);
    List<SimulatedClient> clients =
        IntStream.range(102, 142).mapToObj(id -> new SimulatedClient(cluster, id)).toList();
    clients.forEach(each -> each.runOnLoop(() -> {}));
    timeline.runFor(5 * SECOND);

    // The delay grows by steps, so that no follower's election timer expires.
    for (int step = 0; step < 200; step++) {
      for (int followerId : List.of(laggingId, healthyId)) {
        long delayNanos = Math.min(400, 20 * step) * MILLISECOND;
        cluster.getNetwork().delayLink(new Link(leaderId, followerId), delayNanos, 10 * SECOND);
      }
      client = clients.get(step % clients.size());
      sendEvents(20);
      timeline.runFor(10 * MILLISECOND);
    }

    assertThat(getGroup(healthyId).getLeaderId()).isIn(laggingId, healthyId);
  }

  @Test
  void sealDuringAnElectionKeepsTheEntriesThatAFollowerLacks() {
    createBacklog(64 * MIB, 0);
    measureWriteMillis();
    timeline.runFor(100 * MILLISECOND);
    long commitIndex = getGroup(healthyId).getCommitIndex();
    List<Link> links = List.of(new Link(laggingId, healthyId), new Link(healthyId, laggingId));
    links.forEach(cluster.getNetwork()::cutLink);
    cutLinks(healthyId);
    timeline.runFor(120 * SECOND);

    assertThat(NodeInspector.countHistoryRecords(cluster.findProcess(healthyId).getNode()))
        .isPositive();
    assertThat(getGroup(healthyId).getSnapshot().index())
        .isLessThanOrEqualTo(getGroup(laggingId).getLastIndex());

    links.forEach(cluster.getNetwork()::restoreLink);
    timeline.runFor(5 * SECOND);
    assertThat(getGroup(healthyId).getSnapshot().index()).isEqualTo(commitIndex);
  }

  /** Starts a cluster, cuts one follower off, and writes {@code backlogMib} MiB of records. */
  private void createBacklog(long sealBytes, int backlogMib) {
    LogTuning tuning = new LogTuning(sealBytes, 60 * SECOND, 1_000_000);
    cluster =
        new SimulatedCluster(
            new SplittableRandom(1),
            new SimulatedCluster.Shape(
                3, 0, partitionCount, MILLISECOND, 1L << 30, 1L << 32, 60_000, tuning));
    timeline = cluster.getTimeline();
    cluster.sendAdminCommand(
        cluster.pickMachine(),
        new AdminCommand.Apply(SimulatedPipeline.createFile("card", 1), 0),
        _ -> {});
    timeline.runFor(5 * SECOND);
    client = new SimulatedClient(cluster, 101);
    client.runOnLoop(() -> {});
    timeline.runFor(SECOND);
    leaderId = getGroup(1).getLeaderId();
    laggingId = leaderId % 3 + 1;
    healthyId = laggingId % 3 + 1;
    cutLinks(laggingId);
    timeline.runFor(300 * MILLISECOND);
    for (int batch = 0; batch < backlogMib * BATCHES_PER_MIB; batch++) {
      measureWriteMillis();
    }
  }

  private void cutLinks(int nodeId) {
    listLinks(nodeId).forEach(cluster.getNetwork()::cutLink);
  }

  private void restoreLinks(int nodeId) {
    listLinks(nodeId).forEach(cluster.getNetwork()::restoreLink);
  }

  private List<Link> listLinks(int followerId) {
    return List.of(new Link(leaderId, followerId), new Link(followerId, leaderId));
  }

  private RaftGroup getGroup(int nodeId) {
    return NodeInspector.findGroup(cluster.findProcess(nodeId).getNode(), 0);
  }

  private long measureLeaderBytes(long durationNanos) {
    cluster.findProcess(leaderId).takeTraffic();
    timeline.runFor(durationNanos);
    return cluster.findProcess(leaderId).takeTraffic().getByteCount();
  }

  private long measureWriteMillis() {
    long startNanos = timeline.getNowNanos();
    List<WriteResult> results = sendEvents(BATCH_EVENT_COUNT);
    timeline.runUntil(() -> !results.isEmpty(), 5 * SECOND, MILLISECOND);
    assertThat(results).hasSize(BATCH_EVENT_COUNT).allMatch(WriteResult::isAcknowledged);
    return (timeline.getNowNanos() - startNanos) / MILLISECOND;
  }

  /** Returns the list that will receive the results. */
  private List<WriteResult> sendEvents(int count) {
    List<EncodedEvent> events = Stream.generate(this::createEvent).limit(count).toList();
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(() -> client.getCore().write(events, WriteOptions.DEFAULT, results::addAll));
    return results;
  }

  private EncodedEvent createEvent() {
    Map<String, Object> event =
        Map.of(
            "event_id",
            ++eventCount,
            "event_time",
            timeline.getWallMillis(),
            "merchant",
            "m-" + eventCount % 20,
            "card",
            KEY);
    return client.encodePayment(event);
  }
}
