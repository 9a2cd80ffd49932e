package io.freshpipe.core.compute.pipeline;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewEntry.FeatureLocation;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides which groups a new view version reuses. Its other features form a new group, which has
 * the version's id. See journal/feature-groups.md.
 */
final class GroupPlanner {
  /** A read opens one row for each group. */
  static final int MAX_GROUPS_PER_VERSION = 4;

  private final ViewDefinition view;
  private final Catalog catalog;
  private final Set<Integer> oversizedGroupIds;
  private final Set<Feature> unassignedKeys;
  // The groups of this view's versions, and the features of other views, which may share a group.
  private final Set<Integer> ownGroupIds = new HashSet<>();
  private final Set<FeatureLocation> foreignLocations = new HashSet<>();
  private final Map<Feature, FeatureLocation> reusedLocations = new HashMap<>();

  GroupPlanner(ViewDefinition view, Catalog catalog, ApplyOptions options) {
    oversizedGroupIds = options.oversizedGroupIds();
    this.view = view;
    this.catalog = catalog;
    unassignedKeys =
        view.features().stream().map(GroupPlanner::createKey).collect(Collectors.toSet());
    for (ViewEntry other : catalog.views()) {
      if (other.definition().name().equals(view.name())) {
        ownGroupIds.addAll(other.listGroupIds());
      } else {
        foreignLocations.addAll(other.locations());
      }
    }
    if (!options.rebuild()) {
      selectGroups();
    }
  }

  /** Returns the new group, which has no features if all are reused. */
  ViewDefinition createGroup() {
    return view.withFeatures(
        view.features().stream()
            .filter(feature -> unassignedKeys.contains(createKey(feature)))
            .toList(),
        List.of());
  }

  List<FeatureLocation> listLocations() {
    List<FeatureLocation> locations = new ArrayList<>();
    int newFeatureCount = 0;
    for (Feature feature : view.features()) {
      FeatureLocation reused = reusedLocations.get(createKey(feature));
      locations.add(reused == null ? new FeatureLocation(view.id(), newFeatureCount++) : reused);
    }
    return List.copyOf(locations);
  }

  /** Says how many features are reused, and which history the others replay. */
  String describePlan() {
    List<Feature> newFeatures = createGroup().features();
    int featureCount = view.features().size();
    String reuse =
        "reuses %d of %d features".formatted(featureCount - newFeatures.size(), featureCount);
    if (newFeatures.isEmpty()) {
      return reuse + ", and replays nothing";
    }
    Map<String, Long> rangesByStream = new TreeMap<>();
    newFeatures.forEach(
        feature ->
            rangesByStream.merge(
                getStream(feature).name(), computeRangeMillis(feature), Math::max));
    String replay =
        rangesByStream.entrySet().stream()
            .map(
                range ->
                    PipelineCompiler.formatDuration(range.getValue()) + " of " + range.getKey())
            .collect(Collectors.joining(", ", "replays the last ", ""));
    return reusedLocations.isEmpty()
        ? replay
        : reuse
            + ", and "
            + replay
            + " for "
            + newFeatures.stream().map(Feature::name).collect(Collectors.joining(", "));
  }

  /** Takes the groups that save the most replay, until the version has as many as it may. */
  private void selectGroups() {
    for (int groupCount = 1; groupCount <= MAX_GROUPS_PER_VERSION; groupCount++) {
      // The last group that a version may have must leave no feature for a new one.
      int minKeyCount = groupCount == MAX_GROUPS_PER_VERSION ? unassignedKeys.size() : 0;
      catalog.groups().stream()
          .filter(group -> group.state() == ViewState.READY)
          .map(FeatureGroup::definition)
          .filter(group -> isReusable(group) && listNeededKeys(group).size() >= minKeyCount)
          .max(
              Comparator.comparingLong(
                      (ViewDefinition group) ->
                          listNeededKeys(group).stream().mapToLong(this::computeRangeMillis).sum())
                  .thenComparingInt(ViewDefinition::id))
          .ifPresent(this::reuseGroup);
    }
  }

  /**
   * A group is maintained whole until it is regrouped. So the version must need at least half of
   * the features that no other view uses, and all of its streams, which could otherwise be dropped.
   * If it has an oversized row, the version must need all features, since an omitted one could be
   * the cause.
   */
  private boolean isReusable(ViewDefinition group) {
    return ownGroupIds.contains(group.id())
        && !listNeededKeys(group).isEmpty()
        && 2L * listNeededKeys(group).size() >= countOwnFeatures(group)
        && (!oversizedGroupIds.contains(group.id())
            || group.features().stream()
                .map(GroupPlanner::createKey)
                .allMatch(unassignedKeys::contains))
        && collectStreamIds(view).containsAll(collectStreamIds(group));
  }

  private long countOwnFeatures(ViewDefinition group) {
    return IntStream.range(0, group.features().size())
        .filter(index -> !foreignLocations.contains(new FeatureLocation(group.id(), index)))
        .count();
  }

  private void reuseGroup(ViewDefinition group) {
    for (int i = 0; i < group.features().size(); i++) {
      Feature key = createKey(group.features().get(i));
      if (unassignedKeys.remove(key)) {
        reusedLocations.put(key, new FeatureLocation(group.id(), i));
      }
    }
  }

  private List<Feature> listNeededKeys(ViewDefinition group) {
    return group.features().stream()
        .map(GroupPlanner::createKey)
        .filter(unassignedKeys::contains)
        .distinct()
        .toList();
  }

  private long computeRangeMillis(Feature feature) {
    return computeRangeMillis(feature, catalog);
  }

  /** Returns how much history a replay of {@code feature} reads. */
  static long computeRangeMillis(Feature feature, Catalog catalog) {
    return feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW
        ? Objects.requireNonNull(catalog.findStream(feature.streamId())).retentionMillis()
        : feature.windowMillis();
  }

  private StreamSchema getStream(Feature feature) {
    return Objects.requireNonNull(catalog.findStream(feature.streamId()));
  }

  static Set<Integer> collectStreamIds(ViewDefinition definition) {
    return definition.features().stream().map(Feature::streamId).collect(Collectors.toSet());
  }

  /** Returns all that determines a feature's value. */
  private static Feature createKey(Feature feature) {
    return feature
        .toIdentity()
        .withHistoryLimits(feature.minEventTime(), feature.getExpiredRecords());
  }
}
