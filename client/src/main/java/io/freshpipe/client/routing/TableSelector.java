package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which history a client follows. A restored cluster and a copy that runs beside the
 * original both lack the client's history id, but only the former has most of its nodes at the
 * client's addresses.
 */
final class TableSelector {
  private final Set<String> bootstrapAddresses;
  private final Set<String> queriedAddresses = new HashSet<>();

  // The id of the table in each address's last response, if a metadata leader had confirmed it.
  private final Map<String, HistoryId> confirmedIdsByAddress = new HashMap<>();
  private boolean hasConfirmedTable;

  TableSelector(List<String> bootstrapAddresses) {
    this.bootstrapAddresses = Set.copyOf(bootstrapAddresses);
  }

  void recordResponse(String address, Response response) {
    queriedAddresses.add(address);
    if (response instanceof Response.Routing routing
        && routing.confirmed()
        && routing.table() != null) {
      confirmedIdsByAddress.put(address, routing.table().history().getCurrentId());
    } else {
      confirmedIdsByAddress.remove(address);
    }
  }

  /** Notes that a metadata leader has confirmed the client's table. */
  void recordConfirmation() {
    hasConfirmedTable = true;
  }

  boolean hasConfirmedTable() {
    return hasConfirmedTable;
  }

  /** Returns why the table in the last response of {@code address} must be ignored, or null. */
  @Nullable String findRefusal(
      @Nullable RoutingTable current, RoutingTable offered, String address) {
    if (current == null) {
      return isBootstrapCluster(offered, address)
          ? null
          : "may belong to a copy of the cluster at the other bootstrap addresses";
    }
    HistoryId currentId = current.history().getCurrentId();
    HistoryId offeredId = offered.history().getCurrentId();
    if (offered.history().containsId(currentId)) {
      return null;
    }
    if (current.history().containsId(offeredId) || !confirmedIdsByAddress.containsKey(address)) {
      return "lacks the client's history id, and no metadata leader has confirmed a restore";
    }
    // A table that no leader has confirmed may be from a node that missed a restore.
    boolean replacesCluster =
        !hasConfirmedTable
            || 2 * countNodes(offered, each -> offeredId.equals(confirmedIdsByAddress.get(each)))
                > offered.nodes().size();
    return replacesCluster && differsOnlyBySplits(current, offered)
        ? null
        : "belongs to another cluster, or to a copy at other addresses; create a new client to use that one";
  }

  private static boolean differsOnlyBySplits(RoutingTable first, RoutingTable second) {
    int lowCount = Math.min(first.replicas().size(), second.replicas().size());
    int highCount = Math.max(first.replicas().size(), second.replicas().size());
    return lowCount > 0 && highCount % lowCount == 0;
  }

  private boolean isBootstrapCluster(RoutingTable offered, String address) {
    // A bootstrap address may be an alias, which no table lists.
    return countNodes(offered, address::equals) == 0
        || 2 * countNodes(offered, bootstrapAddresses::contains) > bootstrapAddresses.size()
        || (queriedAddresses.containsAll(bootstrapAddresses)
            && confirmedIdsByAddress.values().stream().allMatch(offered.history()::containsId));
  }

  private static long countNodes(RoutingTable table, Predicate<String> isAddressSelected) {
    return table.nodes().stream().map(NodeAddress::clientAddress).filter(isAddressSelected).count();
  }
}
