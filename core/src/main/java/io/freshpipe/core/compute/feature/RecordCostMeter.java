package io.freshpipe.core.compute.feature;

import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Measures the CPU time that backfill records cost a replica, by projecting them and folding the
 * updates into a scratch row. No estimate would do, since an expression's cost depends on the data.
 */
public final class RecordCostMeter {
  /** One record cannot be interrupted, and evaluating this much can take tens of milliseconds. */
  public static final long MAX_EVALUATED_BYTES = 4 << 20;

  /** The clock is read after this many bytes. A client's smallest batch is one such chunk. */
  private static final int CHUNK_BYTES = 1 << 10;

  // Cheap chunks are sampled, since measuring each would double the leader's fold. The first
  // chunk includes the setup, so it is no sample.
  private static final int SAMPLE_INTERVAL = 16;
  private static final long MAX_CHEAP_CHUNK_NANOS = 100_000;
  private static final long MAX_CHEAP_EVALUATED_BYTES = 128 << 10;

  private static final byte[] EMPTY_ROW = new byte[0];

  private final List<ViewProgram> programs;
  private final Projector[] projectors;
  private final LongSupplier cpuClock;
  private final long timeMillis;
  private final RecordCursor cursor = new RecordCursor();
  private final UpdateBatch updates = new UpdateBatch();

  /** {@code isComplete} is false if the limit was exceeded before the last chunk. */
  public record Cost(long nanos, boolean isComplete) {}

  public RecordCostMeter(List<ViewProgram> programs, LongSupplier cpuClock, long timeMillis) {
    this.programs = programs;
    this.cpuClock = cpuClock;
    this.timeMillis = timeMillis;
    projectors = new Projector[programs.size()];
  }

  /** Runs {@link #measureCost} at once, or on a worker if a record may be too costly for that. */
  public void startMeasurement(
      byte[] records, long maxNanos, TaskExecutor workers, Consumer<Cost> callback) {
    if (!hasCostlyRecord(records)) {
      callback.accept(measureCost(records, maxNanos));
      return;
    }
    workers.submitTask(
        WorkClass.REPLAY,
        TaskExecutor.BACKFILL_JOB_ID,
        () -> measureCost(records, maxNanos),
        callback,
        error -> {
          throw new IllegalStateException("measuring backfill records failed", error);
        });
  }

  private boolean hasCostlyRecord(byte[] records) {
    cursor.reset(records, 0, records.length);
    while (cursor.next()) {
      if (estimateEvaluatedBytes() > MAX_EVALUATED_BYTES) {
        return true;
      }
    }
    return false;
  }

  private long estimateEvaluatedBytes() {
    long evaluatedBytes = 0;
    for (ViewProgram program : programs) {
      evaluatedBytes += program.estimateEvaluatedBytes(cursor);
    }
    return evaluatedBytes;
  }

  /** Measures validated {@code records}, and stops once their cost exceeds {@code maxNanos}. */
  public Cost measureCost(byte[] records, long maxNanos) {
    long costNanos = 0;
    long sampleNanos = Long.MAX_VALUE;
    int start = 0;
    for (int chunkIndex = 0; start < records.length && costNanos <= maxNanos; chunkIndex++) {
      int length = 0;
      long evaluatedBytes = 0;
      cursor.reset(records, start, records.length - start);
      while (length < CHUNK_BYTES && cursor.next()) {
        length += cursor.getRecordLength();
        evaluatedBytes += estimateEvaluatedBytes();
      }
      if (chunkIndex % SAMPLE_INTERVAL == 1
          || sampleNanos > MAX_CHEAP_CHUNK_NANOS
          || evaluatedBytes > MAX_CHEAP_EVALUATED_BYTES) {
        sampleNanos = measureChunk(records, start, length);
      }
      start += length;
      costNanos += sampleNanos;
    }
    return new Cost(costNanos, start == records.length);
  }

  private long measureChunk(byte[] records, int start, int length) {
    long startNanos = cpuClock.getAsLong();
    for (int i = 0; i < projectors.length; i++) {
      cursor.reset(records, start, length);
      projectChunk(i);
      foldUpdates(programs.get(i));
    }
    return cpuClock.getAsLong() - startNanos;
  }

  private void projectChunk(int programIndex) {
    ViewProgram program = programs.get(programIndex);
    updates.clear();
    for (long offset = 0; cursor.next(); offset++) {
      if (cursor.getEntityId() == program.getDefinition().entityId()
          && program.findStream(cursor.getStreamId()) != null) {
        if (projectors[programIndex] == null) {
          projectors[programIndex] = program.createProjector();
        }
        projectors[programIndex].projectEvent(
            cursor.getStreamId(),
            cursor.getArray(),
            cursor.getKeyStart(),
            cursor.getKeyLength(),
            cursor,
            offset,
            /* backfill= */ true,
            updates);
      }
    }
  }

  private void foldUpdates(ViewProgram program) {
    if (updates.isEmpty()) {
      return;
    }
    RowWorkspace workspace = program.acquireWorkspace();
    RowState row = workspace.decodeRow(EMPTY_ROW, 0, 0, 0, timeMillis, RowState.LARGE_ROW_BYTES);
    for (int run = 0; run < updates.getRunCount(); run++) {
      workspace.addUpdates(
          row, updates.getArray(), updates.getUpdatesStart(run), updates.getUpdatesLength(run));
    }
    program.releaseWorkspace(workspace);
  }
}
