package io.freshpipe.core.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ImportTaskTest {
  private final ObjectStorage storage = new ObjectStorage(new MemoryObjectStore(), 1000, false);
  private final TestLog log = new TestLog();

  @Test
  void takesEachRecordOnceFromAParentThatStillHasItsChildsKeys() throws IOException {
    log.appendRandomBatch(new SplittableRandom(1), TestLog.START_MILLIS, 500);
    OffsetRange offsets = new OffsetRange(100, 400);
    ImportTask.Plan plan =
        new ImportTask.Plan(
            offsets,
            TestLog.START_MILLIS - 1,
            2,
            Map.of(
                0, List.of(uploadLog(0, PartitionKeys.ALL)),
                1, List.of(uploadLog(1, new PartitionKeys(1, 2)))));

    Segment segment =
        runTask(
            new ImportTask(new SegmentDirectory(new MemoryFileStore(), 0, null, storage), plan, 1));

    assertThat(segment.getSummary().getRecordCount()).isEqualTo(300);
    assertThat(segment.getSummary().maxLogAppendTime()).isEqualTo(plan.maxLogAppendTime());
    try (SegmentScanner scanner =
        new SegmentRange(segment, offsets)
            .openScanner(1, 1, TestReplica.ALL_FIELDS, Long.MIN_VALUE)) {
      assertThat(TestReplica.readRows(scanner, TestReplica.ALL_FIELDS))
          .isEqualTo(log.selectRows(1, 1, offsets, TestReplica.ALL_FIELDS));
    }
  }

  private StoredObject uploadLog(int partition, PartitionKeys keys) throws IOException {
    SegmentDirectory directory =
        new SegmentDirectory(new MemoryFileStore(), partition, null, storage, () -> keys);
    Segment segment =
        runTask(new SealTask(directory, new ArrayList<>(log.batches), 1, Coverage.EMPTY));
    ObjectKey key =
        new ObjectKey(
            ObjectKey.Kind.SEGMENTS, partition, HistoryId.INITIAL, 1, 1, log.getLastOffset());
    return runTask(new UploadTask(directory, segment, key, null));
  }

  private static <T> T runTask(SlicedTask<T> task) throws IOException {
    try (task) {
      T result = null;
      while (result == null) {
        result = task.runSlice();
      }
      return result;
    }
  }
}
