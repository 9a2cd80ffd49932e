package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.simulation.ScenarioContext.Roles;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Counterexamples to durability, each of which one part of the restart or repair rules prevents.
 */
final class RestartScenarios {
  private RestartScenarios() {}

  /**
   * One of an entry's two copies is lost, and the two replicas that lack it could elect a leader.
   */
  static void loseCopyOfLaggingGroup(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    SimulatedDisk backup = context.getMachine(roles.first()).getDisk().copy();
    context.cutLinks(roles.leader(), roles.second());
    context.runBetween(200, 600);
    // The leader's report may arrive, but its entries do not.
    context.getMachine(roles.leader()).setCongested(true);
    if (context.random.nextBoolean()) {
      context.cutFromNodes(roles.leader());
    }
    context.restartWithDisk(roles.first(), backup);
    context.runUntil(500, () -> context.isParticipating(roles.first()));
    context.cutFromNodes(roles.leader());
    context.runBetween(1000, 1500);
  }

  /** A voter forgets the new term, and then hears only the previous term's leader. */
  static void forgetTerm(ScenarioContext context) {
    forgetTerm(context, _ -> context.runBetween(20, 40));
  }

  private static void forgetTerm(ScenarioContext context, Consumer<Roles> waitAfterRestart) {
    Roles roles = context.waitForRoles();
    SimulatedDisk backup = context.getMachine(roles.second()).getDisk().copy();
    context.cutFromNodes(roles.leader());
    context.runUntil(600, () -> context.isLeader(roles.first()));
    context.runBetween(20, 150);
    context.restartWithDisk(roles.second(), backup);
    waitAfterRestart.accept(roles);
    context.cutLinks(roles.first(), roles.second());
    context.restoreLinks(roles.leader(), roles.second());
    context.runBetween(500, 1000);
  }

  /** The same, with the new leader cut off as soon as the voter has its reports. */
  static void forgetTermAfterReports(ScenarioContext context) {
    forgetTerm(
        context,
        roles -> {
          context.restoreLinks(roles.leader(), roles.second());
          context.runUntil(500, () -> context.isParticipating(roles.second()));
        });
  }

  /** Both followers take their vote floor from an entry that the leader then loses. */
  static void reportUnsyncedEntry(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    SimulatedMachine leader = context.getMachine(roles.leader());
    leader.setExtraDiskNanos(2 * SECOND);
    leader.setCongested(true);
    context.workload.writePayments(1);
    context.runBetween(30, 100);
    context.restartNode(roles.first());
    context.restartNode(roles.second());
    context.runUntil(
        500,
        () -> context.isParticipating(roles.first()) && context.isParticipating(roles.second()));
    leader.getDisk().loseUnsyncedBatches(context.random);
    leader.killProcess();
  }

  /** A voter misses part of a move, and another returns with a disk from before the move. */
  static void restoreOldMembership(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    SimulatedDisk backup = context.getMachine(roles.leader()).getDisk().copy();
    context.drainNode(roles.first());
    context.runUntil(
        3000,
        () ->
            !context.cluster.getNewestMetadata().getPlacement(0).target().contains(roles.first()));
    context.cutFromNodes(roles.second());
    context.runBetween(300, 1000);
    context.endAllFaults();
    context.requireProgress(
        "the drained node deletes its replica", () -> context.findGroup(roles.first()) == null);
    context.restartWithDisk(roles.leader(), backup);
  }

  /**
   * Records are in the leader's history and in one follower's log. The other follower cannot fetch
   * history, and must not get ahead by a base, or it would make the first discard the last copy.
   */
  static void leaveLastCopyInLog(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    MemoryFileStore files = context.getMachine(roles.second()).getDisk().getFiles();
    files.setCapacityBytes(files.getUsedBytes());
    context.getMachine(roles.first()).setFileTransferBlocked(true);
    context.cutLinks(roles.leader(), roles.first());
    context.runBetween(800, 1000);
    context.restoreLinks(roles.leader(), roles.first());
    context.runBetween(100, 200);
    context.cutFromNodes(roles.second());
    context.runBetween(700, 1000);
    context.restartWithDisk(roles.leader(), new SimulatedDisk());
    context.restoreLinks(roles.first(), roles.second());
    context.restoreLinks(roles.leader(), roles.second());
    context.runBetween(1000, 1500);
  }

  /**
   * All WALs lose their ends, which is beyond the promise. The segments and checkpoints of the lost
   * records must not stand in for the new records at those offsets. In half of the runs, one WAL
   * then ends in uncommitted entries, which the lost records had replaced.
   */
  static void damageAllWals(ScenarioContext context) {
    context.workload.setPaused(true);
    context.requireProgress("pending writes end", () -> !context.workload.hasPendingWrites());
    context.runBetween(1000, 1500);
    Roles roles = context.waitForRoles();
    boolean hasUncommittedTail = context.random.nextBoolean();
    if (hasUncommittedTail) {
      context.cutFromNodes(roles.leader());
      context.workload.writeUncheckedPayments(1, 100);
      context.runBetween(50, 100);
      context.cutFromNodes(context.clientIds.get(1));
    }
    List<SimulatedMachine> machines = context.cluster.getMachines();
    List<SimulatedDisk> backups =
        machines.stream().map(machine -> machine.getDisk().copy()).toList();
    long metadataVersion = context.cluster.getNewestMetadata().version();
    List<Runnable> rollbacks =
        Stream.of(0, ClusterMetadata.METADATA_GROUP)
            .map(context.cluster.getObserver()::prepareRollback)
            .toList();
    if (hasUncommittedTail) {
      context.runUntil(
          1000, () -> context.isLeader(roles.first()) || context.isLeader(roles.second()));
      context.restoreLinks(roles.leader(), roles.first());
      context.restoreLinks(roles.leader(), roles.second());
    }
    for (int batch = 0; batch < 12; batch++) {
      context.workload.writeUncheckedPayments(0, 10);
      context.runBetween(100, 300);
    }
    // The observer cannot forget metadata.
    if (context.cluster.getNewestMetadata().version() == metadataVersion) {
      for (int i = 0; i < machines.size(); i++) {
        machines.get(i).killProcess();
        machines.get(i).getDisk().restoreWal(backups.get(i));
      }
      rollbacks.forEach(Runnable::run);
    }
    context.endAllFaults();
    context.workload.setPaused(false);
    context.runBetween(2000, 3000);
    context.restartNode(context.waitForRoles().leader());
  }

  /** With one peer down, a restarted replica waits until an operator trusts its disk. */
  static void trustDiskWithoutPeer(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    context.getMachine(roles.leader()).killProcess();
    context.runBetween(1, 1000);
    context.restartNode(roles.first());
    context.runBetween(1000, 2000);
    if (context.isParticipating(roles.first())) {
      throw new InvariantViolation("a restarted replica waits for both reports", roles.toString());
    }
    SimulatedProcess process = context.cluster.findProcess(roles.first());
    context.cluster.getObserver().trustDisk(process);
    long commitIndex = context.cluster.getObserver().getCommitIndex(0);
    context.requireProgress(
        "two replicas commit again",
        () -> context.cluster.getObserver().getCommitIndex(0) > commitIndex + 10);
  }
}
