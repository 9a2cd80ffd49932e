package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a version until every running replica has its view's active version, which may have become
 * {@code READY} without a starved one.
 */
final class DropCheck {
  private DropCheck() {}

  /** Returns why {@code drop} must wait, or null. */
  static @Nullable String findWaitReason(
      AdminCommand.Drop drop, Catalog catalog, Map<Integer, IndexedReport> reports) {
    ViewEntry active = catalog.findView(drop.view(), Catalog.ACTIVE_VERSION);
    ViewEntry dropped = catalog.findView(drop.view(), drop.version());
    if (active == null
        || dropped == null
        || dropped.active()
        || dropped.state() != ViewState.READY
        || active.state() != ViewState.READY) {
      return null;
    }
    for (Map.Entry<Integer, IndexedReport> entry : reports.entrySet()) {
      for (NodeReport.View group : entry.getValue().getReport().views()) {
        if (active.listGroupIds().contains(group.viewId())
            && group.partitions().stream()
                .anyMatch(
                    rows -> !rows.serving() && isServing(entry.getValue(), rows.partition()))) {
          return "node %d has yet to copy the active version %d of view %s; try again later"
              .formatted(entry.getKey(), active.definition().version(), drop.view());
        }
      }
    }
    return null;
  }

  private static boolean isServing(IndexedReport report, int partition) {
    NodeReport.Replica replica = report.findReplica(partition);
    return replica != null && replica.serving();
  }
}
