package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.operations.backup.BackupRepository;
import io.freshpipe.core.operations.backup.RestorePoint;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Uploads, evictions, retention and collection while nodes and the store fail. */
final class ObjectStoreScenarios {
  private final ScenarioContext context;
  private final SimulatedStore store;
  private final Map<String, List<Long>> offsetsByBackupId = new LinkedHashMap<>();
  private boolean hasFaults = true;

  private ObjectStoreScenarios(ScenarioContext context) {
    this.context = context;
    store = context.cluster.getStore();
  }

  /** Ends with a rebuild of all rows, so that every answer depends on the stored segments. */
  static void evictUnderFaults(ScenarioContext context) {
    evictUnderFaults(context, () -> {});
  }

  static void evictUnderFaults(ScenarioContext context, Runnable onFaultsEnded) {
    ObjectStoreScenarios scenario = new ObjectStoreScenarios(context);
    context.workload.setPingBackfillOnly(context.random.nextBoolean());
    scenario.changeStoreFault();
    context.runBetween(1000, 5000);
    scenario.takeBackupsUnderFaults();
    scenario.hasFaults = false;
    onFaultsEnded.run();
    RetentionScenarios.requireQuiescence(context);
    scenario.checkAndDeleteBackups();
    context.requireProgress(
        "unused objects are collected", scenario.store::hasOnlyCommittedSegments);
    RetentionScenarios.rebuildAllRows(context);
  }

  private void takeBackupsUnderFaults() {
    FaultInjector faults =
        new FaultInjector(context.cluster, context.clientIds, context::traceStep);
    faults.start();
    SlowStore slowStore =
        new SlowStore(
            store.objects,
            () -> context.runBetween(0, context.random.nextInt(20) == 0 ? 3000 : 50));
    long endNanos = context.timeline.getNowNanos() + 6 * SECOND;
    while (context.timeline.getNowNanos() < endNanos) {
      List<Long> offsets = SlowStore.listCommittedOffsets(context.cluster);
      String id = slowStore.tryBackup(context.cluster, List.of(), 8);
      context.traceStep("backup " + id + " of offsets " + offsets);
      if (id != null) {
        offsetsByBackupId.put(id, offsets);
      }
    }
    faults.stop();
    context.requireProgress("the faults end", faults::areFaultsOver);
  }

  private void checkAndDeleteBackups() {
    BackupRepository repository = new SlowStore(store.objects, () -> {}).openRepository();
    offsetsByBackupId.put("latest", SlowStore.listCommittedOffsets(context.cluster));
    try {
      for (Map.Entry<String, List<Long>> backup : offsetsByBackupId.entrySet()) {
        RestorePoint point = repository.readRestorePoint(backup.getKey());
        for (int partition = 0; partition < point.logs().size(); partition++) {
          point.restoreGroup(new MemoryFileStore(), point.metadata(), partition);
          if (point.logs().get(partition).getLastOffset()
              < backup.getValue().get(partition % backup.getValue().size())) {
            throw new IOException(backup + " lacks offsets of partition " + partition);
          }
        }
      }
      for (BackupRepository.Summary backup : repository.listBackups()) {
        if (backup.state() != BackupRepository.State.CONTINUOUS) {
          repository.deleteBackup(
              backup.id(), context.cluster.getNewestMetadata().history(), false);
        }
      }
    } catch (IOException e) {
      throw new InvariantViolation("backups can be restored", e.toString());
    }
  }

  private void changeStoreFault() {
    store.setErrorProbability(
        hasFaults ? context.cluster.pickOne(List.of(0.0, 0.0, 0.0, 0.05, 0.3, 1.0)) : 0);
    store.setCorruptionProbability(hasFaults && context.random.nextInt(4) == 0 ? 0.5 : 0);
    if (hasFaults) {
      stallRequests(context.cluster.pickMachine().getProcess());
      context.timeline.schedule(context.random.nextLong(3 * SECOND), this::changeStoreFault);
    }
  }

  /** The tasks continue later, perhaps after their node has lost and regained the leadership. */
  private void stallRequests(SimulatedProcess process) {
    if (process != null && context.random.nextBoolean()) {
      WorkClass workClass =
          context.cluster.pickOne(List.of(WorkClass.STORE_REQUEST, WorkClass.STORE_TRANSFER));
      process.setWorkersStalled(workClass, true);
      context.timeline.schedule(
          context.random.nextLong(6 * SECOND), () -> process.setWorkersStalled(workClass, false));
    }
  }
}
