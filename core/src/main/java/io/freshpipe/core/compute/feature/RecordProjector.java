package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.CompiledExpression;
import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ValueTag;
import java.util.Arrays;

/**
 * Encodes the update of an ordinary record, with one bit for each input. It gives the bytes of a
 * {@link StreamProjector} in a third of the time, and leaves it every record that needs an {@link
 * UpdateExtension}.
 */
final class RecordProjector {
  private final StreamPlan stream;
  private final Operand[] operands;
  private final Operand[] storedOperands;
  private final Operand[] computedStrings;
  // Up to this age, and from this event time on, an event is in the range of every input.
  private final long minMaxAge;
  private final long maxMinEventTime;
  private final long expiredEndTime;
  private long rank;
  private long presentInputs;

  /** An operand, its computed value in the current record, and masks of the inputs that use it. */
  private static final class Operand {
    final CompiledExpression expression;
    final FieldType type;
    final int fieldIndex;
    final long maxAge;
    final Value value = new Value();
    long conditionInputs;
    long valueInputs;
    long storingInputs;
    boolean keepsNulls;

    Operand(StreamPlan.Operand plan) {
      expression = plan.expression();
      type = plan.type();
      fieldIndex = plan.fieldIndex();
      maxAge = plan.maxAge();
    }
  }

  /** {@link #canProject} must be true. */
  RecordProjector(StreamPlan stream) {
    this.stream = stream;
    operands = Arrays.stream(stream.operands).map(Operand::new).toArray(Operand[]::new);
    for (Input input : stream.inputs) {
      if (input.whereIndex() != Input.NONE) {
        operands[input.whereIndex()].conditionInputs |= 1L << input.index();
      }
      if (input.valueIndex() != Input.NONE) {
        operands[input.valueIndex()].valueInputs |= 1L << input.index();
        operands[input.valueIndex()].keepsNulls |= input.keepsNulls();
      }
    }
    for (int operandIndex : stream.storedOperands) {
      operands[operandIndex].storingInputs = stream.consumerMasks[operandIndex];
    }
    storedOperands =
        Arrays.stream(stream.storedOperands).mapToObj(i -> operands[i]).toArray(Operand[]::new);
    computedStrings =
        Arrays.stream(operands)
            .filter(operand -> operand.type == FieldType.STRING && operand.fieldIndex < 0)
            .toArray(Operand[]::new);
    minMaxAge = Arrays.stream(stream.inputs).mapToLong(Input::maxAge).min().orElseThrow();
    expiredEndTime = stream.computeExpiredEndTime();
    maxMinEventTime =
        Arrays.stream(stream.inputs).mapToLong(Input::minEventTime).max().orElseThrow();
  }

  /** Returns whether the inputs fit in a mask, and no event's computed strings can be dropped. */
  static boolean canProject(StreamPlan stream) {
    return stream.table == null
        && stream.windowTimeIndex < 0
        && stream.inputs.length <= Long.SIZE
        && stream.operands.length * CompiledExpression.MAX_COMPUTED_STRING_BYTES
            <= StreamProjector.MAX_EVENT_STRING_BYTES;
  }

  /** Evaluates the record for {@link #writeUpdate}. Returns false if it is not ordinary. */
  boolean tryProjectRecord(RecordCursor record, boolean backfill, long evictionTime) {
    long eventTime = record.getTimeMillis();
    if (eventTime >= record.getOrderCapMillis()
        || eventTime < expiredEndTime
        || !record.getKind().isFolded(stream.legacyOrder, eventTime)) {
      return false;
    }
    long age = Window.computeAge(eventTime, evictionTime);
    long inputs =
        age <= minMaxAge && eventTime >= maxMinEventTime
            ? -1L >>> -stream.inputs.length
            : selectInputsInRange(eventTime, age);
    for (Operand operand : operands) {
      if (age > operand.maxAge) {
        break;
      }
      boolean isNull;
      boolean isTrue;
      if (operand.fieldIndex < 0) {
        Value value = operand.value;
        operand.expression.evaluate(record, value);
        if (value.isError()) {
          return false;
        }
        isNull = value.isNull();
        isTrue = value.getBoolean();
      } else {
        int tag = record.getTag(operand.fieldIndex);
        isNull = tag == ValueTag.NULL;
        isTrue = tag == ValueTag.TRUE;
      }
      if (isNull && operand.keepsNulls) {
        return false;
      }
      inputs &= ~((isNull ? operand.valueInputs : 0) | (isTrue ? 0 : operand.conditionInputs));
    }
    rank = Updates.computeRank(eventTime, backfill);
    presentInputs = inputs;
    return true;
  }

  boolean hasAnyInput() {
    return presentInputs != 0;
  }

  /** Writes the encoding of {@link Updates}. */
  void writeUpdate(RecordCursor record, ByteWriter output) {
    output.writeVarLong(stream.index);
    output.writeLong(rank);
    int maskEnd = output.getSize() + Math.ceilDiv(stream.inputs.length, Byte.SIZE);
    output.writeLong(presentInputs);
    output.truncate(maskEnd);
    for (Operand operand : storedOperands) {
      if ((operand.storingInputs & presentInputs) == 0) {
        continue;
      }
      Value value = operand.value;
      int field = operand.fieldIndex;
      if (operand.type != FieldType.STRING) {
        ValueCodec.writeBits(
            operand.type, field < 0 ? value.getLong() : readFieldBits(record, field), output);
      } else if (field < 0) {
        output.writeBytes(value.getStringArray(), value.getStringStart(), value.getStringLength());
      } else {
        output.writeBytes(
            record.getArray(), record.getStringStart(field), record.getStringLength(field));
      }
    }
  }

  /** See {@link StreamProjector#releaseStrings}. */
  void releaseStrings() {
    for (Operand operand : computedStrings) {
      operand.value.setString(Updates.NO_BYTES, 0, 0);
    }
  }

  private long selectInputsInRange(long eventTime, long age) {
    long inputs = 0;
    for (Input input : stream.inputs) {
      inputs |=
          age <= input.maxAge() && eventTime >= input.minEventTime() ? 1L << input.index() : 0;
    }
    return inputs;
  }

  /** Returns the bits that a {@link Value} of the field would have. */
  private static long readFieldBits(RecordCursor record, int field) {
    return switch (record.getTag(field)) {
      case ValueTag.TRUE -> 1;
      case ValueTag.DOUBLE -> Double.doubleToLongBits(record.getDouble(field));
      default -> record.getLong(field);
    };
  }
}
