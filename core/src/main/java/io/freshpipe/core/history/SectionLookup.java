package io.freshpipe.core.history;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Looks up probes in one section: first in its filter, then in the blocks that may hold them. */
final class SectionLookup implements Closeable {
  private static final int PROBES_PER_STEP = 4096;
  private static final int MAX_FILTER_PAGES_PER_READ = 64;
  private static final int[] COLUMN_INDEXES = {
    SegmentFormat.KEY_COLUMN,
    SegmentFormat.RUN_LENGTH_COLUMN,
    SegmentFormat.OFFSET_COLUMN,
    SegmentFormat.TIME_COLUMN,
    SegmentFormat.EVENT_ID_COLUMN
  };

  private final Segment segment;
  private final SectionSummary section;
  private final EventProbe[] probes;
  private final LookupCache cache;
  private final BitSet duplicates;
  private final SegmentFile file;
  private final NavigableMap<Integer, List<EventProbe>> probesByBlock = new TreeMap<>();
  private int probeIndex;
  private int stepCost;
  private int pageIndex = -1;
  private byte[] page = new byte[0];
  private @Nullable BlockIndex index;
  private @Nullable BlockMatcher matcher;

  /** Sets the bit of each probe that it finds in {@code duplicates}. */
  SectionLookup(
      Segment segment,
      SectionSummary section,
      EventProbe[] probes,
      LookupCache cache,
      BitSet duplicates) {
    this.segment = segment;
    this.section = section;
    this.probes = probes;
    this.cache = cache;
    this.duplicates = duplicates;
    file = new SegmentFile(segment);
  }

  /** Does one step, and returns true when the lookup is complete. */
  boolean runStep() throws IOException {
    if (probeIndex < probes.length) {
      for (stepCost = 0; stepCost < PROBES_PER_STEP && probeIndex < probes.length; stepCost++) {
        testProbe(probes[probeIndex++]);
      }
    } else {
      if (matcher == null) {
        matcher = new BlockMatcher();
      }
      Map.Entry<Integer, List<EventProbe>> block = probesByBlock.pollFirstEntry();
      matcher.matchBlock(block.getKey(), block.getValue());
    }
    return probeIndex == probes.length && probesByBlock.isEmpty();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void testProbe(EventProbe probe) throws IOException {
    long time = probe.eventTime();
    if (time < section.minTime()
        || time > section.maxTime()
        || duplicates.get(probe.recordIndex())) {
      return;
    }
    loadFilterPage(EventFilter.selectPage(probe.hash(), section.filterPageCount()));
    if (!EventFilter.mayContain(page, probe.hash())) {
      return;
    }
    BlockIndex blockIndex = loadIndex();
    stepCost += 8;
    for (int i = blockIndex.findFirstBlock(probe.key()); i < blockIndex.blocks().size(); i++) {
      BlockSummary block = blockIndex.blocks().get(i).summary();
      if (Arrays.compareUnsigned(block.firstKey(), probe.key()) > 0) {
        break;
      }
      stepCost++;
      if (time >= block.minTime()
          && time <= block.maxTime()
          && (!block.hasSingleKey()
              || EventFilter.mayContain(page, EventFilter.hashLocation(probe.hash(), i)))) {
        probesByBlock.computeIfAbsent(i, _ -> new ArrayList<>()).add(probe);
      }
    }
  }

  /** Reads ahead if there are enough probes to visit a good part of the pages. */
  private void loadFilterPage(int requiredIndex) throws IOException {
    if (requiredIndex == pageIndex) {
      return;
    }
    pageIndex = requiredIndex;
    byte[] cached =
        cache.findValue(segment, section.getFilterPagePosition(pageIndex), byte[].class);
    if (cached != null) {
      page = cached;
      return;
    }
    boolean isDense = probes.length > 1 && probes.length >= section.filterPageCount() / 8;
    int pageCount =
        isDense ? Math.min(MAX_FILTER_PAGES_PER_READ, section.filterPageCount() - pageIndex) : 1;
    List<byte[]> pages = file.readFilterPages(section, pageIndex, pageCount);
    for (int i = 0; i < pageCount; i++) {
      long position = section.getFilterPagePosition(pageIndex + i);
      cache.putValue(segment, position, pages.get(i), section.filterPageBytes());
    }
    page = pages.getFirst();
    stepCost = PROBES_PER_STEP;
  }

  private BlockIndex loadIndex() throws IOException {
    if (index == null) {
      index = cache.findValue(segment, section.indexPosition(), BlockIndex.class);
    }
    if (index == null) {
      index = file.readIndex(section);
      cache.putValue(segment, section.indexPosition(), index, index.estimateHeapBytes());
      stepCost = PROBES_PER_STEP;
    }
    return index;
  }

  /** Compares probes with the stored keys, times and ids, which makes the answer exact. */
  private final class BlockMatcher {
    private final DecodedColumn keys = new DecodedColumn();
    private final DecodedColumn runLengths = new DecodedColumn();
    private final DecodedColumn times = new DecodedColumn();
    private final DecodedColumn eventIds = new DecodedColumn();
    private final BlockReader reader;

    BlockMatcher() throws IOException {
      BitSet selectedBlocks = new BitSet();
      probesByBlock.keySet().forEach(selectedBlocks::set);
      DecodedColumn[] columns = {keys, runLengths, new DecodedColumn(), times, eventIds};
      reader = new BlockReader(file, loadIndex(), selectedBlocks, COLUMN_INDEXES, columns);
    }

    void matchBlock(int blockIndex, List<EventProbe> blockProbes) throws IOException {
      blockProbes.removeIf(probe -> duplicates.get(probe.recordIndex()));
      if (blockProbes.isEmpty()) {
        return;
      }
      int rowCount = reader.decodeBlock(blockIndex).recordCount();
      for (EventProbe probe : blockProbes) {
        for (int row = 0; row < rowCount; row++) {
          if (times.numbers[row] == probe.eventTime() && hasIdAndKey(row, probe)) {
            duplicates.set(probe.recordIndex());
            break;
          }
        }
      }
    }

    private boolean hasIdAndKey(int row, EventProbe probe) {
      if (!eventIds.isStringEqual(
          row, probe.records(), probe.eventIdStart(), probe.eventIdLength())) {
        return false;
      }
      int run = 0;
      for (long runEnd = runLengths.numbers[0]; runEnd <= row; runEnd += runLengths.numbers[run]) {
        run++;
      }
      return keys.isStringEqual(run, probe.key(), 0, probe.key().length);
    }
  }
}
