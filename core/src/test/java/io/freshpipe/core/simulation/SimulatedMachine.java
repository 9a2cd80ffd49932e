package io.freshpipe.core.simulation;

import io.freshpipe.core.base.runtime.FileStore;
import java.util.Set;

/** A node's disk and wall clock, and the process that runs on them, if any. */
final class SimulatedMachine {
  private final SimulatedCluster cluster;
  private final int id;
  private SimulatedDisk disk = new SimulatedDisk();
  private SimulatedProcess process;
  private SimulatedProcess formerProcess;
  private Set<Integer> formerPeerIds = Set.of();
  private long wallErrorMillis;
  private long extraDiskNanos;
  private double ioErrorProbability;
  private boolean isCongested;
  private Set<Integer> congestedPeerIds = Set.of();
  private boolean runsNextRelease;
  private boolean isFileTransferBlocked;
  private boolean lacksObjectStore;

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

  /** Returns whether the node's connections have room for heartbeats only. */
  boolean isCongested(int peerId) {
    return isCongested || congestedPeerIds.contains(peerId);
  }

  void setCongestedPeerIds(Set<Integer> peerIds) {
    congestedPeerIds = peerIds;
  }

  void setCongested(boolean congested) {
    isCongested = congested;
  }

  /** Returns whether the node fails to read its peers' files. */
  boolean isFileTransferBlocked() {
    return isFileTransferBlocked;
  }

  void setFileTransferBlocked(boolean blocked) {
    isFileTransferBlocked = blocked;
  }

  /** Sets the probability that one file operation of a running process fails. */
  void setIoErrorProbability(double probability) {
    ioErrorProbability = probability;
  }

  /**
   * Returns the disk's files, with I/O errors. An error during start-up would only end the process.
   */
  FileStore openFiles() {
    return new FaultyFileStore(
        disk.getFiles(),
        () ->
            process != null
                && ioErrorProbability > 0
                && cluster.getRandom().nextDouble() < ioErrorProbability);
  }

  /** Returns whether the node supports a further feature level, and sends unknown fields. */
  boolean runsNextRelease() {
    return runsNextRelease;
  }

  void setNextRelease(boolean isNextRelease) {
    runsNextRelease = isNextRelease;
  }

  long drawDiskNanos() {
    return cluster.getRandom().nextLong(200_000, 3 * Timeline.MILLISECOND) + extraDiskNanos;
  }

  void startProcess() {
    if (process == null) {
      process = new SimulatedProcess(cluster, this);
    }
  }

  /** Starts a second process on {@code newDisk}. The first one stays alive, but reaches no peer. */
  SimulatedProcess replaceProcess(SimulatedDisk newDisk) {
    killFormerProcess();
    formerProcess = process;
    process = null;
    disk = newDisk;
    startProcess();
    return formerProcess;
  }

  /** Connects exactly {@code peerIds} with the replaced process, instead of the current one. */
  void routeToFormerProcess(Set<Integer> peerIds) {
    formerPeerIds = peerIds;
  }

  /** Returns the process that a peer is connected with, or null. */
  SimulatedProcess findProcessFor(int peerId) {
    return formerPeerIds.contains(peerId) ? formerProcess : process;
  }

  void killFormerProcess() {
    if (formerProcess != null) {
      formerProcess.kill();
      formerProcess = null;
    }
    formerPeerIds = Set.of();
  }

  void killProcess() {
    if (process != null) {
      process.kill();

      process = null;
    }
  }

  /** Removes {@code object_store} from the configuration of later processes. */
  void removeObjectStore() {
    lacksObjectStore = true;
  }

  boolean lacksObjectStore() {
    return lacksObjectStore;
  }
}
