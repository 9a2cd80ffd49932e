package io.freshpipe.core.feature;

import io.freshpipe.core.expression.CompiledExpression;
import io.freshpipe.core.expression.Value;
import io.freshpipe.core.feature.FeaturePlan.ExtensionPlan;
import io.freshpipe.core.feature.FeaturePlan.TotalPlan;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.ValueTag;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Evaluates a row's features and derived features. It is also the input row of the latter. */
final class AnswerWriter implements FieldValues {
  private final ViewProgram program;
  private final BucketPage[] totals;
  private final Value[] values;
  private final int[][] derivedInputs;
  private final BitSet incompleteFeatures = new BitSet();
  private long evaluatedAt;

  AnswerWriter(ViewProgram program) {
    this.program = program;
    totals =
        program.totals.stream().map(plan -> plan.layout().createPage()).toArray(BucketPage[]::new);
    values = new Value[program.features.size() + program.derived.size()];
    Arrays.setAll(values, _ -> new Value());
    derivedInputs =
        program.derived.stream().map(CompiledExpression::getInputIndexes).toArray(int[][]::new);
  }

  void writeAnswer(RowState row, long time, ByteWriter output) {
    evaluatedAt = time;
    incompleteFeatures.clear();
    for (int i = 0; i < totals.length; i++) {
      TotalPlan plan = program.totals.get(i);
      BucketSeries series = (BucketSeries) row.openSection(plan.sectionIndex());
      series.computeTotal(plan.window().computeFirstBucket(time), totals[i]);
    }
    for (int i = 0; i < program.features.size(); i++) {
      ExtensionPlan extension = program.extensions.get(i);
      if (hasFailure(row, extension)) {
        incompleteFeatures.set(i);
      }
      List<CappedValues.Entry> capped =
          extension.cappedSectionIndex() == ExtensionPlan.NO_SECTION
              ? List.of()
              : ((CappedValues) row.openSection(extension.cappedSectionIndex()))
                  .selectEntries(time);
      switch (program.features.get(i)) {
        case FeaturePlan.Bucketed plan -> writeBucketed(i, plan, capped, output);
        case FeaturePlan.Recent plan ->
            writeRecent(
                i, (RecentValues) row.openSection(plan.sectionIndex()), plan, capped, output);
        case FeaturePlan.Distinct plan -> {
          DistinctCounter counter = (DistinctCounter) row.openSection(plan.sectionIndex());
          values[i].setLong(counter.countFrom(plan.window().computeFirstBucket(time)));
          writeFeature(i, output);
        }
      }
    }
    for (int i = 0; i < derivedInputs.length; i++) {
      Value result = values[program.features.size() + i];
      evaluateDerived(i, result);
      ValueCodec.writeTagged(program.derived.get(i).getType(), result, output);
    }
    if (!incompleteFeatures.isEmpty()) {
      for (int i = 0; i < derivedInputs.length; i++) {
        incompleteFeatures.set(
            program.features.size() + i,
            Arrays.stream(derivedInputs[i]).anyMatch(incompleteFeatures::get));
      }
      output.writeByte(ValueTag.INCOMPLETE_FEATURES);
      output.writeVarLong(incompleteFeatures.cardinality());
      incompleteFeatures.stream().forEach(output::writeVarLong);
    }
  }

  private boolean hasFailure(RowState row, ExtensionPlan plan) {
    return plan.failureSectionIndex() != ExtensionPlan.NO_SECTION
        && ((FailureTimes) row.openSection(plan.failureSectionIndex()))
            .hasFailure(plan.input(), plan.window().computeMinEventTime(evaluatedAt));
  }

  private void writeBucketed(
      int index, FeaturePlan.Bucketed plan, List<CappedValues.Entry> capped, ByteWriter output) {
    BucketPage total = totals[plan.totalIndex()];
    long count = total.cells[plan.countColumn()];
    Accumulator accumulator = plan.accumulator();
    if (accumulator == null) {
      values[index].setLong(count);
    } else if (!capped.isEmpty()
        && (count == 0
            || capped.getFirst().rank() <= ((Selection) accumulator).getFirstRank(total))) {
      ValueCodec.readTagged(new ByteReader(capped.getFirst().taggedValue()), values[index]);
    } else if (plan.function() == FeatureFunction.SUM
        && accumulator instanceof LongSum sum
        && sum.exceedsLongRange(total)) {
      String name = program.getDefinition().features().get(index).name();
      values[index].setError("feature " + name + " is outside the 64-bit integer range");
      output.writeByte(ValueTag.BIG_INTEGER);
      output.writeBytes(sum.toBigInteger(total).toByteArray());
      return;
    } else {
      accumulator.evaluateTotal(plan.function(), total, count, values[index]);
    }
    writeFeature(index, output);
  }

  private void writeRecent(
      int index,
      RecentValues recent,
      FeaturePlan.Recent plan,
      List<CappedValues.Entry> capped,
      ByteWriter output) {
    int recentCount = recent.countValues(evaluatedAt);
    int count = Math.min(plan.limit(), recentCount + capped.size());
    if (plan.isList()) {
      output.writeByte(ValueTag.LIST);
      output.writeVarLong(count);
    } else if (count == 0) {
      values[index].setNull();
      writeFeature(index, output);
    }
    int recentIndex = 0;
    int cappedIndex = 0;
    while (recentIndex + cappedIndex < count) {
      if (cappedIndex == capped.size()
          || (recentIndex < recentCount
              && recent.getRank(recentIndex) >= capped.get(cappedIndex).rank())) {
        recent.loadValue(recentIndex++, values[index]);
      } else {
        ValueCodec.readTagged(
            new ByteReader(capped.get(cappedIndex++).taggedValue()), values[index]);
      }
      writeFeature(index, output);
    }
  }

  private void writeFeature(int index, ByteWriter output) {
    ValueCodec.writeTagged(program.resultTypes.get(index), values[index], output);
  }

  private void evaluateDerived(int derivedIndex, Value result) {
    for (int inputIndex : derivedInputs[derivedIndex]) {
      if (values[inputIndex].isError()) {
        result.setError(values[inputIndex].getError());
        return;
      }
    }
    program.derived.get(derivedIndex).evaluate(this, result);
  }

  @Override
  public long getTimeMillis() {
    return evaluatedAt;
  }

  @Override
  public boolean isNull(int fieldIndex) {
    return values[fieldIndex].isNull();
  }

  @Override
  public long getLong(int fieldIndex) {
    return values[fieldIndex].getLong();
  }

  @Override
  public double getDouble(int fieldIndex) {
    return values[fieldIndex].getDouble();
  }

  @Override
  public boolean getBoolean(int fieldIndex) {
    return values[fieldIndex].getBoolean();
  }

  @Override
  public byte[] getStringArray(int fieldIndex) {
    return values[fieldIndex].getStringArray();
  }

  @Override
  public int getStringStart(int fieldIndex) {
    return values[fieldIndex].getStringStart();
  }

  @Override
  public int getStringLength(int fieldIndex) {
    return values[fieldIndex].getStringLength();
  }
}
