package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.runtime.CompilationTask;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.compute.feature.ProgramCompiler;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.metadata.cluster.ReplayQueue;
import io.freshpipe.core.storage.migration.CatalogMigration;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The compiled program of each view version that is built, compiled off the event loop. */
public final class ViewPrograms {
  private final ViewHost host;
  private final Consumer<ViewProgram> onCompiled;
  private final Map<Integer, ViewProgram> programs = new HashMap<>();
  private final Map<Integer, String> failures = new HashMap<>();
  private final Set<Integer> viewIds = new TreeSet<>();

  /** {@code onCompiled} receives each new program, on the event loop. */
  ViewPrograms(ViewHost host, Consumer<ViewProgram> onCompiled) {
    this.onCompiled = onCompiled;
    this.host = host;
  }

  /** Returns the catalog's versions that have not failed and are not queued, in ascending order. */
  public Set<Integer> getViewIds() {
    return viewIds;
  }

  /** Returns null until the version is compiled. */
  public @Nullable ViewProgram findProgram(int viewId) {
    return programs.get(viewId);
  }

  /** Returns the compiled programs by id, for another thread. */
  public Map<Integer, ViewProgram> copyPrograms() {
    return Map.copyOf(programs);
  }

  public @Nullable String findFailure(int viewId) {
    return failures.get(viewId);
  }

  public void applyCatalog() {
    Catalog catalog = host.getCatalog();
    if (CatalogMigration.isPending(catalog)) {
      return;
    }
    viewIds.removeIf(viewId -> !ViewManager.needsRows(catalog.findGroup(viewId)));
    programs.keySet().retainAll(viewIds);
    failures.keySet().retainAll(viewIds);
    Set<Integer> admittedIds = ReplayQueue.collectAdmittedGroupIds(catalog);
    for (FeatureGroup entry : catalog.groups()) {
      int viewId = entry.definition().id();
      boolean isQueued = entry.state() == ViewState.REPLAYING && !admittedIds.contains(viewId);
      if (ViewManager.needsRows(entry) && !isQueued && !viewIds.contains(viewId)) {
        host.getScheduler()
            .submitTask(
                WorkClass.RECOVERY,
                viewId,
                new CompilationTask<>(new ProgramCompiler(entry.definition(), catalog)::runSlice),
                program -> {
                  if (viewIds.contains(viewId)) {
                    programs.put(viewId, program);
                    onCompiled.accept(program);
                  }
                },
                failure -> failures.put(viewId, "the view does not compile: " + failure));
        viewIds.add(viewId);
      }
    }
  }
}
