package io.freshpipe.core.storage.history;

import io.freshpipe.core.storage.history.BlockIndex.Block;
import io.freshpipe.core.storage.history.BlockIndex.Pages;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Decodes selected columns of selected blocks of a section, in ascending order. It reads a column's
 * pages for neighboring blocks of a stripe at once, and neighboring columns too.
 */
final class BlockReader {
  private static final int MAX_UNSELECTED_BLOCKS_IN_READ = 8;
  private static final int MAX_UNSELECTED_BYTES_IN_READ = 32 << 10;
  private static final int TARGET_BUFFER_BYTES = 512 << 10;

  /** Columns keep at most this much between blocks, though each may have had a large string. */
  private static final int MAX_REUSED_COLUMN_BYTES = 4 * BlockBuilder.MAX_RAW_BYTES;

  private final SegmentFile file;
  private final BlockIndex index;
  private final List<Block> blocks;
  private final BitSet selectedBlocks;
  private final int[] columnIndexes;
  private final DecodedColumn[] columns;
  // For each of columns, the difference between a page's file position and its position in buffer.
  private final long[] bufferOrigins;
  private byte[] buffer = new byte[0];
  private int lastBufferedBlock = -1;
  // The pages of the stripe that has the buffered blocks.
  private List<Pages> stripePages = List.of();
  private int firstStripeBlock;

  /**
   * {@code columns} receives the values, and is parallel to the ascending {@code columnIndexes},
   * which start with the columns up to the time column.
   */
  BlockReader(
      SegmentFile file,
      BlockIndex index,
      BitSet selectedBlocks,
      int[] columnIndexes,
      DecodedColumn[] columns) {
    this.file = file;
    this.index = index;
    this.blocks = index.blocks();
    this.selectedBlocks = selectedBlocks;
    this.columnIndexes = columnIndexes;
    this.columns = columns;
    bufferOrigins = new long[columns.length];
  }

  /** Estimates the heap of a reader of {@code fieldCount} fields, with its index and columns. */
  static long estimateHeapBytes(SectionSummary section, int fieldCount) {
    long columnCount = (long) SegmentFormat.FIRST_FIELD_COLUMN + fieldCount;
    long bufferBytes =
        Math.min(
            Math.min(
                section.indexPosition() - section.dataPosition(), SectionEncoder.MAX_STRIPE_BYTES),
            TARGET_BUFFER_BYTES + columnCount * MAX_UNSELECTED_BYTES_IN_READ);
    long valueCount =
        columnCount * Math.min(section.recordCount(), SegmentFormat.MAX_BLOCK_RECORDS);
    return BlockIndex.estimateHeapBytes(section)
        + bufferBytes
        + valueCount * DecodedColumn.BYTES_PER_VALUE
        + MAX_REUSED_COLUMN_BYTES;
  }

  BlockSummary getSummary(int blockIndex) {
    return blocks.get(blockIndex).summary();
  }

  /**
   * Decodes a block, with absolute values in the offset and time columns.
   *
   * @param skipsTimes see {@link TimeEquivalence}
   */
  void decodeBlock(int blockIndex, boolean skipsTimes) throws IOException {
    if (blockIndex > lastBufferedBlock) {
      fillBuffer(blockIndex);
    }
    limitColumnBuffers();
    Block block = blocks.get(blockIndex);
    Pages pages = getPages(blockIndex);
    for (int i = 0; i < columns.length; i++) {
      int column = columnIndexes[i];
      if (column >= pages.pageLengths().length || pages.pageLengths()[column] == 0) {
        columns[i].fillWithNulls();
        continue;
      }
      if (skipsTimes && column == SegmentFormat.OFFSET_COLUMN) {
        continue;
      }
      if (skipsTimes && column == SegmentFormat.TIME_COLUMN) {
        Arrays.fill(columns[i].numbers, block.summary().maxTime());
        continue;
      }
      int start = (int) (pages.pagePositions()[column] - bufferOrigins[i]);
      file.decodeColumn(
          buffer,
          start,
          pages.pageLengths()[column],
          columns[i],
          columns[SegmentFormat.OFFSET_COLUMN].numbers);
      if (column == SegmentFormat.OFFSET_COLUMN || column == SegmentFormat.TIME_COLUMN) {
        columns[i].resolveDeltas(block.summary().recordCount());
      } else if (column == SegmentFormat.LOG_APPEND_TIME_COLUMN) {
        columns[i].resolveDelays(
            columns[SegmentFormat.TIME_COLUMN].numbers, block.summary().recordCount());
      }
    }
  }

  private void limitColumnBuffers() {
    long byteCount = 0;
    for (DecodedColumn column : columns) {
      byteCount += column.getBufferBytes();
    }
    if (byteCount > MAX_REUSED_COLUMN_BYTES) {
      Arrays.stream(columns).forEach(DecodedColumn::releaseBuffers);
    }
  }

  private Pages getPages(int blockIndex) {
    return stripePages.get(blockIndex - firstStripeBlock);
  }

  private void fillBuffer(int firstBlockIndex) throws IOException {
    if (firstBlockIndex >= firstStripeBlock + stripePages.size()) {
      BlockIndex.Stripe stripe = blocks.get(firstBlockIndex).stripe();
      stripePages = index.decodePages(stripe);
      firstStripeBlock = stripe.firstBlockIndex();
    }
    lastBufferedBlock = findLastBlockOfRead(firstBlockIndex);
    Pages first = getPages(firstBlockIndex);
    Pages last = getPages(lastBufferedBlock);
    int bufferPosition = 0;
    long readStart = first.pagePositions()[columnIndexes[0]];
    long readEnd = readStart;
    for (int i = 0; i < columns.length && columnIndexes[i] < first.pageLengths().length; i++) {
      int column = columnIndexes[i];
      long columnStart = first.pagePositions()[column];
      if (columnStart - readEnd > MAX_UNSELECTED_BYTES_IN_READ) {
        bufferPosition = readSpan(readStart, readEnd, bufferPosition);
        readStart = columnStart;
      }
      readEnd = last.pagePositions()[column] + last.pageLengths()[column];
      bufferOrigins[i] = readStart - bufferPosition;
    }
    readSpan(readStart, readEnd, bufferPosition);
  }

  private int findLastBlockOfRead(int firstBlockIndex) {
    Pages first = getPages(firstBlockIndex);
    int lastIndex = firstBlockIndex;
    long selectedBytes = 0;
    while (true) {
      int[] pageLengths = getPages(lastIndex).pageLengths();
      for (int column : columnIndexes) {
        selectedBytes += column < pageLengths.length ? pageLengths[column] : 0;
      }
      int nextIndex = selectedBlocks.nextSetBit(lastIndex + 1);
      if (nextIndex < 0
          || selectedBytes >= TARGET_BUFFER_BYTES
          || nextIndex - lastIndex - 1 > MAX_UNSELECTED_BLOCKS_IN_READ
          || nextIndex >= firstStripeBlock + stripePages.size()
          || getPages(nextIndex).pageLengths().length != first.pageLengths().length) {
        return lastIndex;
      }
      lastIndex = nextIndex;
    }
  }

  /** Returns the buffer position after the bytes that it read. */
  private int readSpan(long start, long end, int bufferPosition) throws IOException {
    int bufferEnd = Math.toIntExact(bufferPosition + end - start);
    if (buffer.length < bufferEnd) {
      buffer = Arrays.copyOf(buffer, bufferEnd + bufferEnd / 8);
    }
    file.readFully(start, buffer, bufferPosition, bufferEnd - bufferPosition);
    return bufferEnd;
  }
}
