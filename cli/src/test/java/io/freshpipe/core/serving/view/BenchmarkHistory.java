package io.freshpipe.core.serving.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.Scale;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.storage.history.PartitionHistory;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordWriter;
import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A workload's history in segment files, for {@link ReplayBenchmark}. Its clock stands still. */
final class BenchmarkHistory implements NodeClock, TaskExecutor {
  static final long END_MILLIS = 1_800_000_000_000L;
  static final long SPAN_MILLIS = (30 * 24 - 2) * 3_600_000L;
  private static final int CLUSTER_SIZE = 3;

  final Workload workload;
  final Catalog catalog;
  final NodeRuntime runtime;
  final List<PartitionHistory> partitions;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final RecordWriter writer = new RecordWriter();

  BenchmarkHistory(WorkloadFile file, Path directory, int partitionCount) throws IOException {
    workload = new Workload(file, new Scale(CLUSTER_SIZE, 1, 0, 1, "", 1, 1));
    catalog = compileCatalog(file);
    DiskFileStore files = new DiskFileStore(DataDirectory.openDirectory(directory, "bench", 1), 0);
    runtime =
        new NodeRuntime(
            this, new SplittableRandom(1), Runnable::run, null, null, files, null, _ -> {});
    partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(partition -> new PartitionHistory(partition, runtime, this))
            .toList();
    runTasks();
  }

  static Catalog compileCatalog(WorkloadFile file) {
    Map<String, WorkloadFile.ViewSpec> views = new LinkedHashMap<>(file.pipeline().views());
    views.replaceAll((_, view) -> view.withVersion(1));
    String yaml = new WorkloadFile.Pipeline(file.pipeline().streams(), views).toYaml();
    return PipelineCompiler.apply(Catalog.EMPTY, yaml, 0).catalog();
  }

  /** Writes {@code segmentCount} segments for each partition, unless an earlier run has. */
  void generateSegments(long eventCount, int segmentCount) {
    if (partitions.getFirst().getRecordCount() > 0) {
      return;
    }
    EventGenerator generator = new EventGenerator(workload, "history");
    long sequence = 0;
    for (int segment = 1; segment <= segmentCount; segment++) {
      List<GeneratedEvent> events = new ArrayList<>();
      for (; sequence < eventCount * segment / segmentCount; sequence++) {
        long time = END_MILLIS - (long) (SPAN_MILLIS * (1 - (double) sequence / eventCount));
        events.add(generator.createHistoricalEvent(time, sequence));
      }
      long[] offsets = partitions.stream().mapToLong(PartitionHistory::getRecordCount).toArray();
      List<RecordBatch> batches = encodeBatches(events, offsets, END_MILLIS, true);
      for (int i = 0; i < batches.size(); i++) {
        partitions.get(i).sealBatches(List.of(batches.get(i)), () -> {}, _ -> {});
      }
      runTasks();
    }
  }

  /** Returns a batch for each partition, which follows its element of {@code offsets}. */
  List<RecordBatch> encodeBatches(
      List<GeneratedEvent> events, long[] offsets, long logAppendTime, boolean backfill) {
    List<ByteWriter> records = Stream.generate(ByteWriter::new).limit(offsets.length).toList();
    int[] recordCounts = new int[offsets.length];
    for (GeneratedEvent event : events) {
      writer.beginEvent(event.eventId().getBytes(UTF_8), event.eventTime());
      for (Object field : event.values()) {
        switch (field) {
          case null -> writer.addNull();
          case Long value -> writer.addLong(value);
          case Double value -> writer.addDouble(value);
          case Boolean value -> writer.addBoolean(value);
          default -> writer.addString(field.toString());
        }
      }
      StreamSchema stream = catalog.findStream(event.stream().name());
      for (StreamSchema.KeyBinding binding : stream.keys()) {
        byte[] key = ((String) event.values()[binding.fieldIndex()]).getBytes(UTF_8);
        int partition = Partitioner.computePartition(binding.entityId(), key, offsets.length);
        writer.writeRecord(stream.id(), binding.entityId(), key, records.get(partition));
        recordCounts[partition]++;
      }
    }
    return IntStream.range(0, offsets.length)
        .mapToObj(
            i ->
                RecordBatch.create(
                    offsets[i] + 1, recordCounts[i], logAppendTime, backfill, records.get(i)))
        .toList();
  }

  @Override
  public <T> Handle submitTask(
      WorkClass workClass,
      int jobId,
      SlicedTask<T> task,
      Consumer<T> onSuccess,
      Consumer<Exception> onFailure) {
    tasks.add(() -> onSuccess.accept(runTask(task, () -> {})));
    return () -> {};
  }

  static <T> T runTask(SlicedTask<T> task, Runnable afterSlice) {
    try (task) {
      T result;
      do {
        result = task.runSlice();
        afterSlice.run();
      } while (result == null);
      return result;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long getMonotonicNanos() {
    return 1;
  }

  @Override
  public long getWallMillis() {
    return END_MILLIS;
  }

  void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
  }
}
