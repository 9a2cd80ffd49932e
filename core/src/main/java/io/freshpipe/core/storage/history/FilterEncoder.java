package io.freshpipe.core.storage.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects a section's events, and then writes a filter for each range of their times, in steps.
 */
final class FilterEncoder {
  private static final int BITS_PER_ENTRY = 14;

  /** A lookup tests hundreds of sparse filters, so they need fewer false positives. */
  private static final int SPARSE_BITS_PER_ENTRY = 18;

  private static final int MIN_SAMPLE_COUNT = 1024;
  private static final int MAX_SAMPLE_COUNT = 8192;
  private static final int PAGES_PER_STEP = 64;
  private static final int MEASURED_BLOCKS_PER_STEP = 32;
  private static final int FILTERED_BLOCKS_PER_STEP = 6;

  private final List<BlockEvents> blocks = new ArrayList<>();
  private final List<TimeRange> ranges = new ArrayList<>();
  private final List<EventFilter> filters = new ArrayList<>();
  private final List<FilterSummary> summaries = new ArrayList<>();
  // For each block, or for none.
  private final List<long[]> keyHashesByBlock = new ArrayList<>();
  private int keyRangeIndex = -1;
  private long[] boundaries = new long[0];
  private long recordCount;
  private int measuredBlockCount;
  private int filteredBlockCount;
  private int writtenFilterCount;
  private int writtenPageCount;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record BlockEvents(long[] hashes, long[] times, boolean hasSingleKey) {}

  private static final class TimeRange {
    long minTime = Long.MAX_VALUE;
    long maxTime = Long.MIN_VALUE;
    long recordCount;
    long entryCount;
  }

  /** The first block decides whether the section's keys get entries. Call it before each block. */
  void offerKeys(BlockBuilder block) {
    if (blocks.isEmpty() ? block.isFullOfIdKeys() : !keyHashesByBlock.isEmpty()) {
      keyHashesByBlock.add(block.copyKeyHashes());
    }
  }

  void addBlock(long[] eventHashes, long[] eventTimes, boolean hasSingleKey) {
    blocks.add(new BlockEvents(eventHashes, eventTimes, hasSingleKey));
    recordCount += eventHashes.length;
  }

  /** Ends the collection of a section with event times from {@code minTime} to {@code maxTime}. */
  void selectRanges(long minTime, long maxTime) {
    LongStream.Builder samples = LongStream.builder().add(minTime).add(maxTime);
    // An uneven stride cannot miss records that recur at a fixed interval.
    SplittableRandom random = new SplittableRandom(0);
    int sampleCount = Math.clamp(recordCount / 8, MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT);
    int strideBound = (int) (2 * Math.ceilDiv(recordCount, sampleCount));
    int index = 0;
    for (BlockEvents block : blocks) {
      for (; index < block.times.length; index += random.nextInt(1, strideBound)) {
        samples.add(block.times[index]);
      }
      index -= block.times.length;
    }
    boundaries =
        FilterBoundaries.selectBoundaries(samples.build().map(EventFilter::truncateToSecond));
    Stream.generate(TimeRange::new).limit(boundaries.length + 1L).forEach(ranges::add);
  }

  /** Does one step after {@link #selectRanges}. Returns the filters' summaries after the last. */
  @Nullable List<FilterSummary> runStep(SegmentOutput output) {
    if (measuredBlockCount < blocks.size()) {
      int end = Math.min(blocks.size(), measuredBlockCount + MEASURED_BLOCKS_PER_STEP);
      blocks.subList(measuredBlockCount, end).forEach(this::measureBlock);
      measuredBlockCount = end;
      if (end == blocks.size()) {
        createFilters();
      }
    } else if (filteredBlockCount < blocks.size()) {
      int end = Math.min(blocks.size(), filteredBlockCount + FILTERED_BLOCKS_PER_STEP);
      while (filteredBlockCount < end) {
        addToFilters(filteredBlockCount++);
      }
    } else {
      writePages(output);
    }
    return writtenFilterCount == ranges.size() ? List.copyOf(summaries) : null;
  }

  private void measureBlock(BlockEvents block) {
    for (long time : block.times) {
      TimeRange range = ranges.get(findRangeIndex(time));
      range.minTime = Math.min(range.minTime, time);
      range.maxTime = Math.max(range.maxTime, time);
      range.recordCount++;
      range.entryCount += block.hasSingleKey ? 2 : 1;
    }
  }

  private void createFilters() {
    if (!keyHashesByBlock.isEmpty()) {
      keyRangeIndex =
          ranges.indexOf(
              Collections.max(ranges, Comparator.comparingLong(range -> range.recordCount)));
      ranges.get(keyRangeIndex).entryCount += recordCount;
    }
    ranges.forEach(range -> filters.add(createFilter(range)));
    if (keyRangeIndex >= 0) {
      filters.get(keyRangeIndex).addKeyMarkers();
    }
  }

  private EventFilter createFilter(TimeRange range) {
    boolean isSparse = range.recordCount <= recordCount * FilterBoundaries.MAX_SPARSE_FRACTION;
    return new EventFilter(range.entryCount, isSparse ? SPARSE_BITS_PER_ENTRY : BITS_PER_ENTRY);
  }

  private void addToFilters(int blockIndex) {
    if (keyRangeIndex >= 0) {
      for (long keyHash : keyHashesByBlock.get(blockIndex)) {
        filters.get(keyRangeIndex).addEntry(keyHash, keyHash);
      }
    }
    BlockEvents block = blocks.get(blockIndex);
    for (int i = 0; i < block.hashes.length; i++) {
      EventFilter filter = filters.get(findRangeIndex(block.times[i]));
      filter.addEntry(block.hashes[i], block.hashes[i]);
      if (block.hasSingleKey) {
        filter.addEntry(block.hashes[i], EventFilter.hashLocation(block.hashes[i], blockIndex));
      }
    }
  }

  private void writePages(SegmentOutput output) {
    TimeRange range = ranges.get(writtenFilterCount);
    EventFilter filter = filters.get(writtenFilterCount);
    int pageCount = range.recordCount == 0 ? 0 : filter.getPageCount();
    if (writtenPageCount == 0 && pageCount > 0) {
      summaries.add(
          new FilterSummary(
              range.minTime,
              range.maxTime,
              output.getPosition(),
              pageCount,
              filter.getPageBytes()));
    }
    int endPage = Math.min(pageCount, writtenPageCount + PAGES_PER_STEP);
    while (writtenPageCount < endPage) {
      filter.writePage(writtenPageCount++, output.getBuffer());
    }
    if (endPage == pageCount) {
      writtenPageCount = 0;
      writtenFilterCount++;
    }
  }

  private int findRangeIndex(long time) {
    int index = 0;
    while (index < boundaries.length && boundaries[index] <= time) {
      index++;
    }
    return index;
  }
}
