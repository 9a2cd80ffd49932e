package io.freshpipe.core.serving;

import io.freshpipe.core.feature.AnswerComposer;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.core.runtime.WorkClass;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@link AnswerComposer} of each view version, compiled off the event loop. */
public final class AnswerComposers {
  private final Set<Integer> viewIds = new HashSet<>();
  private final Map<Integer, AnswerComposer> composers = new HashMap<>();

  /** Returns null until the version is compiled. */
  public @Nullable AnswerComposer findComposer(int viewId) {
    return composers.get(viewId);
  }

  public void applyCatalog(Catalog catalog, TaskExecutor executor) {
    viewIds.removeIf(viewId -> catalog.findView(viewId) == null);
    composers.keySet().retainAll(viewIds);
    for (ViewEntry view : catalog.views()) {
      int viewId = view.definition().id();
      if (viewIds.add(viewId)) {
        executor.submitTask(
            WorkClass.RECOVERY,
            viewId,
            () -> new AnswerComposer(view, catalog),
            composer -> composers.put(viewId, composer),
            failure -> {
              throw new IllegalStateException("compiling view " + viewId + " failed", failure);
            });
      }
    }
  }
}
