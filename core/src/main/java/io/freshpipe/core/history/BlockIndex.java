package io.freshpipe.core.history;

import io.freshpipe.protocol.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The decoded index of a section: its blocks in order, and the position of each of their pages. */
record BlockIndex(List<Block> blocks) {
  /** A column has no page, and only nulls, if its length is 0 or beyond {@code pageLengths}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Block(BlockSummary summary, int stripeIndex, long[] pagePositions, int[] pageLengths) {}

  static BlockIndex read(ByteReader reader, SectionSummary section) {
    List<Block> blocks = new ArrayList<>();
    long position = section.dataPosition();
    int stripeIndex = 0;
    for (int blockCount = reader.readVarInt(); blockCount > 0; blockCount = reader.readVarInt()) {
      int firstBlock = blocks.size();
      for (int i = 0; i < blockCount; i++) {
        BlockSummary summary = BlockSummary.read(reader);
        int[] pageLengths = readPageLengths(reader, section.hasSourceTimes());
        blocks.add(new Block(summary, stripeIndex, new long[pageLengths.length], pageLengths));
      }
      position = assignPositions(blocks.subList(firstBlock, blocks.size()), position);
      stripeIndex++;
    }
    return new BlockIndex(blocks);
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

  long estimateHeapBytes() {
    long bytes = 0;
    for (Block block : blocks) {
      BlockSummary summary = block.summary();
      bytes += 160L + 12L * block.pageLengths().length;
      bytes += summary.firstKey().length + summary.lastKey().length;
    }
    return bytes;
  }

  private static int[] readPageLengths(ByteReader reader, boolean hasSourceTimes) {
    int[] pageLengths = new int[reader.readVarInt() + (hasSourceTimes ? 0 : 1)];
    Arrays.setAll(
        pageLengths,
        column ->
            hasSourceTimes || column != SegmentFormat.SOURCE_TIME_COLUMN ? reader.readVarInt() : 0);
    return pageLengths;
  }

  /** A stripe stores its pages by column. A block has at least the columns of the one before. */
  private static long assignPositions(List<Block> stripe, long stripePosition) {
    long position = stripePosition;
    for (int column = 0; column < stripe.getLast().pageLengths().length; column++) {
      for (Block block : stripe) {
        if (column < block.pageLengths().length) {
          block.pagePositions()[column] = position;
          position += block.pageLengths()[column];
        }
      }
    }
    return position;
  }
}
