package io.freshpipe.core.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ManualTaskExecutor;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.RemoteFiles;
import io.freshpipe.core.base.runtime.ShardWeight;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.ValueTag;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One replica's history on an in-memory disk, with a manual clock and executor. */
final class TestReplica implements NodeClock, RemoteFiles {
  static final int[] ALL_FIELDS = {0, 1, 2, 3, 4, 5, 6};
  static final long MIN_FREE_BYTES = 1 << 20;
  static final long MAX_REWRITE_BYTES = 128 << 20;

  final MemoryFileStore files;
  final ManualTaskExecutor executor = new ManualTaskExecutor();
  final HistoryResources resources =
      new HistoryResources(
          executor, _ -> 1 << 20, MIN_FREE_BYTES, () -> MAX_REWRITE_BYTES, new ShardWeight());
  final PartitionHistory history;

  /** A null store stands for an unreachable peer. */
  final Map<Integer, FileStore> peers = new TreeMap<>();

  Catalog catalog = Catalog.EMPTY;
  long urgentAfterOffset = Long.MAX_VALUE;
  boolean isCatalogCurrent = true;
  int listingCount;
  long readDurationNanos;
  private long nanos = 1;

  TestReplica() {
    this(new MemoryFileStore());
  }

  TestReplica(MemoryFileStore files) {
    this(files, RecoveredLog.UNBOUNDED);
  }

  TestReplica(MemoryFileStore files, RecoveredLog recoveredLog) {
    this.files = files;
    NodeRuntime runtime =
        new NodeRuntime(
            this, new SplittableRandom(1), Runnable::run, null, null, files, this, _ -> {});
    history = new PartitionHistory(7, runtime, resources, recoveredLog);
    executor.runUntilIdle();
  }

  void sealBatches(List<RecordBatch> batches) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    history.sealBatches(batches, () -> result.complete(true), result::completeExceptionally);
    awaitResult(result);
  }

  /** Advances the clock by 10 s and ticks, without running the tasks that this starts. */
  void startTick(long sealedOffset, long logTimeMillis) {
    nanos += TimeUnit.SECONDS.toNanos(10);
    history.onTick(
        new HistoryContext(
            sealedOffset,
            urgentAfterOffset,
            List.copyOf(peers.keySet()),
            catalog,
            logTimeMillis,
            null,
            isCatalogCurrent));
  }

  void runTicks(int tickCount, long sealedOffset, long logTimeMillis) {
    for (int i = 0; i < tickCount; i++) {
      startTick(sealedOffset, logTimeMillis);
      executor.runUntilIdle();
    }
    assertThat(files.getOpenHandleCount()).isZero();
  }

  BitSet findDuplicates(List<TestEvent> events) {
    BitSet candidates = new BitSet();
    candidates.set(0, events.size());
    return findDuplicates(events, candidates);
  }

  BitSet findDuplicates(List<TestEvent> events, BitSet candidates) {
    BitSet duplicates = new BitSet();
    findMatches(events, candidates, false).keySet().forEach(duplicates::set);
    return duplicates;
  }

  DuplicateMatch findMatch(TestEvent event, boolean isBackfill) {
    return findMatches(List.of(event), BitSet.valueOf(new long[] {1}), isBackfill).get(0);
  }

  private Map<Integer, DuplicateMatch> findMatches(
      List<TestEvent> events, BitSet candidates, boolean isBackfill) {
    CompletableFuture<Map<Integer, DuplicateMatch>> result = new CompletableFuture<>();
    history.findDuplicates(
        TestEvent.encodeAll(events).toByteArray(),
        candidates,
        isBackfill,
        result::complete,
        result::completeExceptionally);
    return awaitResult(result);
  }

  <T> T awaitResult(CompletableFuture<T> result) {
    executor.runUntilIdle();
    assertThat(result).isDone();
    return result.join();
  }

  List<SegmentRange> getRanges(long afterOffset, long throughOffset) {
    assertThat(history.covers(afterOffset, throughOffset)).isTrue();
    try (HistorySnapshot snapshot = history.pinSnapshot()) {
      return snapshot.getRanges(afterOffset, throughOffset);
    }
  }

  /** Asserts that scans of all sections yield exactly the log's records, in order. */
  void assertMatches(TestLog log, long afterOffset, long throughOffset, int[] fieldIndexes)
      throws IOException {
    long coveredOffset = afterOffset;
    for (SegmentRange range : getRanges(afterOffset, throughOffset)) {
      OffsetRange offsets = new OffsetRange(coveredOffset, range.getLastOffset());
      for (int streamId = 1; streamId <= 2; streamId++) {
        for (int entityId = 1; entityId <= 2; entityId++) {
          try (SegmentScanner scanner =
              range.openScanner(streamId, entityId, fieldIndexes, Long.MIN_VALUE)) {
            assertThat(readRows(scanner, fieldIndexes))
                .isEqualTo(log.selectRows(streamId, entityId, offsets, fieldIndexes));
          }
        }
      }
      coveredOffset = range.getLastOffset();
    }
    assertThat(coveredOffset).isEqualTo(throughOffset);
  }

  void assertMatches(TestLog log) throws IOException {
    assertMatches(log, 0, log.getLastOffset(), ALL_FIELDS);
  }

  /** Returns the rows of stream 1 and entity 1, in offset order. */
  List<TestLog.Row> scanRows(long throughOffset, int... fieldIndexes) throws IOException {
    List<TestLog.Row> rows = new ArrayList<>();
    for (SegmentRange range : getRanges(0, throughOffset)) {
      try (SegmentScanner scanner = range.openScanner(1, 1, fieldIndexes, Long.MIN_VALUE)) {
        rows.addAll(readRows(scanner, fieldIndexes));
      }
    }
    rows.sort(Comparator.comparingLong(TestLog.Row::offset));
    return rows;
  }

  static List<TestLog.Row> readRows(SegmentScanner scanner, int[] fieldIndexes) throws IOException {
    List<TestLog.Row> rows = new ArrayList<>();
    while (scanner.next()) {
      rows.add(
          new TestLog.Row(
              new String(scanner.copyKey(), StandardCharsets.UTF_8),
              scanner.getOffset(),
              scanner.isBackfill(),
              scanner.getTimeMillis(),
              Arrays.stream(fieldIndexes).mapToObj(index -> readField(scanner, index)).toList()));
    }
    return rows;
  }

  @Override
  public long getMonotonicNanos() {
    return nanos + readDurationNanos * files.getReadCount();
  }

  @Override
  public long getWallMillis() {
    throw new AssertionError("history must follow the log's time");
  }

  @Override
  public List<FileStore.FileInfo> listFiles(int nodeId, String directory) throws IOException {
    listingCount++;
    if (peers.get(nodeId) == null) {
      throw new IOException("node " + nodeId + " is unreachable");
    }
    return peers.get(nodeId).listFiles(directory);
  }

  @Override
  public FileStore.Reader openFile(int nodeId, String name) throws IOException {
    return peers.get(nodeId).openFile(name);
  }

  private static Object readField(SegmentScanner scanner, int index) {
    if (scanner.isNull(index)) {
      return null;
    }
    return switch (scanner.getTag(index)) {
      case ValueTag.LONG -> (Object) scanner.getLong(index);
      case ValueTag.DOUBLE -> (Object) scanner.getDouble(index);
      case ValueTag.STRING ->
          new String(
              scanner.getStringArray(index),
              scanner.getStringStart(index),
              scanner.getStringLength(index),
              StandardCharsets.UTF_8);
      default -> (Object) scanner.getBoolean(index);
    };
  }
}
