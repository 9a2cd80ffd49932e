package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.CompiledExpression;
import io.freshpipe.core.compute.expression.GroupEvaluator;
import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordBlock;
import io.freshpipe.protocol.record.StoredFields;
import io.freshpipe.protocol.record.ValueTag;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Evaluates a view's operands and inputs on events of one stream, into {@link #updates}. */
final class StreamProjector {
  // The states of an operand. Bit 0 is set for a value, and bit 1 for one that is not zero.
  private static final byte NULL = 0;
  private static final byte VALUE = 1;
  private static final byte NONZERO_VALUE = 3;
  private static final byte ERROR = 4;

  /** A block's strings are evaluated in ranges of records that end once they reach this size. */
  private static final int TARGET_STRING_BYTES = 256 * 1024;

  /** The computed strings of one event beyond this size are dropped. */
  static final int MAX_EVENT_STRING_BYTES = 2 << 20;

  final Updates updates;
  final GroupEvaluator groups;
  private final StreamPlan stream;
  private final Value result = new Value();
  // Indexed by an operand's index plus 1. The first element stands for Input.NONE.
  private final byte[][] states;
  // The arrays of updates.values before copyColumn substitutes a block's, which may be shorter.
  private final long[][] ownValues;
  private final ByteWriter computedStrings = new ByteWriter(0);
  // The string operands of the block that have no column.
  private final BitSet computedOperands = new BitSet();
  // The block's records that are no events.
  private final BitSet aliases = new BitSet();
  private final long maxMinOrderTime;
  private final boolean hasKeptNulls;
  private final long expiredEndTime;
  private @Nullable RecordBlock block;
  private long evictionTime;
  // Those of the current event, unless the updates are a block's.
  private long eventLogAppendTime;
  private long ownEventTime;
  // The times that choose the buckets of the block's records.
  private long[] windowTimes = {};
  private boolean isBlockProjected;
  private int projectedEnd;
  private int remainingStringBytes;
  // Whether an evaluation has failed in the current event or block.
  private boolean hasError;
  private long failedEventCount;

  StreamProjector(StreamPlan stream, int capacity) {
    this.stream = stream;
    groups = new GroupEvaluator(stream.groupParts);
    updates = new Updates(stream, capacity);
    ownValues = updates.values.clone();
    states = new byte[stream.operands.length + 1][];
    Arrays.setAll(states, _ -> new byte[capacity]);
    Arrays.fill(states[0], NONZERO_VALUE);
    maxMinOrderTime =
        Arrays.stream(stream.inputs).mapToLong(Input::minOrderTime).max().orElseThrow();
    expiredEndTime = stream.computeExpiredEndTime();
    hasKeptNulls = Arrays.stream(stream.inputs).anyMatch(Input::keepsNulls);
  }

  /** Returns the number of events that were left out of a feature because an evaluation failed. */
  long getFailedEventCount() {
    return failedEventCount + groups.getFailedEventCount();
  }

  /** Makes the event update 0, with at most {@link #MAX_EVENT_STRING_BYTES} of computed strings. */
  void projectEvent(FieldValues event, boolean backfill, long newEvictionTime) {
    remainingStringBytes = MAX_EVENT_STRING_BYTES;
    evictionTime = newEvictionTime;
    hasError = false;
    long eventTime = stream.computeWindowTime(event);
    ownEventTime = event.getTimeMillis();
    long age = Window.computeAge(eventTime, evictionTime);
    eventLogAppendTime = event.getLogAppendTimeMillis();
    isBlockProjected = false;
    updates.clearExtensions();
    updates.ranks[0] = Updates.computeRank(eventTime, backfill);
    if (event.isCapped()) {
      setOrderCap(0, event);
    }
    if (!event.getKind().isFolded(stream.legacyOrder, ownEventTime)) {
      clearUpdate(0);
      return;
    }
    for (int i = 0; i < stream.operands.length; i++) {
      states[i + 1][0] = age <= stream.operands[i].maxAge() ? evaluateOperand(i, event, 0) : NULL;
    }
    for (Input input : stream.inputs) {
      byte isPresent =
          combineStates(states[input.whereIndex() + 1][0], states[input.valueIndex() + 1][0]);
      updates.presence[input.index()][0] =
          isInTimeRange(input, eventTime) && !isExpired(input, 0, eventTime) ? isPresent : 0;
    }
    completeExtensions(0, 1);
  }

  /** Drops the references to the last event's strings. A node has many idle projectors. */
  void releaseStrings() {
    Arrays.fill(updates.stringArrays, Updates.NO_BYTES);
    result.setString(Updates.NO_BYTES, 0, 0);
  }

  /**
   * Returns the most heap that the computed strings of {@code recordCount} records take at once.
   */
  static long estimateStringBytes(StreamPlan stream, long recordCount) {
    long operandCount =
        Arrays.stream(stream.operands)
            .filter(operand -> operand.type() == FieldType.STRING && operand.fieldIndex() < 0)
            .count();
    long eventBytes =
        Math.min(
            MAX_EVENT_STRING_BYTES, operandCount * CompiledExpression.MAX_COMPUTED_STRING_BYTES);
    // The array grows by doubling.
    return 2 * Math.min(recordCount * eventBytes, TARGET_STRING_BYTES + eventBytes);
  }

  /** Starts a block, which must not change while {@link #projectRecords} is called for it. */
  void projectBlock(RecordBlock newBlock, long newEvictionTime) {
    block = newBlock;
    isBlockProjected = true;
    evictionTime = newEvictionTime;
    hasError = false;
    projectedEnd = 0;
    int count = newBlock.getRecordCount();
    long[] times = newBlock.getEventTimes();
    long[] positions = newBlock.getPositions();
    updates.clearExtensions();
    aliases.clear();
    if (newBlock.hasLogAppendTimes()) {
      for (int i = 0; i < count; i++) {
        updates.ranks[i] = Updates.computeRank(times[i], (positions[i] & 1) != 0);
        if (times[i] >= newBlock.getOrderCap(i)) {
          setOrderCap(i, newBlock.selectRecord(i));
        }
        if (!newBlock.getKind(i).isFolded(stream.legacyOrder, times[i])) {
          aliases.set(i);
        }
      }
    } else {
      long[] ranks = updates.ranks;
      for (int i = 0; i < count; i++) {
        // Updates.computeRank without its branch, so that the loop is vectorized.
        ranks[i] = (times[i] << 1) + (~positions[i] & 1);
      }
    }
    updates.minEventTime = newBlock.getMinEventTime();
    updates.maxEventTime = newBlock.getMaxEventTime();
    windowTimes = stream.windowTimeIndex < 0 ? times : applyWindowTimes(newBlock);
    updates.maxStringBytes = 0;
    Arrays.fill(updates.entryIndexes, null);
    System.arraycopy(ownValues, 0, updates.values, 0, ownValues.length);
    computedOperands.clear();
    for (int i = 0; i < stream.operands.length; i++) {
      StreamPlan.Operand operand = stream.operands[i];
      if (Window.computeAge(updates.maxEventTime, evictionTime) > operand.maxAge()) {
        continue;
      }
      RecordBlock.Column column =
          operand.fieldIndex() < 0 ? null : newBlock.findColumn(operand.fieldIndex());
      if (column != null) {
        copyColumn(i, column, count);
      } else if (operand.type() == FieldType.STRING) {
        computedOperands.set(i);
        updates.maxStringBytes += Integer.MAX_VALUE;
      } else {
        for (int record = 0; record < count; record++) {
          evaluateRecord(i, newBlock, record);
        }
      }
    }
  }

  /**
   * Makes records of the block, from {@code start} on, the updates with the same indexes. Earlier
   * updates become invalid, so {@code start} must not decrease.
   *
   * @return the end of the projected records: above {@code start}, and at most {@code end}
   */
  int projectRecords(int start, int end) {
    if (start >= projectedEnd) {
      RecordBlock records = Objects.requireNonNull(block);
      projectedEnd =
          computedOperands.isEmpty() ? records.getRecordCount() : evaluateStrings(records, start);
      computePresence(windowTimes, start, projectedEnd);
      for (int i = aliases.nextSetBit(start);
          i >= 0 && i < projectedEnd;
          i = aliases.nextSetBit(i + 1)) {
        clearUpdate(i);
      }
      if (hasError
          || hasKeptNulls
          || updates.minEventTime < maxMinOrderTime
          || updates.hasExtension(start, projectedEnd)) {
        completeExtensions(start, projectedEnd);
      }
    }
    return Math.min(end, projectedEnd);
  }

  private long[] applyWindowTimes(RecordBlock records) {
    long[] times = new long[records.getRecordCount()];
    for (int i = 0; i < times.length; i++) {
      times[i] = stream.computeWindowTime(records.selectRecord(i));
      updates.ranks[i] = Updates.computeRank(times[i], Updates.isBackfill(updates.ranks[i]));
      updates.minEventTime = Math.min(updates.minEventTime, times[i]);
    }
    return times;
  }

  private void setOrderCap(int update, FieldValues cappedRecord) {
    UpdateExtension extension = updates.openExtension(update);
    extension.isOrderTimeCapped = true;
    extension.followsEqualTimes = cappedRecord.followsEqualTimes();
    extension.skewMillis = cappedRecord.getTimeMillis() - cappedRecord.getOrderCapMillis();
  }

  /** Makes an update affect no feature. */
  private void clearUpdate(int update) {
    updates.extensions[update] = null;
    Arrays.fill(updates.isAlwaysPresent, false);
    for (byte[] presence : updates.presence) {
      presence[update] = 0;
    }
  }

  private boolean isInTimeRange(Input input, long eventTime) {
    return Window.computeAge(eventTime, evictionTime) <= input.maxAge()
        && eventTime >= input.minEventTime();
  }

  /** Returns whether the record of an update is one of {@link Input#expiredRecords}. */
  private boolean isExpired(Input input, int update, long eventTime) {
    return eventTime < expiredEndTime
        && input
            .expiredRecords()
            .containsRecord(
                isBlockProjected
                    ? Objects.requireNonNull(block).getEventTimes()[update]
                    : ownEventTime,
                isBlockProjected
                    ? Objects.requireNonNull(block).getLogAppendTime(update)
                    : eventLogAppendTime);
  }

  private void computePresence(long[] times, int start, int end) {
    for (Input input : stream.inputs) {
      byte[] presence = updates.presence[input.index()];
      updates.isAlwaysPresent[input.index()] = false;
      if (!isInTimeRange(input, updates.maxEventTime)) {
        Arrays.fill(presence, start, end, (byte) 0);
        continue;
      }
      byte[] where = states[input.whereIndex() + 1];
      byte[] value = states[input.valueIndex() + 1];
      if (areAllEqual(where, start, end) && areAllEqual(value, start, end)) {
        Arrays.fill(presence, start, end, combineStates(where[start], value[start]));
      } else {
        for (int i = start; i < end; i++) {
          presence[i] = combineStates(where[i], value[i]);
        }
      }
      if (Window.computeAge(updates.minEventTime, evictionTime) > input.maxAge()) {
        clearBefore(evictionTime - input.maxAge(), times, presence, start, end);
      }
      if (updates.minEventTime < input.minEventTime()) {
        clearBefore(input.minEventTime(), times, presence, start, end);
      }
      if (updates.minEventTime < expiredEndTime) {
        for (int i = start; i < end; i++) {
          presence[i] = isExpired(input, i, times[i]) ? 0 : presence[i];
        }
      }
      updates.isAlwaysPresent[input.index()] =
          presence[start] != 0 && areAllEqual(presence, start, end);
    }
  }

  /** Applies the minimum order times, and records failures and kept nulls. */
  private void completeExtensions(int start, int end) {
    for (int i = start; i < end; i++) {
      UpdateExtension extension = updates.extensions[i];
      long eventTime = Updates.extractEventTime(updates.ranks[i]);
      long orderTime = extension == null ? eventTime : eventTime - extension.skewMillis;
      if ((hasError || hasKeptNulls || orderTime < maxMinOrderTime) && !aliases.get(i)) {
        completeExtension(i, eventTime, orderTime);
      }
    }
  }

  private void completeExtension(int update, long eventTime, long orderTime) {
    boolean hasFailed = false;

    for (Input input : stream.inputs) {
      byte where = states[input.whereIndex() + 1][update];
      byte value = states[input.valueIndex() + 1][update];
      if (!isInTimeRange(input, eventTime)
          || orderTime < input.minOrderTime()
          || isExpired(input, update, eventTime)) {
        updates.presence[input.index()][update] = 0;
      } else if (where == ERROR || (where == NONZERO_VALUE && value == ERROR)) {
        updates.openExtension(update).failedInputs.set(input.index());
        hasFailed = true;
      } else if (where == NONZERO_VALUE && value == NULL && input.keepsNulls()) {
        updates.openExtension(update).nullInputs.set(input.index());
      }
    }
    failedEventCount += hasFailed ? 1 : 0;
  }

  private static boolean areAllEqual(byte[] array, int start, int end) {
    return Arrays.equals(array, start, end - 1, array, start + 1, end);
  }

  private static byte combineStates(byte whereState, byte valueState) {
    return (byte) ((whereState >> 1) & valueState & 1);
  }

  private static void clearBefore(long minTime, long[] times, byte[] presence, int start, int end) {
    for (int i = start; i < end; i++) {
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
        // Arithmetic is vectorized. The tags of null, false and true are 0, 1 and 2.
        operandStates[i] = (byte) (tags[i] | tags[i] >> 1);
      }
      for (int i = 0; stream.consumerInputs[operandIndex].length > 0 && i < count; i++) {
        values[i] = tags[i] == ValueTag.TRUE ? 1 : 0;
      }
      return;
    }
    if (areAllEqual(tags, 0, count)) {
      Arrays.fill(operandStates, 0, count, tags[0] == ValueTag.NULL ? NULL : VALUE);
    } else {
      for (int i = 0; i < count; i++) {
        operandStates[i] = tags[i] == ValueTag.NULL ? NULL : VALUE;
      }
    }
    if (type == FieldType.LONG) {
      updates.values[operandIndex] = numbers;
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
      updates.entryIndexes[operandIndex] = column.entryIndexes();
      long combinedLengths = 0;
      for (int i = 0; i < count; i++) {
        combinedLengths |= numbers[i];
      }
      updates.maxStringBytes += combinedLengths & Integer.MAX_VALUE;
    }
  }

  /** Evaluates strings from record {@code start} on into one array, and returns the end record. */
  private int evaluateStrings(RecordBlock records, int start) {
    computedStrings.truncate(0);
    int end = start;
    for (;
        end < records.getRecordCount() && computedStrings.getSize() < TARGET_STRING_BYTES;
        end++) {
      remainingStringBytes = MAX_EVENT_STRING_BYTES;
      for (int i = computedOperands.nextSetBit(0); i >= 0; i = computedOperands.nextSetBit(i + 1)) {
        evaluateRecord(i, records, end);
        if ((states[i + 1][end] & VALUE) != 0) {
          updates.values[i][end] =
              Updates.packString(computedStrings.getSize(), result.getStringLength());
          computedStrings.writeRaw(
              result.getStringArray(), result.getStringStart(), result.getStringLength());
        }
      }
    }
    computedOperands.stream().forEach(i -> updates.stringArrays[i] = computedStrings.getArray());
    return end;
  }

  private void evaluateRecord(int operandIndex, RecordBlock records, int record) {
    long age = Window.computeAge(Updates.extractEventTime(updates.ranks[record]), evictionTime);
    states[operandIndex + 1][record] =
        age <= stream.operands[operandIndex].maxAge()
            ? evaluateOperand(operandIndex, records.selectRecord(record), record)
            : NULL;
  }

  private byte evaluateOperand(int operandIndex, FieldValues event, int updateIndex) {
    StreamPlan.Operand operand = stream.operands[operandIndex];
    if (stream.table != null) {
      TableRows.encodeEntry(
          (StoredFields) event,
          Updates.isBackfill(updates.ranks[updateIndex]),
          stream.table,
          result);
    } else if (operand.fieldIndex() < 0) {
      operand.expression().evaluate(event, result);
      hasError |= result.isError();
    } else {
      loadField(operand.fieldIndex(), operand.type(), event);
    }
    if (result.isNull() || result.isError()) {
      return result.isNull() ? NULL : ERROR;
    }
    long value = result.getLong();
    if (operand.type() == FieldType.STRING) {
      int computedBytes = operand.fieldIndex() < 0 ? result.getStringLength() : 0;
      if (computedBytes > remainingStringBytes) {
        UpdateExtension extension = updates.openExtension(updateIndex);
        extension.droppedValueMaxAge = Math.max(extension.droppedValueMaxAge, operand.maxAge());
        return NULL;
      }
      remainingStringBytes -= computedBytes;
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
}
