package io.freshpipe.core.view;

import static io.freshpipe.core.view.BenchmarkHistory.END_MILLIS;
import static io.freshpipe.core.view.BenchmarkHistory.SPAN_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.core.feature.UpdateBatch;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.processor.ViewProjection;
import io.freshpipe.core.rowstore.BaseDirectory;
import io.freshpipe.core.rowstore.LayeredRows;
import io.freshpipe.core.rowstore.LiveRows;
import io.freshpipe.core.rowstore.MergeTuning;
import io.freshpipe.core.rowstore.RowBase;
import io.freshpipe.core.rowstore.RowMemory;
import io.freshpipe.core.rowstore.RowStore;
import io.freshpipe.core.rowstore.RowStoreManager;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Measures the CPU time that one replica of all 60 partitions of a workload takes to project,
 * apply, read and merge live events, on one thread, in the small batches of a node. Creating the
 * events between two rounds cools the CPU's caches, as a node's other work does. See
 * journal/live-rows-cost.md.
 *
 * <p>The arguments are an empty directory, and the name of a bundled workload without groups.
 */
final class LivePathBenchmark implements LiveRows.Owner {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int PARTITION_COUNT = 60;
  private static final int HISTORY_ROUND_COUNT = 2000;
  private static final int ROUNDS_PER_REPORT = 2500;
  private static final int REPORT_COUNT = 4;

  // Four times the nominal load of three nodes, whose decisions three replicas share.
  private static final int ROUND_MILLIS = 8;
  private static final int ROUNDS_PER_HOUSEKEEPING = 12;
  private static final int ROUND_EVENT_COUNT = 288;
  private static final int ROUND_DECISION_COUNT = 19;

  private final BenchmarkHistory history;
  private final EventGenerator generator;
  private final RowStoreManager manager;
  private final List<ViewProgram> programs;
  private final List<List<Group>> partitions = new ArrayList<>();
  private final long[] offsets = new long[PARTITION_COUNT];
  private final RecordCursor cursor = new RecordCursor();
  private final ByteWriter answer = new ByteWriter();
  private long readNanos;
  private long applyNanos;
  private long recordCount;
  private long roundCount;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record Read(LiveRows rows, byte[] key) {}

  private record Group(
      ViewProjection projection, LayeredRows rows, LiveRows store, UpdateBatch updates) {}

  private LivePathBenchmark(Path directory, String workload, RowMemory memory) throws IOException {
    history = new BenchmarkHistory(WorkloadFile.loadBundled(workload), directory, PARTITION_COUNT);
    generator = new EventGenerator(history.workload, "live");
    programs =
        history.catalog.views().stream()
            .map(view -> ViewProgram.compile(view.definition(), history.catalog))
            .toList();
    manager =
        new RowStoreManager(
            memory,
            history,
            history,
            new SplittableRandom(1),
            new MergeTuning(1L << 40, 1 << 28, 1 << 28, 1));
    List<UpdateBatch> updates = programs.stream().map(_ -> new UpdateBatch()).toList();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      BaseDirectory bases = BaseDirectory.forReplica(history.runtime.files(), partition);
      List<Group> groups = new ArrayList<>();
      for (ViewProgram program : programs) {
        RowBase base = RowBase.createEmpty(bases, program.getDefinition().id(), memory);
        LayeredRows rows = new LayeredRows(program, base);
        LiveRows store = manager.addStore(rows, 0, this);
        groups.add(new Group(new ViewProjection(program), rows, store, updates.get(groups.size())));
      }
      partitions.add(groups);
    }
  }

  public static void main(String[] arguments) throws IOException {
    try (RowMemory memory = new RowMemory(16L << 30, Runtime.getRuntime().maxMemory())) {
      LivePathBenchmark benchmark =
          new LivePathBenchmark(Path.of(arguments[0]), arguments[1], memory);
      for (int round = 0; round < HISTORY_ROUND_COUNT; round++) {
        benchmark.applyEvents(END_MILLIS - SPAN_MILLIS + SPAN_MILLIS * round / HISTORY_ROUND_COUNT);
      }
      benchmark.mergeChains();
      for (int round = 1; round <= REPORT_COUNT * ROUNDS_PER_REPORT; round++) {
        long time = END_MILLIS + (long) round * ROUND_MILLIS;
        benchmark.applyEvents(time);
        benchmark.readKeys(time);
        if (round % ROUNDS_PER_REPORT == 0) {
          benchmark.printReport();
        }
      }
      benchmark.mergeChains();
    }
  }

  private void applyEvents(long time) {
    List<GeneratedEvent> events =
        Stream.generate(() -> generator.createLiveEvent(time, time - END_MILLIS))
            .limit(ROUND_EVENT_COUNT)
            .toList();
    List<RecordBatch> batches = history.encodeBatches(events, offsets, time, false);
    applyNanos -= THREADS.getCurrentThreadCpuTime();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      applyBatch(partition, batches.get(partition), time);
    }
    applyNanos += THREADS.getCurrentThreadCpuTime();
    if (++roundCount % ROUNDS_PER_HOUSEKEEPING == 0) {
      manager.runHousekeeping();
    }
    history.runTasks();
  }

  private void applyBatch(int partition, RecordBatch batch, long time) {
    List<Group> groups = partitions.get(partition);
    for (batch.resetCursor(cursor); cursor.next(); recordCount++) {
      offsets[partition]++;
      for (Group group : groups) {
        if (group.projection().isInput(cursor)) {
          group.projection().projectRecord(cursor, offsets[partition], false, group.updates());
        }
      }
    }
    for (Group group : groups) {
      group.store().applyUpdates(group.updates(), time);
      group.updates().clear();
    }
  }

  private void readKeys(long time) {
    List<Read> reads = new ArrayList<>();
    for (int decision = 0; decision < ROUND_DECISION_COUNT; decision++) {
      int[] keyIndexes = generator.sampleDecisionKeys(time - END_MILLIS);
      for (int view = 0; view < programs.size(); view++) {
        ViewDefinition definition = programs.get(view).getDefinition();
        KeySpace keys =
            history.workload.getKeySpaces().stream()
                .filter(space -> space.getEntity().equals(definition.entity()))
                .findFirst()
                .orElseThrow();
        byte[] key = keys.formatKey(keyIndexes[keys.getId()]).getBytes(UTF_8);
        int partition = Partitioner.computePartition(definition.entityId(), key, PARTITION_COUNT);
        reads.add(new Read(partitions.get(partition).get(view).store(), key));
      }
    }
    readNanos -= THREADS.getCurrentThreadCpuTime();
    for (Read read : reads) {
      answer.truncate(0);
      read.rows().prepareRow(read.key(), RowStore.NEWEST_OFFSET, () -> {});
      read.rows().writeFeatures(read.key(), time, answer);
    }
    readNanos += THREADS.getCurrentThreadCpuTime();
  }

  private void mergeChains() throws IOException {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      for (Group group : partitions.get(partition)) {
        LayeredRows rows = group.rows();
        rows.replaceBase(SlicedTask.runToCompletion(rows.startMerge(offsets[partition], false)));
      }
    }
    System.out.printf(
        "merge: %d ms%n", (THREADS.getCurrentThreadCpuTime() - startNanos) / 1_000_000);
  }

  private void printReport() {
    System.out.printf(
        "ns a record: %d; a read: %d%n",
        applyNanos / recordCount,
        readNanos / ROUNDS_PER_REPORT / ROUND_DECISION_COUNT / programs.size());
    readNanos = 0;
    applyNanos = 0;
    recordCount = 0;
  }

  @Override
  public long getAppliedOffset() {
    return 0;
  }

  @Override
  public boolean isActive() {
    return true;
  }

  @Override
  public void onBaseWritten(long offset) {}

  @Override
  public void onRowsLost() {
    throw new IllegalStateException("the rows were discarded");
  }
}
