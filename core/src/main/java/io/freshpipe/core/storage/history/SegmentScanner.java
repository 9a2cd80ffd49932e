package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.ValueTag;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over one stream's records for one entity in a {@link SegmentRange}, in order of key
 * (unsigned bytes) and then offset. Fields that were not requested are null. Arrays are valid until
 * the next call of {@link #next}, which blocks on disk reads. One thread at a time may use it.
 */
public final class SegmentScanner implements SortedRecords, Closeable {
  private static final DecodedColumn NULL_COLUMN = new DecodedColumn();

  private final SegmentFile file;
  private final @Nullable SectionSummary section;
  private final long afterOffset;
  private final long throughOffset;
  private final boolean coversWholeSegment;
  private final long minEventTime;
  private final NavigableMap<Integer, DecodedColumn> columnsByIndex = new TreeMap<>();
  private final DecodedColumn keys;
  private final long[] runLengths;
  private final long[] positions;
  private final long[] times;
  private final long[] logAppendTimes;
  private DecodedColumn eventIds;
  private final DecodedColumn[] fields;
  private final BitSet selectedBlocks = new BitSet();
  private @Nullable BlockReader blockReader;
  private Predicate<BlockSummary> blockFilter = _ -> true;
  private boolean started;
  private long skippedRecordCount;
  private int blockIndex = -1;
  private int rowCount;
  private int row;
  private int run;
  private int runEnd;

  SegmentScanner(
      SegmentRange range,
      long sectionId,
      int[] fieldIndexes,
      boolean readsEventIds,
      long minEventTime) {
    this(
        range,
        new SegmentFile(range.getSegment()),
        sectionId,
        fieldIndexes,
        readsEventIds,
        true,
        minEventTime);
  }

  /**
   * Creates a scanner that shares {@code file} with others on the same thread.
   *
   * @param readsLogAppendTimes if false, log append times are unknown unless an order time depends
   *     on them
   */
  SegmentScanner(
      SegmentRange range,
      SegmentFile file,
      long sectionId,
      int[] fieldIndexes,
      boolean readsEventIds,
      boolean readsLogAppendTimes,
      long minEventTime) {
    this.file = file;
    section = range.getSegment().getSummary().findSection(sectionId);
    afterOffset = range.getOffsets().afterOffset();
    throughOffset = range.getOffsets().throughOffset();
    coversWholeSegment = range.coversWholeSegment();
    this.minEventTime = minEventTime;
    keys = selectColumn(SegmentFormat.KEY_COLUMN);
    runLengths = selectColumn(SegmentFormat.RUN_LENGTH_COLUMN).numbers;
    positions = selectColumn(SegmentFormat.OFFSET_COLUMN).numbers;
    times = selectColumn(SegmentFormat.TIME_COLUMN).numbers;
    logAppendTimes =
        readsLogAppendTimes || (section != null && section.hasCappedOrAliasRecords())
            ? selectColumn(SegmentFormat.LOG_APPEND_TIME_COLUMN).numbers
            : NULL_COLUMN.numbers;
    eventIds = readsEventIds ? selectColumn(SegmentFormat.EVENT_ID_COLUMN) : NULL_COLUMN;
    fields = new DecodedColumn[section == null ? 0 : section.fieldCount()];
    Arrays.fill(fields, NULL_COLUMN);
    for (int fieldIndex : fieldIndexes) {
      if (fieldIndex < fields.length) {
        fields[fieldIndex] = selectColumn(SegmentFormat.FIRST_FIELD_COLUMN + fieldIndex);
      }
    }
  }

  /** Omits the blocks that {@code filter} rejects. It may reject more of them later. */
  public void setBlockFilter(Predicate<BlockSummary> filter) {
    blockFilter = filter;
  }

  /** Makes the scanner read event ids. Call it before the first record. */
  public void readEventIds() {
    eventIds = selectColumn(SegmentFormat.EVENT_ID_COLUMN);
  }

  /** Advances to the next record, and returns false if there is none. */
  @Override
  public boolean next() throws IOException {
    while (true) {
      if (++row >= rowCount && decodeNextBlock() == 0) {
        return false;
      }
      if (row == runEnd) {
        runEnd += (int) runLengths[++run];
      }
      long offset = getOffset();
      if (offset > afterOffset && offset <= throughOffset) {
        return true;
      }
    }
  }

  /**
   * Returns the number of the range's records that are never yielded because their blocks precede
   * {@code minEventTime}. It is final after the first call of {@link #next}.
   */
  public long getSkippedRecordCount() {
    return skippedRecordCount;
  }

  @Override
  public byte[] getKeyArray() {
    return keys.contents;
  }

  @Override
  public int getKeyStart() {
    return keys.stringStarts[run];
  }

  @Override
  public int getKeyLength() {
    return (int) keys.numbers[run];
  }

  @Override
  public byte[] getEventIdArray() {
    return eventIds.contents;
  }

  @Override
  public int getEventIdStart() {
    return eventIds.stringStarts[row];
  }

  /** Returns 0 if the scanner reads no event ids. */
  @Override
  public int getEventIdLength() {
    return (int) eventIds.numbers[row];
  }

  @Override
  public long getOffset() {
    return positions[row] >>> 1;
  }

  @Override
  public boolean isBackfill() {
    return (positions[row] & 1) != 0;
  }

  @Override
  public long getTimeMillis() {
    return times[row];
  }

  @Override
  public long getLogAppendTimeMillis() {
    return getLogAppendTime(row);
  }

  @Override
  public long getOrderCapMillis() {
    return getOrderCap(row);
  }

  @Override
  public RecordKind getKind() {
    return getKind(row);
  }

  RecordKind getKind(int recordIndex) {
    return SegmentFormat.decodeKind(logAppendTimes[recordIndex]);
  }

  @Override
  public int getFieldCount() {
    return fields.length;
  }

  @Override
  public int getTag(int fieldIndex) {
    return isKeyField(fieldIndex) ? ValueTag.STRING : getField(fieldIndex).tags[row];
  }

  @Override
  public boolean isNull(int fieldIndex) {
    return getField(fieldIndex).tags[row] == ValueTag.NULL;
  }

  @Override
  public long getLong(int fieldIndex) {
    return getField(fieldIndex).numbers[row];
  }

  @Override
  public double getDouble(int fieldIndex) {
    return Double.longBitsToDouble(getLong(fieldIndex));
  }

  @Override
  public boolean getBoolean(int fieldIndex) {
    return getField(fieldIndex).tags[row] == ValueTag.TRUE;
  }

  @Override
  public byte[] getStringArray(int fieldIndex) {
    return isKeyField(fieldIndex) ? getKeyArray() : getField(fieldIndex).contents;
  }

  @Override
  public int getStringStart(int fieldIndex) {
    return isKeyField(fieldIndex) ? getKeyStart() : getField(fieldIndex).stringStarts[row];
  }

  @Override
  public int getStringLength(int fieldIndex) {
    return isKeyField(fieldIndex) ? getKeyLength() : (int) getLong(fieldIndex);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  int getMaxBlockRecordCount() {
    return section == null
        ? 0
        : (int) Math.min(section.recordCount(), SegmentFormat.MAX_BLOCK_RECORDS);
  }

  BlockSummary getBlockSummary() {
    return Objects.requireNonNull(blockReader).getSummary(blockIndex);
  }

  @SuppressWarnings("ReferenceEquality")
  boolean hasLogAppendTimes() {
    return logAppendTimes != NULL_COLUMN.numbers;
  }

  long getLogAppendTime(int recordIndex) {
    return SegmentFormat.decodeLogAppendTime(logAppendTimes[recordIndex]);
  }

  long getOrderCap(int recordIndex) {
    return SegmentFormat.decodeOrderCap(
        logAppendTimes[recordIndex], (positions[recordIndex] & 1) != 0);
  }

  /** Moves to a record of the current block, whether or not it is in the range. */
  void seekInBlock(int recordIndex) {
    if (recordIndex < row) {
      run = -1;
      runEnd = 0;
    }
    for (row = recordIndex; row >= runEnd; ) {
      runEnd += (int) runLengths[++run];
    }
  }

  DecodedColumn getField(int fieldIndex) {
    return fieldIndex < fields.length ? fields[fieldIndex] : NULL_COLUMN;
  }

  private boolean isKeyField(int fieldIndex) {
    return getField(fieldIndex).tags[row] == SegmentFormat.KEY_TAG;
  }

  DecodedColumn selectColumn(int columnIndex) {
    return columnsByIndex.computeIfAbsent(
        columnIndex, _ -> new DecodedColumn(getMaxBlockRecordCount()));
  }

  /** Returns the number of records in the next block, or 0 if there is none. */
  int decodeNextBlock() throws IOException {
    return decodeNextBlock(TimeEquivalence.NONE);
  }

  int decodeNextBlock(TimeEquivalence timeEquivalence) throws IOException {
    if (!started) {
      selectBlocksInRange();
      started = true;
    }
    int nextIndex = selectedBlocks.nextSetBit(blockIndex + 1);
    while (nextIndex >= 0
        && blockReader != null
        && !blockFilter.test(blockReader.getSummary(nextIndex))) {
      nextIndex = selectedBlocks.nextSetBit(nextIndex + 1);
    }
    row = 0;
    rowCount = 0;
    if (nextIndex < 0 || blockReader == null) {
      return 0;
    }
    BlockSummary block = blockReader.getSummary(nextIndex);
    boolean skipsTimes =
        coversWholeSegment
            && !hasLogAppendTimes()
            && timeEquivalence.areTimesEquivalent(block.minTime(), block.maxTime());
    blockReader.decodeBlock(nextIndex, skipsTimes);
    rowCount = block.recordCount();
    blockIndex = nextIndex;
    run = -1;
    runEnd = 0;
    return rowCount;
  }

  /** Restricts the scanner to {@code blockIndexes}. Call it before the first record. */
  void selectBlocks(BlockIndex index, Collection<Integer> blockIndexes) {
    blockIndexes.forEach(selectedBlocks::set);
    openBlockReader(index);
    started = true;
  }

  private void selectBlocksInRange() throws IOException {
    if (section == null) {
      return;
    }
    if (coversWholeSegment && section.maxTime() < minEventTime) {
      skippedRecordCount = section.recordCount();
      return;
    }
    BlockIndex index = file.readIndex(section);
    for (int i = 0; i < index.blocks().size(); i++) {
      BlockSummary block = index.blocks().get(i).summary();
      boolean isInsideRange = block.minOffset() > afterOffset && block.maxOffset() <= throughOffset;
      if (isInsideRange && block.maxTime() < minEventTime) {
        skippedRecordCount += block.recordCount();
      } else if (block.maxOffset() > afterOffset
          && block.minOffset() <= throughOffset
          && blockFilter.test(block)) {
        selectedBlocks.set(i);
      }
    }
    openBlockReader(index);
  }

  private void openBlockReader(BlockIndex index) {
    int[] columnIndexes = columnsByIndex.keySet().stream().mapToInt(Integer::intValue).toArray();
    DecodedColumn[] columns = columnsByIndex.values().toArray(DecodedColumn[]::new);
    blockReader = new BlockReader(file, index, selectedBlocks, columnIndexes, columns);
  }
}
