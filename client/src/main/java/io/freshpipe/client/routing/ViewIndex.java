package io.freshpipe.client.routing;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A catalog's views by name and id, and which of them can be in a {@link SharedReads}. */
final class ViewIndex {
  /** A finer resolution lets a row grow large. */
  private static final int MAX_SHAREABLE_BUCKET_COUNT = 64;

  private static final int MAX_SHAREABLE_LIST_LENGTH = 16;

  private final Catalog catalog;
  private final Map<String, ViewEntry> activeViewsByName = new HashMap<>();
  private final Map<Integer, ViewEntry> viewsById = new HashMap<>();
  private final Map<String, List<Integer>> sourceStreamIdsByShareableName = new HashMap<>();

  ViewIndex(Catalog catalog) {
    this.catalog = catalog;
    for (ViewEntry entry : catalog.views()) {
      ViewDefinition view = entry.definition();
      viewsById.putIfAbsent(view.id(), entry);
      if (entry.active()) {
        activeViewsByName.putIfAbsent(view.name(), entry);
        if (entry.state() == ViewState.READY && isShareable(view)) {
          sourceStreamIdsByShareableName.put(view.name(), listSourceStreamIds(view));
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Comparing two catalogs costs as much as indexing one.
  boolean isOf(Catalog other) {
    return catalog == other;
  }

  /** See {@link Catalog#findView(String, int)}. */
  @Nullable ViewEntry findView(String name, int version) {
    return version == Catalog.ACTIVE_VERSION
        ? activeViewsByName.get(name)
        : catalog.findView(name, version);
  }

  @Nullable ViewEntry findView(int viewId) {
    return viewsById.get(viewId);
  }

  /**
   * Returns the streams whose declared sources limit the active version's bound, or null if it is
   * not shareable. Only views with equal lists have equal bounds.
   */
  @Nullable List<Integer> findSourceStreamIds(String name) {
    return sourceStreamIdsByShareableName.get(name);
  }

  /** A costly row would make the other views wait for its budget. */
  private static boolean isShareable(ViewDefinition view) {
    return !DecisionWrite.usesEventFields(view)
        && !TableSchema.isTableView(view)
        && view.features().stream()
            .allMatch(
                feature ->
                    feature.function() != FeatureFunction.TOP_K
                        && feature.function() != FeatureFunction.QUANTILE
                        && feature.limit() <= MAX_SHAREABLE_LIST_LENGTH
                        && feature.windowMillis() / MAX_SHAREABLE_BUCKET_COUNT
                            <= feature.resolutionMillis());
  }

  private List<Integer> listSourceStreamIds(ViewDefinition view) {
    return view.features().stream()
        .map(ViewDefinition.Feature::streamId)
        .distinct()
        .filter(id -> !Objects.requireNonNull(catalog.findStream(id)).sources().isEmpty())
        .sorted()
        .toList();
  }
}
