package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.protocol.ByteReader;
import java.util.Arrays;

/** Iterates over the rows of consecutive blocks of a base. The fields describe the current row. */
final class BlockCursor {
  byte[] array = new byte[0];
  int rowStart;
  int keyStart;
  int keyLength;
  int stateLength;
  int dataStart;
  int dataLength;

  private final ByteReader reader = new ByteReader(array);

  void reset(byte[] blocks, int length) {
    array = blocks;
    reader.reset(blocks, 0, length);
  }

  boolean nextRow() {
    if (!reader.hasRemaining()) {
      return false;
    }
    rowStart = reader.getPosition();
    keyLength = reader.readVarInt();
    keyStart = reader.skipBytes(keyLength);
    stateLength = reader.readVarInt();
    dataLength = reader.readVarInt();
    dataStart = reader.skipBytes(dataLength);
    return true;
  }

  /** Moves to the row of {@code key}, or to an empty row if there is none. */
  void seekRow(byte[] key) {
    while (nextRow()) {
      // Neighbors share their first bytes, and rarely their last.
      if (keyLength == key.length
          && (keyLength == 0 || array[keyStart + keyLength - 1] == key[keyLength - 1])
          && compareKey(key, keyLength) == 0) {
        return;
      }
    }
    stateLength = 0;
    dataLength = 0;
  }

  int compareKey(byte[] key, int length) {
    return Arrays.compareUnsigned(array, keyStart, keyStart + keyLength, key, 0, length);
  }

  RowState decodeRow(RowWorkspace workspace, long evictionTime, RowMemory memory) {
    return workspace.decodeRow(
        array, dataStart, stateLength, dataLength, evictionTime, memory.getMaxRowBytes());
  }
}
