package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class HistoryRewriteTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long RETENTION_MILLIS = 30 * HOUR_MILLIS;
  private static final ViewDefinition.Feature LAST_STATUS =
      new ViewDefinition.Feature(
          "f", 1, FeatureFunction.LAST, "status", null, ViewDefinition.UNBOUNDED_WINDOW, 0, 0);

  private final RandomGenerator random = new SplittableRandom(4);
  private final TestLog log = new TestLog();
  private final TestReplica replica = new TestReplica();

  @Test
  void mergesWithLowWriteAmplification() throws IOException {
    long sealedBytes = 0;
    for (int i = 0; i < 100; i++) {
      long writtenBytes = replica.files.getWrittenBytes();
      replica.sealBatches(log.appendRandomBatch(random, START_MILLIS + i * HOUR_MILLIS, 1000));
      sealedBytes += replica.files.getWrittenBytes() - writtenBytes;
      replica.runTicks(2, log.getLastOffset(), START_MILLIS + i * HOUR_MILLIS);
    }
    replica.assertMatches(log);
    assertThat(replica.files.listAllFiles()).hasSizeLessThan(16);
    assertThat(replica.files.getWrittenBytes()).isLessThan(3 * sealedBytes);
  }

  @Test
  void leavesRecentLiveSegmentsUnmerged() {
    for (int i = 0; i < 20; i++) {
      replica.sealBatches(
          log.appendBatch(START_MILLIS + i, false, List.of(TestEvent.create("a", "e" + i, 1))));
    }
    replica.runTicks(3, 20, START_MILLIS + HOUR_MILLIS);
    assertThat(replica.files.listAllFiles()).hasSize(20);
  }

  @Test
  void survivesCrashAfterEverySliceOfMerge() throws IOException {
    sealMergeableSegments();
    for (int tick = 0; tick < 2; tick++) {
      replica.startTick(log.getLastOffset(), START_MILLIS);
      while (replica.executor.runSlice()) {
        TestReplica restarted = new TestReplica(replica.files.copy());
        restarted.assertMatches(log);
        restarted.runTicks(2, log.getLastOffset(), START_MILLIS);
        assertThat(restarted.files.listAllFiles()).hasSize(1);
      }
    }
    assertThat(replica.files.listAllFiles()).hasSize(1);
  }

  @Test
  void keepsPinnedFilesUntilSnapshotIsClosed() {
    sealMergeableSegments();
    try (HistorySnapshot _ = replica.history.pinSnapshot()) {
      replica.runTicks(3, log.getLastOffset(), START_MILLIS);
      assertThat(replica.files.listAllFiles()).hasSize(9);
    }
    replica.runTicks(1, log.getLastOffset(), START_MILLIS);
    assertThat(replica.files.listAllFiles()).hasSize(1);
  }

  @Test
  void stopsMergingAndDropsPinsWhenDiskIsShort() throws IOException {
    sealMergeableSegments();
    replica.files.setCapacityBytes(TestReplica.MIN_FREE_BYTES);
    replica.runTicks(3, log.getLastOffset(), START_MILLIS);
    assertThat(replica.files.listAllFiles()).hasSize(8);

    replica.files.setCapacityBytes(TestReplica.MIN_FREE_BYTES + replica.files.getUsedBytes());
    try (HistorySnapshot snapshot = replica.history.pinSnapshot();
        SegmentScanner scanner =
            snapshot.getRanges(0, 1).getFirst().openScanner(1, 1, new int[0], 0)) {
      replica.runTicks(2, log.getLastOffset(), START_MILLIS);
      assertThatThrownBy(scanner::next).isInstanceOf(IOException.class);
    }
    replica.assertMatches(log);
  }

  @Test
  void keepsOnlyNewestValuesAfterRetention() throws IOException {
    long time = START_MILLIS;
    log.appendBatch(
        time,
        false,
        List.of(
            TestEvent.create("a", "1", time, "newest", 1L),
            TestEvent.create("a", "2", time - 1, "late", 2L),
            TestEvent.create("a", "3", time + 1, null, 3L),
            TestEvent.create("b", "4", time, "first", 4L),
            TestEvent.create("b", "5", time, "second", 5L),
            new TestEvent(2, 1, "a", "unknown stream", time, List.of())));
    log.appendBatch(time, true, List.of(TestEvent.create("b", "6", time, "backfilled", 6L)));
    replica.sealBatches(log.batches);
    replica.catalog = createCatalog(time + RETENTION_MILLIS, LAST_STATUS);
    replica.runTicks(3, 7, time + 2 * RETENTION_MILLIS);
    assertThat(replica.scanRows(7, 0, 1))
        .extracting(TestLog.Row::offset, TestLog.Row::fields)
        .containsExactly(
            tuple(1L, Arrays.asList("newest", null)), tuple(5L, Arrays.asList("second", null)));

    long writtenBytes = replica.files.getWrittenBytes();
    replica.runTicks(3, 7, time + 4 * RETENTION_MILLIS);
    assertThat(replica.files.getWrittenBytes()).isEqualTo(writtenBytes);

    replica.catalog = createCatalog(time + RETENTION_MILLIS);
    replica.runTicks(3, 7, time + 4 * RETENTION_MILLIS);
    assertThat(replica.scanRows(7)).isEmpty();
    assertThat(replica.findDuplicates(log.events).stream()).containsExactly(5);
  }

  @Test
  void keepsDiskUseFlatAndAllUnexpiredRecords() throws IOException {
    long[] peakBytes = new long[4];
    long time = START_MILLIS;
    for (int hour = 0; hour < 400; hour++) {
      time += HOUR_MILLIS;
      List<TestEvent> events = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        String key = i == 0 ? "once-" + hour : "k" + random.nextInt(20);
        long eventTime = time - (i % 50 == 1 ? random.nextLong(RETENTION_MILLIS) : 0);
        events.add(TestEvent.create(key, "e" + random.nextLong(), eventTime, "s" + hour, 1L));
      }
      replica.sealBatches(log.appendBatch(time, false, events));
      replica.catalog = createCatalog(time - RETENTION_MILLIS - HOUR_MILLIS, LAST_STATUS);
      replica.runTicks(3, log.getLastOffset(), time);
      peakBytes[hour / 100] = Math.max(peakBytes[hour / 100], replica.files.getUsedBytes());
    }
    assertThat(peakBytes[3]).isLessThan(peakBytes[1] * 5 / 4);
    long minTime = time - RETENTION_MILLIS;
    Predicate<TestLog.Row> isRequired =
        row -> row.time() >= minTime || row.key().startsWith("once");
    assertThat(replica.scanRows(log.getLastOffset(), 0).stream().filter(isRequired).toList())
        .isEqualTo(
            log.selectRows(1, 1, new OffsetRange(0, log.getLastOffset()), new int[] {0}).stream()
                .filter(isRequired)
                .sorted(Comparator.comparingLong(TestLog.Row::offset))
                .toList());
  }

  @Test
  void rewritesCopiedSegmentThatOverlapsLocalOneOnlyOnce() throws IOException {
    log.appendBatch(
        START_MILLIS, false, List.of(new TestEvent(2, 1, "a", "kept", START_MILLIS, List.of())));
    replica.sealBatches(List.copyOf(log.batches));
    log.appendBatch(START_MILLIS, false, List.of(TestEvent.create("a", "expired", START_MILLIS)));
    TestReplica peer = new TestReplica();
    peer.sealBatches(log.batches);
    replica.peers.put(1, peer.files);
    replica.catalog = createCatalog(START_MILLIS + RETENTION_MILLIS);

    replica.runTicks(5, 2, START_MILLIS + 2 * RETENTION_MILLIS);
    long writtenBytes = replica.files.getWrittenBytes();
    replica.runTicks(5, 2, START_MILLIS + 2 * RETENTION_MILLIS);

    assertThat(replica.files.getWrittenBytes()).isEqualTo(writtenBytes);
    assertThat(replica.scanRows(2)).isEmpty();
    assertThat(replica.findDuplicates(log.events).stream()).containsExactly(0);
  }

  @Test
  void deletesExpiredRecordsWhenOnlyTheReserveIsFree() throws IOException {
    replica.sealBatches(
        log.appendBatch(
            START_MILLIS,
            false,
            List.of(
                new TestEvent(2, 1, "a", "kept", START_MILLIS, List.of()),
                TestEvent.create("a", "expired", START_MILLIS))));
    replica.files.setCapacityBytes(1 << 20);
    replica.files.setReserveBytes(1 << 20);
    replica.catalog = createCatalog(START_MILLIS + RETENTION_MILLIS);

    replica.runTicks(3, 2, START_MILLIS + 2 * RETENTION_MILLIS);

    assertThat(replica.scanRows(2)).isEmpty();
    assertThat(replica.findDuplicates(log.events).stream()).containsExactly(0);
  }

  private void sealMergeableSegments() {
    for (int i = 0; i < 8; i++) {
      List<TestEvent> events =
          List.of(TestEvent.create("a", "e" + i, i), TestEvent.createRandom(random, START_MILLIS));
      replica.sealBatches(log.appendBatch(START_MILLIS, true, events));
    }
  }

  private static Catalog createCatalog(long horizon, ViewDefinition.Feature... features) {
    List<StreamSchema.Field> fields =
        List.of(
            new StreamSchema.Field("status", FieldType.STRING),
            new StreamSchema.Field("amount", FieldType.LONG));
    StreamSchema stream =
        new StreamSchema(1, "s", RETENTION_MILLIS, fields, List.of(), "id", "time", List.of());
    ViewDefinition view = new ViewDefinition(1, "v", 1, 1, "card", List.of(features), List.of());
    return new Catalog(
        List.of(stream.withRetentionHorizon(horizon)),
        List.of(new ViewEntry(view, ViewState.READY, true, 0, null)),
        2);
  }
}
