package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.storage.rowstore.RowMemoryBallast;
import io.freshpipe.protocol.message.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Faults and loads under which service must continue, or after which it must resume. */
final class AvailabilityScenarios {
  private AvailabilityScenarios() {}

  private enum SingleFault {
    KILL,
    PAUSE,
    ISOLATE,
    ISOLATE_FROM_PEERS,
    MUTE,
    DEAFEN,
    SLOW_DISK,
    SLOW_STAGE
  }

  /** With one faulty node, session reads stay fresh and every write takes under 1 s. */
  static void runSingleFault(ScenarioContext context) {
    openSessions(context);
    context.history.requireAvailability(_ -> true);
    SimulatedMachine machine =
        context.random.nextBoolean()
            ? context.getMachine(context.waitForRoles().leader())
            : context.cluster.pickMachine();
    SimulatedProcess process = machine.getProcess();
    int nodeId = machine.getId();
    SingleFault fault = context.cluster.pickOne(List.of(SingleFault.values()));
    long durationMillis = context.random.nextLong(100, 5000);
    context.traceStep(fault + " on node " + nodeId + " for " + durationMillis + " ms");
    switch (fault) {
      case KILL -> machine.killProcess();
      case PAUSE -> process.pause();
      case ISOLATE -> {
        context.cutFromNodes(nodeId);
        context.cutFromClients(nodeId);
      }
      case ISOLATE_FROM_PEERS -> context.cutFromNodes(nodeId);
      case MUTE ->
          context.cluster.getMachines().forEach(peer -> context.cutOneWay(nodeId, peer.getId()));
      case DEAFEN ->
          context.cluster.getMachines().forEach(peer -> context.cutOneWay(peer.getId(), nodeId));
      case SLOW_DISK -> machine.setExtraDiskNanos(context.random.nextLong(3 * SECOND));
      case SLOW_STAGE -> {
        Fault slowStage =
            new Fault.SlowStage(
                context.cluster.pickOne(List.of(Stage.values())),
                null,
                context.random.nextLong(3000),
                durationMillis);
        context.traceStep(slowStage.toString());
        process.runOnLoop(() -> process.getNode().injectFault(slowStage));
      }
    }
    context.timeline.runFor(durationMillis * MILLISECOND);
    process.resume();
    context.endAllFaults();
    context.runBetween(1000, 2500);
  }

  /** The metadata group loses its quorum, and the partitions that keep theirs continue. */
  static void stopMetadataGroup(ScenarioContext context) {
    openSessions(context);
    ClusterMetadata metadata = context.cluster.getNewestMetadata();
    List<Integer> survivorIds = new ArrayList<>(metadata.metadataPlacement().target());
    List<Integer> victimIds = new ArrayList<>();
    while (victimIds.size() <= survivorIds.size()) {
      victimIds.add(survivorIds.remove(/* index */ context.random.nextInt(survivorIds.size())));
    }
    context.history.requireAvailability(
        partition ->
            partition >= 0
                && metadata.getPlacement(partition).target().stream()
                        .filter(victimIds::contains)
                        .count()
                    < 2);
    context.traceStep("killing nodes " + victimIds + " of " + metadata.partitions());
    victimIds.forEach(nodeId -> context.getMachine(nodeId).killProcess());
    context.runBetween(3000, 4000);
  }

  /** A node stays down until its replicas are replaced, after which another one may fail. */
  static void replaceDeadNode(ScenarioContext context) {
    openSessions(context);
    context.history.requireAvailability(_ -> true);
    int deadId = context.waitForRoles().leader();
    SimulatedMachine machine = context.getMachine(deadId);
    machine.killProcess();
    context.requireProgress(
        "the dead node's replicas are replaced",
        () -> {
          ClusterMetadata metadata = context.cluster.getNewestMetadata();
          return Stream.concat(
                  Stream.of(metadata.metadataPlacement()), metadata.partitions().stream())
              .noneMatch(placement -> placement.hosts().contains(deadId) || placement.isMoving());
        });
    context.traceStep("the replicas are replaced");
    context.getMachine(context.waitForRoles().leader()).killProcess();
    context.runBetween(1100, 1500);
    // The node returns with files of replicas that its WAL may no longer name.
    machine.getDisk().corruptWal(context.random);
  }

  /** All replicas reach the row limit together. Writes go on, and reads stay fresh. */
  static void fillRowMemory(ScenarioContext context) {
    RaftGroup group = context.findGroup(context.waitForRoles().leader());
    context.runUntil(1000, () -> group.getLastIndex() > group.getCommitIndex());
    List<RowMemoryBallast> ballasts =
        context.cluster.getMachines().stream()
            .map(
                machine ->
                    RowMemoryBallast.add(
                        NodeInspector.getRowMemory(machine.getProcess().getNode()),
                        context.cluster.getShape().rowMemoryLimitBytes()))
            .toList();
    AtomicBoolean isWritten = new AtomicBoolean();
    context.workload.writeToAllCards(() -> isWritten.set(true));
    context.requireProgress("writes are acknowledged at the row limit", isWritten::get);
    context.runBetween(2200, 2500);
    openSessions(context);
    ballasts.forEach(RowMemoryBallast::remove);
  }

  /** Bursts with resends are minutes apart, so that the table of recent ids evicts in between. */
  static void resendAfterEviction(ScenarioContext context) {
    for (int burst = 0; burst < 5; burst++) {
      context.workload.setPaused(true);
      context.runBetween(10_000, 75_000);
      context.workload.setPaused(false);
      context.runBetween(1000, 2000);
      if (context.random.nextBoolean()) {
        context.restartNode(context.waitForRoles().leader());
      }
    }
  }

  /** Live writes exhaust a small heap. The cluster must accept writes again once ids expire. */
  static void overloadSmallHeap(ScenarioContext context) {
    for (int batch = 0; batch < 100; batch++) {
      context.workload.writePayments(40);
      context.runBetween(5, 30);
    }
    openSessions(context);
    context.workload.setPaused(true);
    context.runBetween(280_000, 290_000);
    context.workload.setPaused(false);
  }

  /** Requires a fresh read of every key by every client. A session's first read needs a leader. */
  static void openSessions(ScenarioContext context) {
    List<ReadResult> results = new ArrayList<>();
    List<KeyRead> reads = context.workload.listAllReads();
    context.workload.readByAllClients(reads, results::add);
    context.requireProgress(
        "the reads end", () -> results.size() == reads.size() * context.clientIds.size());
    for (ReadResult result : results) {
      if (result.status() != ReadStatus.FRESH) {
        throw new InvariantViolation("session reads stay fresh", result.toString());
      }
    }
  }
}
