package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SegmentScanTest {
  private final RandomGenerator random = new SplittableRandom(1);
  private final TestLog log = new TestLog();
  private final TestReplica replica = new TestReplica();

  @Test
  void scansAnyRangeAndFieldsAfterRestart() throws IOException {
    for (int recordCount : new int[] {1, 1024, 30_000, 7}) {
      replica.sealBatches(log.appendRandomBatch(random, START_MILLIS, recordCount));
    }
    TestReplica restarted = new TestReplica(replica.files.copy());
    restarted.assertMatches(log);
    for (int i = 0; i < 10; i++) {
      long afterOffset = random.nextLong(log.getLastOffset());
      int[] fieldIndexes = random.ints(random.nextInt(3), 0, 7).toArray();
      restarted.assertMatches(
          log, afterOffset, random.nextLong(afterOffset, log.getLastOffset()), fieldIndexes);
    }
    assertThat(restarted.history.getRecordCount()).isEqualTo(log.getLastOffset());
    assertThat(restarted.history.getDiskBytes()).isEqualTo(replica.files.getUsedBytes());
    assertThat(restarted.files.getOpenHandleCount()).isZero();
  }

  @Test
  void yieldsEachOffsetOnceFromOverlappingSeals() throws IOException {
    for (int i = 0; i < 30; i++) {
      log.appendRandomBatch(random, START_MILLIS, 20);
    }
    BitSet sealed = new BitSet();
    while (sealed.cardinality() < 30) {
      int start = random.nextInt(30);
      int end = Math.min(30, start + 1 + random.nextInt(5));
      replica.sealBatches(log.batches.subList(start, end));
      sealed.set(start, end);
      replica.runTicks(1, 600, START_MILLIS);
      for (int i = 0; i < 30; i++) {
        assertThat(replica.history.covers(i * 20L, i * 20L + 20)).isEqualTo(sealed.get(i));
      }
      assertThat(replica.history.getMissingOffsetCount())
          .isEqualTo(600 - 20L * sealed.cardinality());
    }
    replica.assertMatches(log);
  }

  @Test
  void readsOnlySelectedColumnsAndBlocksOfHotKey() throws IOException {
    List<TestEvent> events =
        IntStream.range(0, 150_000)
            .mapToObj(
                i -> TestEvent.create("hot", "e" + random.nextLong(), i, random.nextLong(), 5L))
            .toList();
    replica.sealBatches(log.appendBatch(START_MILLIS, true, events));
    int[] fieldIndexes = {1};
    try (SegmentScanner scanner =
        replica.getRanges(100, 150_000).getFirst().openScanner(1, 1, fieldIndexes, 50_000)) {
      List<TestLog.Row> rows = TestReplica.readRows(scanner, fieldIndexes);
      assertThat(rows.stream().filter(row -> row.time() >= 50_000).toList())
          .isEqualTo(log.selectRows(1, 1, new OffsetRange(50_000, 150_000), fieldIndexes));
      assertThat(scanner.getSkippedRecordCount())
          .isGreaterThan(47_000)
          .isEqualTo(149_900 - rows.size());
    }
    assertThat(replica.files.getReadCount()).isLessThan(15);
    assertThat(replica.files.getReadBytes()).isLessThan(replica.files.getUsedBytes() / 10);
  }

  @Test
  void detectsEveryDamagedByteAndNeverYieldsWrongValues() throws IOException {
    List<TestEvent> events =
        List.of(TestEvent.create("a", "1", 5, "x", 1L), TestEvent.create("b", "2", 6, null, 2L));
    replica.sealBatches(log.appendBatch(START_MILLIS, false, events));
    FileStore.FileInfo file = replica.files.listAllFiles().getFirst();
    for (int position = 0; position < file.sizeBytes(); position++) {
      MemoryFileStore files = replica.files.copy();
      files.corruptByte(file.name(), position);
      TestReplica damaged = new TestReplica(files);
      if (damaged.history.covers(0, 2)) {
        try {
          damaged.assertMatches(log);
          // The scan did not read the byte, so the scrub must find it.
          damaged.runTicks(7, 2, START_MILLIS);
        } catch (IOException e) {
          assertThat(e).hasMessageContaining("checksum");
        }
      }
      assertThat(damaged.history.covers(0, 2)).as("position %d", position).isFalse();
      assertThat(files.listAllFiles()).containsExactly(file);
    }
  }

  @Test
  void failsSealOnFullDiskAndLeavesNoFile() throws IOException {
    List<RecordBatch> batches = log.appendRandomBatch(random, START_MILLIS, 1000);
    replica.files.setCapacityBytes(1000);
    assertThatThrownBy(() -> replica.sealBatches(batches)).hasCauseInstanceOf(IOException.class);
    assertThat(replica.files.listAllFiles()).isEmpty();
    assertThat(replica.files.getOpenHandleCount()).isZero();
    replica.files.setCapacityBytes(1 << 20);
    replica.sealBatches(batches);
    replica.assertMatches(log);
  }

  @Test
  void deletesPartitionAndCancelsSeal() {
    replica.sealBatches(log.appendRandomBatch(random, START_MILLIS, 10));
    List<String> callbacks = new ArrayList<>();
    replica.history.sealBatches(
        log.appendRandomBatch(random, START_MILLIS, 1000),
        () -> callbacks.add("sealed"),
        _ -> callbacks.add("failed"));
    IntStream.range(0, 5).forEach(_ -> replica.executor.runSlice());
    replica.history.deleteAll(() -> callbacks.add("deleted"));
    replica.executor.runUntilIdle();
    assertThat(callbacks).containsExactly("deleted");
    assertThat(replica.files.listAllFiles()).isEmpty();
    assertThat(replica.files.getOpenHandleCount()).isZero();
  }
}
