package io.freshpipe.core.feature;

import io.freshpipe.core.expression.Value;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordBlock;
import io.freshpipe.protocol.record.ValueTag;
import java.util.Arrays;
import java.util.BitSet;

/** Evaluates a view's operands and inputs on events of one stream, into {@link #updates}. */
final class StreamProjector {
  // The states of an operand. Bit 0 is set for a value, and bit 1 for one that is not zero.
  private static final byte NULL = 0;
  private static final byte VALUE = 1;
  private static final byte NONZERO_VALUE = 3;
  private static final byte ERROR = 4;

  final Updates updates;
  private final StreamPlan stream;
  private final Value result = new Value();
  // Indexed by an operand's index plus 1. The first element stands for Input.NONE.
  private final byte[][] states;
  private final ByteWriter computedStrings = new ByteWriter(0);

  StreamProjector(StreamPlan stream, int capacity) {
    this.stream = stream;
    updates = new Updates(stream, capacity);
    states = new byte[stream.operands.length + 1][];
    Arrays.setAll(states, _ -> new byte[capacity]);
    Arrays.fill(states[0], NONZERO_VALUE);
  }

  /** Makes the event update 0, and returns the number of expressions that failed and were used. */
  int projectEvent(FieldValues event, boolean backfill, long evictionTime) {
    long eventTime = event.getTimeMillis();
    long age = Window.computeAge(eventTime, evictionTime);
    updates.ranks[0] = Updates.computeRank(eventTime, backfill);
    int combinedStates = 0;
    for (int i = 0; i < stream.operands.length; i++) {
      states[i + 1][0] = age <= stream.operands[i].maxAge() ? evaluateOperand(i, event, 0) : NULL;
      combinedStates |= states[i + 1][0];
    }
    for (Input input : stream.inputs) {
      byte isPresent =
          combineStates(states[input.whereIndex() + 1][0], states[input.valueIndex() + 1][0]);
      updates.presence[input.index()][0] = age <= input.maxAge() ? isPresent : 0;
    }
    return (combinedStates & ERROR) == 0 ? 0 : countErrors();
  }

  /** Makes each record of the block the update with the same index. */
  void projectBlock(RecordBlock block, long evictionTime) {
    int count = block.getRecordCount();
    long[] times = block.getEventTimes();
    long minTime = Long.MAX_VALUE;
    long maxTime = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      updates.ranks[i] = Updates.computeRank(times[i], block.isBackfill(i));
      minTime = Math.min(minTime, times[i]);
      maxTime = Math.max(maxTime, times[i]);
    }
    computedStrings.truncate(0);
    for (int i = 0; i < stream.operands.length; i++) {
      StreamPlan.Operand operand = stream.operands[i];
      if (Window.computeAge(maxTime, evictionTime) <= operand.maxAge()) {
        RecordBlock.Column column =
            operand.fieldIndex() < 0 ? null : block.findColumn(operand.fieldIndex());
        if (column == null) {
          evaluateRecords(i, block, evictionTime);
        } else {
          copyColumn(i, column, count);
        }
      }
    }
    for (Input input : stream.inputs) {
      byte[] presence = updates.presence[input.index()];
      if (Window.computeAge(maxTime, evictionTime) > input.maxAge()) {
        Arrays.fill(presence, 0, count, (byte) 0);
        continue;
      }
      combineColumns(
          states[input.whereIndex() + 1], states[input.valueIndex() + 1], presence, count);
      if (Window.computeAge(minTime, evictionTime) > input.maxAge()) {
        clearBefore(evictionTime - input.maxAge(), times, presence, count);
      }
    }
  }

  private static byte combineStates(byte whereState, byte valueState) {
    return (byte) ((whereState >> 1) & valueState & 1);
  }

  private static void combineColumns(byte[] where, byte[] value, byte[] presence, int count) {
    for (int i = 0; i < count; i++) {
      presence[i] = combineStates(where[i], value[i]);
    }
  }

  private static void clearBefore(long minTime, long[] times, byte[] presence, int count) {
    for (int i = 0; i < count; i++) {
      presence[i] &= (byte) ((minTime - 1 - times[i]) >>> (Long.SIZE - 1));
    }
  }

  private void copyColumn(int operandIndex, RecordBlock.Column column, int count) {
    byte[] tags = column.tags();
    byte[] operandStates = states[operandIndex + 1];
    long[] numbers = column.numbers();
    long[] values = updates.values[operandIndex];
    FieldType type = stream.operands[operandIndex].type();
    if (type == FieldType.BOOLEAN) {
      for (int i = 0; i < count; i++) {
        values[i] = tags[i] == ValueTag.TRUE ? 1 : 0;
        operandStates[i] = tags[i] == ValueTag.NULL ? NULL : (byte) (VALUE | values[i] << 1);
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      operandStates[i] = tags[i] == ValueTag.NULL ? NULL : VALUE;
    }
    if (type == FieldType.LONG) {
      System.arraycopy(numbers, 0, values, 0, count);
    } else if (type == FieldType.DOUBLE) {
      // An expression's result has the canonical NaN too.
      for (int i = 0; i < count; i++) {
        values[i] = Double.doubleToLongBits(Double.longBitsToDouble(numbers[i]));
      }
    } else {
      int[] starts = column.stringStarts();
      for (int i = 0; i < count; i++) {
        values[i] = Updates.packString(starts[i], (int) numbers[i]);
      }
      updates.stringArrays[operandIndex] = column.contents();
    }
  }

  /** Evaluates an operand record by record, and copies its strings into one array. */
  private void evaluateRecords(int operandIndex, RecordBlock block, long evictionTime) {
    StreamPlan.Operand operand = stream.operands[operandIndex];
    long[] times = block.getEventTimes();
    byte[] operandStates = states[operandIndex + 1];
    for (int i = 0; i < block.getRecordCount(); i++) {
      if (Window.computeAge(times[i], evictionTime) <= operand.maxAge()) {
        operandStates[i] = evaluateOperand(operandIndex, block.selectRecord(i), i);
        if (operand.type() == FieldType.STRING && (operandStates[i] & VALUE) != 0) {
          updates.values[operandIndex][i] =
              Updates.packString(computedStrings.getSize(), result.getStringLength());
          computedStrings.writeRaw(
              result.getStringArray(), result.getStringStart(), result.getStringLength());
        }
      }
    }
    updates.stringArrays[operandIndex] = computedStrings.getArray();
  }

  private byte evaluateOperand(int operandIndex, FieldValues event, int updateIndex) {
    StreamPlan.Operand operand = stream.operands[operandIndex];
    if (operand.fieldIndex() < 0) {
      operand.expression().evaluate(event, result);
    } else {
      loadField(operand.fieldIndex(), operand.type(), event);
    }
    if (result.isNull() || result.isError()) {
      return result.isNull() ? NULL : ERROR;
    }
    long value = result.getLong();
    if (operand.type() == FieldType.STRING) {
      updates.stringArrays[operandIndex] = result.getStringArray();
      value = Updates.packString(result.getStringStart(), result.getStringLength());
    }
    updates.values[operandIndex][updateIndex] = value;
    return value == 0 ? VALUE : NONZERO_VALUE;
  }

  /** Does what the expression of one field does, without a call that cannot be inlined. */
  private void loadField(int field, FieldType type, FieldValues event) {
    if (event.isNull(field)) {
      result.setNull();
    } else if (type == FieldType.LONG) {
      result.setLong(event.getLong(field));
    } else if (type == FieldType.STRING) {
      result.setString(
          event.getStringArray(field), event.getStringStart(field), event.getStringLength(field));
    } else if (type == FieldType.BOOLEAN) {
      result.setBoolean(event.getBoolean(field));
    } else {
      result.setDouble(event.getDouble(field));
    }
  }

  /** Counts the failed operands of update 0, except values that their conditions exclude. */
  private int countErrors() {
    BitSet failedOperands = new BitSet();
    for (Input input : stream.inputs) {
      boolean isSelected = states[input.whereIndex() + 1][0] == NONZERO_VALUE;
      int operandIndex = isSelected ? input.valueIndex() : input.whereIndex();
      if (states[operandIndex + 1][0] == ERROR) {
        failedOperands.set(operandIndex);
      }
    }
    return failedOperands.cardinality();
  }
}
