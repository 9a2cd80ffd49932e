package io.freshpipe.core.simulation;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Runs two releases side by side. The next one supports a further feature level, and sends more
 * fields.
 */
final class UpgradeScenarios {
  private UpgradeScenarios() {}

  /** Reads stay fresh through a partial upgrade, its rollback, and a whole upgrade. */
  static void upgradeNodeByNode(ScenarioContext context) {
    AvailabilityScenarios.openSessions(context);
    context.history.requireAvailability(_ -> true);
    int level = context.cluster.getNewestMetadata().featureLevel();
    List<SimulatedMachine> machines = new ArrayList<>(context.cluster.getMachines());
    Collections.shuffle(machines, context.random);
    List<SimulatedMachine> canaries =
        machines.subList(0, context.random.nextInt(1, machines.size()));

    canaries.forEach(machine -> installRelease(context, machine, true));
    checkFinalization(context, AdminResult.Status.CONFLICT, level);
    canaries.forEach(machine -> installRelease(context, machine, false));
    checkFinalization(context, AdminResult.Status.OK, level);
    machines.reversed().forEach(machine -> installRelease(context, machine, true));
    checkFinalization(context, AdminResult.Status.OK, level + 1);
  }

  private static void installRelease(
      ScenarioContext context, SimulatedMachine machine, boolean isNextRelease) {
    SimulatedProcess process = machine.getProcess();
    process.runOnLoop(process.getNode()::beginShutdown);
    context.runUntil(2000, () -> !process.getNode().hasLeaderships());
    machine.setNextRelease(isNextRelease);
    context.restartNode(machine.getId());
    context.requireProgress(
        "node " + machine.getId() + " is ready",
        () -> machine.getProcess().getNode().findUnreadyReason() == null);
  }

  private static void checkFinalization(
      ScenarioContext context, AdminResult.Status expectedStatus, int expectedLevel) {
    List<AdminResult> results = new ArrayList<>();
    context.cluster.sendAdminCommand(
        context.cluster.pickMachine(), new AdminCommand.FinalizeUpgrade(), results::add);
    context.requireProgress("finalizing is answered", () -> !results.isEmpty());
    int level = context.cluster.getNewestMetadata().featureLevel();
    if (results.getFirst().status() != expectedStatus || level != expectedLevel) {
      throw new InvariantViolation(
          "the feature level is one that all nodes support",
          "got %s and level %d; expected %s and %d"
              .formatted(results, level, expectedStatus, expectedLevel));
    }
  }
}
