package io.freshpipe.core.serving.index;

import io.freshpipe.core.base.runtime.CompilationTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.compute.expression.SqlTimes;
import io.freshpipe.core.compute.feature.AnswerComposer;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Regrouping;
import io.freshpipe.protocol.catalog.TimeZoneRules;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link AnswerComposer} of each view version, compiled off the event loop. The one that a
 * version needs after a {@link Regrouping} is compiled in advance, so that no read waits for it.
 */
public final class AnswerComposers {
  private static final Logger LOGGER = LoggerFactory.getLogger(AnswerComposers.class);

  private final Map<Integer, Layout> layoutsByViewId = new HashMap<>();
  private final Set<Layout> submittedLayouts = new HashSet<>();
  private final Map<Layout, AnswerComposer> composersByLayout = new HashMap<>();
  private final Map<Integer, AnswerComposer> composersByViewId = new HashMap<>();
  private final Map<Integer, String> failuresByViewId = new HashMap<>();
  private final Map<VersionName, ReadPlan> readPlans = new HashMap<>();
  private final BatchSurrogates surrogates = new BatchSurrogates();
  private Catalog catalog = Catalog.EMPTY;

  private record VersionName(String view, int version) {}

  private record Layout(
      int viewId, List<ViewEntry.FeatureLocation> locations, @Nullable TimeZoneRules timeZones) {
    Layout(ViewEntry view, Catalog catalog) {
      this(
          view.definition().id(),
          view.locations(),
          view.definition().derived().stream()
                  .anyMatch(derived -> SqlTimes.mayUseTimeZone(derived.expression()))
              ? catalog.getEvaluationRules().findNewestTimeZones()
              : null);
    }
  }

  /** Returns the plan of what {@link Catalog#findView} finds, or null. */
  public @Nullable ReadPlan findReadPlan(String name, int version) {
    VersionName key = new VersionName(name, version);
    ReadPlan plan = readPlans.get(key);
    ViewEntry view = plan == null ? catalog.findView(name, version) : null;
    if (view != null) {
      plan = new ReadPlan(view, catalog, this, surrogates);
      readPlans.put(key, plan);
    }
    return plan;
  }

  /** Returns null until the version is compiled. */
  public @Nullable AnswerComposer findComposer(int viewId) {
    return composersByViewId.computeIfAbsent(
        viewId, id -> composersByLayout.get(layoutsByViewId.get(id)));
  }

  public @Nullable String findFailure(int viewId) {
    return failuresByViewId.get(viewId);
  }

  public boolean isCompiling(int viewId) {
    return findComposer(viewId) == null && findFailure(viewId) == null;
  }

  public void applyCatalog(Catalog catalog, TaskExecutor executor) {
    this.catalog = catalog;
    readPlans.clear();
    layoutsByViewId.clear();
    composersByViewId.clear();
    Map<Layout, ViewEntry> views = new LinkedHashMap<>();
    Regrouping regrouping = catalog.regrouping();
    for (ViewEntry view : catalog.views()) {
      ViewEntry relocated = regrouping == null ? view : regrouping.relocateFeatures(view);
      layoutsByViewId.put(view.definition().id(), new Layout(view, catalog));
      views.put(new Layout(view, catalog), view);
      views.put(new Layout(relocated, catalog), relocated);
    }
    failuresByViewId.keySet().retainAll(layoutsByViewId.keySet());
    submittedLayouts.retainAll(views.keySet());
    composersByLayout.keySet().retainAll(views.keySet());
    views.forEach(
        (layout, view) -> {
          if (!submittedLayouts.contains(layout)) {
            executor.submitTask(
                WorkClass.RECOVERY,
                layout.viewId(),
                new CompilationTask<>(new ComposerCompiler(view, catalog)::runSlice),
                composer -> composersByLayout.put(layout, composer),
                failure -> {
                  failuresByViewId.put(
                      layout.viewId(), "the derived features do not compile: " + failure);
                  LOGGER.error(
                      "view {} version {} does not compile, so its reads are refused",
                      view.definition().name(),
                      view.definition().version(),
                      failure);
                });
            submittedLayouts.add(layout);
          }
        });
  }
}
