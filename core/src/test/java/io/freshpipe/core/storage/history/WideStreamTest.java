package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The heap that history takes for a stream with the highest number of fields. */
class WideStreamTest {
  private static final int FIELD_COUNT = 1000;
  private static final int[] FIELD_INDEXES = IntStream.range(0, FIELD_COUNT).toArray();

  private final TestLog log = new TestLog();
  private final TestReplica replica = new TestReplica();

  @Test
  void mergeOpensOnlyAsManyInputsAsFitInItsShare() throws IOException {
    int segmentCount = 10;
    for (int segment = 0; segment < segmentCount; segment++) {
      sealSegment(SegmentFormat.MAX_BLOCK_RECORDS, index -> (long) index);
    }

    int maxOpenFileCount = 0;
    for (int tick = 0; tick < 4; tick++) {
      replica.startTick(log.getLastOffset(), START_MILLIS);
      while (replica.executor.runSlice()) {
        maxOpenFileCount = Math.max(maxOpenFileCount, replica.files.getOpenHandleCount());
      }
    }

    long inputBytes =
        (long) FIELD_COUNT * SegmentFormat.MAX_BLOCK_RECORDS * DecodedColumn.BYTES_PER_VALUE;
    assertThat(maxOpenFileCount * inputBytes).isLessThan(TestReplica.MAX_REWRITE_BYTES);
    assertThat(replica.getRanges(0, log.getLastOffset())).hasSizeLessThan(segmentCount);
    replica.assertMatches(log, 0, log.getLastOffset(), new int[] {0, 500, FIELD_COUNT - 1});
  }

  @Test
  void blockIndexIsMuchSmallerThanItsFile() throws IOException {
    Segment segment = sealSegment(2000, index -> (long) index).getSegment();

    try (SegmentFile file = new SegmentFile(segment)) {
      BlockIndex index = file.readIndex(segment.getSummary().sections().getFirst());
      assertThat(index.estimateHeapBytes()).isLessThan(segment.getSizeBytes() / 4);
    }
  }

  @Test
  void scannerDoesNotKeepTheLargestStringOfEachField() throws IOException {
    int stringBytes = 20_000;
    SegmentRange range = sealSegment(FIELD_COUNT, _ -> "x".repeat(stringBytes));

    try (SegmentScanner scanner = range.openScanner(1, 1, FIELD_INDEXES, Long.MIN_VALUE)) {
      for (int field : FIELD_INDEXES) {
        assertThat(scanner.next()).isTrue();
        assertThat(scanner.getStringLength(field)).isEqualTo(stringBytes);
      }
      assertThat(
              IntStream.of(FIELD_INDEXES)
                  .mapToLong(field -> scanner.getField(field).getBufferBytes())
                  .sum())
          .isLessThan(1 << 20);
    }
  }

  @Test
  void pendingLookupsKeepNoColumns() throws IOException {
    Segment segment =
        sealSegment(SegmentFormat.MAX_BLOCK_RECORDS, index -> (long) index).getSegment();
    LookupCache cache = new HistoryResources(replica.executor).getCache();
    byte[] records =
        TestEvent.encodeAll(List.of(log.events.getFirst(), log.events.getLast())).toByteArray();
    List<SectionLookup> lookups = new ArrayList<>();
    long startBytes = measureUsedHeap();

    while (lookups.size() < 50) {
      RecordCursor cursor = new RecordCursor();
      cursor.reset(records, 0, records.length);
      List<EventProbe> probes = new ArrayList<>();
      while (cursor.next()) {
        probes.add(
            new EventProbe(
                cursor,
                probes.size(),
                new DuplicateQuery(new byte[0], new BitSet(), Catalog.EMPTY, _ -> 0, 0)));
      }
      lookups.add(
          new SectionLookup(
              segment, segment.getSummary().sections().getFirst(), probes, List.of(), cache, null));
      while (!probes.getFirst().isResolved()) {
        assertThat(lookups.getLast().runStep()).isFalse();
      }
    }

    assertThat(measureUsedHeap() - startBytes).isLessThan(200 << 20);
    for (SectionLookup lookup : lookups) {
      lookup.close();
    }
  }

  private static long measureUsedHeap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  /** Seals events that have one value each, in consecutive fields. */
  private SegmentRange sealSegment(int recordCount, IntFunction<Object> createValue) {
    long afterOffset = log.getLastOffset();
    replica.sealBatches(
        log.appendBatch(
            START_MILLIS,
            true,
            IntStream.range(0, recordCount)
                .mapToObj(
                    index -> {
                      Object[] fields = new Object[FIELD_COUNT];
                      fields[index % FIELD_COUNT] = createValue.apply(index);
                      return TestEvent.create(
                          "key", "e" + (afterOffset + index), START_MILLIS, fields);
                    })
                .toList()));
    return replica.getRanges(afterOffset, log.getLastOffset()).getFirst();
  }
}
