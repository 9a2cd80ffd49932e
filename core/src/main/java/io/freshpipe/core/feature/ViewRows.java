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
 * the heap instead, where the cost of an update or a read does not depend on its size. The limit is
 * higher while the heap is short. All forms give the same answers. See journal/row-store.md.
 */
public final class ViewRows implements AutoCloseable {
  /** Changes whenever the encoding of rows or the planning of a view does. */
  public static final int ROW_FORMAT_VERSION = 4;

  static final int MIN_PENDING_BYTES = 384;
  private static final int PENDING_SHARE_DIVISOR = 3;
  private static final int APPEND_SPARE_BYTES = 192;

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
        MIN_PACKED_LIMIT_BYTES + PACKED_LIMIT_BYTES_PER_FEATURE * program.features.size();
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
        int run = firstRun + i;
        applyRun(
            hashes[i],
            batch.getArray(),
            batch.getKeyStart(run),
            batch.getKeyLength(run),
            batch.getArray(),
            batch.getUpdatesStart(run),
            batch.getUpdatesLength(run),
            workspace);
      }
    }
    program.releaseWorkspace(workspace);
    updateHeapAccounting();
  }

  /** Starts a fold of events that are grouped by key; {@code newEvictionTime} is as above. */
  public RowBuilder createBuilder(long newEvictionTime) {
    beginModification(newEvictionTime);
    return new RowBuilder(program, this);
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
      sweptBytes += isOnHeap(location) ? MAX_SWEEP_BYTES / 2 : table.getDataLength(location);
      RowState row = openRow(location, workspace);
      row.decodeAllSections();
      if (!storeRow(location, row, 0, workspace)) {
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

  int findRow(int hash, byte[] array, int keyStart, int keyLength) {
    requireOpen();
    return table.findRow(hash, array, keyStart, keyLength);
  }

  /** Stores a row that {@link #openRow} returned, and returns the number of encoded bytes. */
  int storeBuiltRow(int location, int hash, ByteWriter key, RowState row, RowWorkspace workspace) {
    ByteWriter state = packRow(location, row, workspace);
    if (location != NO_LOCATION) {
      replaceRow(location, row, state, 0, workspace);
    } else if (state == null) {
      int added = table.addRow(hash, key.getArray(), 0, key.getSize(), 0, NO_BYTES, 0, 0);
      replaceRow(added, row, null, 0, workspace);
    } else if (state.getSize() > 0) {
      table.addRow(
          hash,
          key.getArray(),
          0,
          key.getSize(),
          state.getSize(),
          state.getArray(),
          0,
          state.getSize());
    }
    return state == null ? 0 : state.getSize();
  }

  /** Applies the encoded updates of one key, which are in {@code array}. */
  void applyRun(
      int hash,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      byte[] array,
      int start,
      int length,
      RowWorkspace workspace) {
    int location = table.findRow(hash, keyArray, keyStart, keyLength);
    if (location == NO_LOCATION) {
      boolean fits = length <= MIN_PENDING_BYTES;
      location =
          table.addRow(hash, keyArray, keyStart, keyLength, 0, array, start, fits ? length : 0);
      if (fits) {
        return;
      }
    }
    int stateLength = table.getStateLength(location);
    if (HeapRows.isHeapRowId(stateLength)) {
      workspace.addUpdates(openRow(location, workspace), array, start, length);
      heapRows.recordUpdates(stateLength, length);
      return;
    }
    int maxPendingBytes = Math.max(MIN_PENDING_BYTES, stateLength / PENDING_SHARE_DIVISOR);
    if (table.getDataLength(location) - stateLength + length <= maxPendingBytes) {
      int spareBytes = stateLength < MIN_PENDING_BYTES ? APPEND_SPARE_BYTES : 0;
      table.appendData(location, array, start, length, spareBytes);
    } else {
      RowState row = openRow(location, workspace);
      workspace.addUpdates(row, array, start, length);
      storeRow(location, row, stateLength < SMALL_STATE_BYTES ? MIN_PENDING_BYTES : 0, workspace);
    }
  }

  /** Returns the row at {@code location}, or an empty one for {@code NO_LOCATION}. */
  RowState openRow(int location, RowWorkspace workspace) {
    if (location == NO_LOCATION || !isOnHeap(location)) {
      return workspace.decodeRow(table, location, evictionTime);
    }
    RowState row = heapRows.getRow(table.getStateLength(location));
    row.setEvictionTime(evictionTime);
    return row;
  }

  /** Stores an opened row in the form that suits its size. Returns false if it was removed. */
  private boolean storeRow(int location, RowState row, int spareBytes, RowWorkspace workspace) {
    return replaceRow(location, row, packRow(location, row, workspace), spareBytes, workspace);
  }

  /** Returns the encoding of an opened row, or null if the row is too large to be packed. */
  private @Nullable ByteWriter packRow(int location, RowState row, RowWorkspace workspace) {
    int limitBytes = maxPackedBytes << memory.getHeapPressure();
    // The lower limit keeps a row near the limit from alternating between the two forms.
    int maxBytes = location != NO_LOCATION && isOnHeap(location) ? limitBytes / 2 : limitBytes;
    ByteWriter state =
        row.removeExpired(workspace.scratch) <= maxBytes ? workspace.encodeRow(row) : null;
    return state != null && state.getSize() <= maxBytes ? state : null;
  }

  private boolean replaceRow(
      int location,
      RowState row,
      @Nullable ByteWriter state,
      int spareBytes,
      RowWorkspace workspace) {
    boolean wasOnHeap = isOnHeap(location);
    if (state == null) {
      row.releaseSpareMemory();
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
    if (state.getSize() == 0) {
      table.removeRow(location);
      return false;
    }
    table.replaceData(location, state.getSize(), state.getArray(), 0, state.getSize(), spareBytes);
    return true;
  }

  private void moveToHeap(int location, RowState row) {
    table.replaceData(location, heapRows.addRow(row), NO_BYTES, 0, 0, 0);
    updateHeapAccounting();
  }

  private boolean isOnHeap(int location) {
    return HeapRows.isHeapRowId(table.getStateLength(location));
  }

  private void readPackedRow(ByteReader input, int keyStart, int keyLength) {
    int stateLength = input.readVarInt();
    int dataLength = input.readVarInt();
    int dataStart = input.skipBytes(dataLength);
    byte[] array = input.getArray();
    int hash = hashNewKey(array, keyStart, keyLength);
    table.addRow(hash, array, keyStart, keyLength, stateLength, array, dataStart, dataLength);
  }

  private void readHeapRow(byte[] array, int keyStart, int keyLength) {
    ByteWriter state = getHeapRowFragments();
    heapRowFragments = null;
    int location =
        table.addRow(
            hashNewKey(array, keyStart, keyLength), array, keyStart, keyLength, 0, NO_BYTES, 0, 0);
    RowWorkspace workspace = program.acquireWorkspace();
    RowState row = openRow(location, workspace);
    row.load(state.getArray(), state.getSize(), evictionTime);
    row.decodeAllSections();
    storeRow(location, row, 0, workspace);
    program.releaseWorkspace(workspace);
  }

  private int hashNewKey(byte[] array, int keyStart, int keyLength) {
    int hash = RowTable.hashKey(array, keyStart, keyLength);
    if (table.findRow(hash, array, keyStart, keyLength) != NO_LOCATION) {
      String key = new String(array, keyStart, keyLength, StandardCharsets.UTF_8);
      throw new MalformedDataException("checkpoint has a second row for key " + key);
    }
    return hash;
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

  void updateHeapAccounting() {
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
