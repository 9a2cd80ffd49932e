package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SmallSegmentCacheTest {
  private final TestReplica replica = new TestReplica();

  @ParameterizedTest
  @CsvSource({"50, false", "10000, true"})
  void secondFoldReadsTheDiskOnlyForALargeSegment(int eventCount, boolean readsDisk)
      throws IOException {
    List<TestEvent> events =
        new SplittableRandom(1)
            .longs(eventCount)
            .mapToObj(id -> new TestEvent(1, 1, "k" + id % 7, "e" + id, START_MILLIS, List.of()))
            .toList();
    replica.sealBatches(new TestLog().appendBatch(START_MILLIS, false, events));
    SegmentRange range = replica.getRanges(0, eventCount).getFirst();
    assertThat(countRecords(range)).isEqualTo(eventCount);
    long readCount = replica.files.getReadCount();

    assertThat(countRecords(range)).isEqualTo(eventCount);

    assertThat(replica.files.getReadCount() > readCount).isEqualTo(readsDisk);
  }

  private static int countRecords(SegmentRange range) throws IOException {
    int recordCount = 0;
    try (KeyMerger merger = new KeyMerger(1)) {
      merger.addSection(
          new SectionQuery(range, 1, 1, new int[0], Long.MIN_VALUE, TimeEquivalence.NONE));
      merger.startNextSection();
      while (merger.nextKey() > 0) {
        for (RunScanner run = merger.nextRun(); run != null; run = merger.nextRun()) {
          recordCount += run.getRunEnd() - run.getRunStart();
        }
      }
    }
    return recordCount;
  }
}
