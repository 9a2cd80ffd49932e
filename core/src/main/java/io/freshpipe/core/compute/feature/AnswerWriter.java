package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.core.compute.feature.FeaturePlan.ExtensionPlan;
import io.freshpipe.core.compute.feature.FeaturePlan.TotalPlan;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.LegacyOrder;
import io.freshpipe.protocol.record.ValueTag;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Evaluates a row's features, for {@link AnswerComposer}. */
final class AnswerWriter {
  private final ViewProgram program;
  private final BucketPage[] totals;
  // The plans that need only a total, unless the row has extensions.
  private final FeaturePlan.@Nullable Bucketed[] plainPlans;
  private final Value value = new Value();
  private final BucketEntries entries = new BucketEntries();
  private final BitSet incompleteFeatures = new BitSet();
  private long evaluatedAt;
  private IntPredicate isFeatureUsed = _ -> true;
  // That of the current feature.
  private LegacyOrder legacyOrder = LegacyOrder.NONE;
  private LongConsumer rankListener = _ -> {};

  AnswerWriter(ViewProgram program) {
    this.program = program;
    totals =
        program.totals.stream().map(plan -> plan.layout().createPage()).toArray(BucketPage[]::new);
    plainPlans = new FeaturePlan.Bucketed[program.features.size()];
    for (int i = 0; i < plainPlans.length; i++) {
      if (program.features.get(i) instanceof FeaturePlan.Bucketed plan
          && plan.function() != FeatureFunction.FIRST) {
        plainPlans[i] = plan;
      }
    }
  }

  void writeAnswer(RowState row, long time, IntPredicate isFeatureUsed, ByteWriter output) {

    evaluatedAt = time;
    this.isFeatureUsed = isFeatureUsed;

    incompleteFeatures.clear();
    for (int i = 0; i < totals.length; i++) {
      TotalPlan plan = program.totals.get(i);
      if (findSection(row, plan.sectionIndex()) instanceof BucketSeries series) {
        series.computeTotal(plan.window().computeFirstBucket(time), totals[i]);
      } else {
        totals[i].resetToEmptyBucket(plan.window().computeFirstBucket(time));
      }
    }
    boolean hasExtensions = row.mayHaveEntriesFrom(program.firstExtensionSectionIndex);
    for (int i = 0; i < plainPlans.length; i++) {
      if (!isFeatureUsed.test(i)) {
        output.writeByte(ValueTag.NULL);
        continue;
      }
      FeaturePlan.Bucketed plainPlan = plainPlans[i];
      if (plainPlan != null && !hasExtensions) {
        writeBucketed(i, plainPlan, output);
        continue;
      }
      ExtensionPlan extension = program.extensions.get(i);
      legacyOrder = extension.legacyOrder();
      if (hasFailure(row, extension)) {
        incompleteFeatures.set(i);
      }
      CappedValues cappedValues = (CappedValues) findSection(row, extension.cappedSectionIndex());
      List<CappedValues.Entry> capped =
          cappedValues == null ? List.of() : cappedValues.selectEntries(time);
      switch (program.features.get(i)) {
        case FeaturePlan.Bucketed plan when plan.function() == FeatureFunction.FIRST ->
            writeFirst(i, plan, capped, output);

        case FeaturePlan.Bucketed plan -> writeBucketed(i, plan, output);
        case FeaturePlan.Recent plan ->
            writeRecent(
                i,
                (RecentValues) row.openSection(plan.sectionIndex()),
                plan,
                capped,
                cappedValues == null
                    ? RecentValues.NO_RANK
                    : cappedValues.getDisplacedLiveRank(time),
                output);
        case FeaturePlan.TableRow plan ->
            ((TableRows) row.openSection(plan.sectionIndex())).writeFeature(output);
        case FeaturePlan.Quantile plan -> {
          ((QuantileHistogram) row.openSection(plan.sectionIndex()))
              .evaluateQuantile(plan.share(), time, value);
          writeFeature(i, output);
        }
        case FeaturePlan.Frequent plan ->
            ((FrequentValues) row.openSection(plan.sectionIndex()))
                .writeList(plan.limit(), time, value, output);

        case FeaturePlan.Distinct plan -> {
          value.setLong(
              switch (findSection(row, plan.sectionIndex())) {
                case DistinctAnswer answer -> answer.countValues(entries);
                case DistinctCounter counter ->
                    counter.countFrom(plan.window().computeFirstBucket(time));
                case null, default -> 0;
              });
          writeFeature(i, output);
        }
      }
    }
    if (!incompleteFeatures.isEmpty()) {
      output.writeByte(ValueTag.INCOMPLETE_FEATURES);
      output.writeVarLong(incompleteFeatures.cardinality());
      incompleteFeatures.stream().forEach(output::writeVarLong);
    }
  }

  /** Returns the ranks of the values of a {@code first}, {@code last} or {@code last_n}. */
  LongStream listRanks(RowState row, long time, int featureIndex) {
    LongStream.Builder ranks = LongStream.builder();
    rankListener = ranks;
    writeAnswer(row, time, index -> index == featureIndex, new ByteWriter());
    rankListener = _ -> {};
    return ranks.build();
  }

  private boolean hasFailure(RowState row, ExtensionPlan plan) {
    return findSection(row, plan.failureSectionIndex()) instanceof FailureTimes failures
        && failures.hasFailure(plan.input(), plan.window().computeMinEventTime(evaluatedAt));
  }

  /** Returns null for {@link ExtensionPlan#NO_SECTION}, and may do so for an empty section. */
  private static @Nullable RowSection findSection(RowState row, int index) {
    return index != ExtensionPlan.NO_SECTION && row.mayHaveEntries(index)
        ? row.openSection(index)
        : null;
  }

  private void writeFirst(
      int index, FeaturePlan.Bucketed plan, List<CappedValues.Entry> capped, ByteWriter output) {

    BucketPage total = totals[plan.totalIndex()];
    long count = total.cells[plan.countColumn()];
    Selection selection = (Selection) Objects.requireNonNull(plan.accumulator());
    selection.evaluateTotal(plan.function(), total, count, evaluatedAt, value);
    long rank = count == 0 ? Long.MAX_VALUE : selection.getFirstRank(total);
    if (!capped.isEmpty() && !isOlderThanCapped(rank, RecentValues.NO_RANK, capped.getFirst())) {
      value.readTagged(new ByteReader(capped.getFirst().taggedValue()));
      rank = capped.getFirst().rank();
    }
    rankListener.accept(rank);
    writeFeature(index, output);
  }

  private void writeBucketed(int index, FeaturePlan.Bucketed plan, ByteWriter output) {
    BucketPage total = totals[plan.totalIndex()];
    long count = total.cells[plan.countColumn()];
    Accumulator accumulator = plan.accumulator();
    if (accumulator == null) {
      output.writeByte(ValueTag.LONG);
      output.writeSignedVarLong(count);
      return;

    } else if (plan.function() == FeatureFunction.SUM
        && accumulator instanceof LongSum sum
        && sum.exceedsLongRange(total)) {
      output.writeByte(ValueTag.BIG_INTEGER);
      output.writeBytes(sum.toBigInteger(total).toByteArray());
      return;
    } else {
      accumulator.evaluateTotal(plan.function(), total, count, evaluatedAt, value);
    }
    writeFeature(index, output);
  }

  private void writeRecent(
      int index,
      RecentValues recent,
      FeaturePlan.Recent plan,
      List<CappedValues.Entry> capped,
      long displacedLiveRank,
      ByteWriter output) {
    int recentCount = recent.countValues(evaluatedAt);
    int count = Math.min(plan.limit(), recentCount + capped.size());
    if (plan.isList()) {
      output.writeByte(ValueTag.LIST);
      output.writeVarLong(count);
    } else if (count == 0) {
      value.setNull();
      writeFeature(index, output);
    }
    int recentIndex = 0;
    int cappedIndex = 0;
    int liveIndex = 0;
    while (recentIndex + cappedIndex < count && isFeatureUsed.test(index)) {
      while (liveIndex < recentCount
          && (liveIndex < recentIndex || Updates.isBackfill(recent.getRank(liveIndex)))) {
        liveIndex++;
      }
      if (cappedIndex == capped.size()
          || (recentIndex < recentCount
              && !isOlderThanCapped(
                  recent.getRank(recentIndex),
                  liveIndex == recentCount
                      ? displacedLiveRank
                      : Math.max(displacedLiveRank, recent.getRank(liveIndex)),
                  capped.get(cappedIndex)))) {
        rankListener.accept(recent.getRank(recentIndex));
        recent.loadValue(recentIndex++, value);
      } else {
        rankListener.accept(capped.get(cappedIndex).rank());
        value.readTagged(new ByteReader(capped.get(cappedIndex++).taggedValue()));
      }
      writeFeature(index, output);
    }
  }

  /**
   * Returns whether the value with {@code rank} is older than {@code entry}, given that it is older
   * than all later capped values. A backfill row follows the newest live event with a lower event
   * time, and so all live events before that one.
   *
   * @param liveRank the highest uncapped live rank below {@code rank}
   */
  private boolean isOlderThanCapped(long rank, long liveRank, CappedValues.Entry entry) {
    return rank < entry.rank()
        || (Updates.isBackfill(rank)
            && entry.rank() > liveRank
            && !legacyOrder.ignoresEventTime(Updates.extractEventTime(entry.rank()))
            && entry.eventTime() >= Updates.extractEventTime(rank));
  }

  private void writeFeature(int index, ByteWriter output) {
    ValueCodec.writeTagged(program.resultTypes.get(index), value, output);
  }
}
