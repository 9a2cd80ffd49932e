package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.record.RecordBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The committed records of a partition, from which tests compute their expected answers. */
final class TestLog {
  static final long START_MILLIS = 1_800_000_000_000L;

  final List<RecordBatch> batches = new ArrayList<>();
  final List<TestEvent> events = new ArrayList<>();
  final BitSet backfillOffsets = new BitSet();

  /** What a scanner yields for one record. */
  record Row(String key, long offset, boolean backfill, long time, List<Object> fields) {}

  List<RecordBatch> appendBatch(long logAppendTime, boolean backfill, List<TestEvent> appended) {
    int firstOffset = events.size() + 1;
    events.addAll(appended);
    backfillOffsets.set(firstOffset, events.size() + 1, backfill);
    batches.add(
        RecordBatch.create(
            firstOffset, appended.size(), logAppendTime, backfill, TestEvent.encodeAll(appended)));
    return List.of(batches.getLast());
  }

  List<RecordBatch> appendRandomBatch(RandomGenerator random, long logAppendTime, int recordCount) {
    return appendBatch(
        logAppendTime,
        batches.size() % 3 == 1,
        Stream.generate(() -> TestEvent.createRandom(random, logAppendTime - random.nextInt(1000)))
            .limit(recordCount)
            .toList());
  }

  long getLastOffset() {
    return events.size();
  }

  List<Row> selectRows(int streamId, int entityId, OffsetRange offsets, int[] fieldIndexes) {
    List<Row> rows = new ArrayList<>();
    for (int offset = (int) offsets.afterOffset() + 1;
        offset <= offsets.throughOffset();
        offset++) {
      TestEvent event = events.get(offset - 1);
      if (event.streamId() == streamId && event.entityId() == entityId) {
        List<Object> fields = Arrays.stream(fieldIndexes).mapToObj(event::getField).toList();
        rows.add(new Row(event.key(), offset, backfillOffsets.get(offset), event.time(), fields));
      }
    }
    rows.sort(Comparator.comparing(Row::key));
    return rows;
  }
}
