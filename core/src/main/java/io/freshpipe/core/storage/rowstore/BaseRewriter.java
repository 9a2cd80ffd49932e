package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.protocol.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes the next base from the previous one and updates in key order, one row at a time. */
public final class BaseRewriter implements RowSink, Closeable {
  /** The work of a slice, in units of the time to decode and encode one byte. */
  static final int SLICE_WORK = 48 << 10;

  private static final int COPIED_BYTES_PER_WORK = 16;
  private static final int COPIED_ROW_WORK = 8;
  private static final int DECODED_ROW_WORK = 64;

  private final RowBase previous;
  private final BaseWriter writer;
  private final RowWorkspace workspace;
  private final long offset;
  private final long evictionTime;
  private final boolean compactsAllRows;
  private final BlockCursor emptyRow = new BlockCursor();

  // The current key's data while it has only a few updates, which then stay unfolded.
  private final ByteWriter data = new ByteWriter();
  private @Nullable BaseScanner scanner;
  private @Nullable RowState row;
  private BlockCursor previousRow = emptyRow;
  private boolean hasUnwrittenRow;
  private byte[] key = new byte[0];
  private int keyLength;
  private int work;

  /**
   * Takes over {@code previous}.
   *
   * @param compactsAllRows whether rows without updates are decoded too, to remove what has expired
   */
  BaseRewriter(
      ViewProgram program,
      RowBase previous,
      long offset,
      long evictionTime,
      BaseWriter.Target target,
      boolean compactsAllRows) {
    this.previous = previous;
    this.offset = offset;
    this.evictionTime = evictionTime;
    this.compactsAllRows = compactsAllRows;
    workspace = program.createRewriteWorkspace();
    writer =
        new BaseWriter(
            previous.getDirectory(),
            previous.getSummary().programId(),
            offset,
            previous.getMemory(),
            target,
            new RowFilter(previous.getDirectory(), program.getDefinition()));
  }

  @Override
  public boolean tryBeginRow(byte[] newKey, int newKeyLength) throws IOException {
    BaseScanner source = openScanner();
    int order = 1;
    while (hasUnwrittenRow && (order = source.row.compareKey(newKey, newKeyLength)) < 0) {
      if (!tryCopyRow(source)) {
        return false;
      }
    }
    previousRow = order == 0 ? source.row : emptyRow;
    key = newKey;
    keyLength = newKeyLength;
    return true;
  }

  @Override
  public RowState openRow() {
    if (row == null) {
      row = previousRow.decodeRow(workspace, evictionTime, previous.getMemory());
      int addedBytes = Math.max(0, data.getSize() - previousRow.dataLength);
      workspace.addUpdates(row, data.getArray(), previousRow.dataLength, addedBytes);
    }
    return row;
  }

  @Override
  public void addUpdates(byte[] array, int length) {
    int dataLength = Math.max(data.getSize(), previousRow.dataLength) + length;
    if (row != null
        || compactsAllRows
        || CachedRows.isFoldDue(previousRow.stateLength, dataLength)) {
      workspace.addUpdates(openRow(), array, 0, length);
      return;
    }
    if (data.getSize() == 0) {
      data.writeRaw(previousRow.array, previousRow.dataStart, previousRow.dataLength);
    }
    data.writeRaw(array, 0, length);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public int endRow() throws IOException {
    if (row != null) {
      writeDecodedRow(key, 0, keyLength, row);
    } else if (data.getSize() > 0) {
      writer.addRow(key, 0, keyLength, previousRow.stateLength, data.getArray(), 0, data.getSize());
    } else if (previousRow != emptyRow) {
      writer.copyRow(previousRow);
    }
    int rowWork = work + COPIED_ROW_WORK + previousRow.dataLength / COPIED_BYTES_PER_WORK;
    if (previousRow != emptyRow) {
      hasUnwrittenRow = openScanner().nextRow();
    }
    row = null;
    data.truncate(0);
    work = 0;
    return rowWork;
  }

  /**
   * Copies further rows after the last key, and returns the new base once all are written.
   *
   * @param foldedCount see {@link BaseSummary}
   */
  public @Nullable RowBase tryFinishBase(long foldedCount) throws IOException {
    BaseScanner source = openScanner();
    while (hasUnwrittenRow) {
      if (!tryCopyRow(source)) {
        return null;
      }
    }
    return writer.finishBase(
        new BaseSummary(previous.getSummary().programId(), offset, foldedCount, evictionTime));
  }

  /** Returns the heap that large rows have added to the buffers that every rewrite has. */
  public long estimateLargeRowBytes() {
    return workspace.estimateLargeRowBytes() + (scanner == null ? 0 : scanner.getLargeChunkBytes());
  }

  @Override
  public void close() throws IOException {
    try (previous;
        writer;
        Closeable _ = scanner) {
      scanner = null;
    }
  }

  private BaseScanner openScanner() throws IOException {
    if (scanner == null) {
      scanner = new BaseScanner(previous);
      hasUnwrittenRow = scanner.nextRow();
    }
    return scanner;
  }

  /** Copies a row without updates, unless the slice is used up. */
  private boolean tryCopyRow(BaseScanner source) throws IOException {
    if (work >= SLICE_WORK) {
      work = 0;
      return false;
    }
    BlockCursor copied = source.row;
    if (compactsAllRows) {
      RowState decoded = copied.decodeRow(workspace, evictionTime, previous.getMemory());
      writeDecodedRow(copied.array, copied.keyStart, copied.keyLength, decoded);
    } else {
      writer.copyRow(copied);
    }
    work += COPIED_ROW_WORK + copied.dataLength / COPIED_BYTES_PER_WORK;
    hasUnwrittenRow = source.nextRow();
    return true;
  }

  private void writeDecodedRow(byte[] keyArray, int start, int length, RowState decoded)
      throws IOException {
    if (compactsAllRows) {
      decoded.decodeAllSections();
    }
    workspace.removeExpired(decoded);
    ByteWriter state = workspace.encodeRow(decoded);
    if (state.getSize() > 0) {
      writer.addRow(keyArray, start, length, state.getSize(), state.getArray(), 0, state.getSize());
    }
    work += DECODED_ROW_WORK + state.getSize();
  }
}
