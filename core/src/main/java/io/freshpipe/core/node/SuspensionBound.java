package io.freshpipe.core.node;

import io.freshpipe.core.base.freshness.SourceInstant;
import io.freshpipe.core.consensus.transport.PeerNetwork;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MachineNames;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.protocol.ClockHistory;
import io.freshpipe.protocol.ClockSum;
import io.freshpipe.protocol.message.ClockBaselines;
import io.freshpipe.protocol.message.ClockReading;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Limits the true time between two instants of the local clock, which may have stopped in between.
 * It applies {@link ClockSum} to the readings in the peers' frames.
 */
final class SuspensionBound {
  private static final long UNKNOWN_NANOS = ClockSum.UNKNOWN_NANOS;

  private final PeerNetwork network;
  private List<List<ClockHistory>> historiesByMachine = List.of();
  private List<Integer> peerIds = List.of();
  private final Set<Integer> countedPeerIds = new HashSet<>();
  private final PartitionTable<List<Integer>> countedHostIdsByPartition = new PartitionTable<>();
  private long machineId = ClockReading.UNKNOWN_MACHINE;
  private boolean countsOwnClock;

  SuspensionBound(PeerNetwork network) {
    this.network = network;
  }

  /** Groups {@code peerIds} by their machines, and omits the machine of {@code ownId}. */
  void selectPeers(ClusterMetadata metadata, int ownId, List<Integer> peerIds) {
    MachineNames names = new MachineNames(metadata.nodes());
    Set<String> replicaMachines =
        metadata.nodes().stream()
            .filter(node -> node.info().role() == NodeRole.REPLICA)
            .map(node -> names.getName(node.info()))
            .collect(Collectors.toSet());
    countedPeerIds.clear();
    countedHostIdsByPartition.clear();
    machineId = findMachineId(metadata.findNode(ownId), names, replicaMachines);
    Map<Long, List<ClockHistory>> histories = new LinkedHashMap<>();
    for (int peerId : peerIds) {
      long peerMachineId = findMachineId(metadata.findNode(peerId), names, replicaMachines);
      if (peerMachineId != ClockReading.UNKNOWN_MACHINE && peerMachineId != machineId) {
        countedPeerIds.add(peerId);
        histories
            .computeIfAbsent(peerMachineId, _ -> new ArrayList<>())
            .add(network.getClockHistory(peerId));
      }
    }
    this.peerIds = peerIds;
    countsOwnClock = machineId != ClockReading.UNKNOWN_MACHINE;
    historiesByMachine = List.copyOf(histories.values());
  }

  /**
   * An index node with a name of its own may share a replica's machine. If all replica nodes have
   * one name, they may be clones of a virtual machine, so each counts as a machine.
   */
  private static long findMachineId(
      @Nullable NodeEntry node, MachineNames names, Set<String> replicaMachines) {
    if (node == null || !replicaMachines.contains(names.getName(node.info()))) {
      return ClockReading.UNKNOWN_MACHINE;
    } else if (replicaMachines.size() > 1) {
      // A collision only leaves a clock unused.
      return Integer.toUnsignedLong(names.getName(node.info()).hashCode()) + 1;
    }
    return node.info().role() == NodeRole.REPLICA ? node.id() : ClockReading.UNKNOWN_MACHINE;
  }

  ClockReading createReading(long nowNanos) {
    return new ClockReading(machineId, network.getIncarnation(), nowNanos);
  }

  /** Returns the last readings before {@code nanos} of a partition's replicas on other machines. */
  List<ClockBaselines.Peer> listBaselines(ClusterMetadata metadata, int partition, long nanos) {
    List<Integer> hostIds = countedHostIdsByPartition.findValue(partition);
    if (hostIds == null) {
      hostIds =
          List.copyOf(
              metadata.getPlacement(partition).hosts().stream()
                  .filter(countedPeerIds::contains)
                  .toList());
      countedHostIdsByPartition.setValue(partition, hostIds);
    }
    return network.listReadingsBefore(hostIds, nanos);
  }

  /** Returns the latest local instant after which the clocks of two machines were read, or 0. */
  long findConfirmedNanos() {
    long latestNanos = countsOwnClock ? Long.MAX_VALUE : 0;
    long secondLatestNanos = 0;
    for (List<ClockHistory> histories : historiesByMachine) {
      long echoNanos = findLastEchoNanos(histories);
      secondLatestNanos = Math.max(secondLatestNanos, Math.min(latestNanos, echoNanos));
      latestNanos = Math.max(latestNanos, echoNanos);
    }
    return secondLatestNanos;
  }

  /** Makes every peer echo a new reading, which advances {@link #findConfirmedNanos}. */
  void requestFrames() {
    peerIds.forEach(network::requestFrame);
  }

  /** Returns whether the clocks of two machines were read before {@code startNanos}. */
  boolean canCoverSince(long startNanos) {
    long machineCount =
        historiesByMachine.stream()
            .filter(
                histories ->
                    histories.stream()
                        .anyMatch(history -> history.findReadingBefore(startNanos) != null))
            .count();
    return machineCount >= (countsOwnClock ? 1 : 2);
  }

  /**
   * Dates {@code instant} back by the most time that the local clock can have lost until {@code
   * endNanos}. Returns {@link SourceInstant#NONE} if no two clocks span that interval.
   */
  SourceInstant coverSuspensions(SourceInstant instant, long endNanos) {
    long startNanos = instant.coveredNanos();
    if (startNanos >= endNanos) {
      return instant;
    }
    long lossNanos = computeMaxLossNanos(startNanos, endNanos);
    return lossNanos == UNKNOWN_NANOS
        ? SourceInstant.NONE
        : instant.addOffset(-lossNanos, endNanos);
  }

  /** Returns the most time that the local clock can have lost, or {@link #UNKNOWN_NANOS}. */
  long computeMaxLossNanos(long startNanos, long endNanos) {
    if (startNanos >= endNanos) {
      return 0;
    }
    long maxElapsedNanos = computeMaxElapsedNanos(startNanos, endNanos);
    return maxElapsedNanos >= UNKNOWN_NANOS
        ? UNKNOWN_NANOS
        : ClockSum.addDriftAllowance(maxElapsedNanos) - (endNanos - startNanos);
  }

  private long computeMaxElapsedNanos(long startNanos, long endNanos) {
    long[] elapsedNanos = listElapsedNanos(startNanos, endNanos);
    for (int index = 0; index < historiesByMachine.size(); index++) {
      List<ClockHistory> histories = historiesByMachine.get(index);
      long echoNanos = findLastEchoNanos(histories);
      if (echoNanos > startNanos && echoNanos < endNanos) {
        // After its last echo, this machine's clock has counted at most the true time.
        elapsedNanos[index] =
            findElapsedNanos(histories, startNanos, echoNanos)
                + ClockSum.computeLimitNanos(listElapsedNanos(echoNanos, endNanos));
      }
    }
    return ClockSum.computeLimitNanos(elapsedNanos);
  }

  /** Returns the elapsed time of each other machine, and then of this one. */
  private long[] listElapsedNanos(long startNanos, long endNanos) {
    long[] elapsedNanos = new long[historiesByMachine.size() + 1];
    for (int index = 0; index < historiesByMachine.size(); index++) {
      elapsedNanos[index] = findElapsedNanos(historiesByMachine.get(index), startNanos, endNanos);
    }
    elapsedNanos[historiesByMachine.size()] =
        countsOwnClock ? endNanos - startNanos : UNKNOWN_NANOS;
    return elapsedNanos;
  }

  private static long findElapsedNanos(
      List<ClockHistory> histories, long startNanos, long endNanos) {
    long elapsedNanos = UNKNOWN_NANOS;
    for (ClockHistory history : histories) {
      elapsedNanos = Math.min(elapsedNanos, history.findElapsedNanos(startNanos, endNanos));
    }
    return elapsedNanos;
  }

  private static long findLastEchoNanos(List<ClockHistory> histories) {
    long echoNanos = 0;
    for (ClockHistory history : histories) {
      echoNanos = Math.max(echoNanos, history.getLastEchoNanos());
    }
    return echoNanos;
  }
}
