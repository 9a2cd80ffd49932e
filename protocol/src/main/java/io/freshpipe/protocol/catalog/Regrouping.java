package io.freshpipe.protocol.catalog;

import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewEntry.FeatureLocation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A group that is built in the background to replace others, without their unused features.
 *
 * @param sources where each feature of {@code group} is stored until then
 * @param built whether every partition serves {@code group}
 */
public record Regrouping(ViewDefinition group, List<FeatureLocation> sources, boolean built) {
  /** Returns {@code view} with the locations and history limits of the new group's features. */
  public ViewEntry relocateFeatures(ViewEntry view) {
    List<FeatureLocation> locations = new ArrayList<>(view.locations());
    List<Feature> features = new ArrayList<>(view.definition().features());
    for (int index = 0; index < locations.size(); index++) {
      int newIndex = sources.indexOf(locations.get(index));
      if (newIndex >= 0) {
        Feature stored = group.features().get(newIndex);
        locations.set(index, new FeatureLocation(group.id(), newIndex));
        features.set(
            index,
            features
                .get(index)
                .withHistoryLimits(stored.minEventTime(), stored.getExpiredRecords()));
      }
    }
    return new ViewEntry(
        view.definition().withFeatures(List.copyOf(features), view.definition().derived()),
        view.state(),
        view.active(),
        view.maxReplayRate(),
        view.failure(),
        List.copyOf(locations));
  }

  /**
   * Returns whether the new group can still replace the old ones: some version uses each of those,
   * and none uses one of their omitted features.
   */
  boolean isApplicable(List<ViewEntry> views) {
    Set<FeatureLocation> keptLocations = new HashSet<>(sources);
    Set<Integer> replacedIds =
        sources.stream().map(FeatureLocation::groupId).collect(Collectors.toSet());
    List<FeatureLocation> usedLocations =
        views.stream()
            .flatMap(view -> view.locations().stream())
            .filter(location -> replacedIds.contains(location.groupId()))
            .toList();
    return usedLocations.stream().map(FeatureLocation::groupId).distinct().count()
            == replacedIds.size()
        && keptLocations.containsAll(usedLocations);
  }

  /** The build pauses during a version's replay, which a user waits for. */
  FeatureGroup deriveGroup(List<ViewEntry> views) {
    boolean hasReplay = views.stream().anyMatch(view -> view.state() == ViewState.REPLAYING);
    ViewState buildState = hasReplay ? ViewState.PAUSED : ViewState.REPLAYING;
    return new FeatureGroup(group, built ? ViewState.READY : buildState, false, 0);
  }
}
