package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.LegacyOrder;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Where a feature's state is in a row, and how to evaluate it. */
sealed interface FeaturePlan {
  /**
   * A function over a {@link BucketSeries}.
   *
   * @param totalIndex the position among the view's {@link TotalPlan}s
   * @param accumulator null for {@code count}
   */
  record Bucketed(
      FeatureFunction function, int totalIndex, int countColumn, @Nullable Accumulator accumulator)
      implements FeaturePlan {}

  /** A {@code last}, or with {@code isList} a {@code last_n}, over {@link RecentValues}. */
  record Recent(int sectionIndex, boolean isList, int limit) implements FeaturePlan {}

  /** A table's whole row, in {@link TableRows}. */
  record TableRow(int sectionIndex) implements FeaturePlan {}

  /** A {@code count_distinct} over a {@link DistinctCounter}. */
  record Distinct(int sectionIndex, Window window) implements FeaturePlan {}

  /** A {@code quantile} over a {@link QuantileHistogram}. */
  record Quantile(int sectionIndex, BigDecimal share) implements FeaturePlan {}

  /** A {@code top_k} over {@link FrequentValues}. */
  record Frequent(int sectionIndex, int limit) implements FeaturePlan {}

  /**
   * Where a feature finds the effects of {@link UpdateExtension}s.
   *
   * @param cappedSectionIndex its {@link CappedValues}, or {@link #NO_SECTION}
   * @param failureSectionIndex its stream's {@link FailureTimes}, or {@link #NO_SECTION}
   */
  record ExtensionPlan(
      Input input,
      Window window,
      int cappedSectionIndex,
      int failureSectionIndex,
      LegacyOrder legacyOrder) {
    static final int NO_SECTION = -1;
  }

  /** The merge of a series' buckets in one window, which the window's features share. */
  record TotalPlan(int sectionIndex, Window window, BucketLayout layout) {}
}
