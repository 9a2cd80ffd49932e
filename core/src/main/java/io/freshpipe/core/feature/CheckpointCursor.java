package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteWriter;

/**
 * Writes a {@link ViewRows} as chunks. The rows must not change until the last chunk.
 *
 * <pre>
 * byte    row format version
 * int64   eviction time
 * entry*  PACKED_ROW: key, state length, data
 *         HEAP_ROW_FRAGMENT: bytes of the next heap row's state, which may span chunks
 *         HEAP_ROW: key
 * byte    END_OF_CHUNK
 * </pre>
 */
public final class CheckpointCursor {
  static final int END_OF_CHUNK = 0;
  static final int PACKED_ROW = 1;
  static final int HEAP_ROW_FRAGMENT = 2;
  static final int HEAP_ROW = 3;

  private static final int CHUNK_BYTES = 128 * 1024;

  private final ViewRows rows;
  private final RowTable table;
  private final HeapRows heapRows;
  private final long modificationCount;
  private final ByteWriter heapRowState = new ByteWriter();
  private final SectionScratch scratch = new SectionScratch();
  private int writtenStateBytes;
  private byte[] buffer = new byte[0];
  private int location;
  private boolean isFinished;

  CheckpointCursor(ViewRows rows, RowTable table, HeapRows heapRows) {
    this.rows = rows;
    this.table = table;
    this.heapRows = heapRows;
    modificationCount = rows.getModificationCount();
    location = table.findNextLocation(RowIndex.NO_LOCATION);
  }

  /**
   * Appends a chunk of about 128 KiB and returns true, or appends nothing and returns false after
   * the last. There is at least one chunk.
   */
  public boolean writeChunk(ByteWriter output) {
    if (isFinished) {
      return false;
    }
    if (rows.getModificationCount() != modificationCount) {
      throw new IllegalStateException("the rows changed while their checkpoint was being written");
    }
    int chunkEnd = output.getSize() + CHUNK_BYTES;
    output.writeByte(ViewRows.ROW_FORMAT_VERSION);
    output.writeLong(rows.getEvictionTime());
    while (location != RowIndex.NO_LOCATION && output.getSize() < chunkEnd) {
      int stateLength = table.getStateLength(location);
      if (HeapRows.isHeapRowId(stateLength)) {
        writeHeapRowFragment(stateLength, chunkEnd - output.getSize(), output);
      } else {
        writePackedRow(stateLength, output);
      }
    }
    output.writeByte(END_OF_CHUNK);
    isFinished = location == RowIndex.NO_LOCATION;
    return true;
  }

  private void writePackedRow(int stateLength, ByteWriter output) {
    int dataLength = table.getDataLength(location);
    if (buffer.length < dataLength) {
      buffer = new byte[2 * dataLength];
    }
    table.copyData(location, buffer);
    output.writeByte(PACKED_ROW);
    output.writeBytes(table.copyKey(location));
    output.writeVarLong(stateLength);
    output.writeBytes(buffer, 0, dataLength);
    location = table.findNextLocation(location);
  }

  private void writeHeapRowFragment(int id, int maxLength, ByteWriter output) {
    if (writtenStateBytes == 0) {
      heapRowState.truncate(0);
      heapRows.getRow(id).writeTo(heapRowState, new ByteWriter(), scratch);
    }
    int length = Math.min(maxLength, heapRowState.getSize() - writtenStateBytes);
    output.writeByte(HEAP_ROW_FRAGMENT);
    output.writeBytes(heapRowState.getArray(), writtenStateBytes, length);
    writtenStateBytes += length;
    if (writtenStateBytes == heapRowState.getSize()) {
      output.writeByte(HEAP_ROW);
      output.writeBytes(table.copyKey(location));
      writtenStateBytes = 0;
      location = table.findNextLocation(location);
    }
  }
}
