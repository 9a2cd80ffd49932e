package io.freshpipe.core.metadata.cluster;

import io.freshpipe.core.consensus.transport.ClusterClock;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.util.Objects;

/**
 * Finds premature features: those that were applied while most clocks were ahead, so that their
 * {@link Feature#minEventTime} excludes retained events.
 */
public final class MinEventTimeCheck {
  private MinEventTimeCheck() {}

  /** Returns whether {@code view} ignores events that are retained at {@code timeMillis}. */
  public static boolean hasPrematureFeature(ViewDefinition view, Catalog catalog, long timeMillis) {
    for (Feature feature : view.features()) {
      if (isMinEventTimeTooHigh(feature, catalog, timeMillis)) {
        return true;
      }
    }
    return false;
  }

  public static boolean isMinEventTimeTooHigh(Feature feature, Catalog catalog, long timeMillis) {
    StreamSchema stream = Objects.requireNonNull(catalog.findStream(feature.streamId()));
    return feature.minEventTime()
        > Math.max(
                Math.max(0, stream.getExpiredRecords().computeEndTime()),
                stream.computeExpiryTime(timeMillis))
            + stream.computeHorizonMarginMillis()
            + ClusterClock.CLOCK_ERROR_MILLIS;
  }
}
