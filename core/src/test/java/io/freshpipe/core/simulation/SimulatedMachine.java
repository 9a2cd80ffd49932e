package io.freshpipe.core.simulation;

/** A node's disk and wall clock, and the process that runs on them, if any. */
final class SimulatedMachine {
  private final SimulatedCluster cluster;
  private final int id;
  private SimulatedDisk disk = new SimulatedDisk();
  private SimulatedProcess process;
  private long wallErrorMillis;
  private long extraDiskNanos;

  SimulatedMachine(SimulatedCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
  }

  int getId() {
    return id;
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  void replaceDisk(SimulatedDisk newDisk) {
    disk = newDisk;
  }

  /** Returns the process, or null while the node is down. */
  SimulatedProcess getProcess() {
    return process;
  }

  long getWallErrorMillis() {
    return wallErrorMillis;
  }

  void setWallErrorMillis(long errorMillis) {
    wallErrorMillis = errorMillis;
  }

  void setExtraDiskNanos(long nanos) {
    extraDiskNanos = nanos;
  }

  long drawDiskNanos() {
    return cluster.getRandom().nextLong(200_000, 3 * Timeline.MILLISECOND) + extraDiskNanos;
  }

  void startProcess() {
    if (process == null) {
      process = new SimulatedProcess(cluster, this);
    }
  }

  void killProcess() {
    if (process != null) {
      process.kill();
      process = null;
    }
  }
}
