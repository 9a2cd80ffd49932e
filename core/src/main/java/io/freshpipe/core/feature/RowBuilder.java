package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Folds blocks of records into rows, one key after another, so that a row is decoded and encoded at
 * most once for all runs of its key. Nothing else may use the rows until {@link #finish}.
 */
public final class RowBuilder {
  /** Up to this many records cost less as pending updates than as a fold. */
  private static final int MAX_APPENDED_RECORD_COUNT = 8;

  private final ViewProgram program;
  private final ViewRows rows;
  private final RowWorkspace workspace;
  private final List<StreamProjector> sources = new ArrayList<>();
  private final ByteWriter pending = new ByteWriter();
  private ByteWriter key = new ByteWriter(0);
  private @Nullable RowState row;
  private int hash;
  private int location;

  RowBuilder(ViewProgram program, ViewRows rows) {
    this.program = program;
    this.rows = rows;
    workspace = program.acquireWorkspace();
  }

  /** Adds a source of one stream's blocks. Sources are numbered from 0 in this order. */
  public void addSource(int streamId, int maxBlockRecordCount) {
    StreamPlan stream = Objects.requireNonNull(program.findStream(streamId));
    sources.add(new StreamProjector(stream, maxBlockRecordCount));
  }

  /** Evaluates a source's next block, which must not change while its runs are added. */
  public void projectBlock(int sourceIndex, RecordBlock block) {
    sources.get(sourceIndex).projectBlock(block, rows.getEvictionTime());
  }

  /**
   * Starts a row. {@code rowKey} must not change until {@link #endRow}.
   *
   * @param recordCount about how many records follow
   */
  public void beginRow(ByteWriter rowKey, int recordCount) {
    key = rowKey;
    hash = RowTable.hashKey(key.getArray(), 0, key.getSize());
    if (recordCount > MAX_APPENDED_RECORD_COUNT) {
      openRow();
    }
  }

  /** Adds the records from {@code start} to {@code end - 1}. Offsets ascend in each stream. */
  public void addRun(int sourceIndex, int start, int end) {
    StreamProjector source = sources.get(sourceIndex);
    for (int rangeStart = start; rangeStart < end; ) {
      int rangeEnd = source.projectRecords(rangeStart, end);
      addUpdates(source.updates, rangeStart, rangeEnd);
      rangeStart = rangeEnd;
    }
  }

  /** See {@link Projector#getFailedEventCount}. */
  public long getFailedEventCount() {
    return sources.stream().mapToLong(StreamProjector::getFailedEventCount).sum();
  }

  private void addUpdates(Updates updates, int start, int end) {
    if (row != null || end - start > MAX_APPENDED_RECORD_COUNT) {
      (row == null ? openRow() : row).addUpdates(updates, start, end, workspace.scratch);
      return;
    }
    for (int i = start; i < end; i++) {
      if (updates.hasAnyInput(i)) {
        updates.writeUpdate(i, pending);
      }
    }
    if (pending.getSize() > ViewRows.MIN_PENDING_BYTES) {
      openRow();
    }
  }

  /** Stores the row, and returns the number of bytes that it encoded. */
  public int endRow() {
    int byteCount = pending.getSize();
    if (row != null) {
      byteCount = rows.storeBuiltRow(location, hash, key, row, workspace);
      row = null;
    } else if (byteCount > 0) {
      rows.applyRun(
          hash, key.getArray(), 0, key.getSize(), pending.getArray(), 0, byteCount, workspace);
      pending.truncate(0);
    }
    return byteCount;
  }

  /** Brings the account of the rows' memory up to date. Call it at least once in each slice. */
  public void updateAccounting() {
    rows.updateHeapAccounting();
  }

  /** Ends the builder's use of the rows, after the last {@link #endRow}. */
  public void finish() {
    program.releaseWorkspace(workspace);
  }

  private RowState openRow() {
    location = rows.findRow(hash, key.getArray(), 0, key.getSize());
    RowState opened = rows.openRow(location, workspace);
    workspace.addUpdates(opened, pending.getArray(), 0, pending.getSize());
    pending.truncate(0);
    row = opened;
    return opened;
  }
}
