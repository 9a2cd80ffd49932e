package io.freshpipe.core.simulation;

/** Versions that leave unused features behind, so that regroupings overlap the random faults. */
final class RegroupingScenarios {
  private RegroupingScenarios() {}

  static void regroupUnderFaults(ScenarioContext context) {
    context.workload.getOperator().startReplacingFeatures();
    context.runBetween(2000, 6000);
    context.runRandomFaults();
    context.endAllFaults();
    context.runBetween(1000, 3000);
  }
}
