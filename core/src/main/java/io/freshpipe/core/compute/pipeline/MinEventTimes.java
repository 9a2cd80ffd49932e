package io.freshpipe.core.compute.pipeline;

import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.Comparator;
import java.util.Objects;

/**
 * Fixes the oldest event that each new feature may use. Replicas delete expired events at different
 * times, so a feature that used whatever a replica still has would differ between replicas.
 */
final class MinEventTimes {
  private MinEventTimes() {}

  /**
   * Returns {@code view} with the times for an apply with {@code options}, which has so far turned
   * {@code original} into {@code catalog}.
   */
  static ViewDefinition assignTimes(
      ViewDefinition view, Catalog original, Catalog catalog, ApplyOptions options) {
    return view.withFeatures(
        view.features().stream()
            .map(feature -> limitHistory(view, feature, original, catalog, options))
            .toList(),
        view.derived());
  }

  private static Feature limitHistory(
      ViewDefinition view,
      Feature feature,
      Catalog original,
      Catalog catalog,
      ApplyOptions options) {
    long timeMillis = options.timeMillis();
    StreamSchema stream = Objects.requireNonNull(catalog.findStream(feature.streamId()));
    Feature identity = feature.toIdentity();
    int retainedField = ViewScopes.findRetainedField(feature, stream);
    // Nothing would evict an expired event from a feature with no window. A new stream has none.
    boolean couldKeepExpiredEvents =
        feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW
            && original.findStream(stream.id()) != null;
    if (stream.retainsAllEventsAt(timeMillis) && !couldKeepExpiredEvents) {
      // All replicas have every event, and a longer retention can still admit earlier ones.
      return feature.withMinEventTime(0);
    }
    long expiryTime = couldKeepExpiredEvents ? stream.computeExpiryTime(timeMillis) : 0;
    Feature limited =
        feature.withHistoryLimits(
            Math.max(stream.retentionHorizon(), expiryTime), stream.getExpiredRecords());
    // Retention has kept what an existing feature needs, so an equivalent one inherits its limits.
    return catalog.views().stream()
        .map(ViewEntry::definition)
        .filter(view::hasSameGrouping)
        .flatMap(other -> other.features().stream())
        .filter(
            other -> other.streamId() == stream.id() && other.keepsNulls() == feature.keepsNulls())
        .filter(
            other ->
                retainedField == ViewScopes.NO_RETAINED_FIELD
                    ? other.toIdentity().equals(identity)
                    : ViewScopes.findRetainedField(other, stream) == retainedField)
        .min(
            Comparator.<Feature>comparingInt(other -> other.getExpiredRecords().ranges().size())
                .thenComparingLong(Feature::minEventTime))
        .map(other -> feature.withHistoryLimits(other.minEventTime(), other.getExpiredRecords()))
        .orElse(LimitedWindows.replaceMinEventTime(limited, stream, timeMillis));
  }
}
