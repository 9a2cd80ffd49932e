package io.freshpipe.core.storage.history;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Looks up probes in one section: first in its filters, then in the blocks that may hold them. */
final class SectionLookup implements Closeable {
  private static final int PROBES_PER_STEP = 4096;
  private static final int MAX_FILTER_PAGES_PER_READ = 64;

  /** The columns of a wider section take too much heap to keep between slices. */
  private static final int MAX_RETAINED_FIELD_COUNT = 32;

  private final Segment segment;
  private final SectionSummary section;
  private final List<EventProbe> probes;
  private final LookupCache cache;
  private final SegmentFile file;
  private final NavigableMap<Integer, List<EventProbe>> probesByBlock = new TreeMap<>();
  // The probes that the current filter has yet to test, in descending order of their pages.
  private final List<EventProbe> untestedProbes = new ArrayList<>();
  // The probes that may be in a record's resend window, and that identityFilter has yet to test.
  private final List<EventProbe> resendProbes;
  private @Nullable IdentityFilter identityFilter;
  private int filterIndex = -1;
  private int stepCost;
  private int pageIndex;
  private byte[] page = new byte[0];
  private @Nullable BlockIndex index;
  private @Nullable SegmentScanner records;

  SectionLookup(
      Segment segment,
      SectionSummary section,
      List<EventProbe> probes,
      List<EventProbe> resendProbes,
      LookupCache cache,
      @Nullable SlowReadMeter meter) {
    this.segment = segment;
    this.section = section;
    this.probes = probes;
    this.resendProbes = new ArrayList<>(resendProbes);
    this.cache = cache;
    file = new SegmentFile(segment);
    file.setMeter(meter);
  }

  /** Does one step, and returns true when the lookup is complete. */
  boolean runStep() throws IOException {
    for (stepCost = 0; stepCost < PROBES_PER_STEP; stepCost++) {
      if (!untestedProbes.isEmpty()) {
        EventProbe probe = untestedProbes.removeLast();
        testProbe(probe, probe.getFilterHash(section));
        if (section.hashesExactTimes() && probe.getMinTime() < probe.getEventTime()) {
          testProbe(probe, probe.getSecondHash());
        }
      } else if (filterIndex + 1 < section.filters().size()) {
        startFilter(section.filters().get(++filterIndex));
      } else if (!resendProbes.isEmpty()) {
        testNextResendProbe();
      } else if (!probesByBlock.isEmpty()) {
        matchNextBlock();
      } else {
        return true;
      }
    }
    return false;
  }

  boolean hasReadFile() {
    return file.isOpen();
  }

  void forbidStoreReads() {
    file.forbidStoreReads();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void startFilter(FilterSummary filter) {
    pageIndex = -1;
    for (EventProbe probe : probes) {
      if (!probe.isResolved() && probe.overlapsTimes(filter.minTime(), filter.maxTime())) {
        untestedProbes.add(probe);
      }
    }
    untestedProbes.sort(
        (left, right) ->
            Long.compareUnsigned(right.getFilterHash(section), left.getFilterHash(section)));
  }

  private void testProbe(EventProbe probe, long hash) throws IOException {
    boolean usesFilter = probe.canUseFilter(section);
    if (usesFilter) {
      loadFilterPage(hash);
      if (!EventFilter.mayContain(page, hash)) {
        return;
      }
    } else {
      segment.requestUpgrade();
    }
    selectBlocks(
        probe,
        (block, blockIndex) ->
            probe.overlapsTimes(block.minTime(), block.maxTime())
                && (!usesFilter
                    || !block.hasSingleKey()
                    || EventFilter.mayContain(page, EventFilter.hashLocation(hash, blockIndex))));
  }

  private void testNextResendProbe() throws IOException {
    if (identityFilter == null) {
      identityFilter = new IdentityFilter(segment, section, file, cache);
    }
    if (!identityFilter.isComplete()) {
      identityFilter.addNextBlock();
      stepCost = PROBES_PER_STEP;
      return;
    }
    EventProbe probe = resendProbes.removeLast();
    if (identityFilter.mayContain(probe)) {
      selectBlocks(
          probe, (block, _) -> probe.mayResendTimeBetween(block.minTime(), block.maxTime()));
    }
  }

  /** Assigns {@code probe} to the blocks that may have its key, and pass {@code isSelected}. */
  private void selectBlocks(EventProbe probe, BiPredicate<BlockSummary, Integer> isSelected)
      throws IOException {
    BlockIndex blockIndex = loadIndex();
    stepCost += 8;
    for (int i = blockIndex.findFirstBlock(probe.getKey()); i < blockIndex.blocks().size(); i++) {
      BlockSummary block = blockIndex.blocks().get(i).summary();
      if (Arrays.compareUnsigned(block.firstKey(), probe.getKey()) > 0) {
        break;
      }
      stepCost++;
      if (isSelected.test(block, i)) {
        probesByBlock.computeIfAbsent(i, _ -> new ArrayList<>()).add(probe);
      }
    }
  }

  /** Reads ahead if there are enough probes to visit a good part of the remaining pages. */
  private void loadFilterPage(long hash) throws IOException {
    FilterSummary filter = section.filters().get(filterIndex);
    int requiredIndex = EventFilter.selectPage(hash, filter.pageCount());
    if (requiredIndex == pageIndex) {
      return;
    }
    pageIndex = requiredIndex;
    if (section.isSparse(filter)) {
      page = cache.loadSparseFilter(segment, section, filter, file).getPage(pageIndex);
      return;
    }
    byte[] cached = cache.findValue(segment, filter.getPagePosition(pageIndex), byte[].class);
    if (cached != null) {
      page = cached;
      return;
    }
    int remainingPageCount = filter.pageCount() - pageIndex;
    int pageCount =
        untestedProbes.size() > remainingPageCount / 8
            ? Math.min(MAX_FILTER_PAGES_PER_READ, remainingPageCount)
            : 1;
    List<byte[]> pages = file.readFilterPages(filter, pageIndex, pageCount);
    for (int i = 0; i < pageCount; i++) {
      cache.putValue(
          segment, filter.getPagePosition(pageIndex + i), pages.get(i), filter.pageBytes());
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

  /** Any number of records can share an id, but a copy is in its probe's second. */
  private static long hashIdAndSecond(long idHash, long eventTime) {
    return idHash + EventFilter.truncateToSecond(eventTime);
  }

  /** Compares probes with the stored records, which makes the answer exact. */
  private void matchNextBlock() throws IOException {
    boolean isWide = section.fieldCount() > MAX_RETAINED_FIELD_COUNT;
    if (records == null) {
      records =
          new SegmentScanner(
              new SegmentRange(segment, segment.getName().getOffsets()),
              file,
              section.sectionId(),
              IntStream.range(0, section.fieldCount()).toArray(),
              true,
              true,
              Long.MIN_VALUE);
      records.selectBlocks(
          loadIndex(), isWide ? List.of(probesByBlock.firstKey()) : probesByBlock.keySet());
    }
    Map<Long, List<EventProbe>> probesByIdHash = new HashMap<>();
    Map<Long, List<EventProbe>> lateProbesByIdentity = new HashMap<>();
    for (EventProbe probe : probesByBlock.pollFirstEntry().getValue()) {
      if (probe.hasSendTime()) {
        lateProbesByIdentity
            .computeIfAbsent(probe.getIdentityHash(), _ -> new ArrayList<>())
            .add(probe);
      }
      probesByIdHash
          .computeIfAbsent(
              hashIdAndSecond(probe.getIdHash(), probe.getEventTime()), _ -> new ArrayList<>())
          .add(probe);
    }
    FieldHasher hasher = new FieldHasher();
    int recordCount = records.decodeNextBlock();
    for (int i = 0; i < recordCount; i++) {
      records.seekInBlock(i);
      long idHash =
          EventFilter.hashBytes(
              records.getEventIdArray(), records.getEventIdStart(), records.getEventIdLength());
      for (EventProbe probe :
          probesByIdHash.getOrDefault(
              hashIdAndSecond(idHash, records.getTimeMillis()), List.of())) {
        probe.compareRecord(records, section, hasher);
      }
      if (!lateProbesByIdentity.isEmpty() && IdentityFilter.startsResendWindow(records)) {
        for (EventProbe probe :
            lateProbesByIdentity.getOrDefault(IdentityFilter.hashIdentity(records), List.of())) {
          probe.compareResendWindow(records, section, hasher);
        }
      }
    }
    if (isWide || probesByBlock.isEmpty()) {
      // Each partition may have a lookup that waits for its next slice.
      records = null;
    }
    stepCost = PROBES_PER_STEP;
  }
}
