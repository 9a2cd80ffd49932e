package io.freshpipe.core.storage.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Finds which of some keys a section has, from its filter, its index and the key pages alone. */
final class StoredKeySearch {
  private StoredKeySearch() {}

  static NavigableSet<byte[]> findStoredKeys(
      Segment segment, SectionSummary section, NavigableSet<byte[]> keys) throws IOException {
    NavigableSet<byte[]> storedKeys = new TreeSet<>(Arrays::compareUnsigned);
    try (SegmentFile file = new SegmentFile(segment)) {
      List<byte[]> candidates = filterKeys(file, section, keys);
      if (candidates.isEmpty()) {
        return storedKeys;
      }
      BlockIndex index = file.readIndex(section);
      DecodedColumn column = null;
      int decodedIndex = -1;
      for (byte[] key : candidates) {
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

  /** Returns the keys that the section's filter does not exclude. */
  static List<byte[]> filterKeys(
      SegmentFile file, SectionSummary section, NavigableSet<byte[]> keys) throws IOException {
    FilterSummary filter =
        Collections.max(section.filters(), Comparator.comparingLong(FilterSummary::getSizeBytes));
    List<byte[]> candidates = new ArrayList<>();
    for (byte[] key : keys) {
      long hash = EventFilter.hashBytes(key, 0, key.length);
      byte[] page =
          file.readFilterPages(filter, EventFilter.selectPage(hash, filter.pageCount()), 1)
              .getFirst();
      if (!EventFilter.hasKeyMarkers(page)) {
        return List.copyOf(keys);
      }
      if (EventFilter.mayContain(page, hash)) {
        candidates.add(key);
      }
    }
    return candidates;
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
