package io.freshpipe.core.history;

import java.io.IOException;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Finds which of some keys a section has, from its index and the key pages alone. */
final class KeySearch {
  private KeySearch() {}

  static NavigableSet<byte[]> findStoredKeys(
      Segment segment, SectionSummary section, NavigableSet<byte[]> keys) throws IOException {
    NavigableSet<byte[]> storedKeys = new TreeSet<>(Arrays::compareUnsigned);
    try (SegmentFile file = new SegmentFile(segment)) {
      BlockIndex index = file.readIndex(section);
      DecodedColumn column = null;
      int decodedIndex = -1;
      for (byte[] key : keys) {
        int blockIndex = index.findFirstBlock(key);
        BlockIndex.Block block =
            blockIndex < index.blocks().size() ? index.blocks().get(blockIndex) : null;
        if (block == null || Arrays.compareUnsigned(key, block.summary().firstKey()) < 0) {
          continue;
        }
        if (column == null || blockIndex != decodedIndex) {
          column = new DecodedColumn(block.summary().recordCount());
          decodedIndex = blockIndex;
          BlockIndex.Pages pages =
              index.decodePages(block.stripe()).get(blockIndex - block.stripe().firstBlockIndex());
          byte[] page = new byte[pages.pageLengths()[SegmentFormat.KEY_COLUMN]];
          file.readFully(pages.pagePositions()[SegmentFormat.KEY_COLUMN], page, 0, page.length);
          file.decodeColumn(page, 0, page.length, column, column.numbers);
        }
        if (containsKey(column, key)) {
          storedKeys.add(key);
        }
      }
    }
    return storedKeys;
  }

  private static boolean containsKey(DecodedColumn keys, byte[] key) {
    for (int i = 0; i < keys.decodedCount; i++) {
      int start = keys.stringStarts[i];
      if (Arrays.equals(keys.contents, start, start + (int) keys.numbers[i], key, 0, key.length)) {
        return true;
      }
    }
    return false;
  }
}
