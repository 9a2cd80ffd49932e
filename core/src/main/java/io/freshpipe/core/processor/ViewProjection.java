package io.freshpipe.core.processor;

import io.freshpipe.core.feature.Projector;
import io.freshpipe.core.feature.UpdateBatch;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Turns the log's records into one feature group's row updates. One thread at a time uses it. */
public final class ViewProjection {
  private final ViewProgram program;
  private final Projector projector;
  private final int entityId;
  private final BitSet streamIds = new BitSet();
  private final RecordCursor cursor = new RecordCursor();
  // The offset of the record at the cursor.
  private long cursorOffset;
  private long inputCount;
  private long replayFailureCount;
  private @Nullable Runnable failureListener;

  public ViewProjection(ViewProgram program) {
    this.program = program;
    projector = program.createProjector();
    entityId = program.getDefinition().entityId();
    Arrays.stream(program.getStreamIds()).forEach(streamIds::set);
  }

  public int getViewId() {
    return program.getDefinition().id();
  }

  /** Returns {@link Projector#getFailedEventCount}, with the events of folded history. */
  public long getFailedEventCount() {
    return replayFailureCount + projector.getFailedEventCount();
  }

  /** Runs {@code listener} once, as soon as {@link #getFailedEventCount} is above 0. */
  void setFailureListener(Runnable listener) {
    failureListener = listener;
    reportFirstFailure();
  }

  private void reportFirstFailure() {
    if (failureListener != null && getFailedEventCount() > 0) {
      failureListener.run();
      failureListener = null;
    }
  }

  public void addFailedEvents(long eventCount) {
    replayFailureCount += eventCount;
  }

  public Projector getProjector() {
    return projector;
  }

  /** Returns whether the record at the cursor is an input of the view. */
  public boolean isInput(RecordCursor record) {
    return record.getEntityId() == entityId && streamIds.get(record.getStreamId());
  }

  public void projectRecord(
      RecordCursor record, long offset, boolean backfill, UpdateBatch output) {
    projector.projectEvent(
        record.getStreamId(),
        record.getArray(),
        record.getKeyStart(),
        record.getKeyLength(),
        record,
        offset,
        backfill,
        output);
    reportFirstFailure();
  }

  /** Returns the number of inputs that {@link #projectRecords} has projected. */
  public long getInputCount() {
    return inputCount;
  }

  /** Projects records until {@code output} is full, and returns the offset of the last. */
  public long projectRecords(RecordBatch batch, long afterOffset, UpdateBatch output) {
    return projectRecords(batch, afterOffset, output, Long.MAX_VALUE, () -> true);
  }

  /**
   * Projects at least one record of a committed batch after {@code afterOffset}, and more while
   * {@code output} is not full and {@code canContinue} allows. Returns the offset of the last.
   *
   * @param maxEvaluatedBytes stops before a record, even the first, of which the expressions would
   *     read more
   */
  public long projectRecords(
      RecordBatch batch,
      long afterOffset,
      UpdateBatch output,
      long maxEvaluatedBytes,
      BooleanSupplier canContinue) {
    if (afterOffset < batch.firstOffset() || cursorOffset != afterOffset) {
      batch.resetCursor(cursor);
      cursorOffset = batch.firstOffset() - 1;
    }
    while (cursor.next()) {
      if (++cursorOffset > afterOffset && isInput(cursor)) {
        if (program.exceedsEvaluatedBytes(cursor, maxEvaluatedBytes)) {
          return cursorOffset - 1;
        }
        projectRecord(cursor, cursorOffset, batch.backfill(), output);
        inputCount++;
        if (output.isFull() || !canContinue.getAsBoolean()) {
          break;
        }
      }
    }
    return cursorOffset;
  }
}
