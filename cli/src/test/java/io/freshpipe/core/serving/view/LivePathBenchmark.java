package io.freshpipe.core.serving.view;

import static io.freshpipe.core.serving.view.BenchmarkHistory.END_MILLIS;
import static io.freshpipe.core.serving.view.BenchmarkHistory.SPAN_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.cli.seed.SeedTemplate;
import io.freshpipe.cli.seed.SeededBases;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.serving.processor.ViewProjection;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.LayeredRows;
import io.freshpipe.core.storage.rowstore.LiveRows;
import io.freshpipe.core.storage.rowstore.MergeTuning;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.core.storage.rowstore.RowStore;
import io.freshpipe.core.storage.rowstore.RowStoreManager;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Measures the CPU time that one replica of all partitions of three nodes takes to project, apply
 * and read live events, on one thread, in the small batches of a node. Creating the events between
 * two rounds cools the CPU's caches, as a node's other work does. The checksum of the answers shows
 * whether two builds agree. See journal/direct-evaluation.md.
 *
 * <p>The arguments are an empty directory; the name of a bundled workload without groups, or the
 * directory of a template of {@code bench seed}; and a load factor.
 */
final class LivePathBenchmark implements LiveRows.Owner {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int NODE_COUNT = 3;
  private static final int HISTORY_ROUND_COUNT = 1000;
  private static final int ROUNDS_PER_REPORT = 1000;
  private static final int REPORT_COUNT = 4;
  private static final int ROUNDS_PER_HOUSEKEEPING = 12;

  // Three replicas share the decisions.
  private static final int ROUND_EVENT_COUNT = 600;
  private static final int ROUND_DECISION_COUNT = 40;

  private final BenchmarkHistory history;
  private final EventGenerator generator;
  private final RowStoreManager manager;
  private final List<ViewProgram> programs;
  private final List<List<Group>> partitions = new ArrayList<>();
  private final long[] offsets;
  private final long startMillis;
  private final CRC32C checksum = new CRC32C();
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

  private LivePathBenchmark(
      Path directory, WorkloadFile file, @Nullable SeedTemplate template, RowMemory memory)
      throws IOException {
    offsets = new long[NODE_COUNT * file.load().partitionsPerNode()];
    history = new BenchmarkHistory(file, directory, offsets.length);
    generator = new EventGenerator(history.workload, "live");
    startMillis = template == null ? END_MILLIS : template.history().endMillis();
    if (template != null) {
      SeededBases.copyBases(template, history.workload, history.runtime.files(), offsets.length);
      Arrays.fill(offsets, template.recordCount());
    }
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
    for (int partition = 0; partition < offsets.length; partition++) {
      BaseDirectory bases = BaseDirectory.forReplica(history.runtime.files(), partition);
      List<Group> groups = new ArrayList<>();
      for (ViewProgram program : programs) {
        int programId = program.getDefinition().id();
        RowBase base =
            template == null
                ? RowBase.createEmpty(bases, programId, memory)
                : RowBase.openFile(bases, programId, offsets[partition], memory);
        LayeredRows rows = new LayeredRows(program, base);
        LiveRows store = manager.addStore(rows, offsets[partition], this);
        groups.add(new Group(new ViewProjection(program), rows, store, updates.get(groups.size())));
      }
      partitions.add(groups);
    }
  }

  public static void main(String[] arguments) throws IOException {
    Path source = Path.of(arguments[1]);
    SeedTemplate template = Files.isDirectory(source) ? SeedTemplate.open(source) : null;
    WorkloadFile file = template == null ? WorkloadFile.loadBundled(arguments[1]) : template.file();
    double eventRate =
        NODE_COUNT * file.load().eventsPerSecondPerNode() * Double.parseDouble(arguments[2]);
    try (RowMemory memory = new RowMemory(16L << 30, Runtime.getRuntime().maxMemory())) {
      LivePathBenchmark benchmark =
          new LivePathBenchmark(Path.of(arguments[0]), file, template, memory);
      for (int round = 0; template == null && round < HISTORY_ROUND_COUNT; round++) {
        benchmark.applyEvents(END_MILLIS - SPAN_MILLIS + SPAN_MILLIS * round / HISTORY_ROUND_COUNT);
      }
      for (int round = 0; round < REPORT_COUNT * ROUNDS_PER_REPORT; round++) {
        if (template == null && round % ROUNDS_PER_REPORT == 0) {
          // A sparse run promotes a new base this often.
          benchmark.mergeChains();
        }
        long time = benchmark.startMillis + (long) (1000.0 * round * ROUND_EVENT_COUNT / eventRate);
        benchmark.applyEvents(time);
        benchmark.readKeys(time);
        if ((round + 1) % ROUNDS_PER_REPORT == 0) {
          benchmark.printReport();
        }
      }
    }
  }

  private void applyEvents(long time) {
    List<GeneratedEvent> events =
        Stream.generate(() -> generator.createLiveEvent(time, time - startMillis))
            .limit(ROUND_EVENT_COUNT)
            .toList();
    List<RecordBatch> batches = history.encodeBatches(events, offsets, time, false);
    applyNanos -= THREADS.getCurrentThreadCpuTime();
    for (int partition = 0; partition < offsets.length; partition++) {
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
      int[] keyIndexes = generator.sampleDecisionKeys(time - startMillis);
      for (int view = 0; view < programs.size(); view++) {
        ViewDefinition definition = programs.get(view).getDefinition();
        KeySpace keys =
            history.workload.getKeySpaces().stream()
                .filter(space -> space.getEntity().equals(definition.entity()))
                .findFirst()
                .orElseThrow();
        byte[] key = keys.formatKey(keyIndexes[keys.getId()]).getBytes(UTF_8);
        int partition = Partitioner.computePartition(definition.entityId(), key, offsets.length);
        reads.add(new Read(partitions.get(partition).get(view).store(), key));
      }
    }
    readNanos -= THREADS.getCurrentThreadCpuTime();
    for (Read read : reads) {
      while (!read.rows().prepareRow(read.key(), RowStore.NEWEST_OFFSET, () -> {})) {
        history.runTasks();
      }
      answer.truncate(0);
      read.rows().writeFeatures(read.key(), time, answer);
      checksum.update(answer.getArray(), 0, answer.getSize());
    }
    readNanos += THREADS.getCurrentThreadCpuTime();
  }

  private void mergeChains() throws IOException {
    for (int partition = 0; partition < offsets.length; partition++) {
      for (Group group : partitions.get(partition)) {
        LayeredRows rows = group.rows();
        rows.replaceBase(SlicedTask.runToCompletion(rows.startMerge(offsets[partition], false)));
      }
    }
  }

  private void printReport() {
    System.out.printf(
        "ns a record: %d; a read: %d; answers %08x%n",
        applyNanos / recordCount,
        readNanos / ROUNDS_PER_REPORT / ROUND_DECISION_COUNT / programs.size(),
        checksum.getValue());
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
