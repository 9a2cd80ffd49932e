package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a restored cluster from a copy that runs beside the original, at the address of one
 * of its stopped nodes. A table that lacks at least half of the client's addresses is adopted only
 * if no node at those addresses has another history. Nodes without a metadata leader, such as
 * former nodes that return after a restore, only delay a table that a leader has confirmed.
 */
final class ClusterCopyDetector {
  /** The time that the original has to elect a metadata leader. */
  private static final long LEADER_TIMEOUT_NANOS = 3 * Scheduler.SECOND;

  private final Scheduler scheduler;
  private final ConnectionPool pool;
  private final Set<String> bootstrapAddresses;
  private final Map<Set<String>, Probe> probesByOfferedAddresses = new HashMap<>();

  /** Rounds of requests to the addresses that an offered table lacks. */
  private static final class Probe {
    final RoutingTable offered;
    final long startedAt;
    long roundStartedAt;
    int pendingCount;
    boolean hasOtherHistory;
    boolean hasOtherLeader;

    Probe(RoutingTable offered, long startedAt) {
      this.offered = offered;
      this.startedAt = startedAt;
    }
  }

  ClusterCopyDetector(Scheduler scheduler, ConnectionPool pool, List<String> bootstrapAddresses) {
    this.scheduler = scheduler;
    this.pool = pool;
    this.bootstrapAddresses = new LinkedHashSet<>(bootstrapAddresses);
  }

  /** Returns whether {@code offered} may replace {@code current}. It starts a probe if needed. */
  boolean verifyTable(
      @Nullable RoutingTable current,
      RoutingTable offered,
      boolean isConfirmed,
      String sourceAddress) {
    if (current != null && RestoreOrder.shareHistory(current, offered)) {
      return true;
    }
    Set<String> offeredAddresses = collectAddresses(offered);
    // Bootstrap addresses may be aliases, which no table lists.
    if (current == null && !offeredAddresses.contains(sourceAddress)) {
      return true;
    }
    Set<String> knownAddresses = current == null ? bootstrapAddresses : collectAddresses(current);
    List<String> missingAddresses =
        knownAddresses.stream().filter(address -> !offeredAddresses.contains(address)).toList();
    if (2 * missingAddresses.size() < knownAddresses.size()) {
      return true;
    }
    Probe probe = probesByOfferedAddresses.get(offeredAddresses);
    if (probe == null
        || !RestoreOrder.shareHistory(probe.offered, offered)
        || (current == null && probe.hasOtherLeader)) {
      probe = new Probe(offered, scheduler.getNow());
      probesByOfferedAddresses.put(offeredAddresses, probe);
    } else if (probe.pendingCount > 0 || probe.hasOtherLeader) {
      // A client whose cluster had a leader beside this copy stays with it, even if it pauses.
      return false;
    } else if (!probe.hasOtherHistory
        || (isConfirmed && probe.roundStartedAt - probe.startedAt >= LEADER_TIMEOUT_NANOS)) {
      probesByOfferedAddresses.remove(offeredAddresses);
      return true;
    }
    startRound(probe, missingAddresses);
    return false;
  }

  private void startRound(Probe probe, List<String> addresses) {
    probe.roundStartedAt = scheduler.getNow();
    probe.hasOtherHistory = false;
    probe.pendingCount = addresses.size();
    for (String address : addresses) {
      pool.getEndpoint(address, false)
          .send(
              id -> new Request.GetRouting(id, -1),
              response -> {
                probe.pendingCount--;
                if (response instanceof Response.Routing routing
                    && routing.table() != null
                    && !RestoreOrder.shareHistory(probe.offered, routing.table())) {
                  probe.hasOtherHistory = true;
                  probe.hasOtherLeader |= routing.confirmed();
                }
              });
    }
  }

  private static Set<String> collectAddresses(RoutingTable table) {
    return table.nodes().stream()
        .map(NodeAddress::clientAddress)
        .filter(address -> !address.isEmpty())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
