package io.freshpipe.core.feature;

import io.freshpipe.core.expression.Value;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.FieldValues;
import java.util.Arrays;

/** The processor stage: turns events into row updates. Used by one thread at a time. */
public final class Projector {
  private final ViewProgram program;
  private final Value[] values;
  private final boolean[] presence;
  private long errorCount;

  Projector(ViewProgram program) {
    this.program = program;
    values = new Value[program.maxExpressionCount];
    Arrays.setAll(values, _ -> new Value());
    presence = new boolean[program.maxInputCount];
  }

  /**
   * Appends the event's update to {@code output}, unless it affects no feature. An expression that
   * fails counts as null.
   *
   * @param offset must ascend for each key and stream. It is not stored, because the order of the
   *     updates already encodes it.
   */
  public void projectEvent(
      int streamId,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      FieldValues event,
      long offset,
      boolean backfill,
      UpdateBatch output) {
    StreamPlan stream = program.findStream(streamId);
    if (stream == null) {
      return;
    }
    for (int i = 0; i < stream.expressions.length; i++) {
      stream.expressions[i].evaluate(event, values[i]);
    }
    boolean isAnyPresent = false;
    for (Input input : stream.inputs) {
      boolean isPresent = isPresent(input);
      presence[input.index()] = isPresent;
      isAnyPresent |= isPresent;
    }
    if (isAnyPresent) {
      long rank = Update.computeRank(event.getTimeMillis(), backfill);
      ByteWriter updates = output.beginUpdate(keyArray, keyStart, keyLength);
      Update.writeUpdate(stream, rank, presence, values, updates);
    }
  }

  /** Returns the number of failed evaluations. A value that its condition excludes is not one. */
  public long getErrorCount() {
    return errorCount;
  }

  private boolean isPresent(Input input) {
    if (input.whereIndex() != Input.NONE) {
      Value condition = values[input.whereIndex()];
      if (!hasValue(condition) || !condition.getBoolean()) {
        return false;
      }
    }
    return input.valueIndex() == Input.NONE || hasValue(values[input.valueIndex()]);
  }

  private boolean hasValue(Value value) {
    if (value.isError()) {
      errorCount++;
      value.setNull();
    }
    return !value.isNull();
  }
}
