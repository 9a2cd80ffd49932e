package io.freshpipe.core.storage.history;

import java.util.List;

/** All pages of a {@linkplain SectionSummary#isSparse sparse} filter, in memory. Thread-safe. */
final class SparseFilter {
  final Segment segment;
  final FilterSummary summary;

  /** Set by each use, and cleared by the cache's eviction. A lost update only costs a read. */
  boolean isReferenced;

  private final long sectionId;
  private final byte[][] pages;

  // No other filter of the section has an event time in this range.
  private final long minDecidedTime;
  private final long maxDecidedTime;

  SparseFilter(Segment segment, SectionSummary section, FilterSummary summary, List<byte[]> pages) {
    this.segment = segment;
    this.summary = summary;
    this.pages = pages.toArray(byte[][]::new);
    sectionId = section.sectionId();
    List<FilterSummary> filters = section.filters();
    int index = filters.indexOf(summary);
    long minTime = index == 0 ? Long.MIN_VALUE : filters.get(index - 1).maxTime() + 1;
    minDecidedTime = section.hashesExactTimes() ? Long.MAX_VALUE : minTime;
    maxDecidedTime =
        index == filters.size() - 1 ? Long.MAX_VALUE : filters.get(index + 1).minTime() - 1;
  }

  byte[] getPage(int pageIndex) {
    isReferenced = true;
    return pages[pageIndex];
  }

  /** Returns true if this filter alone proves that a section of its segment has no copy. */
  boolean excludes(long probedSectionId, EventProbe probe) {
    if (probedSectionId != sectionId || !probe.isWithinTimes(minDecidedTime, maxDecidedTime)) {
      return false;
    }
    long hash = probe.getSecondHash();
    return !EventFilter.mayContain(getPage(EventFilter.selectPage(hash, pages.length)), hash);
  }
}
