package io.freshpipe.core.simulation;

import io.freshpipe.core.simulation.ScenarioContext.Roles;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Two live processes of one node, each of which could form a quorum with another voter. Their
 * frames arrive as if no connection were refused, and a retired process does not exit.
 */
final class DuplicateProcessScenarios {
  private DuplicateProcessScenarios() {}

  /** A paused process resumes after its replacement has acknowledged entries. */
  static void resumeReplacedProcess(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    SimulatedProcess former = replacePausedProcess(context, roles.second());
    resumeBesideIsolatedPeer(context, former, roles.first());
  }

  /** The peer that it reaches has restarted since, and knows only the replacement. */
  static void resumeBesideRestartedPeer(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    SimulatedProcess former = replacePausedProcess(context, roles.second());
    context.restartNode(roles.first());
    context.runBetween(400, 600);
    resumeBesideIsolatedPeer(context, former, roles.first());
  }

  /** A starting peer reaches the replaced process first. */
  static void restartBesideReplacedProcess(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    SimulatedProcess former = replacePausedProcess(context, roles.second());
    context.getMachine(roles.second()).routeToFormerProcess(Set.of(roles.first()));
    context.restartNode(roles.first());
    former.resume();
    context.runBetween(400, 600);
    resumeBesideIsolatedPeer(context, former, roles.first());
  }

  /** The peer that it reaches has joined the cluster since. */
  static void resumeBesideNewVoter(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    SimulatedProcess former = replacePausedProcess(context, roles.second());
    SimulatedMachine joined = context.cluster.addMachine();
    joined.startProcess();
    context.runBetween(1000, 1500);
    context.drainNode(roles.first());
    context.runUntil(10_000, () -> context.findGroup(roles.first()) == null);
    resumeBesideIsolatedPeer(context, former, joined.getId());
  }

  /** Two peers adopt two starting processes in opposite orders. */
  static void startConcurrently(ScenarioContext context) {
    Roles roles = context.waitForRoles();
    SimulatedMachine machine = context.getMachine(roles.second());
    context.restartNode(roles.second());
    SimulatedProcess former = machine.replaceProcess(machine.getDisk().copy());
    machine.routeToFormerProcess(Set.of(roles.leader()));
    context.runBetween(200, 300);
    resumeBesideIsolatedPeer(context, former, roles.first());
  }

  /** The peers restart, lose their links, and reach either process, in random order. */
  static void switchProcessesAtRandom(ScenarioContext context) {
    SimulatedMachine machine = context.cluster.pickMachine();
    List<Integer> peerIds =
        context.cluster.getMachines().stream()
            .map(SimulatedMachine::getId)
            .filter(nodeId -> nodeId != machine.getId())
            .toList();
    machine.replaceProcess(machine.getDisk().copy());
    for (int step = 0; step < 20; step++) {
      switch (context.random.nextInt(8)) {
        case 0, 1 -> context.restartNode(context.cluster.pickOne(peerIds));
        case 2 -> context.restartNode(machine.getId());
        case 3 -> context.cutLinks(peerIds.getFirst(), peerIds.getLast());
        case 4 -> context.restoreLinks(peerIds.getFirst(), peerIds.getLast());
        default ->
            machine.routeToFormerProcess(
                peerIds.stream()
                    .filter(_ -> context.random.nextBoolean())
                    .collect(Collectors.toSet()));
      }
      context.runBetween(0, context.random.nextBoolean() ? 20 : 1000);
    }
    removeFormerProcess(context, machine);
  }

  private static SimulatedProcess replacePausedProcess(ScenarioContext context, int nodeId) {
    SimulatedMachine machine = context.getMachine(nodeId);
    machine.getProcess().pause();
    SimulatedProcess former =
        machine.replaceProcess(
            context.random.nextBoolean() ? new SimulatedDisk() : machine.getDisk().copy());
    context.requireProgress("the replacement takes part", () -> context.isParticipating(nodeId));
    context.runBetween(200, 600);
    return former;
  }

  private static void resumeBesideIsolatedPeer(
      ScenarioContext context, SimulatedProcess former, int peerId) {
    SimulatedMachine machine = context.getMachine(former.getNodeId());
    context.cutFromNodes(peerId);
    context.restoreLinks(peerId, machine.getId());
    machine.routeToFormerProcess(Set.of(peerId));
    context.runBetween(0, 300);
    former.resume();
    context.runBetween(1500, 2500);
    removeFormerProcess(context, machine);
  }

  /** Acts as the operator, who stops one process, and starts the other again if it was retired. */
  private static void removeFormerProcess(ScenarioContext context, SimulatedMachine machine) {
    machine.killFormerProcess();
    context.runBetween(20, 30);
    long incarnation =
        machine.getProcess().getNode().getPeerAdmission().getIdentity().incarnation();
    if (context.cluster.getMachines().stream()
        .anyMatch(
            peer ->
                peer.getProcess()
                    .getNode()
                    .getPeerAdmission()
                    .isRetired(machine.getId(), incarnation))) {
      context.restartNode(machine.getId());
    }
  }
}
