package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a rewrite needs to drop the superseded records of tables. See journal/tables.md.
 *
 * @param settledTime only records with an earlier log append time supersede or are dropped. By then
 *     no resend of them has an effect, and backups have them.
 * @param laterRanges segments after the rewrite's inputs, whose records supersede too
 */
record TableCompaction(Catalog catalog, long settledTime, List<SegmentRange> laterRanges) {
  static final TableCompaction NONE = new TableCompaction(Catalog.EMPTY, 0, List.of());

  /** A segment with fewer records of tables is left to merges. */
  private static final int MIN_RECORD_COUNT = 64;

  /** A segment is rewritten for its tables only if they have this part of its records. */
  private static final int MIN_SHARE_DIVISOR = 4;

  /** A section is compacted again once this part of its table's records has arrived since. */
  private static final int DIRTY_SHARE_DIVISOR = 3;

  /** Returns the compaction among a rewrite's own inputs. */
  static TableCompaction create(HistoryContext context) {
    return context.isCatalogCurrent()
        ? new TableCompaction(
            context.catalog(), context.logTimeMillis() - RewritePlanner.RECENT_MILLIS, List.of())
        : NONE;
  }

  /** Returns null unless the section has a table's rows. */
  @Nullable TableSchema findTable(long sectionId) {
    StreamSchema stream = catalog.findStream(SegmentFormat.getStreamId(sectionId));
    return stream == null || SegmentFormat.getEntityId(sectionId) == RejectedFormat.ENTITY_ID
        ? null
        : stream.table();
  }

  /** Returns whether {@code range} should be rewritten by itself, after {@link #addLaterRanges}. */
  boolean isDue(SegmentRange range, Coverage coverage, Predicate<Segment> isReadable) {
    SegmentSummary summary = range.getSegment().getSummary();
    List<SectionSummary> sections = listTableSections(range);
    if (sections.isEmpty()) {
      return false;
    }
    long recordCount = sections.stream().mapToLong(SectionSummary::recordCount).sum();
    if (recordCount < MIN_RECORD_COUNT
        || recordCount * MIN_SHARE_DIVISOR < summary.getRecordCount()
        || !isSettled(range)) {
      return false;
    }
    if (summary.compactedOffset() < range.getLastOffset()) {
      return true;
    }
    List<SegmentRange> later = listLaterRanges(range, coverage, isReadable);
    for (SectionSummary section : sections) {
      long laterCount = 0;
      for (SegmentRange laterRange : later) {
        SectionSummary laterSection =
            laterRange.getSegment().getSummary().findSection(section.sectionId());
        laterCount += laterSection == null ? 0 : laterSection.recordCount();
      }
      if (laterCount * DIRTY_SHARE_DIVISOR >= coverage.getRecordCount(section.sectionId())) {
        return true;
      }
    }
    return false;
  }

  /** Returns the compaction for a rewrite of {@code range} alone. */
  TableCompaction addLaterRanges(
      SegmentRange range, Coverage coverage, Predicate<Segment> isReadable) {
    return isDue(range, coverage, isReadable)
        ? new TableCompaction(catalog, settledTime, listLaterRanges(range, coverage, isReadable))
        : this;
  }

  /** Returns the {@link SegmentSummary#compactedOffset} of the rewrite of {@code inputs}. */
  long computeCompactedOffset(List<SegmentRange> inputs) {
    if (inputs.stream().allMatch(range -> listTableSections(range).isEmpty())
        || !inputs.stream().allMatch(this::isSettled)) {
      return 0;
    }
    long inputOffset =
        inputs.size() == 1 ? inputs.getFirst().getSegment().getSummary().compactedOffset() : 0;
    return Math.max(
        inputOffset, (laterRanges.isEmpty() ? inputs : laterRanges).getLast().getLastOffset());
  }

  /** Returns the ranges that have not yet been applied to {@code range}, up to an unusable one. */
  private List<SegmentRange> listLaterRanges(
      SegmentRange range, Coverage coverage, Predicate<Segment> isReadable) {
    long afterOffset =
        Math.max(range.getLastOffset(), range.getSegment().getSummary().compactedOffset());
    return coverage.findRanges(new OffsetRange(afterOffset, Long.MAX_VALUE)).stream()
        .takeWhile(later -> isSettled(later) && isReadable.test(later.getSegment()))
        .toList();
  }

  private boolean isSettled(SegmentRange range) {
    return range.getMaxLogAppendTime() < settledTime;
  }

  private List<SectionSummary> listTableSections(SegmentRange range) {
    // Each search for rewrites calls this for every range of its window, on the event loop.
    List<SectionSummary> sections = new ArrayList<>(0);
    for (SectionSummary section : range.getSegment().getSummary().sections()) {
      if (findTable(section.sectionId()) != null) {
        sections.add(section);
      }
    }
    return sections;
  }
}
