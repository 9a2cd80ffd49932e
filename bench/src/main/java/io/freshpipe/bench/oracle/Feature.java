package io.freshpipe.bench.oracle;

import io.freshpipe.bench.workload.Durations;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.StreamModel;
import io.freshpipe.bench.workload.WorkloadFile;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A feature's definition, compiled for the oracle.
 *
 * @param windowMillis the window, or 0 for none
 * @param usesLookup whether a failed lookup can make it incomplete
 */
record Feature(
    String name,
    int streamId,
    String function,
    Expression value,
    Expression where,
    long windowMillis,
    long resolutionMillis,
    int length,
    double quantile,
    long halfLifeMillis,
    boolean usesLookup) {
  private static final Set<String> FUNCTIONS =
      Set.of(
          "count",
          "sum",
          "avg",
          "min",
          "max",
          "stddev",
          "first",
          "last",
          "last_n",
          "count_distinct",
          "quantile",
          "top_k",
          "decayed_sum");

  static Feature compile(String name, WorkloadFile.FeatureSpec spec, StreamModel stream) {
    if (!FUNCTIONS.contains(spec.function())) {
      throw new IllegalArgumentException(
          "feature " + name + " has unknown function " + spec.function());
    }
    long window = spec.window() == null ? 0 : Durations.parse(spec.window()).toMillis();
    return new Feature(
        name,
        stream.id(),
        spec.function(),
        compileExpression(spec.value(), stream),
        compileExpression(spec.where(), stream),
        window,
        spec.resolution() == null
            ? Math.max(1, window / 30)
            : Durations.parse(spec.resolution()).toMillis(),
        Objects.requireNonNullElse(spec.n(), 1),
        Objects.requireNonNullElse(spec.quantile(), 0.0),
        spec.halfLife() == null ? 0 : Durations.parse(spec.halfLife()).toMillis(),
        Arrays.stream((spec.value() + " " + spec.where()).split("\\W+"))
            .anyMatch(stream.spec().getLookups()::containsKey));
  }

  private static Expression compileExpression(@Nullable String text, StreamModel stream) {
    return ExpressionParser.parse(
        Objects.requireNonNullElse(text, "true"), stream.fieldNames(), "event_time");
  }

  /** Returns what an event contributes, or null if the feature skips it. */
  @Nullable Object extractValue(GeneratedEvent event) {
    boolean selected =
        event.stream().id() == streamId
            && Boolean.TRUE.equals(where.evaluate(event.values(), event.eventTime()));
    return selected ? value.evaluate(event.values(), event.eventTime()) : null;
  }

  long computeBucket(long eventTime) {
    return windowMillis == 0 ? 0 : Math.floorDiv(eventTime, resolutionMillis);
  }

  /** Returns the oldest bucket that is in the window at {@code evaluatedAt}. */
  long computeFirstBucket(long evaluatedAt) {
    return computeBucket(evaluatedAt - windowMillis + 1);
  }
}
