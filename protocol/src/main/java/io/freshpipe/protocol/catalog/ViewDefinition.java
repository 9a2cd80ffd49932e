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

  /**
   * An aggregate over one stream, with all defaults resolved.
   *
   * @param value a SQL expression; null for a {@code count} of events
   * @param limit the {@code n} of {@code last_n}; otherwise 0
   */
  public record Feature(
      String name,
      int streamId,
      FeatureFunction function,
      @Nullable String value,
      @Nullable String where,
      long windowMillis,
      long resolutionMillis,
      int limit) {}

  /** A SQL expression over features, evaluated at read time. */
  public record Derived(String name, String expression) {}
}
