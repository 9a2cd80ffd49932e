package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The index of a section: its blocks in order. The pages of a stripe are decoded on demand, since
 * those of a wide stream would take as much heap as its file has bytes.
 *
 * @param encoding the decompressed index page
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
record BlockIndex(List<Block> blocks, byte[] encoding, boolean hasLogAppendTimes) {
  private static final int BLOCK_HEAP_BYTES = 160;

  /** A block's summary rarely compresses to less. */
  private static final int MIN_COMPRESSED_BLOCK_BYTES = 32;

  /** {@code lengthsStart} is the position of the block's page lengths in the encoding. */
  record Block(BlockSummary summary, Stripe stripe, int lengthsStart) {}

  /** Consecutive blocks whose pages are stored by column, from file {@code position} on. */
  record Stripe(int firstBlockIndex, int blockCount, long position) {}

  /** A column has no page, and only nulls, if its length is 0 or beyond {@code pageLengths}. */
  record Pages(long[] pagePositions, int[] pageLengths) {}

  static BlockIndex read(ByteReader reader, SectionSummary section) {
    List<Block> blocks = new ArrayList<>();
    long position = section.dataPosition();
    for (int blockCount = reader.readVarInt(); blockCount > 0; blockCount = reader.readVarInt()) {
      Stripe stripe = new Stripe(blocks.size(), blockCount, position);
      for (int i = 0; i < blockCount; i++) {
        blocks.add(new Block(BlockSummary.read(reader), stripe, reader.getPosition()));
        for (int pageLength : readPageLengths(reader, section.hasLogAppendTimes())) {
          position += pageLength;
        }
      }
    }
    return new BlockIndex(blocks, reader.getArray(), section.hasLogAppendTimes());
  }

  /** Returns the pages of each block of {@code stripe}. */
  List<Pages> decodePages(Stripe stripe) {
    List<Pages> pages = new ArrayList<>(stripe.blockCount());
    for (int i = 0; i < stripe.blockCount(); i++) {
      int start = blocks.get(stripe.firstBlockIndex() + i).lengthsStart();
      int[] pageLengths =
          readPageLengths(
              new ByteReader(encoding, start, encoding.length - start), hasLogAppendTimes);
      pages.add(new Pages(new long[pageLengths.length], pageLengths));
    }
    assignPositions(pages, stripe.position());
    return pages;
  }

  /** Returns the index of the first block whose last key is at least {@code key}. */
  int findFirstBlock(byte[] key) {
    int low = 0;
    int high = blocks.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(blocks.get(middle).summary().lastKey(), key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Estimates the heap of a section's index before it is read. */
  static long estimateHeapBytes(SectionSummary section) {
    long columnCount = (long) SegmentFormat.FIRST_FIELD_COLUMN + section.fieldCount();
    long rawBytes = section.recordCount() * columnCount * BlockBuilder.RAW_BYTES_PER_VALUE;
    long blockCount =
        1
            + Math.max(
                rawBytes / BlockBuilder.MAX_RAW_BYTES,
                section.indexLength() / MIN_COMPRESSED_BLOCK_BYTES);
    return blockCount * (BLOCK_HEAP_BYTES + columnCount);
  }

  long estimateHeapBytes() {
    long bytes = encoding.length;
    for (Block block : blocks) {
      BlockSummary summary = block.summary();
      bytes += BLOCK_HEAP_BYTES + summary.firstKey().length + summary.lastKey().length;
    }
    return bytes;
  }

  private static int[] readPageLengths(ByteReader reader, boolean hasLogAppendTimes) {
    int[] pageLengths = new int[reader.readVarInt() + (hasLogAppendTimes ? 0 : 1)];
    Arrays.setAll(
        pageLengths,
        column ->
            hasLogAppendTimes || column != SegmentFormat.LOG_APPEND_TIME_COLUMN
                ? reader.readVarInt()
                : 0);
    return pageLengths;
  }

  /** A stripe stores its pages by column. A block has at least the columns of the one before. */
  private static void assignPositions(List<Pages> stripe, long stripePosition) {
    long position = stripePosition;
    for (int column = 0; column < stripe.getLast().pageLengths().length; column++) {
      for (Pages block : stripe) {
        if (column < block.pageLengths().length) {
          block.pagePositions()[column] = position;
          position += block.pageLengths()[column];
        }
      }
    }
  }
}
