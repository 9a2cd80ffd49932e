package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The steps that scenarios are made of. They direct their faults at partition 0. */
final class ScenarioContext {
  private static final long POLL_NANOS = 200_000;

  final SimulatedCluster cluster;
  final Timeline timeline;
  final RandomGenerator random;
  final Workload workload;
  final ClientHistory history;
  final List<Integer> clientIds;
  private final Consumer<String> trace;
  private final BiConsumer<String, BooleanSupplier> progressCheck;
  private final Set<Link> cutLinks = new LinkedHashSet<>();

  /** The voters of partition 0; {@code first} is the follower that would campaign first. */
  record Roles(int leader, int first, int second) {}

  ScenarioContext(
      SimulatedCluster cluster,
      List<SimulatedClient> clients,
      Workload workload,
      ClientHistory history,
      Consumer<String> trace,
      BiConsumer<String, BooleanSupplier> progressCheck) {
    this.cluster = cluster;
    this.workload = workload;
    this.history = history;
    this.trace = trace;
    this.progressCheck = progressCheck;
    timeline = cluster.getTimeline();
    random = cluster.getRandom();
    clientIds = clients.stream().map(SimulatedClient::getId).toList();
  }

  void runRandomFaults() {
    FaultInjector faults = new FaultInjector(cluster, clientIds, trace);
    faults.start();
    runBetween(5000, 15_000);
    faults.stop();
    requireProgress("the faults end", faults::areFaultsOver);
  }

  void endAllFaults() {
    List.copyOf(cutLinks).forEach(link -> restoreOneWay(link.fromId(), link.toId()));
    for (SimulatedMachine machine : cluster.getMachines()) {
      machine.setCongested(false);
      machine.setFileTransferBlocked(false);
      machine.setExtraDiskNanos(0);
      machine.getDisk().getFiles().setCapacityBytes(Long.MAX_VALUE);
      machine.startProcess();
    }
  }

  void traceStep(String description) {
    trace.accept(description);
  }

  /** Runs until {@code condition} holds, and fails the run if it never does. */
  void requireProgress(String goal, BooleanSupplier condition) {
    progressCheck.accept(goal, condition);
  }

  /**
   * Runs until {@code condition} holds or the timeout ends, since a correct node may prevent it.
   */
  boolean runUntil(long timeoutMillis, BooleanSupplier condition) {
    boolean isMet = timeline.runUntil(condition, timeoutMillis * MILLISECOND, POLL_NANOS);
    traceStep(isMet ? "the step's condition holds" : "the step timed out");
    return isMet;
  }

  void runBetween(long minMillis, long maxMillis) {
    timeline.runFor(random.nextLong(minMillis * MILLISECOND, maxMillis * MILLISECOND));
  }

  SimulatedMachine getMachine(int nodeId) {
    return cluster.getMachines().get(nodeId - 1);
  }

  /** Returns a node's replica of partition 0, or null if it has none or is down. */
  RaftGroup findGroup(int nodeId) {
    SimulatedProcess process = cluster.findProcess(nodeId);
    return process == null ? null : NodeInspector.findGroup(process.getNode(), 0);
  }

  boolean isLeader(int nodeId) {
    return findGroup(nodeId) != null && findGroup(nodeId).isLeader();
  }

  /** Returns whether the restart rule lets a node's replica take part. */
  boolean isParticipating(int nodeId) {
    return findGroup(nodeId) != null && findGroup(nodeId).getBlockedReason() == null;
  }

  Roles waitForRoles() {
    List<Integer> voters = new ArrayList<>(cluster.getNewestMetadata().getPlacement(0).target());
    requireProgress("partition 0 has a leader", () -> voters.stream().anyMatch(this::isLeader));
    Integer leaderId = voters.stream().filter(this::isLeader).findFirst().orElseThrow();
    voters.remove(/* element */ leaderId);
    Roles roles = new Roles(leaderId, voters.get(0), voters.get(1));
    traceStep(roles.toString());
    return roles;
  }

  void cutOneWay(int fromId, int toId) {
    if (cutLinks.add(new Link(fromId, toId))) {
      cluster.getNetwork().cutLink(new Link(fromId, toId));
    }
  }

  void restoreOneWay(int fromId, int toId) {
    if (cutLinks.remove(new Link(fromId, toId))) {
      cluster.getNetwork().restoreLink(new Link(fromId, toId));
    }
  }

  void cutLinks(int firstId, int secondId) {
    cutOneWay(firstId, secondId);
    cutOneWay(secondId, firstId);
  }

  void restoreLinks(int firstId, int secondId) {
    restoreOneWay(firstId, secondId);
    restoreOneWay(secondId, firstId);
  }

  /** Cuts a node or a client off from all nodes. */
  void cutFromNodes(int endpointId) {
    cluster.getMachines().forEach(machine -> cutLinks(endpointId, machine.getId()));
  }

  void cutFromClients(int nodeId) {
    clientIds.forEach(clientId -> cutLinks(clientId, nodeId));
  }

  void restartNode(int nodeId) {
    restartWithDisk(nodeId, getMachine(nodeId).getDisk());
  }

  void restartWithDisk(int nodeId, SimulatedDisk disk) {
    traceStep("node " + nodeId + " restarts");
    getMachine(nodeId).killProcess();
    getMachine(nodeId).replaceDisk(disk);
    getMachine(nodeId).startProcess();
  }

  void drainNode(int nodeId) {
    cluster.sendAdminCommand(getMachine(nodeId), new AdminCommand.Drain(nodeId), _ -> {});
  }
}
