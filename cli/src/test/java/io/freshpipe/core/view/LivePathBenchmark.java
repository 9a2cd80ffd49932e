package io.freshpipe.core.view;

import static io.freshpipe.core.view.BenchmarkHistory.END_MILLIS;
import static io.freshpipe.core.view.BenchmarkHistory.SPAN_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.core.feature.UpdateBatch;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.processor.ViewProjection;
import io.freshpipe.core.rowstore.BaseDirectory;
import io.freshpipe.core.rowstore.LayeredRows;
import io.freshpipe.core.rowstore.RowBase;
import io.freshpipe.core.rowstore.RowMemory;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the CPU time that one replica of all 60 partitions of card-only.yaml takes to project,
 * apply, read, merge and seal live events, on one thread. See journal/live-path.md.
 *
 * <p>The argument is an empty directory.
 */
final class LivePathBenchmark {
  private static final int PARTITION_COUNT = 60;
  private static final int ROUND_EVENT_COUNT = 6000;
  private static final int ROUNDS_PER_SEAL = 400;
  private static final int SEAL_COUNT = 6;

  /** A fifth of the event rate, shared among three replicas. */
  private static final int EVENTS_PER_READ = 15;

  private final BenchmarkHistory history;
  private final EventGenerator generator;
  private final ViewProgram program;
  private final ViewProjection projection;
  private final List<LayeredRows> rows;
  private final List<UpdateBatch> updates =
      Stream.generate(UpdateBatch::new).limit(PARTITION_COUNT).toList();
  private final long[] offsets = new long[PARTITION_COUNT];
  private final ByteWriter answer = new ByteWriter();
  private long projectNanos;
  private long applyNanos;
  private long readNanos;

  private LivePathBenchmark(Path directory, RowMemory memory) throws IOException {
    history =
        new BenchmarkHistory(
            WorkloadFile.loadBundled("card-only.yaml"), directory, PARTITION_COUNT);
    generator = new EventGenerator(history.workload, "live");
    program = ViewProgram.compile(history.catalog.views().getFirst().definition(), history.catalog);
    projection = new ViewProjection(program);
    rows =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(partition -> BaseDirectory.forReplica(history.runtime.files(), partition))
            .map(bases -> RowBase.createEmpty(bases, program.getDefinition().id(), memory))
            .map(base -> new LayeredRows(program, base))
            .toList();
  }

  public static void main(String[] arguments) throws IOException {
    try (RowMemory memory = new RowMemory(16L << 30, Runtime.getRuntime().maxMemory())) {
      LivePathBenchmark benchmark = new LivePathBenchmark(Path.of(arguments[0]), memory);
      benchmark.runRounds(
          round -> END_MILLIS - SPAN_MILLIS + SPAN_MILLIS * round / ROUNDS_PER_SEAL);
      for (int seal = 0; seal < SEAL_COUNT; seal++) {
        long startMillis = END_MILLIS + 12L * ROUNDS_PER_SEAL * seal;
        benchmark.runRounds(round -> startMillis + 12L * round);
      }
    }
  }

  private void runRounds(IntFunction<Long> computeTime) throws IOException {
    projectNanos = 0;
    applyNanos = 0;
    readNanos = 0;
    List<List<RecordBatch>> rounds = new ArrayList<>();
    List<List<byte[]>> readKeys = new ArrayList<>();
    for (int round = 0; round < ROUNDS_PER_SEAL; round++) {
      long time = computeTime.apply(round);
      List<GeneratedEvent> events =
          Stream.generate(() -> generator.createLiveEvent(time, 0))
              .limit(ROUND_EVENT_COUNT)
              .toList();
      rounds.add(history.encodeBatches(events, offsets, time, false));
      IntStream.range(0, PARTITION_COUNT)
          .forEach(i -> offsets[i] = rounds.getLast().get(i).getLastOffset());
      readKeys.add(
          Stream.generate(() -> generator.createLiveEvent(time, 0).values()[0])
              .limit(ROUND_EVENT_COUNT / EVENTS_PER_READ)
              .map(key -> String.valueOf(key).getBytes(UTF_8))
              .toList());
    }
    for (int round = 0; round < ROUNDS_PER_SEAL; round++) {
      runRound(
          rounds.get(round), readKeys.get(round), Math.max(END_MILLIS, computeTime.apply(round)));
    }
    long mergeStartNanos = getCpuNanos();
    for (int i = 0; i < PARTITION_COUNT; i++) {
      rows.get(i)
          .replaceBase(SlicedTask.runToCompletion(rows.get(i).startMerge(offsets[i], false)));
    }
    long sealStartNanos = getCpuNanos();
    for (int i = 0; i < PARTITION_COUNT; i++) {
      int partition = i;
      List<RecordBatch> batches = rounds.stream().map(round -> round.get(partition)).toList();
      history.partitions.get(partition).sealBatches(batches, () -> {}, _ -> {});
      history.runTasks();
    }
    long eventCount = (long) ROUNDS_PER_SEAL * ROUND_EVENT_COUNT;
    System.out.printf(
        "ns an event: project %d, apply %d, read %d, merge %d, seal %d%n",
        projectNanos / eventCount,
        applyNanos / eventCount,
        readNanos / eventCount,
        (sealStartNanos - mergeStartNanos) / eventCount,
        (getCpuNanos() - sealStartNanos) / eventCount);
  }

  private void runRound(List<RecordBatch> batches, List<byte[]> readKeys, long time) {
    long startNanos = getCpuNanos();
    for (int i = 0; i < PARTITION_COUNT; i++) {
      updates.get(i).clear();
      RecordBatch batch = batches.get(i);
      for (long offset = batch.firstOffset() - 1; offset < batch.getLastOffset(); ) {
        offset = projection.projectRecords(batch, offset, updates.get(i));
      }
    }
    long projectedNanos = getCpuNanos();
    for (int i = 0; i < PARTITION_COUNT; i++) {
      rows.get(i).applyUpdates(updates.get(i), time);
    }
    long appliedNanos = getCpuNanos();
    for (byte[] key : readKeys) {
      answer.truncate(0);
      rows.get(
              Partitioner.computePartition(
                  program.getDefinition().entityId(), key, PARTITION_COUNT))
          .writeFeatures(key, time, answer);
    }
    projectNanos += projectedNanos - startNanos;
    applyNanos += appliedNanos - projectedNanos;
    readNanos += getCpuNanos() - appliedNanos;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
