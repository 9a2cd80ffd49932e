package io.freshpipe.core.node;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** When each view version was last read on this node. */
final class ViewUsage {
  private static final long USE_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

  private final Map<Integer, Long> lastUseNanos = new TreeMap<>();

  void recordUse(int viewId, long nowNanos) {
    lastUseNanos.put(viewId, nowNanos);
  }

  /**
   * Counts two kinds of version as read now: one that was {@code READY} before this process knew of
   * it, since a restart forgets its reads, and one that takes over another's readers.
   */
  void applyCatalog(Catalog previous, Catalog current, long nowNanos) {
    lastUseNanos.keySet().removeIf(viewId -> current.findView(viewId) == null);
    for (ViewEntry view : current.views()) {
      ViewEntry earlier = previous.findView(view.definition().id());
      if (earlier == null ? view.state() == ViewState.READY : view.active() && !earlier.active()) {
        recordUse(view.definition().id(), nowNanos);
      }
    }
  }

  List<Integer> listUsedViewIds(long nowNanos) {
    lastUseNanos.values().removeIf(useNanos -> nowNanos - useNanos > USE_TIMEOUT_NANOS);
    return List.copyOf(lastUseNanos.keySet());
  }
}
