package io.freshpipe.core.serving.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.storage.history.OfflineHistory;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordWriter;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ReferenceSearchTest {
  private static final long TIME_MILLIS = 1_800_000_000_000L;
  private static final int SEGMENT_COUNT = 16;
  private static final Catalog CATALOG =
      PipelineCompiler.apply(
              Catalog.EMPTY,
              """
              streams:
                payments: {retention: 1d, fields: {id: string, amount: long}, keys: {payment: id}}
                refunds: {retention: 1d, fields: {id: string, amount: long}, keys: {payment: id}, reference: {stream: payments, key: id, fields: {amount: amount}}}
              """,
              0)
          .catalog();

  /** All events have one key and time, so the one with the highest offset wins. */
  @Test
  @Timeout(30)
  void pageWaitsForTheSegmentOfASlowerTask() throws Exception {
    MemoryFileStore files = new MemoryFileStore();
    for (int offset = 1; offset <= SEGMENT_COUNT; offset++) {
      OfflineHistory.sealBatches(files, 0, List.of(createBatch(offset)));
    }
    ReferenceSearch search =
        new ReferenceSearch(
            new ScanQuery(
                ScanQuery.Kind.REFERENCES,
                1,
                List.of(),
                new EventSelection(CATALOG.requireStream("refunds").id(), 0, 0),
                List.of(new ScanQuery.Key("p"))),
            new ReplicaSnapshot(
                OfflineHistory.listRanges(files, 0),
                List.of(),
                SEGMENT_COUNT,
                () -> {},
                CATALOG,
                Map.of(),
                PartitionKeys.ALL),
            TIME_MILLIS,
            (_, _) -> 0);
    assertThat(search.computeTaskCount()).isGreaterThan(1);
    FutureTask<PartitionScan.Page> slowTask = new FutureTask<>(() -> runSlices(search));

    // The store's monitor blocks the other thread's read of the newest segment.
    synchronized (files) {
      Thread thread = Thread.ofPlatform().start(slowTask);
      while (Stream.of(thread.getStackTrace())
          .noneMatch(frame -> frame.getClassName().equals(MemoryFileStore.class.getName()))) {
        Thread.onSpinWait();
      }
      assertThat(runSlices(search).isLast()).isFalse();
    }

    assertThat(slowTask.get().isLast()).isTrue();
    assertThat(ScanRow.decodeRows(slowTask.get().rows()))
        .map(ScanRow::offset)
        .containsExactly((long) SEGMENT_COUNT);
  }

  private static PartitionScan.Page runSlices(ReferenceSearch search) throws IOException {
    PartitionScan.Page page;
    do {
      page = search.runSlice();
    } while (page == null);
    return page;
  }

  private static RecordBatch createBatch(long offset) {
    RecordWriter writer = new RecordWriter();
    writer.beginEvent(("e-" + offset).getBytes(UTF_8), TIME_MILLIS);
    writer.addValue("p");
    writer.addValue(offset);
    ByteWriter output = new ByteWriter();
    writer.writeRecord(1, 1, "p".getBytes(UTF_8), output);
    return RecordBatch.create(offset, 1, TIME_MILLIS, false, output);
  }
}
