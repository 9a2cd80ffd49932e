package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.catalog.ViewDefinition;

/** A feature's window and resolution. Bucket {@code b} starts at {@code b * resolutionMillis}. */
record Window(long windowMillis, long resolutionMillis) {
  /** Keeps window arithmetic from overflowing when the time is {@link Long#MIN_VALUE}. */
  private static final long MIN_TIME = -(1L << 60);

  static Window of(ViewDefinition.Feature feature) {
    return new Window(feature.windowMillis(), feature.resolutionMillis());
  }

  /** Returns how long before {@code time} the event is, which is negative for a later event. */
  static long computeAge(long eventTime, long time) {
    return Math.max(time, MIN_TIME) - eventTime;
  }

  /** Returns an age above which an event is outside the window, whatever the buckets' phase. */
  long computeMaxAge() {
    return isUnbounded() ? Long.MAX_VALUE : windowMillis + resolutionMillis;
  }

  boolean isUnbounded() {
    return windowMillis == ViewDefinition.UNBOUNDED_WINDOW;
  }

  long computeBucket(long eventTime) {
    return Math.floorDiv(eventTime, resolutionMillis);
  }

  /** Returns the oldest bucket of a bounded window at {@code time}. */
  long computeFirstBucket(long time) {
    return computeBucket(Math.max(time, MIN_TIME) - windowMillis + 1);
  }

  /** Returns the lowest event time that is in the window at {@code time}. */
  long computeMinEventTime(long time) {
    return isUnbounded() ? Long.MIN_VALUE : computeFirstBucket(time) * resolutionMillis;
  }
}
