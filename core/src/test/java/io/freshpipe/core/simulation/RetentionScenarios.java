package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Changes of fields and features while events expire, and while replicas differ in catalog and
 * files.
 */
final class RetentionScenarios {
  /** Longer than the delays of planning, retrying and deleting in a partition's maintenance. */
  private static final long QUIESCENCE_NANOS = 12 * SECOND;

  private RetentionScenarios() {}

  /** A node and a client miss the catalog's changes, which include a new field. */
  static void isolateNodeWithClient(ScenarioContext context) {
    context.workload.setPingBackfillOnly(context.random.nextBoolean());
    for (int round = 0; round < 2; round++) {
      context.runBetween(1500, 3000);
      int nodeId = context.cluster.pickMachine().getId();
      int clientId = context.cluster.pickOne(context.clientIds);
      context.traceStep("isolating node " + nodeId + " with client " + clientId);
      context.cutFromNodes(nodeId);
      context.cutFromNodes(clientId);
      context.restoreLinks(clientId, nodeId);
      context.runBetween(2000, 7000);
      context.endAllFaults();
    }
    context.runBetween(500, 1500);
    rebuildAllRows(context);
  }

  /** Retention rewrites backfilled segments at once, so that it overlaps the random faults. */
  static void expireBackfilledEvents(ScenarioContext context) {
    context.workload.setPingBackfillOnly(true);
    context.runBetween(1000, 5000);
    context.runRandomFaults();
    requireQuiescence(context);
    rebuildAllRows(context);
  }

  /** Retention rewrites live segments after 3 minutes, during a second period of random faults. */
  static void expireLiveEvents(ScenarioContext context) {
    context.runBetween(2000, 4000);
    context.cluster.pickMachine().killProcess();
    context.runBetween(2000, 4000);
    context.endAllFaults();
    context.workload.setPaused(true);
    context.runBetween(168_000, 174_000);
    context.workload.setPaused(false);
    context.runRandomFaults();
    requireQuiescence(context);
    rebuildAllRows(context);
  }

  /**
   * Requires that history stops changing without writes, which an endless rewrite would prevent.
   */
  static void requireQuiescence(ScenarioContext context) {
    context.endAllFaults();
    context.workload.setPaused(true);
    List<String> fileNames = new ArrayList<>();
    long[] changeNanos = {context.timeline.getNowNanos()};
    context.requireProgress(
        "no replica writes more history",
        () -> {
          List<String> currentNames =
              context.cluster.getMachines().stream()
                  .flatMap(
                      machine ->
                          machine.getDisk().listHistoryFiles().stream()
                              .map(name -> machine.getId() + "/" + name))
                  .toList();
          if (!Set.copyOf(fileNames).containsAll(currentNames)) {
            fileNames.clear();
            fileNames.addAll(currentNames);
            changeNanos[0] = context.timeline.getNowNanos();
          }
          return context.timeline.getNowNanos() - changeNanos[0] > QUIESCENCE_NANOS;
        });
  }

  /** Restarts all nodes with no rows on disk, so that they fold what retention has left. */
  static void rebuildAllRows(ScenarioContext context) {
    context.workload.probeAllReplicas();
    context.workload.setPaused(true);
    context.traceStep("all nodes restart without their rows");
    for (SimulatedMachine machine : context.cluster.getMachines()) {
      machine.killProcess();
      machine.getDisk().deleteRowFiles();
    }
  }
}
