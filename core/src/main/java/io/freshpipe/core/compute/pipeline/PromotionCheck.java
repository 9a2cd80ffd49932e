package io.freshpipe.core.compute.pipeline;

import io.freshpipe.core.compute.expression.ExpressionCompiler;
import io.freshpipe.core.compute.expression.Scope;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Finds what a promotion would break for the readers of the active version. */
public final class PromotionCheck {
  private PromotionCheck() {}

  /**
   * Describes each feature of {@code active} that is removed, retyped or has less history.
   *
   * @param hasFullHistory whether no event precedes a windowless feature of {@code promoted}
   */
  public static List<String> findBreakingChanges(
      ViewDefinition active,
      ViewDefinition promoted,
      Catalog catalog,
      long timeMillis,
      boolean hasFullHistory) {
    List<String> changes = new ArrayList<>();
    Map<String, String> promotedTypes = describeTypes(promoted, catalog);
    describeTypes(active, catalog)
        .forEach(
            (name, type) -> {
              String promotedType = promotedTypes.get(name);
              if (promotedType == null) {
                changes.add("it removes " + name);
              } else if (!promotedType.equals(type)) {
                changes.add("it changes " + name + " from " + type + " to " + promotedType);
              }
            });
    for (StreamSchema.Field field : active.request()) {
      if (promoted.request().stream()
          .anyMatch(
              other ->
                  other.name().equalsIgnoreCase(field.name()) && other.type() != field.type())) {
        changes.add("it changes the type of the request field " + field.name());
      }
    }
    changes.addAll(
        new HistoryCheck(catalog, timeMillis, hasFullHistory).findLostHistory(active, promoted));
    return changes;
  }

  /**
   * Returns the latest start of a feature, by the id of an inactive version and by stream id. It
   * covers the streams on which any version of the view has a windowless feature, if they are too
   * young to have deleted an event, since only there can the stored events prove that none is
   * excluded.
   */
  public static Map<Integer, Map<Integer, Long>> collectStartTimes(Catalog catalog) {
    Map<Integer, Map<Integer, Long>> timesByViewId = new LinkedHashMap<>();
    Set<Map.Entry<String, Integer>> coveredStreams = new HashSet<>();
    for (ViewEntry view : catalog.views()) {
      for (Feature feature : view.definition().features()) {
        if (feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW
            && isStreamAgeBelowThreshold(catalog, feature.streamId())) {
          coveredStreams.add(Map.entry(view.definition().name(), feature.streamId()));
        }
      }
    }
    for (ViewEntry view : catalog.views()) {
      if (view.active()) {
        continue;
      }
      Map<Integer, Long> times = new LinkedHashMap<>();
      for (Feature feature : view.definition().features()) {
        if (coveredStreams.contains(Map.entry(view.definition().name(), feature.streamId()))) {
          times.merge(feature.streamId(), feature.minEventTime(), Math::max);
        }
      }
      if (!times.isEmpty()) {
        timesByViewId.put(view.definition().id(), times);
      }
    }
    return timesByViewId;
  }

  static boolean isStreamAgeBelowThreshold(Catalog catalog, int streamId) {
    StreamSchema stream = catalog.findStream(streamId);
    return stream != null
        && ((!stream.mayHaveExpiredEvents() && !stream.hasLoweredHorizon())
            || !HistoryCheck.canExcludeEvents(stream, stream.retentionHorizon()));
  }

  private static Map<String, String> describeTypes(ViewDefinition view, Catalog catalog) {
    Map<String, String> typesByName = new LinkedHashMap<>();
    List<FieldType> types = ViewScopes.analyzeResultTypes(view, catalog);
    for (int i = 0; i < types.size(); i++) {
      Feature feature = view.features().get(i);
      String prefix = feature.function().returnsList() ? "a list of " : "";
      typesByName.put(feature.name(), prefix + types.get(i).name().toLowerCase(Locale.ROOT));
    }
    Scope scope = ViewScopes.createDerivedScope(view.features(), types, view.request());
    for (ViewDefinition.Derived derived : view.derived()) {
      FieldType type = ExpressionCompiler.analyze(derived.expression(), scope).type();
      typesByName.put(derived.name(), type.name().toLowerCase(Locale.ROOT));
      scope = scope.addVariable(derived.name(), type);
    }
    return typesByName;
  }
}
