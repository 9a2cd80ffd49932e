package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the work for short and long histories. Each visit of a segment allocates memory. */
class HistoryScalingTest {
  private static final long SEGMENT_MILLIS = 120_000;
  private static final long DAY_MILLIS = 86_400_000;
  private static final int SEGMENT_RECORD_COUNT = 2 << 20;

  private final RandomGenerator random = new SplittableRandom(7);
  private final TestLog log = new TestLog();

  @Test
  void doesNoMoreWorkForLookupSealOrTickWithFiftyTimesTheSegments() throws IOException {
    measureAllocations(500);
    Map<String, Long> small = measureAllocations(500);
    Map<String, Long> large = measureAllocations(25_000);

    small.forEach(
        (operation, bytes) ->
            assertThat(large.get(operation))
                .as(operation)
                .isLessThan(bytes + Math.min(bytes, 50_000)));
  }

  @Test
  void readsFewPagesForLateEventsAfterRestart() {
    TestReplica writer = new TestReplica();
    int segmentCount = 200;
    for (int i = 0; i < segmentCount; i++) {
      long logAppendTime = START_MILLIS + i * SEGMENT_MILLIS;
      sealEvents(
          writer,
          logAppendTime,
          false,
          index ->
              logAppendTime
                  - (index % 100 == 0 ? drawLatenessMillis() : random.nextLong(SEGMENT_MILLIS)));
    }
    TestReplica replica = new TestReplica(writer.files);
    // At this log time no segment is merged.
    replica.runTicks(1, log.getLastOffset(), START_MILLIS);
    long nowMillis = START_MILLIS + segmentCount * SEGMENT_MILLIS;

    for (int i = 0; i < 200; i++) {
      assertThat(countLookupReads(replica, nowMillis - drawLatenessMillis())).isLessThan(8);
    }
    assertThat(replica.findDuplicates(log.events).cardinality()).isEqualTo(log.events.size());
  }

  @Test
  void readsFewPagesInHistoryFromThreeParallelImports() {
    TestReplica replica = new TestReplica();
    for (int i = 0; i < 100; i++) {
      long startTime = START_MILLIS + i * DAY_MILLIS / 10;
      sealEvents(
          replica,
          START_MILLIS + 30 * DAY_MILLIS,
          true,
          index -> startTime + (index % 3) * 10L * DAY_MILLIS + random.nextLong(DAY_MILLIS / 10));
    }

    for (int i = 0; i < 200; i++) {
      assertThat(countLookupReads(replica, START_MILLIS + random.nextLong(30 * DAY_MILLIS)))
          .isLessThan(5);
    }
    assertThat(replica.findDuplicates(log.events).cardinality()).isEqualTo(log.events.size());
  }

  @Test
  void loadsFromManifestOnlyWhatIsStillOnDisk() throws IOException {
    MemoryFileStore files = writeFullSegments(1000);
    new TestReplica(files).runTicks(1, 1000L * SEGMENT_RECORD_COUNT, START_MILLIS);
    files.deletePath(files.listAllFiles().getLast().name());

    long readCount = files.getReadCount();
    assertThat(new TestReplica(files).history.getRecordCount())
        .isEqualTo(999L * SEGMENT_RECORD_COUNT);
    assertThat(files.getReadCount() - readCount).isEqualTo(1);

    files.corruptByte(new SegmentDirectory(files, 7).getManifestPath(), 100);
    assertThat(new TestReplica(files).history.getRecordCount())
        .isEqualTo(999L * SEGMENT_RECORD_COUNT);
  }

  @Test
  void findsMergeFarFromTheNewestSegments() throws IOException {
    TestReplica writer = new TestReplica();
    for (int i = 0; i < 8; i++) {
      sealEvents(writer, 1, true, index -> index);
    }
    writeFullSegments(writer.files, log.getLastOffset(), 1000);
    TestReplica replica = new TestReplica(writer.files);

    replica.runTicks(12, log.getLastOffset() + 1000L * SEGMENT_RECORD_COUNT, START_MILLIS);

    assertThat(replica.getRanges(0, log.getLastOffset())).hasSize(1);
  }

  private Map<String, Long> measureAllocations(int segmentCount) throws IOException {
    TestReplica replica = new TestReplica(writeFullSegments(segmentCount));
    long[] lastOffset = {(long) segmentCount * SEGMENT_RECORD_COUNT};
    List<TestEvent> events =
        List.of(TestEvent.create("a", "late", START_MILLIS - 5 * SEGMENT_MILLIS));
    return Map.of(
        "lookup",
            measureMeanBytes(() -> assertThat(replica.findDuplicates(events).isEmpty()).isTrue()),
        "tick", measureMeanBytes(() -> replica.runTicks(1, lastOffset[0], START_MILLIS)),
        "metrics",
            measureMeanBytes(
                () ->
                    assertThat(
                            replica.history.getRecordCount()
                                + replica.history.getMissingOffsetCount())
                        .isEqualTo(lastOffset[0])),
        "seal",
            measureMeanBytes(
                () ->
                    replica.sealBatches(
                        List.of(
                            RecordBatch.create(
                                ++lastOffset[0],
                                1,
                                START_MILLIS,
                                false,
                                TestEvent.encodeAll(events))))));
  }

  private static long measureMeanBytes(Runnable operation) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    operation.run();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < 10; i++) {
      operation.run();
    }
    return (threads.getCurrentThreadAllocatedBytes() - startBytes) / 10;
  }

  private static MemoryFileStore writeFullSegments(int segmentCount) throws IOException {
    MemoryFileStore files = new MemoryFileStore();
    writeFullSegments(files, 0, segmentCount);
    return files;
  }

  /** Writes files with the summary of a segment that is too large to merge, and an empty filter. */
  private static void writeFullSegments(MemoryFileStore files, long afterOffset, int segmentCount)
      throws IOException {
    SegmentDirectory directory = new SegmentDirectory(files, 7);
    EventFilter filter = new EventFilter(1, 1);
    try (PageEncoder encoder = new PageEncoder()) {
      for (long i = 0; i < segmentCount; i++) {
        SegmentName name =
            new SegmentName(
                afterOffset + i * SEGMENT_RECORD_COUNT + 1,
                afterOffset + (i + 1) * SEGMENT_RECORD_COUNT,
                1);
        long maxTime = START_MILLIS - (segmentCount - i) * SEGMENT_MILLIS;
        long minTime = maxTime - 100 * SEGMENT_MILLIS;
        SectionSummary section =
            new SectionSummary(
                SegmentFormat.computeSectionId(1, 1),
                SEGMENT_RECORD_COUNT,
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
                List.of(new FilterSummary(minTime, maxTime, 0, 1, filter.getPageBytes())));
        try (SegmentOutput output = new SegmentOutput(directory.createFile(name))) {
          filter.writePage(0, output.getBuffer());
          output
              .finishFile(
                  new SegmentSummary(
                      name.firstOffset(),
                      name.lastOffset(),
                      maxTime,
                      maxTime,
                      maxTime,
                      List.of(section)),
                  encoder)
              .publish();
        }
      }
    }
  }

  private void sealEvents(
      TestReplica replica, long logAppendTime, boolean isBackfill, IntToLongFunction eventTime) {
    long afterOffset = log.getLastOffset();
    replica.sealBatches(
        log.appendBatch(
            logAppendTime,
            isBackfill,
            IntStream.range(0, 1000)
                .mapToObj(
                    index ->
                        TestEvent.create(
                            "hot", "e" + (afterOffset + index), eventTime.applyAsLong(index)))
                .toList()));
  }

  /** Returns a log-uniform duration from 1 s to 24 h. */
  private long drawLatenessMillis() {
    return (long) (1000 * Math.pow(86_400, random.nextDouble()));
  }

  private long countLookupReads(TestReplica replica, long eventTime) {
    long readCount = replica.files.getReadCount();
    assertThat(
            replica.findMatch(TestEvent.create("hot", "new" + random.nextLong(), eventTime), false))
        .isNull();
    return replica.files.getReadCount() - readCount;
  }
}
