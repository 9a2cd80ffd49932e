package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.CompiledExpression;
import io.freshpipe.core.compute.expression.CompiledExpression.InputUse;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.LegacyOrder;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.record.FieldValues;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The expressions, inputs and sections that a view has for the events of one stream. Each kind is
 * in descending order of {@link Window#computeMaxAge}, so an old event needs only a prefix of it.
 */
final class StreamPlan {
  /** An expression, and the age above which no feature needs it. */
  record Operand(CompiledExpression expression, FieldType type, int fieldIndex, long maxAge) {
    Operand(CompiledExpression expression, long maxAge) {
      this(expression, expression.getType(), expression.getPlainInputIndex(), maxAge);
    }
  }

  final int streamId;
  final LegacyOrder legacyOrder;

  /** If present, the only operand is the record's entry in {@link TableRows}. */
  final @Nullable TableSchema table;

  /** The field whose time chooses an event's bucket, or -1. */
  final int windowTimeIndex;

  private final List<StreamSchema.Field> fields;

  /** The position among the view's streams. */
  final int index;

  final List<CompiledExpression> groupParts;
  final Operand[] operands;
  final Input[] inputs;
  final int[] sectionIndexes;

  /** The sections that only updates with an {@link UpdateExtension} affect, in any order. */
  final int[] extensionSectionIndexes;

  /** For each operand, the inputs that need its value and not only its presence. */
  final int[][] consumerInputs;

  /** For each operand, the bits of {@link #consumerInputs}, if the inputs fit in a mask. */
  final long[] consumerMasks;

  /** The operands that have such inputs. */
  final int[] storedOperands;

  /** The uses of fields whose cost depends on their length, in operands that are more than one. */
  final List<InputUse> evaluatedFields;

  /** For each computed LIKE pattern, the field indexes of its operand. */
  final int[][] patternFields;

  StreamPlan(
      int index,
      List<CompiledExpression> groupParts,
      List<Operand> operands,
      List<Input> inputs,
      BitSet valueInputs,
      BitSet sectionIndexes,
      BitSet extensionSectionIndexes,
      StreamSchema schema) {
    legacyOrder = Objects.requireNonNull(schema.legacyOrder());
    streamId = schema.id();
    table = schema.table();
    fields = schema.fields();
    windowTimeIndex =
        schema.windowTimeField() == null
            ? -1
            : fields.stream()
                .map(StreamSchema.Field::name)
                .toList()
                .indexOf(schema.windowTimeField());
    this.index = index;
    this.operands = operands.toArray(Operand[]::new);
    this.groupParts = groupParts;
    List<CompiledExpression> expressions =
        Stream.concat(groupParts.stream(), operands.stream().map(Operand::expression)).toList();
    evaluatedFields =
        expressions.stream()
            .filter(expression -> expression.getPlainInputIndex() < 0)
            .flatMap(expression -> expression.getInputUses().stream())
            .toList();
    patternFields =
        expressions.stream()
            .flatMap(
                expression ->
                    Collections.nCopies(
                        expression.getComputedPatternCount(), expression.getInputIndexes())
                        .stream())
            .toArray(int[][]::new);
    this.inputs = inputs.toArray(Input[]::new);
    this.sectionIndexes = sectionIndexes.stream().toArray();
    this.extensionSectionIndexes = extensionSectionIndexes.stream().toArray();
    consumerInputs = new int[operands.size()][];
    Arrays.setAll(
        consumerInputs,
        valueIndex ->
            valueInputs.stream().filter(i -> inputs.get(i).valueIndex() == valueIndex).toArray());
    consumerMasks =
        Arrays.stream(consumerInputs)
            .mapToLong(indexes -> Arrays.stream(indexes).mapToLong(i -> 1L << i).sum())
            .toArray();
    storedOperands =
        IntStream.range(0, operands.size()).filter(i -> consumerInputs[i].length > 0).toArray();
  }

  static @Nullable StreamPlan findPlan(StreamPlan[] plans, int streamId) {
    for (StreamPlan plan : plans) {
      if (plan.streamId == streamId) {
        return plan;
      }
    }
    return null;
  }

  /**
   * Returns the time that chooses the event's bucket. It is never after the event time, so history
   * that is skipped by that time cannot affect a window.
   */
  long computeWindowTime(FieldValues event) {
    long eventTime = event.getTimeMillis();
    return windowTimeIndex < 0 || event.isNull(windowTimeIndex)
        ? eventTime
        : Math.min(eventTime, Math.max(0, event.getLong(windowTimeIndex)));
  }

  /** Returns the heap of one update in a {@link StreamProjector} and its {@link Updates}. */
  long estimateUpdateBytes() {
    return 2L * Long.BYTES + (1L + Long.BYTES) * operands.length + inputs.length;
  }

  /** Returns the event time from which no input ignores a record for its log append time. */
  long computeExpiredEndTime() {
    return Arrays.stream(inputs)
        .mapToLong(input -> input.expiredRecords().computeEndTime())
        .max()
        .orElseThrow();
  }

  /** Returns whether no expression scans a string or computes one. */
  boolean hasBoundedCost() {
    return evaluatedFields.stream()
            .noneMatch(use -> fields.get(use.index()).type() == FieldType.STRING)
        && Arrays.stream(operands)
            .noneMatch(operand -> operand.type() == FieldType.STRING && operand.fieldIndex() < 0);
  }

  /** Returns whether an operand is more than a field, so that it can fail or use the event time. */
  boolean isComputed(int operandIndex) {
    return operandIndex != Input.NONE && operands[operandIndex].fieldIndex() < 0;
  }
}
