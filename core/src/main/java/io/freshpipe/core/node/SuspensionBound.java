package io.freshpipe.core.node;

import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.NodeEntry;
import io.freshpipe.core.control.NodeRole;
import io.freshpipe.core.freshness.SourceInstant;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.transport.ClockHistory;
import io.freshpipe.core.transport.PeerNetwork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Limits the true time between two instants of the local clock, which may have stopped in between.
 * If at most one machine is suspended at a time, the clocks of n machines together count at least n
 * - 1 times the true time. See journal/bug-suspensions-hide-a-sources-age.md.
 */
final class SuspensionBound {
  private static final long UNKNOWN_NANOS = ClockHistory.UNKNOWN_NANOS;

  private final PeerNetwork network;
  private List<List<ClockHistory>> historiesByMachine = List.of();
  private List<Integer> peerIds = List.of();
  private boolean countsOwnClock;

  SuspensionBound(PeerNetwork network) {
    this.network = network;
  }

  /** Groups {@code peerIds} by their machines, and omits the machine of {@code ownId}. */
  void selectPeers(ClusterMetadata metadata, int ownId, List<Integer> peerIds) {
    Set<String> replicaMachines =
        metadata.nodes().stream()
            .filter(node -> node.info().role() == NodeRole.REPLICA)
            .map(node -> node.info().machine())
            .collect(Collectors.toSet());
    String ownMachine = findMachine(metadata.findNode(ownId), replicaMachines);
    Map<String, List<ClockHistory>> histories = new LinkedHashMap<>();
    for (int peerId : peerIds) {
      String machine = findMachine(metadata.findNode(peerId), replicaMachines);
      if (machine != null && !machine.equals(ownMachine)) {
        histories
            .computeIfAbsent(machine, _ -> new ArrayList<>())
            .add(network.getClockHistory(peerId));
      }
    }
    this.peerIds = peerIds;
    countsOwnClock = ownMachine != null;
    historiesByMachine = List.copyOf(histories.values());
  }

  /**
   * Returns null for an index node that may share a machine under another name. If all replica
   * nodes have one name, they may be clones of a virtual machine, so each counts as a machine.
   */
  private static @Nullable String findMachine(
      @Nullable NodeEntry node, Set<String> replicaMachines) {
    if (node == null || !replicaMachines.contains(node.info().machine())) {
      return null;
    } else if (replicaMachines.size() > 1) {
      return node.info().machine();
    }
    return node.info().role() == NodeRole.REPLICA ? String.valueOf(node.id()) : null;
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
        : Watermark.addDriftAllowance(maxElapsedNanos) - (endNanos - startNanos);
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
                + combineClocks(listElapsedNanos(echoNanos, endNanos));
      }
    }
    return combineClocks(elapsedNanos);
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

  /** Returns the lowest limit that any subset of the clocks gives. */
  private static long combineClocks(long[] elapsedNanos) {
    Arrays.sort(elapsedNanos);
    long limitNanos = UNKNOWN_NANOS;
    long sumNanos = elapsedNanos[0];
    for (int index = 1; index < elapsedNanos.length && elapsedNanos[index] < limitNanos; index++) {
      sumNanos += elapsedNanos[index];
      limitNanos = Math.ceilDiv(sumNanos, index);
    }
    return limitNanos;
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
