package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans the merges of a seal a minute, on summaries without files. */
class RewritePlannerTest {
  private static final int SEAL_COUNT = 500;
  private static final int RECORD_BYTES = 30;

  private final SegmentSet segments =
      new SegmentSet(new SegmentDirectory(new MemoryFileStore(), 0));
  private long rewrittenCount;

  @ParameterizedTest
  @ValueSource(ints = {18_000, 22_000, 45_000})
  void rewritesPunctualRecordsOnce(int recordsPerSeal) {
    sealAndMerge(SEAL_COUNT, recordsPerSeal, 0);

    assertThat(rewrittenCount).isLessThanOrEqualTo((long) SEAL_COUNT * recordsPerSeal);
    assertThat(segments.getSegmentCount()).isLessThan(SEAL_COUNT / 30 + RewritePlanner.MAX_FAN_IN);
  }

  @Test
  void mergesOldRecordsEarlySinceLookupsProbeEachOfTheirSegments() {
    sealAndMerge(60, 22_000, 86_400_000);

    assertThat(segments.getSegmentCount()).isLessThan(16);
  }

  private void sealAndMerge(int sealCount, long recordsPerSeal, long ageMillis) {
    RewriteSearch search = new RewriteSearch(() -> Long.MAX_VALUE);
    RetentionRules rules = new RetentionRules(Catalog.EMPTY);
    for (long seal = 0; seal < sealCount; seal++) {
      long time = START_MILLIS + seal * 60_000;
      addSegment(seal * recordsPerSeal + 1, (seal + 1) * recordsPerSeal, time - ageMillis, time);
      List<SegmentRange> inputs =
          search.findInputs(segments.getCoverage(), rules, time, Long.MAX_VALUE, true);
      if (!inputs.isEmpty()) {
        SegmentSummary first = inputs.getFirst().getSegment().getSummary();
        SegmentSummary last = inputs.getLast().getSegment().getSummary();
        rewrittenCount += last.lastOffset() - first.firstOffset() + 1;
        addSegment(
            first.firstOffset(),
            last.lastOffset(),
            first.getMinEventTime(),
            last.maxLogAppendTime());
      }
    }
  }

  private void addSegment(long firstOffset, long lastOffset, long minTime, long maxTime) {
    long recordCount = lastOffset - firstOffset + 1;
    List<FilterSummary> filters = List.of(new FilterSummary(minTime, maxTime, 0, 1, 4096));
    SectionSummary section =
        new SectionSummary(
            1,
            recordCount,
            0,
            minTime,
            maxTime,
            maxTime,
            Long.MIN_VALUE,
            0,
            0,
            0,
            0,
            SegmentFormat.VERSION,
            false,
            filters);
    segments.addSegment(
        new Segment(
            segments.getDirectory(),
            new SegmentName(firstOffset, lastOffset, segments.allocateSequence()),
            recordCount * RECORD_BYTES,
            new SegmentSummary(
                firstOffset, lastOffset, maxTime, maxTime, maxTime, List.of(section))));
  }
}
