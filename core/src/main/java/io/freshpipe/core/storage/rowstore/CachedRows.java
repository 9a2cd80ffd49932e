package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.compute.feature.ViewProgram;

/**
 * Whole, mutable copies of some rows. Any of them may be dropped at any time.
 *
 * <p>A row is normally packed off the heap, as its encoded state followed by pending updates. An
 * update is appended; when the pending ones outgrow a share of the state, they are folded into it.
 * A read folds them into a scratch copy. A row whose state exceeds a size limit stays decoded on
 * the heap instead, where the cost of an update or a read does not depend on its size. The limit is
 * higher under heap pressure. A row that is read often stays decoded too. All forms give the same
 * answers. See journal/row-store.md.
 */
final class CachedRows implements AutoCloseable {
  /** In place of the time of an answer, it opens a row for any use. */
  static final long ANY_TIME = Long.MIN_VALUE;

  private static final int MIN_PENDING_BYTES = 384;
  private static final int PENDING_SHARE_DIVISOR = 3;
  private static final int APPEND_SPARE_BYTES = 192;

  /** A row with less state keeps its slot after a fold, since it would soon grow back into it. */
  private static final int SMALL_STATE_BYTES = MIN_PENDING_BYTES * PENDING_SHARE_DIVISOR;

  private static final int MIN_PACKED_LIMIT_BYTES = 8 * 1024;
  private static final int PACKED_LIMIT_BYTES_PER_FEATURE = 400;

  private final ViewProgram program;
  private final RowMemory memory;
  private final RowTable table;
  private final HeapRows heapRows = new HeapRows();
  private long accountedHeapBytes;

  CachedRows(ViewProgram program, RowMemory memory) {
    this.program = program;
    this.memory = memory;
    table = new RowTable(memory);
  }

  /** Returns the size of the largest state that stays packed. Any thread may call it. */
  static int computeMaxPackedBytes(ViewProgram program, RowMemory memory) {
    int featureCount = program.getDefinition().features().size();
    return (MIN_PACKED_LIMIT_BYTES + PACKED_LIMIT_BYTES_PER_FEATURE * featureCount)
        << memory.getHeapPressure();
  }

  /** Returns whether a row's data has too many pending updates after its state. */
  static boolean isFoldDue(int stateLength, int dataLength) {
    return dataLength - stateLength
        > Math.max(MIN_PENDING_BYTES, stateLength / PENDING_SHARE_DIVISOR);
  }

  /** Returns the row's location, which any change invalidates, or {@code NO_LOCATION}. */
  int findRow(int hash, byte[] array, int keyStart, int keyLength) {
    return table.findRow(hash, array, keyStart, keyLength);
  }

  /** Returns the size of a row in its current form, or 0 if it is not here. */
  long getRowBytes(int hash, byte[] key) {
    int location = table.findRow(hash, key, 0, key.length);
    if (location == RowIndex.NO_LOCATION) {
      return 0;
    }
    int stateLength = table.getStateLength(location);
    return HeapRows.isHeapRowId(stateLength)
        ? heapRows.getRowBytes(stateLength)
        : table.getDataLength(location);
  }

  RowIndex getIndex() {
    return table.getIndex();
  }

  RowState openRow(int location, long evictionTime, RowWorkspace workspace) {
    return openRow(location, evictionTime, ANY_TIME, workspace);
  }

  /** See {@link RowStore#openRowForAnswer}. */
  RowState openRow(int location, long evictionTime, long evaluatedAt, RowWorkspace workspace) {
    int stateLength = table.getStateLength(location);
    if (HeapRows.isHeapRowId(stateLength)) {
      RowState row = heapRows.getRow(stateLength);
      row.setEvictionTime(evictionTime);
      return row;
    }
    int dataLength = table.getDataLength(location);
    byte[] data = workspace.getBuffer(dataLength);
    table.copyData(location, data);
    long maxBytes = memory.getMaxRowBytes();
    RowState row =
        evaluatedAt == ANY_TIME
            ? null
            : workspace.tryDecodeForAnswer(data, 0, stateLength, dataLength, evaluatedAt, maxBytes);
    return row != null
        ? row
        : workspace.decodeRow(data, 0, stateLength, dataLength, evictionTime, maxBytes);
  }

  /** See {@link RowState#prefetchSections}. */
  void prefetchDecodedRow(int location) {
    int stateLength = table.getStateLength(location);
    if (HeapRows.isHeapRowId(stateLength)) {
      heapRows.getRow(stateLength).prefetchSections();
    }
  }

  boolean isPacked(int location) {
    return !HeapRows.isHeapRowId(table.getStateLength(location));
  }

  /** Replaces a packed row with {@code row}, which {@link #openRow} has just returned for it. */
  void keepDecoded(int location, RowState row, RowWorkspace workspace) {
    DetachedRow decoded = DetachedRow.createDecoded(row, workspace);
    table.replaceData(location, registerRow(decoded), decoded.state(), 0, 0, 0);
    updateHeapAccounting();
  }

  /** Adds the row of a key that has none here. */
  void addRow(int hash, byte[] key, DetachedRow row) {
    table.addRow(hash, key, 0, key.length, registerRow(row), row.state(), 0, row.state().length);
    updateHeapAccounting();
  }

  /** Moves a row to {@code target}, and returns its location there. */
  int moveRow(int location, int hash, CachedRows target, RowWorkspace workspace) {
    byte[] key = table.copyKey(location);
    int stateLength = table.getStateLength(location);
    int dataLength = table.getDataLength(location);
    byte[] data = workspace.getBuffer(dataLength);
    table.copyData(location, data);
    if (HeapRows.isHeapRowId(stateLength)) {
      stateLength = target.heapRows.addRow(heapRows.getRow(stateLength));
    }
    removeRow(location);
    updateHeapAccounting();
    int newLocation =
        target.table.addRow(hash, key, 0, key.length, stateLength, data, 0, dataLength);
    target.updateHeapAccounting();
    return newLocation;
  }

  /** Applies the encoded updates in {@code array}, and returns the row's new location. */
  int applyUpdates(
      int location,
      byte[] array,
      int start,
      int length,
      long evictionTime,
      RowWorkspace workspace) {
    int stateLength = table.getStateLength(location);
    int newLocation = location;
    if (HeapRows.isHeapRowId(stateLength)) {
      workspace.addUpdates(openRow(location, evictionTime, workspace), array, start, length);
      heapRows.recordUpdates(stateLength, length);
    } else if (isFoldDue(stateLength, table.getDataLength(location) + length)) {
      RowState row = openRow(location, evictionTime, workspace);
      workspace.addUpdates(row, array, start, length);
      newLocation =
          storeRow(
              location, row, stateLength < SMALL_STATE_BYTES ? MIN_PENDING_BYTES : 0, workspace);
    } else {
      int spareBytes = stateLength < MIN_PENDING_BYTES ? APPEND_SPARE_BYTES : 0;
      newLocation = table.appendData(location, array, start, length, spareBytes);
    }
    updateHeapAccounting();
    return newLocation;
  }

  long getMemoryBytes() {
    return table.getPageBytes() + accountedHeapBytes;
  }

  long getHeapBytes() {
    return accountedHeapBytes;
  }

  @Override
  public void close() {
    table.releasePages();
    heapRows.clear();
    memory.addHeapBytes(-accountedHeapBytes);
    accountedHeapBytes = 0;
  }

  /**
   * Replaces a packed row with {@code row}, in the form that suits its size. Returns its location.
   */
  private int storeRow(int location, RowState row, int spareBytes, RowWorkspace workspace) {
    DetachedRow stored =
        DetachedRow.create(row, 0, computeMaxPackedBytes(program, memory), workspace);
    return table.replaceData(
        location, registerRow(stored), stored.state(), 0, stored.state().length, spareBytes);
  }

  /** Returns the state length of a packed row, or the new id of a decoded one. */
  private int registerRow(DetachedRow row) {
    RowState decoded = row.decoded();
    return decoded == null ? row.state().length : heapRows.addRow(decoded);
  }

  private void removeRow(int location) {
    if (HeapRows.isHeapRowId(table.getStateLength(location))) {
      heapRows.removeRow(table.getStateLength(location));
    }
    table.removeRow(location);
  }

  private void updateHeapAccounting() {
    long heapBytes = table.getHeapBytes() + heapRows.getHeapBytes();
    memory.addHeapBytes(heapBytes - accountedHeapBytes);
    accountedHeapBytes = heapBytes;
  }
}
