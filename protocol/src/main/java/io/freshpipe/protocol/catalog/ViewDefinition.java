package io.freshpipe.protocol.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of a view. An answer lists {@code features}, then {@code derived}.
 *
 * @param id unique in the cluster and never reused, even when a dropped version is applied again
 * @param groupBy what selects a row besides the entity's key; empty for one row for each key
 * @param request the fields that a read can pass to {@code derived}
 */
public record ViewDefinition(
    int id,
    String name,
    int version,
    int entityId,
    String entity,
    List<Feature> features,
    List<Derived> derived,
    List<GroupPart> groupBy,
    List<StreamSchema.Field> request) {
  /** The {@code windowMillis} of a {@code last} that keeps its value past retention. */
  public static final long UNBOUNDED_WINDOW = 0;

  /** The {@code minEventTime} of a feature that uses every event. */
  public static final long NO_MIN_EVENT_TIME = 0;

  public static final int MAX_GROUP_PARTS = 8;

  /** The greatest {@code n} of {@code top_k}. */
  public static final int MAX_TOP_VALUES = 256;

  /**
   * The limit on the string parts of a group together. No read can name a larger group, so it has
   * no row.
   */
  public static final int MAX_GROUP_STRING_BYTES = 1024;

  /** Creates a view with one row for each key, and no request fields. */
  public ViewDefinition(
      int id,
      String name,
      int version,
      int entityId,
      String entity,
      List<Feature> features,
      List<Derived> derived) {
    this(id, name, version, entityId, entity, features, derived, List.of(), List.of());
  }

  public ViewDefinition withId(int newId) {
    return new ViewDefinition(
        newId, name, version, entityId, entity, features, derived, groupBy, request);
  }

  /** Returns whether retention keeps the newest values of the same rows for both views. */
  public boolean hasSameGrouping(ViewDefinition other) {
    return groupBy.equals(other.groupBy) && (groupBy.isEmpty() || entityId == other.entityId);
  }

  /** Returns the names of an answer's values, in order. */
  public List<String> listAnswerNames() {
    List<String> names = new ArrayList<>(features.size() + derived.size());
    features.forEach(feature -> names.add(feature.name()));
    derived.forEach(feature -> names.add(feature.name()));
    return names;
  }

  public ViewDefinition withFeatures(List<Feature> newFeatures, List<Derived> newDerived) {
    return new ViewDefinition(
        id, name, version, entityId, entity, newFeatures, newDerived, groupBy, request);
  }

  /**
   * An aggregate over one stream, with all defaults resolved.
   *
   * @param value a SQL expression; null for a {@code count} of events
   * @param limit the {@code n} of {@code last_n} or {@code top_k}; otherwise 0
   * @param keepsNulls whether a null value clears a {@code last}
   * @param minEventTime the feature ignores events with an earlier order time, because retention
   *     may have deleted some of them before the feature was applied; or {@link #NO_MIN_EVENT_TIME}
   * @param quantile the share of a {@code quantile}; otherwise 0
   * @param halfLifeMillis that of a {@code decayed_sum}; otherwise 0
   * @param expiredRecords the feature ignores these, which were those of its stream when it was
   *     applied; or null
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
      long minEventTime,
      double quantile,
      long halfLifeMillis,
      @Nullable ExpiredRecords expiredRecords) {
    /** Creates a feature with no expired records. */
    public Feature(
        String name,
        int streamId,
        FeatureFunction function,
        @Nullable String value,
        @Nullable String where,
        long windowMillis,
        long resolutionMillis,
        int limit,
        boolean keepsNulls,
        long minEventTime,
        double quantile,
        long halfLifeMillis) {
      this(
          name,
          streamId,
          function,
          value,
          where,
          windowMillis,
          resolutionMillis,
          limit,
          keepsNulls,
          minEventTime,
          quantile,
          halfLifeMillis,
          null);
    }

    /** Creates a feature with no quantile or half-life. */
    public Feature(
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
      this(
          name,
          streamId,
          function,
          value,
          where,
          windowMillis,
          resolutionMillis,
          limit,
          keepsNulls,
          minEventTime,
          0,
          0);
    }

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

    public ExpiredRecords getExpiredRecords() {
      return Objects.requireNonNullElse(expiredRecords, ExpiredRecords.NONE);
    }

    public Feature withMinEventTime(long newMinEventTime) {
      return withHistoryLimits(newMinEventTime, getExpiredRecords());
    }

    public Feature withHistoryLimits(long newMinEventTime, ExpiredRecords newExpiredRecords) {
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
          newMinEventTime,
          quantile,
          halfLifeMillis,
          newExpiredRecords.ranges().isEmpty() ? null : newExpiredRecords);
    }

    /** Returns what identifies the computation: the feature without a name or history limits. */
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
          NO_MIN_EVENT_TIME,
          quantile,
          halfLifeMillis);
    }
  }

  /** A SQL expression over features, evaluated at read time. */
  public record Derived(String name, String expression) {}

  /** A SQL expression over an event, which has {@code type} in each of the view's streams. */
  public record GroupPart(String expression, FieldType type) {
    /** Returns the field of {@code stream} that has this part's name and type, or -1. */
    public int findFieldIndex(StreamSchema stream) {
      for (int i = 0; i < stream.fields().size(); i++) {
        StreamSchema.Field field = stream.fields().get(i);
        if (field.name().equalsIgnoreCase(expression) && field.type() == type) {
          return i;
        }
      }
      return -1;
    }
  }
}
