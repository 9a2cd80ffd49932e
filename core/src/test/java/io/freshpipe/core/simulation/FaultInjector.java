package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import io.freshpipe.core.storage.rowstore.RowMemoryBallast;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Injects random faults, which may overlap freely. The exceptions follow the product's assumptions:
 * one disk at a time loses data, and one wall clock is wrong.
 */
final class FaultInjector {
  private static final int MAX_NODE_COUNT = 6;
  static final long MAX_FAULT_NANOS = 8 * SECOND;

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final RandomGenerator random;
  private final List<Integer> clientIds;
  private final Consumer<String> trace;
  private final List<Kind> kinds = new ArrayList<>();
  private final long meanGapNanos;
  private final SimulatedMachine wrongClockMachine;
  private final Map<Integer, SimulatedDisk> backups = new TreeMap<>();
  // The machine that last lost data. A damaged file may go unnoticed, so it then stays the victim.
  private SimulatedMachine dataLossMachine;
  private boolean hasLatentDamage;
  private long healthySinceNanos;
  private long lastFaultEndNanos;
  private boolean isStopped;

  enum Kind {
    KILL,
    POWER_LOSS,
    POWER_LOSS_EVERYWHERE,
    SHUTDOWN,
    PAUSE,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_WAL,
    CORRUPT_FILE,
    ISOLATE,
    CUT_LINKS,
    DELAY_LINKS,
    LOSSY_NETWORK,
    SLOW_DISK,
    FULL_DISK,
    IO_ERRORS,
    LOST_ROW_FILES,
    SHARED_CPU,
    STALLED_SHARD,
    SLOW_STAGE,
    COSTLY_INACTIVE_GROUPS,
    SLOW_CLIENT,
    CONGESTION,
    BLOCKED_FILE_TRANSFER,
    MEMORY_PRESSURE,
    WRONG_CLOCK,
    ADD_NODE,
    DRAIN_NODE
  }

  FaultInjector(SimulatedCluster cluster, List<Integer> clientIds, Consumer<String> trace) {
    this.cluster = cluster;
    this.timeline = cluster.getTimeline();
    this.random = cluster.getRandom();
    this.clientIds = clientIds;
    this.trace = trace;
    // A run with a few kinds reaches their deep interactions more often than one with all.
    for (int count = random.nextInt(2, 12); count > 0; count--) {
      kinds.add(cluster.pickOne(List.of(Kind.values())));
    }
    kinds.add(random.nextBoolean() ? Kind.CUT_LINKS : Kind.ISOLATE);
    if (random.nextBoolean()) {
      kinds.add(random.nextBoolean() ? Kind.EMPTY_DISK : Kind.OLD_DISK);
    }
    meanGapNanos = random.nextLong(150, 1200) * MILLISECOND;
    wrongClockMachine = cluster.pickMachine();
  }

  void start() {
    cluster.getNetwork().setRefusesCutLinks(random.nextBoolean());
    cluster
        .getMachines()
        .forEach(machine -> backups.put(machine.getId(), machine.getDisk().copy()));
    scheduleNextFault();
    watchHealth();
  }

  /** Injects no more faults. Those in progress end within {@link #MAX_FAULT_NANOS}. */
  void stop() {
    isStopped = true;
  }

  boolean areFaultsOver() {
    return timeline.getNowNanos() > lastFaultEndNanos;
  }

  private void scheduleNextFault() {
    timeline.schedule(
        (long) (meanGapNanos * random.nextExponential()),
        () -> {
          if (!isStopped) {
            if (random.nextInt(4) == 0) {
              cluster
                  .getObserver()
                  .setTrigger(
                      cluster.pickOne(List.of(LogObserver.Milestone.values())),
                      nodeId ->
                          timeline.schedule(
                              random.nextLong(3 * MILLISECOND),
                              () -> startFault(cluster.getMachines().get(nodeId - 1))));
            }
            startFault(pickVictim());
            scheduleNextFault();
          }
        });
  }

  private void startFault(SimulatedMachine machine) {
    if (isStopped) {
      return;
    }
    Kind kind = cluster.pickOne(kinds);
    long durationNanos =
        random.nextLong(MILLISECOND, random.nextInt(5) == 0 ? MAX_FAULT_NANOS : 1500 * MILLISECOND);
    trace.accept(
        kind + " on node " + machine.getId() + " for " + durationNanos / MILLISECOND + " ms");
    lastFaultEndNanos =
        Math.max(lastFaultEndNanos, timeline.getNowNanos() + Math.max(SECOND, durationNanos));
    injectFault(kind, machine, durationNanos);
  }

  /** Returns any machine, or as often one that leads a group. */
  private SimulatedMachine pickVictim() {
    List<SimulatedMachine> leaders =
        cluster.getMachines().stream()
            .filter(
                machine ->
                    machine.getProcess() != null && machine.getProcess().getNode().hasLeaderships())
            .toList();
    return leaders.isEmpty() || random.nextBoolean()
        ? cluster.pickMachine()
        : cluster.pickOne(leaders);
  }

  private void injectFault(Kind kind, SimulatedMachine machine, long durationNanos) {
    SimulatedProcess process = machine.getProcess();
    switch (kind) {
      case KILL -> restartAfter(machine, durationNanos);
      case POWER_LOSS -> cutPower(machine, durationNanos);
      case POWER_LOSS_EVERYWHERE ->
          cluster.getMachines().forEach(each -> cutPower(each, random.nextLong(SECOND)));
      case SHUTDOWN -> {
        if (process != null) {
          process.runOnLoop(process.getNode()::beginShutdown);
        }
        timeline.schedule(durationNanos / 4, () -> restartAfter(machine, durationNanos / 2));
      }
      case PAUSE -> {
        if (process != null) {
          process.pause();
          timeline.schedule(durationNanos, process::resume);
        }
      }
      case EMPTY_DISK, OLD_DISK, CORRUPT_WAL, CORRUPT_FILE ->
          loseData(
              kind,
              selectDataLossMachine(machine),
              random.nextBoolean() ? durationNanos : MILLISECOND);
      case ISOLATE -> isolateNode(machine.getId(), durationNanos);
      case CUT_LINKS ->
          pickLinks().forEach(link -> cluster.getNetwork().cutLink(link, durationNanos));
      case DELAY_LINKS ->
          pickLinks()
              .forEach(
                  link ->
                      cluster
                          .getNetwork()
                          .delayLink(link, random.nextLong(600 * MILLISECOND), durationNanos));
      case LOSSY_NETWORK -> {
        cluster.getNetwork().setFaultProbability(random.nextDouble(0.3));
        timeline.schedule(durationNanos, () -> cluster.getNetwork().setFaultProbability(0));
      }
      case SLOW_DISK -> {
        machine.setExtraDiskNanos(random.nextLong(SECOND));
        timeline.schedule(durationNanos, () -> machine.setExtraDiskNanos(0));
      }
      case FULL_DISK -> fillDisk(machine, durationNanos);
      case IO_ERRORS -> {
        machine.setIoErrorProbability(cluster.pickOne(List.of(0.02, 0.2, 1.0)));
        timeline.schedule(durationNanos, () -> machine.setIoErrorProbability(0));
      }
      case LOST_ROW_FILES -> {
        restartAfter(machine, durationNanos);
        machine.getDisk().deleteRowFiles();
      }
      case STALLED_SHARD -> {
        if (process != null) {
          cluster.pickOne(process.getLoops()).stallFor(durationNanos);
        }
      }
      case SHARED_CPU -> {
        if (process != null) {
          process.getClock().setSliceCpuNanos(random.nextLong(100_000, 20 * MILLISECOND));
          timeline.schedule(durationNanos, () -> process.getClock().setSliceCpuNanos(0));
        }
      }
      case SLOW_CLIENT -> {
        Link link = new Link(cluster.pickOne(clientIds), machine.getId());
        cluster
            .getNetwork()
            .delayLink(
                random.nextBoolean() ? link : link.reverse(),
                random.nextLong(2500 * MILLISECOND),
                durationNanos);
      }
      case CONGESTION -> {
        machine.setCongested(true);
        timeline.schedule(durationNanos, () -> machine.setCongested(false));
      }
      case BLOCKED_FILE_TRANSFER -> {
        machine.setFileTransferBlocked(true);
        timeline.schedule(durationNanos, () -> machine.setFileTransferBlocked(false));
      }
      case MEMORY_PRESSURE -> fillRowMemory(process, durationNanos);
      case SLOW_STAGE -> slowStage(process, durationNanos);
      case COSTLY_INACTIVE_GROUPS -> {
        if (process != null && process.isRunning()) {
          process.runOnLoop(
              () -> NodeInspector.chargeInactiveGroups(process.getNode(), durationNanos / 5));
        }
      }
      case WRONG_CLOCK ->
          wrongClockMachine.setWallErrorMillis(
              random.nextLong(-3_600_000, 3_600_000) * (random.nextBoolean() ? 1 : 1000));
      case ADD_NODE -> {
        if (cluster.getMachines().size() < MAX_NODE_COUNT + cluster.getShape().indexNodeCount()) {
          cluster.addMachine().startProcess();
        }
      }
      case DRAIN_NODE ->
          cluster.sendAdminCommand(
              cluster.pickMachine(), new AdminCommand.Drain(machine.getId()), _ -> {});
    }
  }

  private void restartAfter(SimulatedMachine machine, long durationNanos) {
    machine.killProcess();
    timeline.schedule(durationNanos, machine::startProcess);
  }

  private void cutPower(SimulatedMachine machine, long durationNanos) {
    if (machine.getProcess() != null) {
      machine.getDisk().loseUnsyncedBatches(random);
    }
    restartAfter(machine, durationNanos);
  }

  private SimulatedMachine selectDataLossMachine(SimulatedMachine candidate) {
    boolean isRepaired =
        dataLossMachine == null
            || (!hasLatentDamage && timeline.getNowNanos() - healthySinceNanos > SECOND);
    dataLossMachine = isRepaired ? candidate : dataLossMachine;
    healthySinceNanos = timeline.getNowNanos();
    return dataLossMachine;
  }

  private void loseData(Kind kind, SimulatedMachine machine, long durationNanos) {
    trace.accept(
        "  the data loss hits node "
            + machine.getId()
            + ", down for "
            + durationNanos / MILLISECOND
            + " ms");
    if (kind == Kind.CORRUPT_FILE) {
      hasLatentDamage = true;
      machine.getDisk().corruptFile(random);
      return;
    }
    restartAfter(machine, durationNanos);
    if (kind == Kind.CORRUPT_WAL) {
      machine.getDisk().corruptWal(random);
    } else {
      machine.replaceDisk(
          kind == Kind.OLD_DISK
              ? backups.getOrDefault(machine.getId(), new SimulatedDisk()).copy()
              : new SimulatedDisk());
      machine.getDisk().getFiles().setCapacityBytes(Long.MAX_VALUE);
      machine.getDisk().removeWalLimit();
    }
  }

  /** Takes backups, and notes since when the machine that lost data has held everything again. */
  private void watchHealth() {
    SimulatedMachine machine = cluster.pickMachine();
    if (random.nextInt(4) == 0) {
      backups.put(machine.getId(), machine.getDisk().copy());
    }
    SimulatedProcess process = dataLossMachine == null ? null : dataLossMachine.getProcess();
    boolean isHealthy =
        process != null
            && process.isRunning()
            && process.getNode().findUnreadyReason() == null
            && NodeInspector.holdsAllData(process.getNode())
            && process.getNode().getMetadata().version() == cluster.getNewestMetadata().version()
            && NodeInspector.getGroups(process.getNode()).stream()
                .allMatch(
                    group ->
                        group.getLeaderId() != NodeAddress.NO_NODE
                            && group.getLastIndex()
                                >= cluster.getObserver().getCommitIndex(group.getGroupId()));
    healthySinceNanos = isHealthy ? healthySinceNanos : timeline.getNowNanos();
    if (!isStopped) {
      timeline.schedule(100 * MILLISECOND, this::watchHealth);
    }
  }

  private void isolateNode(int nodeId, long durationNanos) {
    List<Integer> otherIds = new ArrayList<>(random.nextBoolean() ? clientIds : List.of());
    cluster.getMachines().forEach(machine -> otherIds.add(machine.getId()));
    for (int otherId : otherIds) {
      cluster.getNetwork().cutLink(new Link(nodeId, otherId), durationNanos);
      cluster.getNetwork().cutLink(new Link(otherId, nodeId), durationNanos);
    }
  }

  private List<Link> pickLinks() {
    List<Link> links = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      Link link = new Link(cluster.pickMachine().getId(), cluster.pickMachine().getId());
      links.add(link);
      if (random.nextBoolean()) {
        links.add(link.reverse());
      }
    }
    return links;
  }

  private void fillDisk(SimulatedMachine machine, long durationNanos) {
    MemoryFileStore files = machine.getDisk().getFiles();
    files.setCapacityBytes(files.getUsedBytes());
    timeline.schedule(durationNanos, () -> files.setCapacityBytes(Long.MAX_VALUE));
    machine.getDisk().limitWal(8 << 20);
    timeline.schedule(durationNanos, machine.getDisk()::removeWalLimit);
  }

  private void fillRowMemory(SimulatedProcess process, long durationNanos) {
    long byteCount =
        (long) (cluster.getShape().rowMemoryLimitBytes() * random.nextDouble(0.8, 1.2));
    if (process != null) {
      timeline.schedule(
          durationNanos,
          RowMemoryBallast.add(NodeInspector.getRowMemory(process.getNode()), byteCount)::remove);
    }
  }

  private void slowStage(SimulatedProcess process, long durationNanos) {
    Fault fault =
        new Fault.SlowStage(
            cluster.pickOne(List.of(Stage.values())),
            random.nextBoolean()
                ? null
                : random.nextInt(cluster.getNewestMetadata().getSplit().getLogCount()),
            random.nextLong(3000),
            durationNanos / MILLISECOND);
    if (process != null && process.isRunning()) {
      process.runOnLoop(() -> process.getNode().injectFault(fault));
    }
  }
}
