package io.freshpipe.core.compute.pipeline;

import io.freshpipe.core.compute.expression.CompiledExpression;
import io.freshpipe.core.compute.expression.ExpressionCompiler;
import io.freshpipe.core.compute.expression.NullAnalysis;
import io.freshpipe.core.compute.expression.Scope;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.Field;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the features that would be computed from less history after a promotion. */
final class HistoryCheck {
  /** What a feature takes from each event. */
  private record Selection(int streamId, @Nullable String value, @Nullable String where) {
    Selection(Feature feature) {
      this(feature.streamId(), feature.value(), feature.where());
    }
  }

  private final Catalog catalog;
  private final long timeMillis;
  private final boolean hasFullHistory;
  private final Set<String> changes = new LinkedHashSet<>();
  private final Map<Map.Entry<Selection, Long>, Boolean> usesOlderEvents = new HashMap<>();

  HistoryCheck(Catalog catalog, long timeMillis, boolean hasFullHistory) {
    this.catalog = catalog;
    this.timeMillis = timeMillis;
    this.hasFullHistory = hasFullHistory;
  }

  Collection<String> findLostHistory(ViewDefinition active, ViewDefinition promoted) {
    Map<String, List<Feature>> promotedInputs = collectInputs(promoted);
    collectInputs(active)
        .forEach(
            (name, previous) -> {
              List<Feature> current = promotedInputs.get(name);
              if (current != null && !previous.isEmpty()) {
                compareStreams(name, previous, current);
                current.forEach(feature -> compareStartTimes(name, previous, current, feature));
              }
            });
    return changes;
  }

  private void compareStreams(String name, List<Feature> previous, List<Feature> current) {
    List<String> addedNames = subtractStreams(current, previous);
    List<String> removedNames = subtractStreams(previous, current);
    if (!addedNames.isEmpty() && !removedNames.isEmpty()) {
      changes.add(
          "it reads %s from stream %s, which may lack the history of stream %s"
              .formatted(name, addedNames.getFirst(), removedNames.getFirst()));
    }
  }

  private void compareStartTimes(
      String name, List<Feature> previousInputs, List<Feature> current, Feature feature) {
    List<Feature> previous =
        previousInputs.stream().filter(other -> other.streamId() == feature.streamId()).toList();
    if (previous.isEmpty()) {
      return;
    }
    List<Feature> unbounded = previous.stream().filter(HistoryCheck::isUnbounded).toList();
    boolean replacesUnbounded =
        isUnbounded(feature) ? !unbounded.isEmpty() : unbounded.equals(previous);
    if (replacesUnbounded
        && unbounded.stream().allMatch(other -> feature.minEventTime() > other.minEventTime())
        && !(hasFullHistory
            && PromotionCheck.isStreamAgeBelowThreshold(catalog, feature.streamId()))
        && canExcludeEvents(getStream(feature), feature.minEventTime())) {
      changes.add(
          "its %s lacks the values from before %s"
              .formatted(name, Instant.ofEpochMilli(feature.minEventTime())));
    }
    long windowStartTime =
        isUnbounded(feature) ? 0 : timeMillis - feature.windowMillis() - feature.resolutionMillis();
    List<Feature> replaced =
        Stream.concat(
                listReplacedInputs(previous, current, feature).stream(),
                streamChangedInputs(previous, current, feature))
            .toList();
    streamFields(feature)
        .filter(field -> field.addedTime() > Math.max(0, windowStartTime))
        .filter(
            field ->
                replaced.stream().anyMatch(other -> canUseEventsBefore(other, field.addedTime())))
        .forEach(
            field ->
                changes.add(
                    "its %s reads field %s, which events from before %s lack"
                        .formatted(name, field.name(), Instant.ofEpochMilli(field.addedTime()))));
  }

  /**
   * Returns the {@code previous} inputs whose history {@code feature}, of {@code current}, needs.
   */
  private static List<Feature> listReplacedInputs(
      List<Feature> previous, List<Feature> current, Feature feature) {
    Set<Selection> kept = current.stream().map(Selection::new).collect(Collectors.toSet());
    List<Feature> removed =
        previous.stream().filter(other -> !kept.contains(new Selection(other))).toList();
    boolean isAdded =
        previous.stream().map(Selection::new).noneMatch(new Selection(feature)::equals);
    return removed.isEmpty() && isAdded ? previous : removed;
  }

  /**
   * Returns the changed inputs that a changed {@code feature} may replace. Another input can keep
   * their selection, with another window or function.
   */
  private static Stream<Feature> streamChangedInputs(
      List<Feature> previous, List<Feature> current, Feature feature) {
    if (previous.stream().map(Feature::toIdentity).anyMatch(feature.toIdentity()::equals)) {
      return Stream.empty();
    }
    Set<Feature> kept = current.stream().map(Feature::toIdentity).collect(Collectors.toSet());
    return previous.stream()
        .filter(other -> !kept.contains(other.toIdentity()))
        .filter(other -> !new Selection(other).equals(new Selection(feature)));
  }

  /**
   * Returns false if {@code feature} skips every event that lacks the fields added since {@code
   * time}.
   */
  private boolean canUseEventsBefore(Feature feature, long time) {
    return usesOlderEvents.computeIfAbsent(
        Map.entry(new Selection(feature), time),
        _ -> {
          StreamSchema stream = getStream(feature);
          NullAnalysis analysis =
              new NullAnalysis(
                  ViewScopes.createStreamScope(stream),
                  index -> stream.fields().get(index).addedTime() >= time);
          return (feature.value() == null || !analysis.isAlwaysNull(feature.value()))
              && (feature.where() == null || !analysis.isNeverTrue(feature.where()));
        });
  }

  /** Returns, for each name in an answer, the stored features that its value depends on. */
  private Map<String, List<Feature>> collectInputs(ViewDefinition view) {
    Map<String, List<Feature>> inputsByName = new LinkedHashMap<>();
    view.features().forEach(feature -> inputsByName.put(feature.name(), List.of(feature)));
    List<List<Feature>> inputsByIndex = new ArrayList<>(inputsByName.values());
    inputsByIndex.addAll(Collections.nCopies(view.request().size(), List.of()));
    List<CompiledExpression> expressions =
        ViewScopes.compileDerived(view, ViewScopes.analyzeResultTypes(view, catalog));
    for (int i = 0; i < expressions.size(); i++) {
      inputsByIndex.add(
          Arrays.stream(expressions.get(i).getInputIndexes())
              .mapToObj(inputsByIndex::get)
              .flatMap(List::stream)
              .distinct()
              .toList());
      inputsByName.put(view.derived().get(i).name(), inputsByIndex.getLast());
    }
    return inputsByName;
  }

  private Stream<Field> streamFields(Feature feature) {
    StreamSchema stream = getStream(feature);
    Scope scope = ViewScopes.createStreamScope(stream);
    return Stream.of(feature.value(), feature.where())
        .filter(Objects::nonNull)
        .flatMapToInt(
            sql -> Arrays.stream(ExpressionCompiler.compile(sql, scope).getInputIndexes()))
        .mapToObj(stream.fields()::get);
  }

  private List<String> subtractStreams(List<Feature> features, List<Feature> others) {
    return features.stream()
        .filter(
            feature -> others.stream().noneMatch(other -> other.streamId() == feature.streamId()))
        .map(feature -> getStream(feature).name())
        .toList();
  }

  /**
   * A young stream has accepted no event as old as its horizon. A time far below the first horizon
   * shows that wrong clocks set one of them, so the stream's age is unknown.
   */
  static boolean canExcludeEvents(StreamSchema stream, long minEventTime) {
    return minEventTime > 0
        && (stream.retentionGrowth() != null
            || stream.hasLoweredHorizon()
            || Math.abs(minEventTime - stream.firstHorizon())
                > stream.computeHorizonMarginMillis());
  }

  private StreamSchema getStream(Feature feature) {
    return Objects.requireNonNull(catalog.findStream(feature.streamId()));
  }

  private static boolean isUnbounded(Feature feature) {
    return feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW;
  }
}
