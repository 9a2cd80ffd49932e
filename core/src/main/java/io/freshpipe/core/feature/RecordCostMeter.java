package io.freshpipe.core.feature;

import io.freshpipe.core.processor.LiveGroups;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Measures the CPU time that backfill records cost a replica, by projecting them and folding the
 * updates into a scratch row. An expression's cost depends on the data, so only a record that is
 * too costly for the event loop is estimated.
 */
public final class RecordCostMeter {
  /** The clock is read after this many bytes. A client's smallest batch is one such chunk. */
  private static final int CHUNK_BYTES = 1 << 10;

  /** About the cost of {@code ILIKE} on text that is not ASCII. */
  private static final long NANOS_PER_EVALUATED_BYTE = 10;

  private static final byte[] EMPTY_ROW = new byte[0];

  private final List<ViewProgram> programs;
  private final Projector[] projectors;
  private final LongSupplier cpuClock;
  private final long timeMillis;
  private final RecordCursor cursor = new RecordCursor();
  private final UpdateBatch updates = new UpdateBatch();
  private long estimatedNanos;

  /** {@code isComplete} is false if the limit was exceeded before the last chunk. */
  public record Cost(long nanos, boolean isComplete) {}

  public RecordCostMeter(List<ViewProgram> programs, LongSupplier cpuClock, long timeMillis) {
    this.programs = programs;
    this.cpuClock = cpuClock;
    this.timeMillis = timeMillis;
    projectors = new Projector[programs.size()];
  }

  /** Measures validated {@code records}, and stops once their cost exceeds {@code maxNanos}. */
  public Cost measureCost(byte[] records, long maxNanos) {
    long startNanos = cpuClock.getAsLong();
    long costNanos = 0;
    estimatedNanos = 0;
    int start = 0;
    while (start < records.length && costNanos <= maxNanos) {
      int length = 0;
      cursor.reset(records, start, records.length - start);
      while (length < CHUNK_BYTES && cursor.next()) {
        length += cursor.getRecordLength();
      }
      for (int i = 0; i < projectors.length; i++) {
        cursor.reset(records, start, length);
        projectChunk(i);
        foldUpdates(programs.get(i));
      }
      start += length;
      costNanos = cpuClock.getAsLong() - startNanos + estimatedNanos;
    }
    return new Cost(costNanos, start == records.length);
  }

  private void projectChunk(int programIndex) {
    ViewProgram program = programs.get(programIndex);
    updates.clear();
    for (long offset = 0; cursor.next(); offset++) {
      if (cursor.getEntityId() == program.getDefinition().entityId()
          && program.findStream(cursor.getStreamId()) != null) {
        if (program.exceedsEvaluatedBytes(cursor, LiveGroups.MAX_EVALUATED_BYTES)) {
          estimatedNanos += NANOS_PER_EVALUATED_BYTE * program.estimateEvaluatedBytes(cursor);
          continue;
        }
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
