package io.freshpipe.core.compute.pipeline;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.Regrouping;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans one group in place of many small ones of different views, each of which has its own row,
 * chain and index entry for every key. See journal/combined-groups.md.
 */
public final class GroupCombiner {
  /** A read of one view folds all features of its group, so fewer groups stay separate. */
  static final int MIN_GROUP_COUNT = 8;

  /** A larger group's features cost more than its rows' keys and index entries. */
  private static final int MAX_SOURCE_FEATURE_COUNT = 32;

  /**
   * The limit on the sum of {@link #estimateMaxKibibytes}. It keeps the row of any key below the
   * size limit of an 8 GiB machine, since an oversized row would refuse the reads of every view.
   */
  private static final int MAX_ROW_KIBIBYTES = 64 << 10;

  /** At most 256 features make a group. */
  private static final int MIN_FEATURE_KIBIBYTES = MAX_ROW_KIBIBYTES / 256;

  /** A sketch of ten million values, or the longest string of an event. */
  private static final int LARGE_FEATURE_KIBIBYTES = 2 << 10;

  private static final int UNBOUNDED_KIBIBYTES = MAX_ROW_KIBIBYTES + 1;

  private final Catalog catalog;

  /** Groups with equal inputs have rows for the same keys, and let the same streams be dropped. */
  private record Inputs(
      int entityId, List<ViewDefinition.GroupPart> groupBy, Set<Integer> streamIds) {}

  private GroupCombiner(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Returns the next combination, or null. {@code catalog} must have no regrouping. */
  public static @Nullable Regrouping planCombination(Catalog catalog) {
    // The groups of one apply become READY at different times.
    boolean hasReplay =
        catalog.views().stream().anyMatch(view -> view.state() == ViewState.REPLAYING);
    return hasReplay ? null : new GroupCombiner(catalog).planFirstCombination();
  }

  private @Nullable Regrouping planFirstCombination() {
    Map<Inputs, List<FeatureGroup>> candidatesByInputs = new LinkedHashMap<>();
    for (FeatureGroup group : catalog.groups()) {
      ViewDefinition definition = group.definition();
      if (group.active()
          && group.state() == ViewState.READY
          && !TableSchema.isTableView(definition)
          && definition.features().size() <= MAX_SOURCE_FEATURE_COUNT) {
        Inputs inputs =
            new Inputs(
                definition.entityId(),
                definition.groupBy(),
                GroupPlanner.collectStreamIds(definition));
        candidatesByInputs.computeIfAbsent(inputs, _ -> new ArrayList<>()).add(group);
      }
    }
    return candidatesByInputs.values().stream()
        .map(this::selectWithinRowLimit)
        .filter(groups -> groups.size() >= MIN_GROUP_COUNT)
        .findFirst()
        .map(groups -> RegroupingPlanner.planReplacement(catalog, groups))
        .orElse(null);
  }

  private List<FeatureGroup> selectWithinRowLimit(List<FeatureGroup> candidates) {
    List<FeatureGroup> selected = new ArrayList<>();
    long freeKibibytes = MAX_ROW_KIBIBYTES;
    for (FeatureGroup group : candidates) {
      long kibibytes =
          group.definition().features().stream().mapToLong(this::estimateMaxKibibytes).sum();
      // A larger group could leave no space for enough others.
      if (kibibytes <= Math.min(freeKibibytes, MAX_ROW_KIBIBYTES / MIN_GROUP_COUNT)) {
        selected.add(group);
        freeKibibytes -= kibibytes;
      }
    }
    return selected;
  }

  /** Returns an upper bound on a feature's part of a decoded row. */
  private int estimateMaxKibibytes(Feature feature) {
    if (feature.resolutionMillis() < ViewCompiler.computeDefaultResolution(feature.windowMillis())
        && feature.windowMillis() != ViewDefinition.UNBOUNDED_WINDOW) {
      return UNBOUNDED_KIBIBYTES;
    }
    FieldType type = findFieldType(feature);
    boolean isNumber = type != null && type != FieldType.STRING;
    return switch (feature.function()) {
      case COUNT, SUM, AVG, STDDEV, DECAYED_SUM -> MIN_FEATURE_KIBIBYTES;
      case MIN, MAX, FIRST, LAST_N -> isNumber ? MIN_FEATURE_KIBIBYTES : UNBOUNDED_KIBIBYTES;
      // A group's computed strings have one limit for each event.
      case LAST, COUNT_DISTINCT -> type == null ? UNBOUNDED_KIBIBYTES : LARGE_FEATURE_KIBIBYTES;
      case QUANTILE, TOP_K -> UNBOUNDED_KIBIBYTES;
    };
  }

  /** Returns null unless the value is a plain field. The event loop must parse no expression. */
  private @Nullable FieldType findFieldType(Feature feature) {
    return Objects.requireNonNull(catalog.findStream(feature.streamId())).fields().stream()
        .filter(field -> field.name().equals(feature.value()))
        .map(StreamSchema.Field::type)
        .findFirst()
        .orElse(null);
  }
}
