package io.freshpipe.core.serving.processor;

import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.compute.feature.Projector;
import io.freshpipe.core.compute.feature.RecordCostMeter;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Turns the log's records into one feature group's row updates. One thread at a time uses it. */
public final class ViewProjection {
  /** Several groups take turns, so each one's step on the event loop must be a few milliseconds. */
  private static final long MIN_WORKER_EVALUATED_BYTES = 512 << 10;

  private final ViewProgram program;
  private final int viewId;
  private final int entityId;

  private final RecordCursor cursor = new RecordCursor();
  // The offset of the record at the cursor.
  private long cursorOffset;
  private long inputCount;
  private long failedEventCount;
  private long evictionTime = Long.MIN_VALUE;
  private @Nullable Runnable failureListener;
  private @Nullable WorkerTask workerTask;
  // Set only while the listener of the task runs.
  private @Nullable WorkerResult workerResult;

  /**
   * How a record that is too costly for the event loop is projected.
   *
   * @param isActive whether an active version reads the group
   * @param onResult takes the result by calling {@link #projectLiveRecords} again. If it does not,
   *     the result is discarded.
   */
  public record WorkerOptions(ProjectionWorkers workers, boolean isActive, Runnable onResult) {}

  private record WorkerTask(TaskExecutor.Handle handle, boolean isActive) {}

  private record WorkerResult(
      long afterOffset, long offset, UpdateBatch updates, long inputCount, long failureCount)
      implements ProjectionQueue.Result {
    @Override
    public long getSizeBytes() {
      return updates.getByteCount();
    }
  }

  public ViewProjection(ViewProgram program) {
    this.program = program;
    viewId = program.getDefinition().id();
    entityId = program.getDefinition().entityId();
  }

  ViewProgram getProgram() {
    return program;
  }

  public int getViewId() {
    return viewId;
  }

  /** Returns {@link Projector#getFailedEventCount}, with the events of folded history. */
  public long getFailedEventCount() {
    return failedEventCount;
  }

  /** Runs {@code listener} once, as soon as {@link #getFailedEventCount} is above 0. */
  void setFailureListener(Runnable listener) {
    failureListener = listener;
    reportFirstFailure();
  }

  private void reportFirstFailure() {
    if (failedEventCount > 0 && failureListener != null) {
      failureListener.run();
      failureListener = null;
    }
  }

  public void addFailedEvents(long eventCount) {
    failedEventCount += eventCount;
  }

  /** See {@link Projector#setEvictionTime}. */
  public void setEvictionTime(long evictionTime) {
    this.evictionTime = evictionTime;
  }

  /** Returns whether the record at the cursor is an input of the view. */
  public boolean isInput(RecordCursor record) {
    return record.getEntityId() == entityId && program.usesStream(record.getStreamId());
  }

  public void projectRecord(
      RecordCursor record, long offset, boolean backfill, UpdateBatch output) {
    Projector projector = program.getThreadProjector();
    projector.setEvictionTime(evictionTime);
    long previousCount = projector.getFailedEventCount();
    FieldValues fields =
        program.getEraser().eraseLogRecord(record, record.getLogAppendTimeMillis());
    if (fields != null) {
      projector.projectEvent(
          record.getStreamId(),
          record.getArray(),
          record.getKeyStart(),
          record.getKeyLength(),
          fields,
          offset,
          backfill,
          output);
    }
    failedEventCount += projector.getFailedEventCount() - previousCount;
    output.endRecord(offset);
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

  /**
   * Returns whether {@link #projectLiveRecords} can make no progress until a worker has finished. A
   * task from before the group's activation or deactivation has the wrong priority, and does not
   * count.
   */
  public boolean isAwaitingWorker(boolean isActive) {
    return workerTask != null && workerTask.isActive() == isActive;
  }

  /** Frees the log entry that a worker's task holds. */
  public void cancelWorker() {
    if (workerTask != null) {
      workerTask.handle().cancel();
      workerTask = null;
    }
  }

  /**
   * Like {@link #projectRecords}, but passes a record that is too costly for the event loop to a
   * worker.
   */
  public long projectLiveRecords(
      RecordBatch batch,
      long afterOffset,
      UpdateBatch output,
      WorkerOptions options,
      BooleanSupplier canContinue) {
    long maxBytes =
        options.isActive() ? MIN_WORKER_EVALUATED_BYTES : RecordCostMeter.MAX_EVALUATED_BYTES;
    long offset = projectRecords(batch, afterOffset, output, maxBytes, canContinue);
    if (offset > afterOffset || isAwaitingWorker(options.isActive())) {
      return offset;
    }
    WorkerResult result = workerResult;
    workerResult = null;
    if (result == null || result.afterOffset() != offset) {
      startWorker(options, batch, offset);
      return offset;
    }
    output.addBatch(result.updates());
    inputCount += result.inputCount();
    addFailedEvents(result.failureCount());
    reportFirstFailure();
    return result.offset();
  }

  long estimateEvaluatedBytes(RecordCursor record) {
    return program.estimateEvaluatedBytes(record);
  }

  /** Projects the rest of {@code batch}. */
  private void startWorker(WorkerOptions options, RecordBatch batch, long afterOffset) {
    cancelWorker();
    ViewProjection projection = new ViewProjection(program);
    UpdateBatch updates = new UpdateBatch();
    TaskExecutor.Handle handle =
        options
            .workers()
            .submitTask(
                options.isActive(),
                () -> {
                  long offset =
                      projection.projectRecords(
                          batch,
                          Math.max(afterOffset, projection.cursorOffset),
                          updates,
                          Long.MAX_VALUE,
                          () -> false);
                  return offset < batch.getLastOffset() && !updates.isFull()
                      ? null
                      : new WorkerResult(
                          afterOffset,
                          offset,
                          updates,
                          projection.inputCount,
                          projection.getFailedEventCount());
                },
                result -> {
                  workerResult = result;
                  workerTask = null;
                  options.onResult().run();
                  workerResult = null;
                });
    workerTask = new WorkerTask(handle, options.isActive());
  }
}
