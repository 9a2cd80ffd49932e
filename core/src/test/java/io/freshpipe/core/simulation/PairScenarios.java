package io.freshpipe.core.simulation;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.simulation.ScenarioContext.Roles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Restarts while a group has removed a voter that is down, and while that voter returns. */
final class PairScenarios {
  private PairScenarios() {}

  /**
   * With one node dead, the others restart, one or both, and with any one disk. No operator acts.
   */
  static void restartBesideDeadNode(ScenarioContext context) {
    List<Integer> nodeIds = new ArrayList<>(List.of(1, 2, 3));
    Collections.shuffle(nodeIds, context.random);
    SimulatedDisk backup = context.getMachine(nodeIds.get(1)).getDisk().copy();
    context.getMachine(nodeIds.get(0)).killProcess();
    if (context.random.nextInt(4) == 0) {
      // A machine with no power refuses no connection.
      context.cutFromNodes(nodeIds.get(0));
      context.runBetween(9000, 9500);
    }
    context.runBetween(2500, 3000);
    int restartedId = nodeIds.get(1);
    context.restartWithDisk(
        restartedId,
        context.cluster.pickOne(
            List.of(context.getMachine(restartedId).getDisk(), backup, new SimulatedDisk())));
    if (context.random.nextBoolean()) {
      context.restartNode(nodeIds.get(2));
    }
    requireCommits(context);
    context.requireProgress(
        "the restarted node is ready",
        () -> context.cluster.findProcess(restartedId).getNode().findUnreadyReason() == null);
  }

  /**
   * Only the old leader has a removal. The others commit without it, and one of them loses its
   * disk.
   */
  static void reportUncommittedRemoval(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    // The leadership can move before the removal, so either of these may be the follower.
    TreeMap<Integer, SimulatedDisk> followerBackups = new TreeMap<>();
    for (int nodeId : List.of(roles.leader(), roles.first())) {
      followerBackups.put(nodeId, context.getMachine(nodeId).getDisk().copy());
    }
    context
        .cluster
        .getObserver()
        .setTrigger(
            LogObserver.Milestone.PARTITION_MEMBERSHIP_CHANGE,
            leaderId -> {
              followerBackups.remove(leaderId);
              context.cutFromNodes(leaderId);
              context.restoreLinks(followerBackups.firstKey(), roles.second());
            });
    cutOffUntilRemoval(context, roles.second(), () -> followerBackups.size() == 1);
    int followerId = followerBackups.firstKey();
    context.runBetween(900, 1200);
    context.cutFromNodes(roles.second());
    context.restartWithDisk(followerId, followerBackups.get(followerId));
    context.restoreLinks(roles.leader(), roles.first());
    context.runBetween(1000, 1500);
  }

  /**
   * The leader readmits a voter while the other voter hears nothing, from before the first step or
   * from the promotion on. It then loses its disk, and must not resume with that other voter's log.
   */
  static void hidePromotionFromOtherVoter(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    cutOffUntilRemoval(context, roles.second(), () -> countVoters(context, roles.first()) == 2);
    context.runBetween(100, 200);
    SimulatedDisk backup = context.getMachine(roles.leader()).getDisk().copy();
    context.restoreLinks(roles.leader(), roles.second());
    context.restoreLinks(roles.first(), roles.second());
    if (context.random.nextInt(3) > 0) {
      context.runUntil(
          3000, () -> !context.findGroup(roles.first()).getMembership().learners().isEmpty());
      context.runBetween(8, 12);
      if (context.random.nextBoolean()) {
        // The promotion also waits for the other voter's report of incarnations.
        context.runBetween(50, 80);
      }
    }
    context.cutOneWay(roles.leader(), roles.first());
    context.workload.writePayments(1);
    if (context.random.nextBoolean()) {
      // The new voter stores entries, but not its promotion.
      context
          .cluster
          .getObserver()
          .setTrigger(
              LogObserver.Milestone.PARTITION_MEMBERSHIP_CHANGE,
              nodeId -> context.getMachine(nodeId).setCongested(true));
    }
    context.runBetween(150, 280);
    context
        .cluster
        .getObserver()
        .setTrigger(LogObserver.Milestone.PARTITION_MEMBERSHIP_CHANGE, _ -> {});
    if (context.random.nextBoolean()) {
      context.cutFromNodes(roles.second());
    }
    context.getMachine(roles.leader()).setCongested(false);
    context.restartWithDisk(roles.leader(), backup);
    context.restoreLinks(roles.leader(), roles.first());
    context.runBetween(1000, 1500);
  }

  /** A voter that still reaches a peer is not removed after 1 s, so all of its links refuse. */
  private static void cutOffUntilRemoval(
      ScenarioContext context, int voterId, BooleanSupplier isRemoved) {
    context.cluster.getNetwork().setRefusesCutLinks(true);
    context.cutFromNodes(voterId);
    context.requireProgress("node " + voterId + " is removed", isRemoved);
  }

  /** One voter of a pair dies too. An operator lets the other continue with the removed replica. */
  static void loseVoterOfPair(ScenarioContext context) {
    List<Integer> nodeIds = new ArrayList<>(List.of(1, 2, 3));
    Collections.shuffle(nodeIds, context.random);
    context.getMachine(nodeIds.get(0)).killProcess();
    context.runBetween(500, 3000);
    context.getMachine(nodeIds.get(2)).killProcess();
    context.getMachine(nodeIds.get(0)).startProcess();
    context.runBetween(3000, 3500);
    for (int nodeId : nodeIds.subList(0, 2)) {
      SimulatedProcess process = context.cluster.findProcess(nodeId);
      context.cluster.getObserver().trustDisk(process);
    }
    requireCommits(context);
  }

  /**
   * A network partition separates the voters of pairs, and only one side learns that their removed
   * voter is drained. An operator runs recover on every node.
   */
  static void recoverOnBothSides(ScenarioContext context) {
    List<Integer> majorityIds = context.cluster.getNewestMetadata().metadataPlacement().target();
    List<Integer> minorityIds = new ArrayList<>(List.of(1, 2, 3, 4, 5));
    minorityIds.removeAll(majorityIds);
    Collections.shuffle(minorityIds, context.random);
    int removedId = minorityIds.getFirst();
    context.getMachine(removedId).killProcess();
    context.runBetween(1000, 3000);
    for (int majorityId : majorityIds) {
      minorityIds.forEach(minorityId -> context.cutLinks(majorityId, minorityId));
    }
    context.cluster.sendAdminCommand(
        context.getMachine(majorityIds.getFirst()), new AdminCommand.Drain(removedId), _ -> {});
    context.getMachine(removedId).startProcess();
    context.runBetween(2500, 3500);
    for (SimulatedMachine machine : context.cluster.getMachines()) {
      SimulatedProcess process = machine.getProcess();
      context.cluster.getObserver().trustDisk(process);
      context.runBetween(0, 200);
    }
    context.runBetween(1000, 1500);
  }

  /** A node restarts while another's disk is full. The two healthy ones must remain voters. */
  static void restartBesideStalledDisk(ScenarioContext context) {
    List<Integer> nodeIds = new ArrayList<>(List.of(1, 2, 3));
    Collections.shuffle(nodeIds, context.random);
    SimulatedProcess stalledProcess = context.cluster.findProcess(nodeIds.get(0));
    stalledProcess.setWalStalled(true);
    context.runBetween(0, 1500);
    context.getMachine(nodeIds.get(1)).killProcess();
    context.runBetween(1500, 2500);
    context.getMachine(nodeIds.get(1)).startProcess();
    requireCommits(context);
    stalledProcess.setWalStalled(false);
  }

  private static int countVoters(ScenarioContext context, int nodeId) {
    return context.findGroup(nodeId).getMembership().voters().size();
  }

  private static void requireCommits(ScenarioContext context) {
    LogObserver observer = context.cluster.getObserver();
    for (int groupId : List.of(ClusterMetadata.METADATA_GROUP, 0, 1)) {
      long commitIndex = observer.getCommitIndex(groupId);
      context.requireProgress(
          "group " + groupId + " commits again",
          () -> observer.getCommitIndex(groupId) > commitIndex + 3);
    }
  }
}
