package io.freshpipe.core.simulation;

import java.util.List;
import java.util.stream.Stream;

/** Copies of the disks of three running nodes with two partitions. */
final class OldDisks {
  private final SimulatedCluster cluster;
  private final List<SimulatedDisk> disks;
  private final List<Runnable> rollbacks;

  OldDisks(SimulatedCluster cluster) {
    this.cluster = cluster;
    disks = cluster.getMachines().stream().map(machine -> machine.getDisk().copy()).toList();
    rollbacks = Stream.of(-1, 0, 1).map(cluster.getObserver()::prepareRollback).toList();
  }

  /** Restarts the first {@code copyCount} nodes from their copies, and empties the others. */
  void restartNodes(int copyCount) {
    cluster.getMachines().forEach(SimulatedMachine::killProcess);
    rollbacks.forEach(Runnable::run);
    cluster.getStore().forgetDeletions();
    for (int index = 0; index < disks.size(); index++) {
      SimulatedMachine machine = cluster.getMachines().get(index);
      machine.replaceDisk(index < copyCount ? disks.get(index).copy() : new SimulatedDisk());
      machine.startProcess();
    }
  }

  /** Restarts two nodes from their copies, and recovers them while the third is down. */
  void recoverTwoNodes() {
    restartNodes(2);
    cluster.getMachines().getLast().killProcess();
    cluster.getTimeline().runFor(5 * Timeline.SECOND);
    for (SimulatedMachine machine : cluster.getMachines().subList(0, 2)) {
      cluster.getObserver().trustDisk(machine.getProcess());
    }
    cluster.getMachines().getLast().startProcess();
  }
}
