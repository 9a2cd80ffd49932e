package io.freshpipe.core.serving.view;

import static io.freshpipe.core.serving.view.BenchmarkHistory.END_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.history.HistorySnapshot;
import io.freshpipe.core.storage.history.PartitionHistory;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.LayeredRows;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.HdrHistogram.Histogram;

/**
 * Measures replay, merges, live updates and reads of a workload's views on one thread, in its CPU
 * time. The checksum of the answers shows whether two builds agree. See journal/replay-roofline.md.
 *
 * <p>Arguments: workload file, data directory, event count, partition count, segments for each
 * partition, repetitions, and optionally a regular expression for view names and the word {@code
 * replay} to measure nothing else. A later run reuses the directory's segments.
 */
final class ReplayBenchmark {
  private static final int LIVE_EVENT_COUNT = 600_000;
  private static final int LIVE_RECORDS_PER_BATCH = 20;
  private static final int READ_COUNT = 100_000;

  private final BenchmarkHistory history;
  private final ViewProgram program;
  private final RowMemory memory;
  private final ReplayJob job;
  private final Histogram sliceNanos = new Histogram(2);
  private long sliceStartNanos;

  private ReplayBenchmark(BenchmarkHistory history, ViewEntry view, RowMemory memory) {
    this.history = history;
    this.memory = memory;
    program = ViewProgram.compile(view.definition(), history.catalog);
    job = new ReplayJob(view.definition().id());
  }

  public static void main(String[] arguments) throws IOException {
    WorkloadFile file = WorkloadFile.parse(Files.readString(Path.of(arguments[0])));
    long eventCount = Long.parseLong(arguments[2]);
    BenchmarkHistory history =
        new BenchmarkHistory(file, Path.of(arguments[1]), Integer.parseInt(arguments[3]));
    history.generateSegments(eventCount, Integer.parseInt(arguments[4]));
    boolean isReplayOnly = arguments.length > 7;
    List<List<RecordBatch>> live =
        isReplayOnly ? List.of() : generateLiveBatches(history, eventCount);
    try (RowMemory memory = new RowMemory(16L << 30, Runtime.getRuntime().maxMemory())) {
      for (int repetition = Integer.parseInt(arguments[5]); repetition > 0; repetition--) {
        for (ViewEntry view : history.catalog.views()) {
          if (arguments.length == 6 || view.definition().name().matches(arguments[6])) {
            ReplayBenchmark benchmark = new ReplayBenchmark(history, view, memory);
            List<ViewBuild> builds = benchmark.measureReplay();
            if (!isReplayOnly) {

              benchmark.measureLiveUpdates(builds, live);
              benchmark.measureReads(builds);
              measureMerges(builds);
            }
            builds.forEach(ViewBuild::close);
            System.out.println();
          }
        }
      }
    }
  }

  /** Continues the history at its own density, so that windows stay as full as they are. */
  private static List<List<RecordBatch>> generateLiveBatches(
      BenchmarkHistory history, long historyEventCount) {
    EventGenerator generator = new EventGenerator(history.workload, "live");
    long[] offsets =
        history.partitions.stream().mapToLong(PartitionHistory::getRecordCount).toArray();
    List<List<RecordBatch>> rounds = new ArrayList<>();
    for (long sequence = 0; sequence < LIVE_EVENT_COUNT; ) {
      List<GeneratedEvent> events = new ArrayList<>();
      long time = END_MILLIS + BenchmarkHistory.SPAN_MILLIS * sequence / historyEventCount;
      for (; events.size() < LIVE_RECORDS_PER_BATCH * offsets.length; sequence++) {
        events.add(generator.createLiveEvent(time, sequence));
      }
      rounds.add(history.encodeBatches(events, offsets, time, false));
      Arrays.setAll(offsets, i -> rounds.getLast().get(i).getLastOffset());
    }
    return rounds;
  }

  private List<ViewBuild> measureReplay() {
    List<ViewBuild> builds = new ArrayList<>();
    long startNanos = getCpuNanos();
    long wallStartNanos = System.nanoTime();
    for (int partition = 0; partition < history.partitions.size(); partition++) {
      builds.add(runBuild(partition));
    }
    long nanos = getCpuNanos() - startNanos;
    long recordCount = countFoldedRecords(builds);
    long rowCount =
        builds.stream().mapToLong(build -> build.getRows().getBase().getRowCount()).sum();
    System.out.printf(
        "%s: replay %d ns (%d elapsed, %.1f/row), slice p50 %d p99 %d us, %d B/row",
        program.getDefinition().name(),
        nanos / recordCount,
        (System.nanoTime() - wallStartNanos) / recordCount,
        (double) recordCount / rowCount,
        sliceNanos.getValueAtPercentile(50) / 1000,
        sliceNanos.getValueAtPercentile(99) / 1000,
        memory.getUsedBytes() / rowCount);
    return builds;
  }

  private void measureLiveUpdates(List<ViewBuild> builds, List<List<RecordBatch>> rounds) {
    long previousCount = countFoldedRecords(builds);
    long startNanos = getCpuNanos();
    for (List<RecordBatch> round : rounds) {
      for (int partition = 0; partition < builds.size(); partition++) {
        builds.get(partition).foldBatch(round.get(partition), round.get(partition).logAppendTime());
      }
    }
    System.out.printf(
        "; live %d ns, %d B/row",
        (getCpuNanos() - startNanos) / (countFoldedRecords(builds) - previousCount),
        memory.getUsedBytes()
            / builds.stream().mapToLong(build -> build.getRows().getBase().getRowCount()).sum());
  }

  private void measureReads(List<ViewBuild> builds) {
    EventGenerator generator = new EventGenerator(history.workload, "reads");
    KeySpace keySpace =
        history.workload.getKeySpaces().stream()
            .filter(space -> space.getEntity().equals(program.getDefinition().entity()))
            .findFirst()
            .orElseThrow();
    byte[][] keys = new byte[READ_COUNT][];
    Arrays.setAll(
        keys,
        i -> keySpace.formatKey(generator.sampleDecisionKeys(i)[keySpace.getId()]).getBytes(UTF_8));
    ByteWriter answer = new ByteWriter();
    CRC32C checksum = new CRC32C();
    long startNanos = getCpuNanos();
    for (byte[] key : keys) {
      int entityId = program.getDefinition().entityId();
      LayeredRows rows =
          builds.get(Partitioner.computePartition(entityId, key, builds.size())).getRows();
      answer.truncate(0);
      rows.writeFeatures(key, rows.getEvictionTime(), answer);
      checksum.update(answer.getArray(), 0, answer.getSize());
    }
    System.out.printf(
        "; read %d ns, answers %08x",
        (getCpuNanos() - startNanos) / READ_COUNT, checksum.getValue());
  }

  private static void measureMerges(List<ViewBuild> builds) throws IOException {
    long startNanos = getCpuNanos();
    long byteCount = 0;
    for (ViewBuild build : builds) {
      LayeredRows rows = build.getRows();
      rows.replaceBase(SlicedTask.runToCompletion(rows.startMerge(build.getOffset(), true)));
      byteCount += rows.getBase().getSizeBytes();
    }
    System.out.printf(
        "; merge %d KB, %.1f ms", byteCount / 1000, (getCpuNanos() - startNanos) / 1e6);
  }

  private ViewBuild runBuild(int partition) {
    HistorySnapshot snapshot = history.partitions.get(partition).pinSnapshot();
    long lastOffset = history.partitions.get(partition).getRecordCount();
    BuildTask.Plan plan =
        new BuildTask.Plan(
            snapshot::close, snapshot.getRanges(0, lastOffset), List.of(), END_MILLIS, 0, 0, true);
    BaseDirectory directory = BaseDirectory.forReplica(history.runtime.files(), partition);
    LayeredRows rows =
        new LayeredRows(program, RowBase.createEmpty(directory, job.getViewId(), memory));
    sliceStartNanos = System.nanoTime();
    return BenchmarkHistory.runTask(
        new BuildTask(history.runtime.clock(), job, new ViewBuild(rows, 0), plan),
        this::recordSlice);
  }

  private void recordSlice() {
    long nowNanos = System.nanoTime();
    sliceNanos.recordValue(nowNanos - sliceStartNanos);
    sliceStartNanos = nowNanos;
  }

  private static long countFoldedRecords(List<ViewBuild> builds) {
    return builds.stream().mapToLong(build -> build.getRows().getFoldedCount()).sum();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
