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
 * if no node at those addresses has another history.
 */
final class ClusterCopyDetector {
  private final ConnectionPool pool;
  private final Set<String> bootstrapAddresses;
  private final Map<Set<String>, Probe> probesByOfferedAddresses = new HashMap<>();

  private static final class Probe {
    int pendingCount;
    boolean hasOtherHistory;
    // A cluster with a metadata leader is no leftover of a restore, so this result is final.
    boolean hasOtherLeader;
  }

  ClusterCopyDetector(ConnectionPool pool, List<String> bootstrapAddresses) {
    this.pool = pool;
    this.bootstrapAddresses = new LinkedHashSet<>(bootstrapAddresses);
  }

  /** Returns whether {@code offered} may replace {@code current}. It starts a probe if needed. */
  boolean verifyTable(@Nullable RoutingTable current, RoutingTable offered, String sourceAddress) {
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
    Probe probe =
        probesByOfferedAddresses.computeIfAbsent(
            offeredAddresses, key -> startProbe(missingAddresses, offered));
    if (probe.pendingCount > 0 || probe.hasOtherLeader) {
      return false;
    }
    probesByOfferedAddresses.remove(offeredAddresses);
    return !probe.hasOtherHistory;
  }

  private Probe startProbe(List<String> addresses, RoutingTable offered) {
    Probe probe = new Probe();
    probe.pendingCount = addresses.size();
    for (String address : addresses) {
      pool.getEndpoint(address, false)
          .send(
              id -> new Request.GetRouting(id, -1),
              response -> {
                probe.pendingCount--;
                if (response instanceof Response.Routing routing
                    && routing.table() != null
                    && !RestoreOrder.shareHistory(offered, routing.table())) {
                  probe.hasOtherHistory = true;
                  probe.hasOtherLeader |= routing.confirmed();
                }
              });
    }
    return probe;
  }

  private static Set<String> collectAddresses(RoutingTable table) {
    return table.nodes().stream()
        .map(NodeAddress::clientAddress)
        .filter(address -> !address.isEmpty())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
