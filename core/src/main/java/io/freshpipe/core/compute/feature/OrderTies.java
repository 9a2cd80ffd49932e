package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.core.compute.feature.FeaturePlan.ExtensionPlan;
import io.freshpipe.core.compute.feature.FeaturePlan.TotalPlan;
import java.util.Objects;

/**
 * Keeps the log order of a capped value and the earlier live values with its order time. A row has
 * no offsets, and {@link CappedValues} precede all other values of their rank, so those earlier
 * values join them first. See
 * journal/bugs/duplicates-and-order/capped-event-between-equal-times.md.
 */
final class OrderTies {
  private OrderTies() {}

  /**
   * Returns the first update that may tie with an earlier one from {@code start} on, or {@code
   * end}.
   */
  static int findNextTie(Updates updates, int start, int end) {
    if (!updates.hasExtension(start, end)) {
      return end;
    }
    long maxRank = Long.MIN_VALUE;
    for (int i = start; i < end; i++) {
      UpdateExtension extension = updates.extensions[i];
      if (extension == null || !extension.isOrderTimeCapped) {
        maxRank = Math.max(maxRank, updates.ranks[i]);
      } else if (extension.followsEqualTimes && updates.computeOrderRank(i) <= maxRank) {
        return i;
      }
    }
    return end;
  }

  /**
   * Must precede the addition of update {@code index}, and follow that of all values it ties with.
   */
  static void moveTiedValues(ViewProgram program, RowState row, Updates updates, int index) {
    long rank = updates.computeOrderRank(index);
    for (int i = 0; i < program.features.size(); i++) {
      ExtensionPlan extension = program.extensions.get(i);
      if (extension.cappedSectionIndex() == ExtensionPlan.NO_SECTION
          || program.getDefinition().features().get(i).streamId() != updates.stream.streamId
          || !updates.hasValueOrNull(extension.input(), index)) {
        continue;
      }
      CappedValues capped = (CappedValues) row.openSection(extension.cappedSectionIndex());
      if (program.features.get(i) instanceof FeaturePlan.Recent plan) {
        ((RecentValues) row.openSection(plan.sectionIndex())).moveValues(rank, capped);
      } else {
        copyFirstValue(program, row, (FeaturePlan.Bucketed) program.features.get(i), rank, capped);
      }
    }
  }

  /** Only a bucket's first value can be that of a {@code first}. */
  private static void copyFirstValue(
      ViewProgram program,
      RowState row,
      FeaturePlan.Bucketed plan,
      long rank,
      CappedValues capped) {
    TotalPlan totalPlan = program.totals.get(plan.totalIndex());
    BucketPage total = totalPlan.layout().createPage();
    ((BucketSeries) row.openSection(totalPlan.sectionIndex()))
        .loadBucket(totalPlan.window().computeBucket(Updates.extractEventTime(rank)), total);
    long count = total.cells[plan.countColumn()];
    Selection selection = (Selection) Objects.requireNonNull(plan.accumulator());
    if (count > 0 && selection.getFirstRank(total) == rank) {
      Value value = new Value();
      selection.evaluateTotal(plan.function(), total, count, 0, value);
      capped.addValue(rank, Updates.extractEventTime(rank), value);
    }
  }
}
