package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.ScenarioContext.Roles;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.util.List;
import java.util.stream.IntStream;

/** Counterexamples to the true bound, each of which one part of the watermark proof prevents. */
final class WatermarkScenarios {

  private WatermarkScenarios() {}

  /** A follower of the new term gets a heartbeat with a recent echo from the previous leader. */
  static void hearDeposedLeader(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    context.cutFromClients(roles.leader());
    context.runBetween(20, 40);
    context.cutLinks(roles.leader(), roles.first());
    context.cutOneWay(roles.leader(), roles.second());
    context.runUntil(600, () -> context.isLeader(roles.first()));
    context.runBetween(15, 30);
    context.cutOneWay(roles.first(), roles.second());
    RaftGroup group = context.findGroup(roles.first());
    context.runUntil(200, () -> group.getLastIndex() > group.getCommitIndex());
    context.runBetween(15, 30);
    context.restoreOneWay(roles.leader(), roles.second());
    context.runBetween(15, 30);
  }

  /**
   * A leader gets a follower's replies after the next leader has accepted writes, and just before
   * it would step down.
   */
  static void delayRepliesToDeposedLeader(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    context.cutFromClients(roles.leader());
    context.runBetween(20, 40);
    context
        .cluster
        .getNetwork()
        .delayLink(
            new Link(roles.second(), roles.leader()),
            context.random.nextLong(450, 500) * MILLISECOND,
            SECOND);
    context.runBetween(20, 40);
    context.cutFromNodes(roles.leader());
    context.runBetween(900, 1000);
  }

  /** A leader's unreplicated entries commit after another leader has come and gone. */
  static void reelectLeaderWithOldEntries(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    context.cluster.getMachines().forEach(machine -> machine.setCongested(true));
    RaftGroup group = context.findGroup(roles.leader());
    context.runUntil(1000, () -> group.getLastIndex() >= group.getCommitIndex() + 2);
    context.cutFromNodes(roles.leader());
    context.cutFromClients(roles.first());
    context.runUntil(600, () -> context.isLeader(roles.first()));
    context.runBetween(30, 60);
    context.cutFromNodes(roles.first());
    context.getMachine(roles.leader()).setCongested(false);
    context.restoreLinks(roles.leader(), roles.second());
    long lastIndex = group.getLastIndex();
    context.runUntil(2000, () -> group.getCommitIndex() > lastIndex);
  }

  /** A leader and a learner, which are no majority, are cut off from the other voters. */
  static void isolateLeaderWithLearner(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    RaftGroup group = context.findGroup(roles.leader());
    int learnerId =
        IntStream.rangeClosed(1, 4)
            .filter(nodeId -> context.findGroup(nodeId) == null)
            .findFirst()
            .orElseThrow();
    context.drainNode(roles.second());
    context.runUntil(3000, () -> group.getMembership().learners().contains(learnerId));
    // A node that is shutting down is not promoted.
    SimulatedProcess learner = context.cluster.findProcess(learnerId);
    learner.runOnLoop(learner.getNode()::beginShutdown);
    context.runUntil(
        1000,
        () -> {
          Watermark watermark = NodeInspector.findIndexWatermark(learner.getNode(), 0);
          return watermark != null && watermark.hasProof();
        });
    context.cutFromClients(roles.leader());
    context.runBetween(40, 80);
    for (int voterId : List.of(roles.first(), roles.second())) {
      context.cutLinks(roles.leader(), voterId);
      context.cutLinks(learnerId, voterId);
    }
    context.runBetween(900, 1000);
    context.restartNode(learnerId);
  }

  /** A replica's monotonic clock stops, and a client then reads only from that replica. */
  static void suspendMachine(ScenarioContext context) {
    int clientId = context.clientIds.getFirst();
    context.runBetween(500, 600);
    int nodeId = context.history.getLastAnsweringNode(clientId);
    context.cutFromNodes(clientId);
    context.cutFromNodes(nodeId);
    context.cutFromClients(nodeId);
    suspendNode(context, nodeId, 600, 3000);
    context.restoreLinks(clientId, nodeId);
    context.runBetween(500, 1000);
    context.cluster.getMachines().forEach(machine -> context.restoreLinks(nodeId, machine.getId()));
    context.runBetween(1000, 1100);
  }

  /** Both followers are cut off, and are suspended in turn. A client reaches only those two. */
  static void suspendFollowersInTurn(ScenarioContext context) {
    var roles = context.waitForRoles();
    List<Integer> followerIds = List.of(roles.first(), roles.second());
    context.cutLinks(context.clientIds.getFirst(), roles.leader());
    context.runBetween(500, 600);
    followerIds.forEach(context::cutFromNodes);
    for (int count = context.random.nextInt(2, 7); count > 0; count--) {
      suspendNode(context, followerIds.get(count % 2), 100, 400);
      context.runBetween(0, 100);
    }
    context.runBetween(300, 600);
    // The former leader has the longest log, so the events that it accepted meanwhile commit.
    context.restoreLinks(roles.leader(), roles.first());
    context.runBetween(1000, 1500);
  }

  private static void suspendNode(
      ScenarioContext context, int nodeId, long minMillis, long maxMillis) {
    SimulatedProcess process = context.cluster.findProcess(nodeId);
    long startNanos = context.timeline.getNowNanos();
    process.pause();
    context.runBetween(minMillis, maxMillis);
    process.getClock().omitTimeSince(startNanos);
    process.resume();
  }
}
