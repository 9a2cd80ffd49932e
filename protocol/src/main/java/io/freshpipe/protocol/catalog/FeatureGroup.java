package io.freshpipe.protocol.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Features that are replayed and stored together, in one row for each key. View versions refer to
 * groups, and a group exists while a version refers to it.
 *
 * @param definition has the id, name and version number of the view version that added the group
 * @param state the most advanced state of the versions that refer to the group
 * @param active whether an active version refers to the group
 * @param maxReplayRate see {@link ViewEntry#maxReplayRate}
 * @param unusedSinceMillis the cluster time at which the delay of its regrouping began, or null
 */
public record FeatureGroup(
    ViewDefinition definition,
    ViewState state,
    boolean active,
    long maxReplayRate,
    @Nullable Long unusedSinceMillis) {
  private static final List<ViewState> STATE_PRECEDENCE =
      List.of(ViewState.READY, ViewState.REPLAYING, ViewState.PAUSED, ViewState.FAILED);

  public FeatureGroup(
      ViewDefinition definition, ViewState state, boolean active, long maxReplayRate) {
    this(definition, state, active, maxReplayRate, null);
  }

  public FeatureGroup withUnusedSinceMillis(@Nullable Long timeMillis) {
    return new FeatureGroup(definition, state, active, maxReplayRate, timeMillis);
  }

  /**
   * Returns the groups that {@code views} refer to, by ascending id. A group that is not in {@code
   * knownGroups} has all features of the version with its id.
   */
  static List<FeatureGroup> deriveGroups(List<ViewEntry> views, List<FeatureGroup> knownGroups) {
    Map<Integer, ViewDefinition> definitions = new HashMap<>();
    Map<Integer, List<ViewEntry>> viewsByGroupId = new TreeMap<>();
    for (ViewEntry view : views) {
      ViewDefinition definition = view.definition();
      definitions.put(definition.id(), definition.withFeatures(definition.features(), List.of()));
      for (int groupId : view.listGroupIds()) {
        viewsByGroupId.computeIfAbsent(groupId, id -> new ArrayList<>()).add(view);
      }
    }
    knownGroups.forEach(group -> definitions.put(group.definition().id(), group.definition()));
    Map<Integer, @Nullable Long> unusedTimes = new HashMap<>();
    knownGroups.forEach(
        group -> unusedTimes.put(group.definition().id(), group.unusedSinceMillis()));
    return viewsByGroupId.entrySet().stream()
        .map(
            entry ->
                createGroup(
                        Objects.requireNonNull(definitions.get(entry.getKey())), entry.getValue())
                    .withUnusedSinceMillis(unusedTimes.get(entry.getKey())))
        .toList();
  }

  private static FeatureGroup createGroup(ViewDefinition definition, List<ViewEntry> views) {
    ViewEntry mostAdvanced =
        views.stream()
            .min(Comparator.comparingInt(view -> STATE_PRECEDENCE.indexOf(view.state())))
            .orElseThrow();
    return new FeatureGroup(
        definition,
        mostAdvanced.state(),
        views.stream().anyMatch(ViewEntry::active),
        mostAdvanced.maxReplayRate());
  }
}
