package io.freshpipe.core.control;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fails a {@code READY} version that nobody reads when a node is about to refuse writes for lack of
 * memory. Such a version grows with live traffic and can be replayed again; a refused write cannot.
 */
final class ViewEvictor {
  /** A shortage must last this many report intervals, in which a node can free other rows. */
  private static final int SHORTAGE_REPORT_COUNT = 2;

  private final NodeTracker tracker;
  private boolean isShort;
  private long shortageStartNanos;
  private List<Integer> activeViewIds = List.of();

  ViewEvictor(NodeTracker tracker) {
    this.tracker = tracker;
  }

  /** Returns a delta that fails the newest unread version, inactive ones first, or null. */
  @Nullable MetadataDelta createDelta(ClusterMetadata metadata, long nowNanos) {
    int criticalNodeId = findCriticalNodeId();
    List<ViewEntry> views = metadata.catalog().views();
    List<Integer> previousActiveIds = activeViewIds;
    activeViewIds =
        views.stream().filter(ViewEntry::active).map(view -> view.definition().id()).toList();
    // Reports from before a promotion show the promoted version as unread, so the wait restarts.
    shortageStartNanos =
        isShort && activeViewIds.equals(previousActiveIds) ? shortageStartNanos : nowNanos;
    isShort = criticalNodeId != NodeAddress.NO_NODE;
    // The nodes fail unfinished versions themselves, and those go first.
    if (!isShort
        || nowNanos - shortageStartNanos
            < SHORTAGE_REPORT_COUNT * NodeReporter.computeReportIntervalNanos(metadata)
        || views.stream().anyMatch(ReplayProgress::isUnfinished)
        || !tracker.hasAllReports(metadata, nowNanos)) {
      return null;
    }
    ViewEntry evicted =
        views.stream()
            .filter(view -> isEvictable(view, metadata))
            .max(
                Comparator.comparing((ViewEntry view) -> !view.active())
                    .thenComparingInt(view -> view.definition().id()))
            .orElse(null);
    if (evicted == null) {
      return null;
    }
    shortageStartNanos = nowNanos;
    String failure =
        "node "
            + criticalNodeId
            + " needs this unread version's memory for live traffic; raise memory_limit or add nodes";
    Catalog catalog =
        CommandEffect.changeViewState(metadata.catalog(), evicted, ViewState.FAILED, failure);
    return new MetadataDelta(metadata.version() + 1, List.of(), Map.of(), catalog, Map.of(), null);
  }

  private int findCriticalNodeId() {
    return tracker.getReports().entrySet().stream()
        .filter(entry -> entry.getValue().getReport().isMemoryCritical())
        .mapToInt(Map.Entry::getKey)
        .findFirst()
        .orElse(NodeAddress.NO_NODE);
  }

  /** An active version that replayed nothing is the live pipeline itself, and stays. */
  private boolean isEvictable(ViewEntry view, ClusterMetadata metadata) {
    int viewId = view.definition().id();
    return view.state() == ViewState.READY
        && (!view.active() || metadata.replayedEventCounts().getOrDefault(viewId, 0L) > 0)
        && tracker.getReports().values().stream()
            .noneMatch(report -> report.getReport().usedViewIds().contains(viewId));
  }
}
