package io.freshpipe.core.history;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordBlock;
import java.io.IOException;
import java.util.Arrays;
import net.sf.jsqlparser.schema.Column;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the runs of a {@link SegmentScanner}: the records of one key in one block. It is
 * also the current block, which may have further records outside the range's offsets.
 */
public final class RunScanner implements RecordBlock {
  private final SegmentScanner records;
  private final int index;
  private final DecodedColumn keys;
  private final long[] runLengths;
  private final long[] positions;
  private final long[] times;
  private final OffsetRange offsets;
  private final boolean coversWholeSegment;
  private int recordCount;
  private int run;
  private int nextRunStart;
  private int start;
  private int end;
  private boolean isInNewBlock;

  RunScanner(SegmentScanner records, SegmentRange range, int index) {
    this.records = records;
    this.index = index;
    keys = records.selectColumn(SegmentFormat.KEY_COLUMN);
    runLengths = records.selectColumn(SegmentFormat.RUN_LENGTH_COLUMN).numbers;
    positions = records.selectColumn(SegmentFormat.OFFSET_COLUMN).numbers;
    times = records.selectColumn(SegmentFormat.TIME_COLUMN).numbers;
    offsets = range.getOffsets();
    coversWholeSegment = range.coversWholeSegment();
  }

  /** Returns the position among the {@link KeyMerger}'s sections. */
  public int getIndex() {
    return index;
  }

  /** Returns the index of the run's first record in the block. */
  public int getRunStart() {
    return start;
  }

  /** Returns the index after that of the run's last record. */
  public int getRunEnd() {
    return end;
  }

  /** Returns whether the previous run was in another block, or there was none. */
  public boolean isInNewBlock() {
    return isInNewBlock;
  }

  @Override
  public int getRecordCount() {
    return recordCount;
  }

  @Override
  public long[] getEventTimes() {
    return times;
  }

  @Override
  public long getOrderTime(int recordIndex) {
    return records.getOrderTime(recordIndex);
  }

  @Override
  public long getSourceTime(int recordIndex) {
    return records.getSourceTime(recordIndex);
  }

  @Override
  public boolean isBackfill(int recordIndex) {
    return (positions[recordIndex] & 1) != 0;
  }

  @Override
  public @Nullable Column findColumn(int fieldIndex) {
    DecodedColumn field = records.getField(fieldIndex);
    return field.hasKeyTags
        ? null
        : new Column(field.tags, field.numbers, field.stringStarts, field.contents);
  }

  @Override
  public FieldValues selectRecord(int recordIndex) {
    records.seekInBlock(recordIndex);
    return records;
  }

  /** Advances to the next run that has records in the range, and returns false if there is none. */
  boolean nextRun() throws IOException {
    isInNewBlock = false;
    do {
      if (nextRunStart == recordCount) {
        recordCount = records.decodeNextBlock();
        if (recordCount == 0) {
          return false;
        }
        isInNewBlock = true;
        run = -1;
        nextRunStart = 0;
      }
      start = nextRunStart;
      nextRunStart += (int) runLengths[++run];
      end = nextRunStart;
      if (!coversWholeSegment) {
        trimRun();
      }
    } while (start == end);
    return true;
  }

  long getSkippedRecordCount() {
    return records.getSkippedRecordCount();
  }

  long getKeyPrefix() {
    return keys.getStringPrefix(run);
  }

  /** Compares the keys of two scanners whose {@link #getKeyPrefix} is equal. */
  int compareKeySuffix(RunScanner other) {
    int length = (int) keys.numbers[run];
    int otherLength = (int) other.keys.numbers[other.run];
    if (length <= Long.BYTES || otherLength <= Long.BYTES) {
      return length - otherLength;
    }
    int keyStart = keys.stringStarts[run];
    int otherStart = other.keys.stringStarts[other.run];
    return Arrays.compareUnsigned(
        keys.contents,
        keyStart,
        keyStart + length,
        other.keys.contents,
        otherStart,
        otherStart + otherLength);
  }

  boolean hasKey(ByteWriter key) {
    return keys.isStringEqual(run, key.getArray(), 0, key.getSize());
  }

  void writeKey(ByteWriter output) {
    output.writeRaw(keys.contents, keys.stringStarts[run], (int) keys.numbers[run]);
  }

  /** Removes the records outside the range. They are at the ends, since a run's offsets ascend. */
  private void trimRun() {
    while (start < end && !offsets.contains(positions[start] >>> 1)) {
      start++;
    }
    while (start < end && !offsets.contains(positions[end - 1] >>> 1)) {
      end--;
    }
  }
}
