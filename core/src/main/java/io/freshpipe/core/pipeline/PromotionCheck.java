package io.freshpipe.core.pipeline;

import io.freshpipe.core.expression.ExpressionCompiler;
import io.freshpipe.core.expression.Scope;
import io.freshpipe.core.expression.ViewScopes;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Finds what a promotion would break for the readers of the active version. */
public final class PromotionCheck {
  private PromotionCheck() {}

  /** Describes each feature of {@code active} that is removed, retyped or has less history. */
  public static List<String> findBreakingChanges(
      ViewDefinition active, ViewDefinition promoted, Catalog catalog) {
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
    for (Feature previous : active.features()) {
      for (Feature feature : promoted.features()) {
        if (!feature.name().equals(previous.name())) {
          continue;
        }
        if (feature.streamId() != previous.streamId()) {
          changes.add(
              "it reads %s from stream %s, which may lack the history of stream %s"
                  .formatted(
                      feature.name(),
                      getStreamName(feature, catalog),
                      getStreamName(previous, catalog)));
        } else if (previous.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW
            && feature.minEventTime() > previous.minEventTime()
            && canExcludeEvents(feature, catalog)) {
          changes.add(
              "its "
                  + feature.name()
                  + " lacks the values from before "
                  + Instant.ofEpochMilli(feature.minEventTime()));
        }
      }
    }
    return changes;
  }

  /** A young stream has accepted no event as old as its horizon. */
  private static boolean canExcludeEvents(Feature feature, Catalog catalog) {
    StreamSchema stream = Objects.requireNonNull(catalog.findStream(feature.streamId()));
    return feature.minEventTime() > stream.firstHorizon() + stream.computeHorizonMarginMillis();
  }

  private static String getStreamName(Feature feature, Catalog catalog) {
    return Objects.requireNonNull(catalog.findStream(feature.streamId())).name();
  }

  private static Map<String, String> describeTypes(ViewDefinition view, Catalog catalog) {
    Map<String, String> typesByName = new LinkedHashMap<>();
    List<FieldType> types = ViewScopes.analyzeResultTypes(view, catalog);
    for (int i = 0; i < types.size(); i++) {
      Feature feature = view.features().get(i);
      String prefix = feature.function() == FeatureFunction.LAST_N ? "a list of " : "";
      typesByName.put(feature.name(), prefix + types.get(i).name().toLowerCase(Locale.ROOT));
    }
    Scope scope = ViewScopes.createDerivedScope(view.features(), types);
    for (ViewDefinition.Derived derived : view.derived()) {
      FieldType type = ExpressionCompiler.analyze(derived.expression(), scope).type();
      typesByName.put(derived.name(), type.name().toLowerCase(Locale.ROOT));
      scope = scope.addVariable(derived.name(), type);
    }
    return typesByName;
  }
}
