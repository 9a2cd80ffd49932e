package io.freshpipe.core.serving.scan;

import io.freshpipe.core.compute.feature.Projector;
import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Folds and evaluates one feature group for a {@link KeyFold}. One row at a time is decoded. */
final class GroupFold {
  /** Fewer bytes of updates cost less to keep than to fold. */
  private static final int MIN_FOLDED_BYTES = 1024;

  /** A larger workspace is not kept for the next key. */
  private static final int MAX_IDLE_WORKSPACE_BYTES = 32 << 10;

  private final ViewProgram program;
  private final Projector projector;
  private final ExpiredFeatures expiredFeatures;
  private final long maxRowBytes;
  private final UpdateBatch batch = new UpdateBatch();
  private RowWorkspace workspace;
  private long workspaceBytes;
  private final long emptyWorkspaceBytes;
  private KeyRows rows = new KeyRows();
  private byte[] lastRowKey = new byte[0];
  private KeyRows.@Nullable Row lastRow;
  private @Nullable DecodedRow decoded;

  private record DecodedRow(KeyRows.Row row, RowState state) {}

  GroupFold(ViewProgram program, Catalog catalog, long maxRowBytes) {
    this.program = program;
    this.maxRowBytes = maxRowBytes;
    projector = program.createProjector();
    workspace = program.createWorkspace();
    emptyWorkspaceBytes = workspace.estimateHeapBytes();
    expiredFeatures = new ExpiredFeatures(program.getDefinition(), catalog);
  }

  /** Switches to another key's rows. Changes since {@link #storeRow} may be lost. */
  void selectRows(KeyRows newRows) {
    rows = newRows;
    lastRow = null;
    decoded = null;
    if (workspaceBytes > MAX_IDLE_WORKSPACE_BYTES) {
      releaseWorkspace();
    }
  }

  /** Returns by how much rows have enlarged the workspace. {@link KeyRows} does not count that. */
  long getWorkspaceBytes() {
    return workspaceBytes;
  }

  /** Encodes the decoded row, and frees the memory that decoding has taken. */
  void releaseWorkspace() {
    storeRow();
    workspace = program.createWorkspace();
    workspaceBytes = 0;
  }

  private void measureWorkspace() {
    workspaceBytes = Math.max(0, workspace.estimateHeapBytes() - emptyWorkspaceBytes);
  }

  /** Encodes the decoded row. */
  void storeRow() {
    if (decoded != null) {
      byte[] state = workspace.encodeRow(decoded.state()).toByteArray();
      rows.addHeapBytes((long) state.length - decoded.row().state.length);
      decoded.row().state = state;
      decoded = null;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  void addRecord(
      RecordCursor record, long offset, boolean isBackfill, long sequence, long evictionTime) {
    batch.clear();
    projector.setEvictionTime(evictionTime);
    projector.projectEvent(
        record.getStreamId(),
        record.getArray(),
        record.getKeyStart(),
        record.getKeyLength(),
        record,
        offset,
        isBackfill,
        batch);
    if (batch.isEmpty()) {
      return;
    }
    KeyRows.Row row =
        selectRow(batch.getArray(), batch.getKeyStart(0), batch.getKeyLength(0), evictionTime);
    if (row == null) {
      batch.clear();
      return;
    }
    if (row.lastSequence != sequence) {
      boolean isDecoded = decoded != null && decoded.row() == row;
      if (row.updates.getSize() > MIN_FOLDED_BYTES + (isDecoded ? 0 : row.state.length)) {
        foldUpdates(row, sequence);
        measureWorkspace();
      }
      row.lastSequence = sequence;
      row.lastSequenceStart = row.updates.getSize();
      row.renewedFeatures.or(row.lastRenewedFeatures);
    }
    int capacity = row.updates.getArray().length;
    row.updates.writeRaw(batch.getArray(), batch.getUpdatesStart(0), batch.getUpdatesLength(0));
    rows.addHeapBytes((long) row.updates.getArray().length - capacity);
    expiredFeatures.markRenewedFeatures(record, row.lastRenewedFeatures);
  }

  /** Returns whether the last record has updated the row with {@code rowKey}. */
  boolean hasUpdatedRow(byte[] rowKey) {
    return !batch.isEmpty() && Arrays.equals(rowKey, lastRowKey);
  }

  /**
   * Appends the features from the records below the point's sequence, for {@link AnswerComposer}.
   * Returns false if the row is oversized.
   */
  boolean tryWriteFeatures(
      byte[] rowKey, KeyFold.Point point, IntPredicate isFeatureUsed, ByteWriter output) {
    KeyRows.Row row =
        Objects.requireNonNull(selectRow(rowKey, 0, rowKey.length, point.evictionTime()));
    RowState state = foldUpdates(row, point.sequence());
    if (state.isOversized(point.evaluatedAt())) {
      measureWorkspace();
      return false;
    }
    workspace.writeAnswer(state, point.evaluatedAt(), isFeatureUsed, output);
    measureWorkspace();
    if (row.lastSequence != point.sequence()) {
      row.renewedFeatures.or(row.lastRenewedFeatures);
    }
    expiredFeatures.writeFeatures(point, row.renewedFeatures, output);
    return true;
  }

  /** See {@link RowWorkspace#findValueTime}. */
  long findValueTime(byte[] rowKey, KeyFold.Point point, int featureIndex) {
    KeyRows.Row row =
        Objects.requireNonNull(selectRow(rowKey, 0, rowKey.length, point.evictionTime()));
    RowState state = foldUpdates(row, point.sequence());
    long time = workspace.findValueTime(state, point.evaluatedAt(), featureIndex);
    measureWorkspace();
    return time;
  }

  private KeyRows.@Nullable Row selectRow(byte[] array, int start, int length, long evictionTime) {
    if (lastRow == null
        || !Arrays.equals(lastRowKey, 0, lastRowKey.length, array, start, start + length)) {
      lastRowKey = Arrays.copyOfRange(array, start, start + length);
      lastRow = rows.findOrCreateRow(program.getDefinition().id(), lastRowKey);
    }
    if (lastRow != null) {
      lastRow.evictionTime = Math.max(lastRow.evictionTime, evictionTime);
    }
    return lastRow;
  }

  /** Decodes {@code row}, and folds its updates below {@code sequence}. */
  @SuppressWarnings("ReferenceEquality")
  private RowState foldUpdates(KeyRows.Row row, long sequence) {
    if (decoded == null || decoded.row() != row) {
      storeRow();
      int length = row.state.length;
      decoded =
          new DecodedRow(
              row,
              workspace.decodeRow(row.state, 0, length, length, row.evictionTime, maxRowBytes));
    }
    RowState state = decoded.state();
    state.setEvictionTime(row.evictionTime);
    int foldedBytes = row.lastSequence == sequence ? row.lastSequenceStart : row.updates.getSize();
    if (foldedBytes > 0) {
      byte[] updates = row.updates.getArray();
      int remainingBytes = row.updates.getSize() - foldedBytes;
      workspace.addUpdates(state, updates, 0, foldedBytes);
      System.arraycopy(updates, foldedBytes, updates, 0, remainingBytes);
      row.updates.truncate(remainingBytes);
      row.lastSequenceStart = 0;
    }
    return state;
  }
}
