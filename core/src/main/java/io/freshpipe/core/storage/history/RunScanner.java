package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordBlock;
import io.freshpipe.protocol.record.RecordKind;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import net.sf.jsqlparser.schema.Column;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the runs of a {@link SegmentScanner}: the records of one key in one block. It is
 * also the current block, which may have further records outside the range's offsets.
 */
public final class RunScanner implements RecordBlock, Closeable {
  private final SegmentScanner records;
  private final int index;
  private final TimeEquivalence timeEquivalence;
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

  /** Creates a scanner, which does no I/O before its first {@link #nextRun}. */
  public RunScanner(SectionQuery query) {
    this(query, new SegmentFile(query.range().getSegment()), 0);
  }

  RunScanner(SectionQuery query, SegmentFile file, int index) {
    SegmentRange range = query.range();
    long sectionId = SegmentFormat.computeSectionId(query.streamId(), query.entityId());

    records =
        new SegmentScanner(
            range,
            file,
            sectionId,
            query.fieldIndexes(),
            /* readsEventIds= */ false,
            query.readsLogAppendTimes(),
            query.minEventTime());
    timeEquivalence = query.timeEquivalence();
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
  public long getOrderCap(int recordIndex) {
    return records.getOrderCap(recordIndex);
  }

  @Override
  public long getLogAppendTime(int recordIndex) {
    return records.getLogAppendTime(recordIndex);
  }

  @Override
  public RecordKind getKind(int recordIndex) {
    return records.getKind(recordIndex);
  }

  @Override
  public long getMinEventTime() {
    return records.getBlockSummary().minTime();
  }

  @Override
  public long getMaxEventTime() {
    return records.getBlockSummary().maxTime();
  }

  @Override
  public long[] getPositions() {
    return positions;
  }

  @Override
  public boolean hasLogAppendTimes() {
    return records.hasLogAppendTimes();
  }

  @Override
  public @Nullable Column findColumn(int fieldIndex) {
    DecodedColumn field = records.getField(fieldIndex);
    return field.hasKeyTags
        ? null
        : new Column(
            field.tags,
            field.numbers,
            field.stringStarts,
            field.contents,
            field.findEntryIndexes());
  }

  @Override
  public FieldValues selectRecord(int recordIndex) {
    records.seekInBlock(recordIndex);
    return records;
  }

  /** Advances to the next run that has records in the range, and returns false if there is none. */
  public boolean nextRun() throws IOException {
    isInNewBlock = false;
    do {
      if (nextRunStart == recordCount) {
        recordCount = records.decodeNextBlock(timeEquivalence);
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

  public byte[] getKeyArray() {
    return keys.contents;
  }

  public int getKeyStart() {
    return keys.stringStarts[run];
  }

  public int getKeyLength() {
    return (int) keys.numbers[run];
  }

  @Override
  public void close() throws IOException {
    records.close();
  }

  int getMaxBlockRecordCount() {
    return records.getMaxBlockRecordCount();
  }

  public long getSkippedRecordCount() {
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
    output.writeRaw(getKeyArray(), getKeyStart(), getKeyLength());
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
