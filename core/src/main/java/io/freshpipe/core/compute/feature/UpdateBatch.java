package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.util.Arrays;

/** Row updates of one view version, in order. Consecutive updates of one key form a run. */
public final class UpdateBatch {
  /** A batch that has reached this size takes no further log entries. */
  private static final int TARGET_BYTES = 256 * 1024;

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_REUSED_BYTES = 256 << 10;

  private ByteWriter bytes = new ByteWriter();
  // For each run, the position of its key and that of its first update, which follows the key.
  private int[] positions = new int[8];
  private int runCount;
  private int updateCount;
  // For each call of endRecord, the offset and the size so far. The encoding omits them.
  private long[] records = new long[0];
  private int recordCount;

  public void clear() {
    bytes = bytes.getSize() > MAX_REUSED_BYTES ? new ByteWriter() : bytes;
    bytes.truncate(0);
    runCount = 0;
    updateCount = 0;
    recordCount = 0;
  }

  public boolean isEmpty() {
    return updateCount == 0;
  }

  public boolean isFull() {
    return bytes.getSize() >= TARGET_BYTES;
  }

  public int getUpdateCount() {
    return updateCount;
  }

  /** Returns the size of the keys and updates. */
  public int getByteCount() {
    return bytes.getSize();
  }

  /** Appends the updates of {@code later}. */
  public void addBatch(UpdateBatch later) {
    if (positions.length < 2 * (runCount + later.runCount)) {
      positions = Arrays.copyOf(positions, 4 * (runCount + later.runCount));
    }
    for (int i = 0; i < 2 * later.runCount; i++) {
      positions[2 * runCount + i] = bytes.getSize() + later.positions[i];
    }
    for (int i = 0; i < later.recordCount; i++) {
      addRecord(later.getRecordOffset(i), bytes.getSize() + later.getRecordEnd(i));
    }
    bytes.writeRaw(later.getArray(), 0, later.getByteCount());
    runCount += later.runCount;
    updateCount += later.updateCount;
  }

  public void writeTo(ByteWriter output) {
    output.writeByte(FORMAT_VERSION);
    output.writeVarLong(updateCount);
    output.writeVarLong(runCount);
    for (int run = 0; run < runCount; run++) {
      output.writeBytes(getArray(), getKeyStart(run), getKeyLength(run));
      output.writeBytes(getArray(), getUpdatesStart(run), getUpdatesLength(run));
    }
  }

  /** Replaces the content with what {@link #writeTo} wrote. */
  public void readFrom(ByteReader input) {
    clear();
    int version = input.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "update batch has format version " + version + ", expected " + FORMAT_VERSION);
    }
    updateCount = input.readVarInt();
    for (int remaining = input.readVarInt(); remaining > 0; remaining--) {
      int keyLength = input.readVarInt();
      beginRun(input.getArray(), input.skipBytes(keyLength), keyLength);
      int updatesLength = input.readVarInt();
      bytes.writeRaw(input.getArray(), input.skipBytes(updatesLength), updatesLength);
    }
  }

  /** Returns the writer to which the caller appends one update of the key. */
  ByteWriter beginUpdate(byte[] keyArray, int keyStart, int keyLength) {
    int last = runCount - 1;
    if (last < 0
        // Most keys differ from the previous one in their last byte.
        || (keyLength > 0
            && (getKeyLength(last) != keyLength
                || getArray()[getUpdatesStart(last) - 1] != keyArray[keyStart + keyLength - 1]))
        || !Arrays.equals(
            getArray(),
            getKeyStart(last),
            getUpdatesStart(last),
            keyArray,
            keyStart,
            keyStart + keyLength)) {
      beginRun(keyArray, keyStart, keyLength);
    }
    updateCount++;
    return bytes;
  }

  /**
   * Assigns the update since the previous call, if any, to the record at {@code offset}. Either all
   * updates of a batch have a record, or none.
   */
  public void endRecord(long offset) {
    if (bytes.getSize() > (recordCount == 0 ? 0 : getRecordEnd(recordCount - 1))) {
      addRecord(offset, bytes.getSize());
    }
  }

  public int getRecordCount() {
    return recordCount;
  }

  public long getRecordOffset(int record) {
    return records[2 * record];
  }

  /** Returns the position after a record's update. */
  public int getRecordEnd(int record) {
    return (int) records[2 * record + 1];
  }

  public int getRunCount() {
    return runCount;
  }

  public byte[] getArray() {
    return bytes.getArray();
  }

  public int getKeyStart(int run) {
    return positions[2 * run];
  }

  public int getKeyLength(int run) {
    return getUpdatesStart(run) - getKeyStart(run);
  }

  public int getUpdatesStart(int run) {
    return positions[2 * run + 1];
  }

  public int getUpdatesLength(int run) {
    return (run + 1 < runCount ? getKeyStart(run + 1) : bytes.getSize()) - getUpdatesStart(run);
  }

  private void addRecord(long offset, int end) {
    if (2 * recordCount == records.length) {
      records = Arrays.copyOf(records, Math.max(8, 2 * records.length));
    }
    records[2 * recordCount] = offset;
    records[2 * recordCount++ + 1] = end;
  }

  private void beginRun(byte[] keyArray, int keyStart, int keyLength) {
    if (2 * runCount == positions.length) {
      positions = Arrays.copyOf(positions, 2 * positions.length);
    }
    positions[2 * runCount] = bytes.getSize();
    bytes.writeRaw(keyArray, keyStart, keyLength);
    positions[2 * runCount + 1] = bytes.getSize();
    runCount++;
  }
}
