package io.freshpipe.core.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Scenarios with several wrong wall clocks. */
final class ClockScenarios {
  private ClockScenarios() {}

  /** Half of the clocks, rounded down, get one error. All nodes then restart, one at a time. */
  static void shiftHalfOfClocks(ScenarioContext context) {
    List<SimulatedMachine> machines = new ArrayList<>(context.cluster.getMachines());
    Collections.shuffle(machines, context.random);
    long errorMillis =
        context.random.nextLong(60_000, 86_400_000) * (context.random.nextInt(3) == 0 ? -1 : 1);
    machines
        .subList(0, machines.size() / 2)
        .forEach(machine -> machine.setWallErrorMillis(errorMillis));
    context.runBetween(1000, 3000);
    machines.forEach(SimulatedMachine::killProcess);
    Collections.shuffle(machines, context.random);
    for (SimulatedMachine machine : machines) {
      context.traceStep(
          "node "
              + machine.getId()
              + " starts, with a clock error of "
              + machine.getWallErrorMillis()
              + " ms");
      machine.startProcess();
      context.runBetween(200, 1500);
    }
    context.runBetween(1000, 2000);
    machines.forEach(machine -> machine.setWallErrorMillis(0));
  }
}
