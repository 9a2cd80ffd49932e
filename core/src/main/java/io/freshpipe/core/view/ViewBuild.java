package io.freshpipe.core.view;

import io.freshpipe.core.feature.UpdateBatch;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.feature.ViewRows;
import io.freshpipe.core.processor.ViewProjection;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;

/**
 * One view version's rows in one partition while they are off the live path: the fold of the log up
 * to an offset. One task at a time owns it; the event loop may use the volatile fields.
 */
final class ViewBuild implements AutoCloseable {
  private final ViewProgram program;
  private final ViewProjection projection;
  private final ViewRows rows;
  private final UpdateBatch updates = new UpdateBatch();
  private final RecordCursor cursor = new RecordCursor();
  private long offset;
  private volatile long foldedCount;
  private volatile Checkpoint checkpoint = new Checkpoint(0, 0);
  private volatile int capWeight = 1;

  /** A checkpoint on disk, and the memory that its rows take. */
  record Checkpoint(long offset, long rowBytes) {}

  ViewBuild(ViewProgram program, ViewRows rows, long offset, long foldedCount) {
    this.program = program;
    this.projection = new ViewProjection(program);
    this.rows = rows;
    this.offset = offset;
    this.foldedCount = foldedCount;
  }

  ViewProgram getProgram() {
    return program;
  }

  ViewProjection getProjection() {
    return projection;
  }

  ViewRows getRows() {
    return rows;
  }

  long getOffset() {
    return offset;
  }

  /** Records that every input up to {@code newOffset} has been folded. */
  void setOffset(long newOffset) {
    offset = newOffset;
  }

  /** Returns how many of the view's input records the rows account for. */
  long getFoldedCount() {
    return foldedCount;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the owner writes.
  void addFoldedCount(long recordCount) {
    foldedCount += recordCount;
  }

  /** Returns the newest checkpoint that the rows were loaded from or written to. */
  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  /** Records that the rows equal a checkpoint on disk. */
  void recordCheckpoint() {
    checkpoint = new Checkpoint(offset, rows.getMemoryBytes());
  }

  /** Returns how many times each folded record counts against the rate cap. */
  int getCapWeight() {
    return capWeight;
  }

  void setCapWeight(int capWeight) {
    this.capWeight = capWeight;
  }

  /** Folds the batch that follows the offset, and returns the number of inputs in it. */
  int foldBatch(RecordBatch batch, long evictionTime) {
    int inputCount = projectBatch(batch, evictionTime);
    applyUpdates(evictionTime);
    return inputCount;
  }

  /**
   * Does the first half of {@link #foldBatch}. Applying many small batches at once lets the cache
   * misses of their rows overlap.
   */
  int projectBatch(RecordBatch batch, long evictionTime) {
    if (batch.firstOffset() != offset + 1) {
      throw new IllegalStateException(
          "batch at offset " + batch.firstOffset() + " does not follow offset " + offset);
    }
    projection.getProjector().setEvictionTime(evictionTime);
    int inputCount = projection.projectBatch(batch, cursor, updates);
    addFoldedCount(inputCount);
    offset = batch.getLastOffset();
    return inputCount;
  }

  /** Applies the batches that {@link #projectBatch} has taken. */
  void applyUpdates(long evictionTime) {
    rows.applyUpdates(updates, evictionTime);
    updates.clear();
  }

  @Override
  public void close() {
    rows.close();
  }
}
