package io.freshpipe.protocol.catalog;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A view version with its mutable attributes.
 *
 * @param maxReplayRate the cap on replay in events a second for the whole cluster, or 0 for none
 * @param failure the reason for {@link ViewState#FAILED}
 * @param locations where each feature is stored. An empty list puts all features, in order, in the
 *     group that has the version's id.
 */
public record ViewEntry(
    ViewDefinition definition,
    ViewState state,
    boolean active,
    long maxReplayRate,
    @Nullable String failure,
    List<FeatureLocation> locations) {
  /** A feature of a {@link FeatureGroup}. */
  public record FeatureLocation(int groupId, int featureIndex) {}

  public ViewEntry {
    if (locations.isEmpty()) {
      locations =
          IntStream.range(0, definition.features().size())
              .mapToObj(index -> new FeatureLocation(definition.id(), index))
              .toList();
    }
  }

  /** Creates a version that shares no feature. */
  public ViewEntry(
      ViewDefinition definition,
      ViewState state,
      boolean active,
      long maxReplayRate,
      @Nullable String failure) {
    this(definition, state, active, maxReplayRate, failure, List.of());
  }

  /** Returns the ids of the groups that store the version's features, ascending. */
  public List<Integer> listGroupIds() {
    return locations.stream().map(FeatureLocation::groupId).distinct().sorted().toList();
  }

  /** Returns false if all features are in other groups, so that a new version replays nothing. */
  public boolean hasOwnGroup() {
    return locations.stream().anyMatch(location -> location.groupId() == definition.id());
  }

  public ViewEntry withState(ViewState newState, @Nullable String newFailure) {
    return new ViewEntry(definition, newState, active, maxReplayRate, newFailure, locations);
  }

  public ViewEntry withActive(boolean isActive) {
    return new ViewEntry(definition, state, isActive, maxReplayRate, failure, locations);
  }

  public ViewEntry withMaxReplayRate(long newRate) {
    return new ViewEntry(definition, state, active, newRate, failure, locations);
  }
}
