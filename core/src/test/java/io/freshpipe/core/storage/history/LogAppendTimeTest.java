package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class LogAppendTimeTest {
  private static final long AHEAD_MILLIS = START_MILLIS + 240_000;

  private final TestLog log = new TestLog();

  private record Times(long logAppendTime, long orderTime) {}

  /** Returns a replica with the segment that 0.1.0 sealed from batches, which {@code log} gains. */
  static TestReplica createVersion2Replica(TestLog log) throws IOException {
    log.appendBatch(
        START_MILLIS,
        false,
        List.of(
            TestEvent.create("a", "ahead", AHEAD_MILLIS, "active"),
            TestEvent.create("a", "live", START_MILLIS - 750, "blocked", 5L)));
    log.appendBatch(
        START_MILLIS,
        true,
        List.of(TestEvent.create("a", "imported", START_MILLIS - 750, "blocked")));
    log.batches.replaceAll(
        batch -> {
          batch.payload()[batch.recordsStart() - 1] = (byte) (batch.backfill() ? 1 : 0);
          return RecordBatch.decode(batch.payload());
        });
    MemoryFileStore files = new MemoryFileStore();
    try (InputStream input = LogAppendTimeTest.class.getResourceAsStream("version-2.segment");
        FileStore.Writer file =
            new SegmentDirectory(files, 7).createFile(new SegmentName(1, 3, 1))) {
      byte[] contents = input.readAllBytes();
      file.write(contents, 0, contents.length);
      file.publish();
    }
    return new TestReplica(files);
  }

  @Test
  void limitsOrderTimeOnlyOfLiveRecordsAfterTheUpgrade() throws IOException {
    TestReplica replica = createVersion2Replica(log);
    replica.sealBatches(
        log.appendBatch(START_MILLIS, false, List.of(TestEvent.create("a", "4", AHEAD_MILLIS))));
    replica.sealBatches(
        log.appendBatch(START_MILLIS, true, List.of(TestEvent.create("a", "5", AHEAD_MILLIS))));

    assertThat(readLogTimes().values())
        .containsExactly(
            new Times(0, AHEAD_MILLIS),
            new Times(0, START_MILLIS - 750),
            new Times(0, START_MILLIS - 750),
            new Times(START_MILLIS, START_MILLIS + 100),
            new Times(START_MILLIS, AHEAD_MILLIS));
    assertHasLogTimes(replica);
    TestReplica sealedAfterUpgrade = new TestReplica();
    sealedAfterUpgrade.sealBatches(log.batches);
    assertHasLogTimes(sealedAfterUpgrade);
  }

  @Test
  void keepsTimesThroughMergeOfBothVersions() throws IOException {
    TestReplica replica = createVersion2Replica(log);
    RandomGenerator random = new SplittableRandom(5);
    long logAppendTime = START_MILLIS;
    for (int segment = 0; segment < 10; segment++) {
      int firstBatch = log.batches.size();
      logAppendTime += 600_000;
      for (int i = 0; i < 1500; i++) {
        logAppendTime += random.nextInt(50);
        boolean isBackfill = segment % 3 == 1;
        long leadMillis =
            isBackfill || i % 100 == 0
                ? random.nextInt(-9_000_000, 240_000)
                : random.nextInt(98, 103);
        log.appendBatch(
            logAppendTime,
            isBackfill,
            List.of(
                TestEvent.create("k" + random.nextInt(300), "e" + i, logAppendTime + leadMillis)));
      }
      replica.sealBatches(log.batches.subList(firstBatch, log.batches.size()));
    }
    assertHasLogTimes(replica);

    replica.runTicks(3, log.getLastOffset(), logAppendTime);

    assertThat(replica.getRanges(0, log.getLastOffset()).getFirst().getLastOffset())
        .isGreaterThan(3);
    assertHasLogTimes(replica);
  }

  private Map<Long, Times> readLogTimes() {
    Map<Long, Times> times = new TreeMap<>();
    RecordCursor cursor = new RecordCursor();
    for (RecordBatch batch : log.batches) {
      batch.resetCursor(cursor);
      while (cursor.next()) {
        times.put(
            times.size() + 1L,
            new Times(cursor.getLogAppendTimeMillis(), cursor.getOrderTimeMillis()));
      }
    }
    return times;
  }

  private void assertHasLogTimes(TestReplica replica) throws IOException {
    Map<Long, Times> times = new TreeMap<>();
    for (SegmentRange range : replica.getRanges(0, log.getLastOffset())) {
      List<Long> orderTimes = new ArrayList<>();
      try (SegmentScanner scanner = range.openScanner(1, 1, new int[0], Long.MIN_VALUE)) {
        while (scanner.next()) {
          times.put(
              scanner.getOffset(),
              new Times(scanner.getLogAppendTimeMillis(), scanner.getOrderTimeMillis()));
          orderTimes.add(scanner.getOrderTimeMillis());
        }
      }
      assertThat(readBlockOrderTimes(range)).isEqualTo(orderTimes);
    }
    assertThat(times).isEqualTo(readLogTimes());
  }

  private static List<Long> readBlockOrderTimes(SegmentRange range) throws IOException {
    List<Long> orderTimes = new ArrayList<>();
    try (KeyMerger merger = new KeyMerger(1)) {
      merger.addSection(
          new SectionQuery(range, 1, 1, new int[0], Long.MIN_VALUE, TimeEquivalence.NONE));
      merger.startNextSection();
      while (merger.nextKey() > 0) {
        for (RunScanner run = merger.nextRun(); run != null; run = merger.nextRun()) {
          for (int i = run.getRunStart(); i < run.getRunEnd(); i++) {
            orderTimes.add(Math.min(run.getEventTimes()[i], run.getOrderCap(i)));
          }
        }
      }
    }
    return orderTimes;
  }
}
