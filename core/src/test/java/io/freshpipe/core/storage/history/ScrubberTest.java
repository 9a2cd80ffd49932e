package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ManualTaskExecutor;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.ShardWeight;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ScrubberTest {
  private static final int SEGMENT_COUNT = 100;
  private static final long LATER_MILLIS = START_MILLIS + 120_000;

  @Test
  void continuesWithUnverifiedFilesAfterRestart() {
    TestLog log = new TestLog();
    TestReplica replica = new TestReplica();
    for (int i = 0; i < SEGMENT_COUNT; i++) {
      replica.sealBatches(
          log.appendBatch(
              START_MILLIS, false, List.of(TestEvent.create("a", "e" + i, START_MILLIS))));
    }
    replica.runTicks(61, SEGMENT_COUNT, LATER_MILLIS);
    for (int i = 61; i < SEGMENT_COUNT; i++) {
      replica.files.corruptByte(replica.getRanges(i, i + 1L).getFirst().getSegment().getPath(), 3);
    }

    TestReplica restarted = new TestReplica(replica.files);
    // Up to 5 verifications are not yet in the manifest.
    restarted.runTicks(39 + 5, SEGMENT_COUNT, LATER_MILLIS + 120_000);

    assertThat(restarted.history.getMissingOffsetCount()).isEqualTo(39);
  }

  @Test
  void verifiesEveryFileOfUnevenPartitionsWithinEightDays() {
    ManualTaskExecutor executor = new ManualTaskExecutor();
    Scrubber scrubber = new Scrubber(executor, new ShardWeight());
    List<Segment> allSegments = new ArrayList<>();
    for (int partition = 0; partition < 60; partition++) {
      SegmentSet segments = new SegmentSet(new SegmentDirectory(new MemoryFileStore(), partition));
      scrubber.addPartition(segments, new TaskGroup(partition));
      for (int offset = 1; offset <= (partition == 0 ? 110 : 4); offset++) {
        allSegments.add(
            new Segment(
                segments.getDirectory(),
                new SegmentName(offset, offset, offset),
                10_000_000_000L,
                new SegmentSummary(offset, offset, 0, 0, 0, List.of())));
        segments.addSegment(allSegments.getLast());
      }
    }

    for (long minute = 0; minute < TimeUnit.DAYS.toMinutes(8); minute++) {
      scrubber.startIfDue(
          TimeUnit.MINUTES.toNanos(minute), START_MILLIS + TimeUnit.MINUTES.toMillis(minute));
      executor.runUntilIdle();
      if (minute == TimeUnit.DAYS.toMinutes(6)) {
        assertThat(allSegments).anyMatch(segment -> segment.getVerifiedMillis() == 0);
      }
    }

    assertThat(allSegments).allMatch(segment -> segment.getVerifiedMillis() >= START_MILLIS);
  }
}
