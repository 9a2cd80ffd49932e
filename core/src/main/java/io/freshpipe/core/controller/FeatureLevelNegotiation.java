package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares the {@link FeatureLevels} that nodes support with each other and with the cluster's. */
final class FeatureLevelNegotiation {
  private FeatureLevelNegotiation() {}

  /** Raises the level to the highest that any node supports, if all are running and support it. */
  static CommandEffect raiseLevel(ClusterMetadata metadata) {
    List<NodeEntry> members = listMembers(metadata.nodes());
    int level =
        members.stream().mapToInt(node -> node.info().featureLevels().max()).max().orElseThrow();
    // A node that is down may be in the middle of a rollback.
    List<Integer> blockingIds =
        members.stream()
            .filter(
                node ->
                    node.state() == NodeState.DOWN || !node.info().featureLevels().contains(level))
            .map(NodeEntry::id)
            .toList();
    if (blockingIds.isEmpty() && level <= metadata.featureLevel()) {
      return createEffect(
          AdminResult.Status.OK,
          "the feature level is already "
              + metadata.featureLevel()
              + ", the highest that the nodes support",
          0);
    }
    return blockingIds.isEmpty()
        ? createEffect(
            AdminResult.Status.OK,
            "the feature level is " + level + "; earlier releases can no longer join",
            level)
        : createEffect(
            AdminResult.Status.CONFLICT,
            "nodes %s are down or do not support feature level %d; upgrade and start them, or drain them"
                .formatted(blockingIds, level),
            0);
  }

  /** Returns why a node must not forward {@code command}, which release 0.4.0 would misread. */
  static @Nullable String findCommandRefusal(
      AdminCommand command, @Nullable ClusterMetadata metadata) {
    String subject =
        switch (command) {
          case AdminCommand.Apply apply when !apply.allowedNames().isEmpty() ->
              "an apply with a token that is limited to names";
          case AdminCommand.SetLeaderZones _ -> "set-leader-zones";
          default -> null;
        };
    return subject == null || (metadata != null && metadata.featureLevel() >= FeatureLevels.FIFTH)
        ? null
        : subject + " needs feature level 5; run finalize-upgrade";
  }

  /** Returns why {@code node} cannot run at {@code level}, or null if it can. */
  static @Nullable String findIncompatibility(NodeInfo node, int level) {
    return node.featureLevels().contains(level)
        ? null
        : "the cluster has feature level %d, but the release on node %d supports %s; %s"
            .formatted(
                level,
                node.id(),
                node.featureLevels(),
                level > node.featureLevels().max()
                    ? "upgrade the node"
                    : "start release 0.4.0 on this node again, and run 'freshpipe finalize-upgrade' once all nodes have that release; or stop all nodes, and start them with this release");
  }

  private static List<NodeEntry> listMembers(List<NodeEntry> nodes) {
    return nodes.stream().filter(node -> node.state() != NodeState.REMOVED).toList();
  }

  private static CommandEffect createEffect(AdminResult.Status status, String message, int level) {
    return new CommandEffect(AdminResult.of(status, message), null, List.of(), level);
  }
}
