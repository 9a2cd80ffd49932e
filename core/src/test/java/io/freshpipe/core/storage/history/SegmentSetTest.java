package io.freshpipe.core.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.MemoryFileStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SegmentSetTest {
  private static final int OFFSET_COUNT = 400;

  @Test
  void takesEachOffsetFromTheNewestIntactSegmentAndDeletesOnlyUnusedOnes() {
    RandomGenerator random = new SplittableRandom(8);
    SegmentSet segments = new SegmentSet(new SegmentDirectory(new MemoryFileStore(), 0));
    List<Segment> existing = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      int first = random.nextInt(1, OFFSET_COUNT - 20);
      SegmentName name =
          new SegmentName(first, first + random.nextLong(20), segments.allocateSequence());
      existing.add(
          new Segment(
              segments.getDirectory(),
              name,
              1,
              new SegmentSummary(
                  first,
                  name.lastOffset(),
                  0,
                  0,
                  0,
                  List.of(createSection(i % 2, random.nextLong(1, 20))))));
      segments.addSegment(existing.getLast());
      if (random.nextInt(8) == 0) {
        existing.get(random.nextInt(existing.size())).markDamaged(new IOException("injected"));
      }

      Coverage coverage = segments.refreshCoverage();
      for (int entityId = 0; entityId < 2; entityId++) {
        long expectedCount = 0;
        for (SegmentRange range : coverage.findRanges(OffsetRange.ALL)) {
          expectedCount += range.getRecordCount(1, entityId);
        }
        assertThat(coverage.getRecordCount(SegmentFormat.computeSectionId(1, entityId)))
            .isEqualTo(expectedCount);
      }
      Set<Segment> expectedKept = new HashSet<>();
      for (long offset = 1; offset <= OFFSET_COUNT; offset++) {
        OffsetRange offsets = new OffsetRange(offset - 1, offset);
        List<Segment> holders =
            existing.reversed().stream()
                .filter(segment -> segment.getName().getOffsets().overlaps(offsets))
                .toList();
        List<Segment> expected = holders.stream().filter(Segment::isIntact).limit(1).toList();
        assertThat(coverage.findRanges(offsets).stream().map(SegmentRange::getSegment).toList())
            .isEqualTo(expected);
        assertThat(coverage.covers(offsets)).isEqualTo(!expected.isEmpty());
        expectedKept.addAll(expected.isEmpty() ? holders : expected);
      }
      for (Segment unused = segments.pollDeletable(false);
          unused != null;
          unused = segments.pollDeletable(false)) {
        existing.remove(unused);
      }
      assertThat(new HashSet<>(existing)).isEqualTo(expectedKept);
      assertThat(segments.getDiskBytes()).isEqualTo(existing.size());
    }
  }

  private static SectionSummary createSection(int entityId, long recordCount) {
    return new SectionSummary(
        SegmentFormat.computeSectionId(1, entityId),
        recordCount,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        SegmentFormat.VERSION,
        false,
        List.of());
  }
}
