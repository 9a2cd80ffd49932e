package io.freshpipe.core.serving.view;

import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.serving.processor.ViewProjection;
import io.freshpipe.core.storage.rowstore.LayeredRows;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.protocol.record.RecordBatch;

/**
 * One program's rows in one partition while they are off the live path: the fold of the log up to
 * an offset. One task at a time owns it; the event loop may use the volatile fields.
 */
final class ViewBuild implements AutoCloseable {
  private final ViewProjection projection;
  private final LayeredRows rows;
  private final UpdateBatch updates = new UpdateBatch();
  private long offset;
  private boolean hasOverflowedChains;
  private volatile Progress progress = Progress.NONE;
  private volatile int capWeight = 1;

  /** The number of input records in the rows, and the newest base on disk. */
  record Progress(long foldedCount, long baseOffset, long baseBytes) {
    static final Progress NONE = new Progress(0, 0, 0);
  }

  /** Takes over {@code rows}, which are at {@code offset}. */
  ViewBuild(LayeredRows rows, long offset) {
    this.projection = new ViewProjection(rows.getProgram());
    this.rows = rows;
    this.offset = offset;
    publishProgress();
  }

  ViewProjection getProjection() {
    return projection;
  }

  LayeredRows getRows() {
    return rows;
  }

  long getOffset() {
    return offset;
  }

  /** Records that every input up to {@code newOffset} has been folded. */
  void setOffset(long newOffset) {
    offset = newOffset;
  }

  Progress getProgress() {
    return progress;
  }

  /** Makes the current state of the rows visible in {@link #getProgress}. */
  void publishProgress() {
    RowBase base = rows.getBase();
    Progress previous = progress;
    progress =
        base.isDurable()
            ? new Progress(rows.getFoldedCount(), base.getOffset(), base.getSizeBytes())
            : new Progress(rows.getFoldedCount(), previous.baseOffset(), previous.baseBytes());
  }

  /** Returns how many times each folded record counts against the rate cap. */
  int getCapWeight() {
    return capWeight;
  }

  void setCapWeight(int capWeight) {
    this.capWeight = capWeight;
  }

  /** Returns whether history has turned out too large for chains. */
  boolean hasOverflowedChains() {
    return hasOverflowedChains;
  }

  /** Returns to the base's offset, because the chains have grown too large. */
  void discardChains() {
    rows.discardUpdates();
    offset = rows.getBase().getOffset();
    hasOverflowedChains = true;
  }

  /**
   * Appends the records of {@code batch} that follow the offset to the chains, or only the first
   * ones if their updates are large. Returns the number of inputs among them.
   */
  int foldBatch(RecordBatch batch, long evictionTime) {
    if (batch.firstOffset() > offset + 1 || batch.getLastOffset() <= offset) {
      throw new IllegalStateException(
          "batch at offset " + batch.firstOffset() + " does not follow offset " + offset);
    }
    projection.setEvictionTime(evictionTime);
    long previousCount = projection.getInputCount();
    offset = projection.projectRecords(batch, offset, updates);
    int inputCount = (int) (projection.getInputCount() - previousCount);
    rows.applyUpdates(updates, evictionTime);
    rows.addFoldedCount(inputCount - updates.getUpdateCount());
    updates.clear();
    return inputCount;
  }

  @Override
  public void close() {
    rows.close();
  }
}
