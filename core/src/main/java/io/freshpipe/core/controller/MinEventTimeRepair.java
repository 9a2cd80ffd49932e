package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.MinEventTimeCheck;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewEntry.FeatureLocation;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the {@link Feature#minEventTime} of features that were applied while most clocks were
 * ahead. Their rows lack events, so their groups get new ids, and every replica builds them again.
 * See journal/bugs/views-and-catalog/feature-keeps-wrong-horizon.md.
 */
final class MinEventTimeRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(MinEventTimeRepair.class);

  private Set<Integer> prematureGroupIds = Set.of();

  /**
   * Returns {@code catalog} without the groups that this scan and the previous one found premature.
   */
  Catalog replaceGroups(Catalog catalog, long timeMillis) {
    Set<Integer> previousIds = prematureGroupIds;
    Map<Integer, Integer> newIds = new HashMap<>();
    prematureGroupIds = newIds.keySet();
    List<FeatureGroup> groups = new ArrayList<>(catalog.groups());
    for (FeatureGroup group : catalog.groups()) {
      int groupId = group.definition().id();
      if (MinEventTimeCheck.hasPrematureFeature(group.definition(), catalog, timeMillis)) {
        ViewDefinition replacement =
            lowerTimes(
                group.definition(), catalog.nextViewId() + newIds.size(), catalog, timeMillis);
        newIds.put(groupId, replacement.id());
        groups.add(
            new FeatureGroup(replacement, group.state(), group.active(), group.maxReplayRate()));
      }
    }
    if (newIds.isEmpty() || !previousIds.containsAll(prematureGroupIds)) {
      return catalog;
    }

    LOGGER.warn(
        "rebuilding feature groups {}, whose features start within the retention; most wall clocks are or were wrong",
        prematureGroupIds);
    List<ViewEntry> views = new ArrayList<>();
    for (ViewEntry view : catalog.views()) {
      int viewId = view.definition().id();
      // An unfinished version is tracked by the id of its own group.
      int newId = view.state() == ViewState.READY ? viewId : newIds.getOrDefault(viewId, viewId);
      List<FeatureLocation> locations =
          view.locations().stream()
              .map(
                  each ->
                      new FeatureLocation(
                          newIds.getOrDefault(each.groupId(), each.groupId()), each.featureIndex()))
              .toList();
      views.add(
          new ViewEntry(
              lowerTimes(view.definition(), newId, catalog, timeMillis),
              view.state(),
              view.active(),
              view.maxReplayRate(),
              view.failure(),
              locations));
    }
    return new Catalog(
        catalog.streams(),
        List.copyOf(views),
        catalog.nextViewId() + newIds.size(),
        catalog.nextStreamId(),
        groups,
        catalog.droppedVersions(),
        catalog.regrouping(),
        catalog.erasures(),
        catalog.evaluationRules(),
        catalog.laterChanges());
  }

  private static ViewDefinition lowerTimes(
      ViewDefinition view, int newId, Catalog catalog, long timeMillis) {
    List<Feature> features =
        view.features().stream().map(each -> lowerTime(each, catalog, timeMillis)).toList();
    return view.withId(newId).withFeatures(features, view.derived());
  }

  /** Gives a premature feature the time of an {@code apply} at {@code timeMillis}. */
  private static Feature lowerTime(Feature feature, Catalog catalog, long timeMillis) {
    if (!MinEventTimeCheck.isMinEventTimeTooHigh(feature, catalog, timeMillis)) {
      return feature;
    }
    StreamSchema stream = Objects.requireNonNull(catalog.findStream(feature.streamId()));
    long expiryTime = stream.computeExpiryTime(timeMillis);
    return feature.withMinEventTime(
        Math.max(
            stream.computeMaxHorizon(),
            feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW ? expiryTime : 0));
  }
}
