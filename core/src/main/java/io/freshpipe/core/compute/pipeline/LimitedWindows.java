package io.freshpipe.core.compute.pipeline;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ExpiredRecords;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.Regrouping;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Handles the windows that start before their stream's horizon, as under a limited extension of the
 * retention. Such a feature skips {@link ExpiredRecords} instead of having a minimum event time, so
 * it counts the earlier events that a repeated extension admits. See
 * journal/bugs/views-and-catalog/limited-extension-stays-limited.md.
 */
public final class LimitedWindows {
  private LimitedWindows() {}

  /** Returns {@code feature} without a minimum event time, if that is within its window. */
  static Feature replaceMinEventTime(Feature feature, StreamSchema stream, long timeMillis) {
    long minEventTime = feature.minEventTime();
    // A time after the expiry time is from wrong clocks, and MinEventTimeRepair lowers it.
    if (feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW
        || minEventTime <= Math.max(0, timeMillis - feature.windowMillis())
        || minEventTime > stream.computeExpiryTime(timeMillis)) {
      return feature;
    }
    return feature.withHistoryLimits(
        0,
        feature
            .getExpiredRecords()
            .withRange(
                RetentionChange.createRange(
                    Math.max(minEventTime, stream.retentionHorizon()), timeMillis)));
  }

  /** Returns the replacement of a group with such a time from before feature level 4, or null. */
  public static @Nullable Regrouping planReplacement(Catalog catalog, long timeMillis) {
    for (FeatureGroup group : catalog.groups()) {
      ViewDefinition definition = group.definition();
      if (group.state() == ViewState.READY
          && !replaceMinEventTimes(definition, catalog, timeMillis).equals(definition)) {
        Regrouping plan = RegroupingPlanner.planReplacement(catalog, group);
        return new Regrouping(
            replaceMinEventTimes(plan.group(), catalog, timeMillis), plan.sources(), false);
      }
    }
    return null;
  }

  private static ViewDefinition replaceMinEventTimes(
      ViewDefinition group, Catalog catalog, long timeMillis) {
    List<Feature> features =
        group.features().stream()
            .map(
                feature ->
                    replaceMinEventTime(
                        feature,
                        Objects.requireNonNull(catalog.findStream(feature.streamId())),
                        timeMillis))
            .toList();
    return group.withFeatures(features, group.derived());
  }

  /** Returns the highest horizon that expires no event which a windowed {@code feature} counts. */
  public static long computeMaxHorizon(Feature feature, long timeMillis) {
    return feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW
        ? Long.MAX_VALUE
        : Math.max(
            timeMillis - feature.windowMillis() - feature.resolutionMillis(),
            Math.max(feature.minEventTime(), feature.getExpiredRecords().computeEndTime()));
  }
}
