package io.freshpipe.core.simulation;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code recover --trust-disk} on disks whose objects the cluster has merged and deleted since. */
class RecoveredHistoryTest {
  @Test
  void oldDisksReplayTheirHistory() {
    assertReplayAfterRecovery(false);
  }

  @Test
  void oldDisksReplayHistoryThatWasMergedSince() {
    assertReplayAfterRecovery(true);
  }

  private static void assertReplayAfterRecovery(boolean mergesObjects) {
    try (StoreFixture fixture = new StoreFixture(1, 3, StoreFixture.createStorage(false), null)) {
      fixture.writeEvents(150);
      fixture.runSeconds(10);
      List<SimulatedDisk> disks =
          List.of(
              fixture.getMachine(1).getDisk().copy(),
              fixture.getMachine(2).getDisk().copy(),
              new SimulatedDisk());
      List<Runnable> rollbacks =
          Stream.of(-1, 0, 1).map(fixture.test.cluster.getObserver()::prepareRollback).toList();
      fixture.runSeconds(mergesObjects ? 200 : 0);
      fixture.writeEvents(30);
      fixture.runSeconds(60);
      fixture.test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
      rollbacks.forEach(Runnable::run);
      fixture.store.forgetDeletions();
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        fixture.getMachine(nodeId).replaceDisk(disks.get(nodeId - 1));
        fixture.getMachine(nodeId).startProcess();
      }
      fixture.runSeconds(5);
      for (int nodeId = 1; nodeId <= 2; nodeId++) {
        fixture.test.cluster.getObserver().trustDisk(fixture.getMachine(nodeId).getProcess());
      }
      fixture.runSeconds(20);
      fixture.applyVersion(2);
      fixture.test.waitUntilReady("totals", 2);
    }
  }
}
