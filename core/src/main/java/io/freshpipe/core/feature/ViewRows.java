package io.freshpipe.core.feature;

import static io.freshpipe.core.feature.RowIndex.NO_LOCATION;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * One partition's rows of one view version. Used by one thread at a time.
 *
 * <p>A row is normally packed off the heap, as its encoded state followed by pending updates. An
 * update is appended; when the pending ones outgrow a share of the state, they are folded into it.
 * A read folds them into a scratch copy. A row whose state exceeds a size limit stays decoded on
 * the heap instead, where the cost of an update or a read does not depend on its size. All forms
 * give the same answers. See journal/row-store.md.
 */
public final class ViewRows implements AutoCloseable {
  /** Changes whenever the encoding of rows or the planning of a view does. */
  public static final int ROW_FORMAT_VERSION = 1;

  private static final int MIN_PENDING_BYTES = 384;
  private static final int PENDING_SHARE_DIVISOR = 3;
  private static final int APPEND_SPARE_BYTES = 64;

  /** A row with less state keeps its slot after a fold, since it would soon grow back into it. */
  private static final int SMALL_STATE_BYTES = MIN_PENDING_BYTES * PENDING_SHARE_DIVISOR;

  private static final int MIN_PACKED_LIMIT_BYTES = 8 * 1024;
  private static final int PACKED_LIMIT_BYTES_PER_FEATURE = 400;

  /** Bounds the time of one sweep call, at about 5 ns a byte. */
  private static final int MAX_SWEEP_BYTES = 128 * 1024;

  private static final byte[] NO_BYTES = new byte[0];

  private final ViewProgram program;
  private final RowMemory memory;
  private final RowTable table;
  private final HeapRows heapRows = new HeapRows();
  private final int maxPackedBytes;
  private RowIndex.@Nullable Cursor sweepCursor;
  private @Nullable ByteWriter heapRowFragments;
  private long evictionTime = Long.MIN_VALUE;
  private long accountedHeapBytes;
  private long modificationCount;
  private boolean isClosed;

  public ViewRows(ViewProgram program, RowMemory memory) {
    this.program = program;
    this.memory = memory;
    table = new RowTable(memory);
    maxPackedBytes =
        Math.max(MIN_PACKED_LIMIT_BYTES, PACKED_LIMIT_BYTES_PER_FEATURE * program.features.size());
  }

  /** Applies {@code batch}, and may discard what no answer from {@code newEvictionTime} needs. */
  public void applyUpdates(UpdateBatch batch, long newEvictionTime) {
    beginModification(newEvictionTime);
    if (batch.isEmpty()) {
      return;
    }
    RowWorkspace workspace = program.acquireWorkspace();
    int[] hashes = workspace.keyHashes;
    for (int firstRun = 0; firstRun < batch.getRunCount(); firstRun += hashes.length) {
      int runCount = Math.min(hashes.length, batch.getRunCount() - firstRun);
      for (int i = 0; i < runCount; i++) {
        int run = firstRun + i;
        hashes[i] =
            RowTable.hashKey(batch.getArray(), batch.getKeyStart(run), batch.getKeyLength(run));
      }
      table.prefetchRows(hashes, runCount);
      for (int i = 0; i < runCount; i++) {
        applyRun(batch, firstRun + i, hashes[i], workspace);
      }
    }
    program.releaseWorkspace(workspace);
    updateHeapAccounting();
  }

  /**
   * Writes one {@link ValueTag} value for each feature, then for each derived feature.
   *
   * @param evaluatedAt at least {@link #getEvictionTime}
   */
  public void writeFeatures(byte[] key, long evaluatedAt, ByteWriter output) {
    requireOpen();
    if (evaluatedAt < evictionTime) {
      throw new IllegalArgumentException(
          "evaluatedAt " + evaluatedAt + " is before the eviction time " + evictionTime);
    }
    RowWorkspace workspace = program.acquireWorkspace();
    int location = table.findRow(RowTable.hashKey(key, 0, key.length), key, 0, key.length);
    workspace.answerWriter.writeAnswer(openRow(location, workspace), evaluatedAt, output);
    program.releaseWorkspace(workspace);
  }

  /** Returns the highest eviction time so far, or {@link Long#MIN_VALUE}. */
  public long getEvictionTime() {
    return evictionTime;
  }

  /**
   * Shrinks or frees up to {@code maxRowCount} further rows, or fewer if they are large.
   *
   * @return true if this call ended a pass over all rows
   */
  public boolean sweepExpiredRows(long newEvictionTime, int maxRowCount) {
    beginModification(newEvictionTime);
    RowIndex.Cursor cursor = sweepCursor == null ? table.createCursor() : sweepCursor;
    sweepCursor = cursor;
    RowWorkspace workspace = program.acquireWorkspace();
    int sweptBytes = 0;
    for (int i = 0; i < maxRowCount && sweptBytes < MAX_SWEEP_BYTES; i++) {
      int location = cursor.findNextLocation();
      if (location == NO_LOCATION) {
        sweepCursor = null;
        break;
      }
      sweptBytes += isOnHeap(location) ? maxPackedBytes : table.getDataLength(location);
      if (!storeRow(location, openRow(location, workspace), 0, workspace)) {
        cursor.revisitSlot();
      }
    }
    program.releaseWorkspace(workspace);
    updateHeapAccounting();
    return sweepCursor == null;
  }

  public int getRowCount() {
    return table.getRowCount();
  }

  /** Returns this instance's share of {@link RowMemory#getUsedBytes}. */
  public long getMemoryBytes() {
    return table.getPageBytes() + accountedHeapBytes;
  }

  public CheckpointCursor createCheckpointCursor() {
    requireOpen();
    return new CheckpointCursor(this, table, heapRows);
  }

  /** Loads the next chunk of a checkpoint of the same view version into a new instance. */
  public void readCheckpointChunk(ByteReader input) {
    int version = input.readByte();
    if (version != ROW_FORMAT_VERSION) {
      throw new MalformedDataException(
          "checkpoint has row format version " + version + ", expected " + ROW_FORMAT_VERSION);
    }
    beginModification(input.readLong());
    for (int tag = input.readByte(); tag != CheckpointCursor.END_OF_CHUNK; tag = input.readByte()) {
      int length = input.readVarInt();
      int start = input.skipBytes(length);
      switch (tag) {
        case CheckpointCursor.PACKED_ROW -> readPackedRow(input, start, length);
        case CheckpointCursor.HEAP_ROW_FRAGMENT ->
            getHeapRowFragments().writeRaw(input.getArray(), start, length);
        case CheckpointCursor.HEAP_ROW -> readHeapRow(input.getArray(), start, length);
        default -> throw new MalformedDataException("unknown checkpoint entry tag " + tag);
      }
    }
    updateHeapAccounting();
  }

  @Override
  public void close() {
    isClosed = true;
    modificationCount++;
    table.releasePages();
    heapRows.clear();
    memory.addHeapBytes(-accountedHeapBytes);
    accountedHeapBytes = 0;
  }

  long getModificationCount() {
    return modificationCount;
  }

  private void applyRun(UpdateBatch batch, int run, int hash, RowWorkspace workspace) {
    byte[] array = batch.getArray();
    int keyStart = batch.getKeyStart(run);
    int keyLength = batch.getKeyLength(run);
    int length = batch.getUpdatesLength(run);
    int location = table.findRow(hash, array, keyStart, keyLength);
    if (location == NO_LOCATION) {
      int capacity = length <= MIN_PENDING_BYTES ? length : 0;
      location = table.addRow(hash, array, keyStart, keyLength, capacity);
    }
    int stateLength = table.getStateLength(location);
    if (HeapRows.isHeapRowId(stateLength)) {
      workspace.addRun(openRow(location, workspace), batch, run);
      heapRows.updateAccounting(stateLength);
      return;
    }
    int maxPendingBytes = Math.max(MIN_PENDING_BYTES, stateLength / PENDING_SHARE_DIVISOR);
    if (table.getDataLength(location) - stateLength + length <= maxPendingBytes) {
      table.appendData(location, array, batch.getUpdatesStart(run), length, APPEND_SPARE_BYTES);
    } else {
      RowState row = openRow(location, workspace);
      workspace.addRun(row, batch, run);
      storeRow(location, row, stateLength < SMALL_STATE_BYTES ? MIN_PENDING_BYTES : 0, workspace);
    }
  }

  private RowState openRow(int location, RowWorkspace workspace) {
    if (location == NO_LOCATION || !isOnHeap(location)) {
      return workspace.decodeRow(table, location, evictionTime);
    }
    RowState row = heapRows.getRow(table.getStateLength(location));
    row.setEvictionTime(evictionTime);
    return row;
  }

  /** Stores an opened row in the form that suits its size. Returns false if it was removed. */
  private boolean storeRow(int location, RowState row, int spareBytes, RowWorkspace workspace) {
    boolean wasOnHeap = isOnHeap(location);
    // The lower limit keeps a row near the limit from alternating between the two forms.
    int maxBytes = wasOnHeap ? maxPackedBytes / 2 : maxPackedBytes;
    long entryCount = row.removeExpired();
    ByteWriter state = entryCount <= maxBytes ? workspace.encodeRow(row) : null;
    if (state == null || state.getSize() > maxBytes) {
      if (wasOnHeap) {
        heapRows.updateAccounting(table.getStateLength(location));
      } else {
        workspace.detachRow();
        moveToHeap(location, row);
      }
      return true;
    }
    if (wasOnHeap) {
      heapRows.removeRow(table.getStateLength(location));
    }
    if (entryCount == 0) {
      table.removeRow(location);
      return false;
    }
    table.replaceData(location, state.getSize(), state.getArray(), 0, state.getSize(), spareBytes);
    return true;
  }

  private void moveToHeap(int location, RowState row) {
    table.replaceData(location, heapRows.addRow(row), NO_BYTES, 0, 0, 0);
  }

  private boolean isOnHeap(int location) {
    return HeapRows.isHeapRowId(table.getStateLength(location));
  }

  private void readPackedRow(ByteReader input, int keyStart, int keyLength) {
    int stateLength = input.readVarInt();
    int dataLength = input.readVarInt();
    int dataStart = input.skipBytes(dataLength);
    int location = addCheckpointRow(input.getArray(), keyStart, keyLength, dataLength);
    table.replaceData(location, stateLength, input.getArray(), dataStart, dataLength, 0);
  }

  private void readHeapRow(byte[] array, int keyStart, int keyLength) {
    ByteWriter state = getHeapRowFragments();
    heapRowFragments = null;
    RowState row = new RowState(program);
    row.reset(evictionTime);
    row.readFrom(new ByteReader(state.getArray(), 0, state.getSize()));
    moveToHeap(addCheckpointRow(array, keyStart, keyLength, 0), row);
  }

  private int addCheckpointRow(byte[] array, int keyStart, int keyLength, int dataCapacity) {
    int hash = RowTable.hashKey(array, keyStart, keyLength);
    if (table.findRow(hash, array, keyStart, keyLength) != NO_LOCATION) {
      String key = new String(array, keyStart, keyLength, StandardCharsets.UTF_8);
      throw new MalformedDataException("checkpoint has a second row for key " + key);
    }
    return table.addRow(hash, array, keyStart, keyLength, dataCapacity);
  }

  private ByteWriter getHeapRowFragments() {
    if (heapRowFragments == null) {
      heapRowFragments = new ByteWriter();
    }
    return heapRowFragments;
  }

  private void beginModification(long newEvictionTime) {
    requireOpen();
    modificationCount++;
    evictionTime = Math.max(evictionTime, newEvictionTime);
  }

  private void updateHeapAccounting() {
    long heapBytes = table.getHeapBytes() + heapRows.getHeapBytes();
    if (heapBytes != accountedHeapBytes) {
      memory.addHeapBytes(heapBytes - accountedHeapBytes);
      accountedHeapBytes = heapBytes;
    }
  }

  private void requireOpen() {
    if (isClosed) {
      throw new IllegalStateException(
          "the rows of view " + program.getDefinition().name() + " are closed");
    }
  }
}
