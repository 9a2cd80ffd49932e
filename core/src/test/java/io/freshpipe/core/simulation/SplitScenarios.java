package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.base.split.PartitionSplit.Phase;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.message.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Splits, and cancelled ones, beside the workload and faults. */
final class SplitScenarios {
  private static final int MAX_PARENT_COUNT = 6;

  private final ScenarioContext context;
  private final SimulatedCluster cluster;
  private boolean isStopped;
  private int pendingCommandCount;

  private SplitScenarios(ScenarioContext context) {
    this.context = context;
    cluster = context.cluster;
  }

  static void splitUnderFaults(ScenarioContext context) {
    SplitScenarios scenario = new SplitScenarios(context);
    scenario.scheduleCommand();
    context.runRandomFaults();
    scenario.finishSplit();
    rebuildRows(context);
  }

  static void splitWithObjectStore(ScenarioContext context) {
    SplitScenarios scenario = new SplitScenarios(context);
    scenario.scheduleCommand();
    ObjectStoreScenarios.evictUnderFaults(context, scenario::finishSplit);
  }

  /** Random faults rarely hit the few milliseconds of a switch. */
  static void interruptSwitch(ScenarioContext context) {
    SplitScenarios scenario = new SplitScenarios(context);
    for (int count = 0; count < 2; count++) {
      context.runBetween(500, 3000);
      int targetCount = scenario.getSplit().getTargetCount();
      scenario.requestSplit();
      context.runUntil(30_000, () -> scenario.getSplit().getPartitionCount() == targetCount);
      if (context.random.nextBoolean()) {
        context.runBetween(0, 40);
      }
      scenario.injectFault(context.cluster.pickMachine());
      context.endAllFaults();
      context.requireProgress(
          "the split ends", () -> scenario.getSplit().parentCount() == targetCount);
    }
    rebuildRows(context);
  }

  /**
   * A node dies with children whose split is then cancelled, or returns to {@code PENDING}. It
   * replaces a second lost node by {@code recover}.
   */
  static void recoverDuringSplit(ScenarioContext context) {
    SplitScenarios scenario = new SplitScenarios(context);
    List<SimulatedMachine> machines = new ArrayList<>(context.cluster.getMachines().subList(0, 3));
    Collections.shuffle(machines, context.random);
    SimulatedProcess first = machines.getFirst().getProcess();
    int childId = scenario.getSplit().parentCount();
    context.cluster.sendAdminCommand(machines.get(1), new AdminCommand.SplitPartitions(0), _ -> {});
    context.requireProgress(
        "a child has a replica", () -> NodeInspector.findGroup(first.getNode(), childId) != null);
    // The children must not become ready before the crash.
    scenario.slowLogs(childId, 3000);
    context.runBetween(100, 600);
    machines.getFirst().killProcess();
    if (context.random.nextInt(4) > 0) {
      context.cluster.sendAdminCommand(machines.get(1), new AdminCommand.CancelSplit(), _ -> {});
    }

    context.runBetween(1000, 5000);
    machines.getLast().killProcess();
    machines.getFirst().startProcess();
    context.runBetween(3000, 3500);
    machines
        .subList(0, 2)
        .forEach(machine -> context.cluster.getObserver().trustDisk(machine.getProcess()));
    context.runBetween(2000, 4000);
    context.endAllFaults();
    context.requireProgress("the split ends", () -> scenario.getSplit().phase() == Phase.IDLE);
  }

  /** A node fails before the children's first election, and returns in any later phase. */
  static void failAtSplitStart(ScenarioContext context) {
    SplitScenarios scenario = new SplitScenarios(context);
    context.runBetween(500, 2000);
    int targetCount = scenario.getSplit().getTargetCount();
    scenario.requestSplit();
    context.runUntil(30_000, () -> scenario.getSplit().phase() == Phase.COPYING);
    if (context.random.nextBoolean()) {
      context.runBetween(0, 60);
    }
    SimulatedMachine machine = context.cluster.pickMachine();
    if (context.random.nextBoolean()) {
      machine.killProcess();
    } else {
      context
          .cluster
          .getMachines()
          .forEach(peer -> context.cutLinks(peer.getId(), machine.getId()));
    }
    context.runUntil(20_000, () -> scenario.getSplit().omittedNodeId() != null);
    context.runBetween(0, context.random.nextBoolean() ? 1000 : 15_000);
    context.endAllFaults();
    context.runRandomFaults();
    context.endAllFaults();
    context.requireProgress(
        "the split ends", () -> scenario.getSplit().parentCount() == targetCount);
    rebuildRows(context);
  }

  /** Makes every answer depend on the history that the children have taken. */
  private static void rebuildRows(ScenarioContext context) {
    RetentionScenarios.requireQuiescence(context);
    RetentionScenarios.rebuildAllRows(context);
  }

  private void injectFault(SimulatedMachine machine) {
    int kind = context.random.nextInt(6);
    context.traceStep("fault " + kind + " on node " + machine.getId() + " in " + getSplit());
    switch (kind) {
      case 0 -> machine.killProcess();
      case 1 ->
          cluster.getMachines().forEach(peer -> context.cutLinks(peer.getId(), machine.getId()));
      case 2 ->
          cluster
              .getMachines()
              .forEach(
                  each -> {
                    each.getDisk().loseUnsyncedBatches(context.random);
                    context.restartNode(each.getId());
                  });
      case 3 -> context.cutFromNodes(cluster.pickOne(context.clientIds));
      case 4 ->
          slowLogs(context.random.nextInt(getSplit().getLogCount()), context.random.nextLong(3000));
      default ->
          cluster
              .pickOne(machine.getProcess().getLoops())
              .stallFor(context.random.nextLong(SECOND));
    }
    context.runBetween(100, 4000);
  }

  private void slowLogs(int partition, long delayMillis) {
    Fault fault = new Fault.SlowStage(Stage.LOG, partition, delayMillis, 3000);
    for (SimulatedMachine machine : cluster.getMachines()) {
      SimulatedProcess process = machine.getProcess();
      process.runOnLoop(() -> process.getNode().injectFault(fault));
    }
  }

  private void scheduleCommand() {
    context.timeline.schedule(
        context.random.nextLong(3000 * MILLISECOND),
        () -> {
          if (isStopped) {
            return;
          }
          if (getSplit().phase() != Phase.IDLE && context.random.nextInt(3) == 0) {
            sendCommand(new AdminCommand.CancelSplit());
          } else if (getSplit().parentCount() <= MAX_PARENT_COUNT) {
            sendCommand(new AdminCommand.SplitPartitions(getSplit().getTargetCount()));
          }
          scheduleCommand();
        });
  }

  /** Requires at least one complete split. */
  private void finishSplit() {
    isStopped = true;
    context.endAllFaults();
    context.requireProgress("the commands end", () -> pendingCommandCount == 0);
    if (getSplit().phase() == Phase.IDLE && getSplit().parentCount() == getSplit().initialCount()) {
      requestSplit();
    }
    context.requireProgress(
        "the split ends",
        () ->
            getSplit().phase() == Phase.IDLE
                && getSplit().parentCount() > getSplit().initialCount());
  }

  /** Repeats the command until it takes effect. */
  private void requestSplit() {
    PartitionSplit initial = getSplit();
    for (int count = 0; count < 20 && getSplit().equals(initial); count++) {
      sendCommand(new AdminCommand.SplitPartitions(initial.getTargetCount()));
      context.runUntil(2000, () -> !getSplit().equals(initial));
    }
  }

  private void sendCommand(AdminCommand command) {
    SimulatedMachine machine = cluster.pickMachine();
    context.traceStep(command + " in " + getSplit());
    pendingCommandCount++;
    cluster.sendAdminCommand(machine, command, _ -> {});
    // A node that is killed sends no result, and the command takes no effect after its timeout.
    context.timeline.schedule(11 * SECOND, () -> pendingCommandCount--);
  }

  private PartitionSplit getSplit() {
    return cluster.getNewestMetadata().getSplit();
  }
}
