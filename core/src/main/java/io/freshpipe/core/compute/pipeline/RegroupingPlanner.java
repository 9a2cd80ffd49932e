package io.freshpipe.core.compute.pipeline;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.Regrouping;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewEntry.FeatureLocation;
import io.freshpipe.protocol.catalog.ViewState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** Plans a replacement for each group that has unused features. See journal/regrouping.md. */
public final class RegroupingPlanner {
  /** About how many times faster than live traffic a replay runs. */
  private static final int REPLAY_MULTIPLE = 360;

  private final Catalog catalog;
  private final Set<FeatureLocation> usedLocations = new HashSet<>();

  /**
   * The replacement of the group {@code groupId}.
   *
   * @param delay the time in which the unused features cost as much as the build's second copy of
   *     the used ones
   */
  public record Plan(int groupId, Regrouping regrouping, Duration delay) {}

  private RegroupingPlanner(Catalog catalog) {
    this.catalog = catalog;
    for (ViewEntry view : catalog.views()) {
      usedLocations.addAll(view.locations());
    }
  }

  /**
   * Returns alternatives: each new group has the next id of {@code catalog}, which must have no
   * regrouping.
   */
  public static List<Plan> listPlans(Catalog catalog) {
    RegroupingPlanner planner = new RegroupingPlanner(catalog);
    return catalog.groups().stream()
        .filter(group -> group.state() == ViewState.READY && planner.countUnusedFeatures(group) > 0)
        .map(planner::createPlan)
        .toList();
  }

  /** Returns the replacement of a {@code READY} group, whether or not it has unused features. */
  public static Regrouping planReplacement(Catalog catalog, FeatureGroup group) {
    return planReplacement(catalog, List.of(group));
  }

  /** Rows within the size limit can exceed it together, so see {@link GroupCombiner}. */
  static Regrouping planReplacement(Catalog catalog, List<FeatureGroup> groups) {
    return new RegroupingPlanner(catalog).createRegrouping(groups);
  }

  private Regrouping createRegrouping(List<FeatureGroup> groups) {
    ViewDefinition definition = groups.getFirst().definition();
    List<FeatureLocation> sources =
        groups.stream().flatMap(group -> listUsedLocations(group).stream()).toList();
    ViewDefinition replacement =
        definition
            .withId(catalog.nextViewId())
            .withFeatures(sources.stream().map(this::getFeature).toList(), List.of());
    return new Regrouping(replacement, sources, false);
  }

  private Plan createPlan(FeatureGroup group) {
    Regrouping regrouping = createRegrouping(List.of(group));
    return new Plan(
        group.definition().id(),
        regrouping,
        Duration.ofMillis(computeRangeMillis(group) / REPLAY_MULTIPLE)
            .multipliedBy(regrouping.sources().size())
            .dividedBy(countUnusedFeatures(group)));
  }

  private int countUnusedFeatures(FeatureGroup group) {
    return group.definition().features().size() - listUsedLocations(group).size();
  }

  private List<FeatureLocation> listUsedLocations(FeatureGroup group) {
    return IntStream.range(0, group.definition().features().size())
        .mapToObj(index -> new FeatureLocation(group.definition().id(), index))
        .filter(usedLocations::contains)
        .toList();
  }

  private long computeRangeMillis(FeatureGroup group) {
    return listUsedLocations(group).stream()
        .mapToLong(location -> GroupPlanner.computeRangeMillis(getFeature(location), catalog))
        .max()
        .orElseThrow();
  }

  private Feature getFeature(FeatureLocation location) {
    return Objects.requireNonNull(catalog.findGroup(location.groupId()))
        .definition()
        .features()
        .get(location.featureIndex());
  }
}
