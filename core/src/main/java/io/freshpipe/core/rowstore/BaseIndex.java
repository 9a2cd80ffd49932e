package io.freshpipe.core.rowstore;

import io.freshpipe.core.feature.RowState;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The immutable description of a base file, which stays on the heap. See docs/formats.md.
 *
 * <pre>
 * block*   rows in ascending key order, each: key, state length, data length, data
 * index    format versions, partition, summary, row count, block count, and for each block:
 *          lowest possible key, length, CRC32C
 * trailer  int64 position of the index; int32 CRC32C of the index; int32 CRC32C of the position
 * </pre>
 *
 * <p>A row's data is its encoded state, and then updates that are not yet folded into it.
 */
final class BaseIndex {
  static final int NO_BLOCK = -1;
  static final int TRAILER_BYTES = 2 * Long.BYTES;

  private static final int FORMAT_VERSION = 1;

  private final int partition;
  private final BaseSummary summary;
  private final long rowCount;
  private final byte[] keys;
  // These two have one more element than there are blocks.
  private final int[] keyStarts;
  private final long[] positions;
  private final int[] checksums;

  /** Collects the blocks of a new file. */
  static final class Builder {
    private final ByteWriter blocks = new ByteWriter();
    private int blockCount;

    /** Starts a block whose keys are at least the given one, which exceeds all earlier keys. */
    void beginBlock(byte[] keyArray, int keyStart, int keyLength) {
      blocks.writeBytes(keyArray, keyStart, keyLength);
      blockCount++;
    }

    void endBlock(int length, long checksum) {
      blocks.writeVarLong(length);
      blocks.writeVarLong(checksum);
    }

    byte[] encodeIndex(int partition, BaseSummary summary, long rowCount) {
      ByteWriter output = new ByteWriter();
      output.writeVarLong(FORMAT_VERSION);
      output.writeVarLong(RowState.FORMAT_VERSION);
      output.writeVarLong(partition);
      output.writeVarLong(summary.programId());
      output.writeVarLong(summary.offset());
      output.writeVarLong(summary.foldedCount());
      output.writeLong(summary.evictionTime());
      output.writeVarLong(rowCount);
      output.writeVarLong(blockCount);
      output.writeRaw(blocks.getArray(), 0, blocks.getSize());
      return output.toByteArray();
    }
  }

  BaseIndex(byte[] encoding) {
    ByteReader input = new ByteReader(encoding);
    int version = input.readVarInt();
    int rowVersion = input.readVarInt();
    if (version != FORMAT_VERSION || rowVersion != RowState.FORMAT_VERSION) {
      throw new MalformedDataException(
          "base has format version %d and row format version %d, expected %d and %d"
              .formatted(version, rowVersion, FORMAT_VERSION, RowState.FORMAT_VERSION));
    }
    partition = input.readVarInt();
    summary =
        new BaseSummary(
            input.readVarInt(), input.readVarLong(), input.readVarLong(), input.readLong());
    rowCount = input.readVarLong();
    checksums = new int[input.readVarInt()];
    keyStarts = new int[checksums.length + 1];
    positions = new long[checksums.length + 1];
    ByteWriter keyBytes = new ByteWriter();
    for (int block = 0; block < checksums.length; block++) {
      int keyLength = input.readVarInt();
      keyBytes.writeRaw(encoding, input.skipBytes(keyLength), keyLength);
      keyStarts[block + 1] = keyBytes.getSize();
      positions[block + 1] = positions[block] + input.readVarInt();
      checksums[block] = (int) input.readVarLong();
    }
    keys = keyBytes.toByteArray();
  }

  static int computeChecksum(byte[] array, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, start, length);
    return (int) checksum.getValue();
  }

  int getPartition() {
    return partition;
  }

  BaseSummary getSummary() {
    return summary;
  }

  long getRowCount() {
    return rowCount;
  }

  int getBlockCount() {
    return checksums.length;
  }

  /** Returns where a block starts. For the block count, that is the size of all blocks. */
  long getPosition(int block) {
    return positions[block];
  }

  int getLength(int block) {
    return (int) (positions[block + 1] - positions[block]);
  }

  int getChecksum(int block) {
    return checksums[block];
  }

  long getHeapBytes() {
    return keys.length + (long) checksums.length * (Long.BYTES + 2 * Integer.BYTES);
  }

  /** Returns the only block that can hold {@code key}, or {@link #NO_BLOCK}. */
  int findBlock(byte[] key) {
    int low = 0;
    int high = checksums.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(keys, keyStarts[middle], keyStarts[middle + 1], key, 0, key.length)
          <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
