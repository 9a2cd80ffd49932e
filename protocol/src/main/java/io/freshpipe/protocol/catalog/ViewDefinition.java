package io.freshpipe.protocol.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of a view. An answer lists {@code features}, then {@code derived}.
 *
 * @param id unique in the cluster and never reused, even when a dropped version is applied again
 */
public record ViewDefinition(
    int id,
    String name,
    int version,
    int entityId,
    String entity,
    List<Feature> features,
    List<Derived> derived) {
  /** The {@code windowMillis} of a {@code last} that keeps its value past retention. */
  public static final long UNBOUNDED_WINDOW = 0;

  /** The {@code minEventTime} of a feature that uses every event. */
  public static final long NO_MIN_EVENT_TIME = 0;

  public ViewDefinition withFeatures(List<Feature> newFeatures, List<Derived> newDerived) {
    return new ViewDefinition(id, name, version, entityId, entity, newFeatures, newDerived);
  }

  /**
   * An aggregate over one stream, with all defaults resolved.
   *
   * @param value a SQL expression; null for a {@code count} of events
   * @param limit the {@code n} of {@code last_n}; otherwise 0
   * @param keepsNulls whether a null value clears a {@code last}
   * @param minEventTime the feature ignores events with an earlier order time, because retention
   *     may have deleted some of them before the feature was applied; or {@link #NO_MIN_EVENT_TIME}
   */
  public record Feature(
      String name,
      int streamId,
      FeatureFunction function,
      @Nullable String value,
      @Nullable String where,
      long windowMillis,
      long resolutionMillis,
      int limit,
      boolean keepsNulls,
      long minEventTime) {
    /** Creates a feature that skips nulls, and uses all events. */
    public Feature(
        String name,
        int streamId,
        FeatureFunction function,
        @Nullable String value,
        @Nullable String where,
        long windowMillis,
        long resolutionMillis,
        int limit) {
      this(
          name,
          streamId,
          function,
          value,
          where,
          windowMillis,
          resolutionMillis,
          limit,
          false,
          NO_MIN_EVENT_TIME);
    }

    public Feature withMinEventTime(long newMinEventTime) {
      return new Feature(
          name,
          streamId,
          function,
          value,
          where,
          windowMillis,
          resolutionMillis,
          limit,
          keepsNulls,
          newMinEventTime);
    }

    /** Returns what identifies the computation: the feature without a name or a minimum time. */
    public Feature toIdentity() {
      return new Feature(
          "",
          streamId,
          function,
          value,
          where,
          windowMillis,
          resolutionMillis,
          limit,
          keepsNulls,
          NO_MIN_EVENT_TIME);
    }
  }

  /** A SQL expression over features, evaluated at read time. */
  public record Derived(String name, String expression) {}
}
