package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.TableSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Streams adjacent ranges into one new segment, and drops the records that have expired. */
final class RewriteTask implements SlicedTask<Segment> {
  private final SegmentDirectory directory;
  private final SegmentName name;
  private final List<SegmentRange> inputs;
  private final RetentionRules rules;
  private final long heapBytes;
  private final TreeSet<Long> remainingSectionIds = new TreeSet<>();
  private final List<SegmentFile> files = new ArrayList<>();
  private long maxLogAppendTime = Long.MIN_VALUE;
  private long maxLiveLogAppendTime = Long.MIN_VALUE;
  // Null unless the inputs are from another history.
  private @Nullable Function<SegmentRange, PartitionKeys> importedKeys;
  private @Nullable SegmentWriter writer;
  private @Nullable RetentionSearch search;
  private final TableCompaction compaction;
  private @Nullable TableSearch tableSearch;

  private record TableSearch(long sectionId, SupersededRecords superseded) {}

  private record RetentionSearch(long sectionId, RetainedRecords retained) {}

  RewriteTask(
      SegmentDirectory directory, List<SegmentRange> ranges, RetentionRules rules, long sequence) {
    this(directory, ranges, rules, TableCompaction.NONE, sequence);
  }

  RewriteTask(
      SegmentDirectory directory,
      List<SegmentRange> ranges,
      RetentionRules rules,
      TableCompaction compaction,
      long sequence) {
    this.compaction = compaction;
    compaction.laterRanges().forEach(range -> range.getSegment().pin());
    this.directory = directory;
    this.rules = rules;
    inputs = ranges;
    heapBytes =
        Stream.concat(
                ranges.stream(),
                compaction.laterRanges().stream().limit(SupersededRecords.LATER_RANGES_PER_PASS))
            .map(RewriteHeap::estimateInput)
            .reduce(RewriteHeap.NONE, RewriteHeap::addInput)
            .getTotalBytes();
    inputs.forEach(range -> range.getSegment().pin());
    PageDecoder decoder = new PageDecoder();
    inputs.forEach(range -> files.add(new SegmentFile(range.getSegment(), decoder)));
    name =
        new SegmentName(
            ranges.getFirst().getFirstOffset(), ranges.getLast().getLastOffset(), sequence);
    for (SegmentRange range : ranges) {
      SegmentSummary summary = range.getSegment().getSummary();
      maxLogAppendTime = Math.max(maxLogAppendTime, summary.maxLogAppendTime());
      maxLiveLogAppendTime = Math.max(maxLiveLogAppendTime, summary.maxLiveLogAppendTime());
      summary.sections().forEach(section -> remainingSectionIds.add(section.sectionId()));
    }
  }

  /**
   * Creates a task that joins the ranges of several partitions of another history.
   *
   * @param ranges for each partition in turn, the same offsets
   * @param importedKeys the keys to take from a range
   */
  RewriteTask(
      SegmentDirectory directory,
      List<SegmentRange> ranges,
      long sequence,
      long logAppendTimeLimit,
      Function<SegmentRange, PartitionKeys> importedKeys) {
    this(directory, ranges, new RetentionRules(Catalog.EMPTY), sequence);
    this.importedKeys = importedKeys;
    maxLogAppendTime = Math.min(maxLogAppendTime, logAppendTimeLimit);
    maxLiveLogAppendTime = Math.min(maxLiveLogAppendTime, logAppendTimeLimit);
  }

  @Override
  public @Nullable Segment runSlice() throws IOException {
    if (writer == null) {
      writer = new SegmentWriter(directory, name, /* isReplacement= */ true, selectKeys());
    } else if (search != null) {
      if (search.retained().runSearchStep()) {
        startCopy(writer, search.sectionId(), search.retained()::isKept, Long.MIN_VALUE);
        search = null;
      }
    } else if (tableSearch != null) {
      if (tableSearch.superseded().runSearchStep()) {
        startCopy(
            writer, tableSearch.sectionId(), tableSearch.superseded()::isKept, Long.MIN_VALUE);
        tableSearch = null;
      }
    } else if (!writer.runStep()) {
      Long sectionId = remainingSectionIds.pollFirst();
      if (sectionId == null) {
        if (inputs.size() == 1 || importedKeys != null) {
          writer.keepRetentionState(
              id ->
                  findSections(id)
                      .max(Comparator.comparingLong(SectionSummary::purgedBeforeTime))
                      .orElseThrow());
        }
        writer.raiseErasureId(
            inputs.stream()
                .mapToLong(range -> range.getSegment().getSummary().erasureId())
                .min()
                .orElseThrow());
        writer.setCompactedOffset(compaction.computeCompactedOffset(inputs));
        long maxPrefixTime = inputs.getLast().getSegment().getSummary().maxPrefixTime();
        return writer.publishSegment(maxLogAppendTime, maxLiveLogAppendTime, maxPrefixTime);
      }
      startSection(writer, sectionId);
    }
    return null;
  }

  @Override
  public long estimateHeapBytes() {
    return heapBytes;
  }

  @Override
  public void close() throws IOException {
    inputs.forEach(range -> range.getSegment().unpin());
    compaction.laterRanges().forEach(range -> range.getSegment().unpin());
    try (SegmentWriter _ = writer;
        SupersededRecords _ = tableSearch == null ? null : tableSearch.superseded()) {
      while (!files.isEmpty()) {
        files.removeLast().close();
      }
    }
  }

  /** After a restart, the node's metadata can be older than an input. */
  private PartitionKeys selectKeys() {
    if (importedKeys != null) {
      return directory.getKeys();
    }
    int partitionCount =
        inputs.stream()
            .mapToInt(range -> range.getSegment().getSummary().partitionCount())
            .reduce(directory.getKeys().partitionCount(), Math::max);
    return partitionCount == 0
        ? PartitionKeys.ALL
        : new PartitionKeys(directory.getPartition(), partitionCount);
  }

  private void startSection(SegmentWriter output, long sectionId) throws IOException {
    TableSchema table = compaction.findTable(sectionId);
    if (table != null) {
      tableSearch =
          new TableSearch(
              sectionId,
              new SupersededRecords(
                  compaction,
                  table,
                  sectionId,
                  name.lastOffset(),
                  fields -> createScanners(sectionId, fields, true, Long.MIN_VALUE)));
      return;
    }
    RetentionRule rule = rules.selectRule(sectionId);
    RetainedRecords retained =
        new RetainedRecords(
            rule,
            () ->
                new MergingCursor(
                    createScanners(
                        sectionId,
                        rule.retainedFields().stream().toArray(),
                        false,
                        Long.MIN_VALUE)),
            RewriteHeap.computeSearchBytes(
                findSections(sectionId).mapToLong(SectionSummary::recordCount).sum()));
    boolean hasExpiredRecords =
        findSections(sectionId).anyMatch(section -> section.minTime() < rule.cutoffTime());
    if (hasExpiredRecords && rule.keepsExpiredRecords()) {
      search = new RetentionSearch(sectionId, retained);
    } else {
      startCopy(output, sectionId, retained::isKept, rule.cutoffTime());
    }
  }

  private void startCopy(
      SegmentWriter output, long sectionId, Predicate<SortedRecords> isKept, long minEventTime)
      throws IOException {
    int fieldCount = findSections(sectionId).mapToInt(SectionSummary::fieldCount).max().orElse(0);
    List<SegmentScanner> scanners =
        createScanners(sectionId, IntStream.range(0, fieldCount).toArray(), true, minEventTime);
    RetentionRule rule = rules.selectRule(sectionId);
    // The section's summary records whether it may have lost records.
    boolean isPurged =
        findSections(sectionId)
            .anyMatch(
                section -> section.minTime() < rule.cutoffTime() || section.purgedBeforeTime() > 0);
    output.startSection(
        sectionId,
        isPurged ? rule : RetentionRule.KEEP_ALL,
        scanners,
        importedKeys == null ? isKept : createKeyFilter(sectionId, scanners, importedKeys));
  }

  /** After a split, a parent's object may still have its child's keys. */
  private Predicate<SortedRecords> createKeyFilter(
      long sectionId, List<SegmentScanner> scanners, Function<SegmentRange, PartitionKeys> keys) {
    IdentityHashMap<SortedRecords, PartitionKeys> keysByScanner = new IdentityHashMap<>();
    for (int i = 0; i < scanners.size(); i++) {
      keysByScanner.put(scanners.get(i), keys.apply(inputs.get(i)));
    }
    int entityId = SegmentFormat.getEntityId(sectionId);
    return record ->
        Objects.requireNonNull(keysByScanner.get(record))
            .containsKey(
                entityId, record.getKeyArray(), record.getKeyStart(), record.getKeyLength());
  }

  private Stream<SectionSummary> findSections(long sectionId) {
    return inputs.stream()
        .flatMap(range -> range.getSegment().getSummary().sections().stream())
        .filter(section -> section.sectionId() == sectionId);
  }

  /** The scanners share {@link #files}, and so are not closed themselves. */
  private List<SegmentScanner> createScanners(
      long sectionId, int[] fieldIndexes, boolean readsEventIds, long minEventTime) {
    List<SegmentScanner> scanners =
        IntStream.range(0, inputs.size())
            .mapToObj(
                i ->
                    new SegmentScanner(
                        inputs.get(i),
                        files.get(i),
                        sectionId,
                        fieldIndexes,
                        readsEventIds,
                        true,
                        minEventTime))
            .toList();
    // Also skips an expired block that crosses the end of a range, since its object may be lost.
    scanners.forEach(scanner -> scanner.setBlockFilter(block -> block.maxTime() >= minEventTime));
    return scanners;
  }
}
