package io.freshpipe.core.serving.view;

import static io.freshpipe.core.serving.view.BenchmarkHistory.END_MILLIS;

import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.Scale;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.RemoteFiles;
import io.freshpipe.core.storage.history.HistoryContext;
import io.freshpipe.core.storage.history.PartitionHistory;
import io.freshpipe.core.storage.history.SegmentSharing;
import io.freshpipe.core.storage.history.SegmentSharing.Role;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Measures the CPU time to seal and maintain hours of one mean partition of kestrel.yaml. See
 * journal/sealing-cost.md. It compares a replica that works alone with a leader and a follower that
 * share their segments, without a network.
 *
 * <p>The argument is an empty directory.
 */
final class SealBenchmark implements NodeClock, RemoteFiles {
  private static final int EVENTS_PER_MINUTE = 9000;
  private static final int MINUTES_PER_ROUND = 128;
  private static final int ROUND_COUNT = 3;

  private final BenchmarkHistory workspace;
  private final EventGenerator generator;
  private final Map<Role, PartitionHistory> histories = new EnumMap<>(Role.class);
  private final long[] offsets = {0};
  private long eventCount;
  private long logTimeMillis = END_MILLIS;

  private SealBenchmark(Path directory) throws IOException {
    WorkloadFile file = WorkloadFile.loadBundled("kestrel.yaml");
    workspace = new BenchmarkHistory(file, directory, 0);
    // One of 60 generators has as many keys as one of the 60 partitions of 3 nodes.
    generator = new EventGenerator(new Workload(file, new Scale(3, 1, 1, 60, "", 1, 1)), "live");
    NodeRuntime runtime =
        new NodeRuntime(
            this,
            new SplittableRandom(1),
            Runnable::run,
            null,
            null,
            workspace.runtime.files(),
            this,
            _ -> {});
    SegmentSharing.Settings settings =
        new SegmentSharing.Settings(
            0,
            TimeUnit.MINUTES.toNanos(10),
            offer -> histories.get(Role.COPIES).getSharing().addOffer(1, offer));
    for (Role role : Role.values()) {
      PartitionHistory history = new PartitionHistory(histories.size(), runtime, workspace);
      history.getSharing().setSettings(settings);
      history.getSharing().setRole(role);
      histories.put(role, history);
    }
  }

  public static void main(String[] arguments) throws IOException {
    SealBenchmark benchmark = new SealBenchmark(Path.of(arguments[0]));
    for (int round = 0; round < ROUND_COUNT; round++) {
      benchmark.runRound();
    }
  }

  @Override
  public long getMonotonicNanos() {
    return TimeUnit.MILLISECONDS.toNanos(logTimeMillis - END_MILLIS);
  }

  @Override
  public long getWallMillis() {
    return logTimeMillis;
  }

  @Override
  public List<FileStore.FileInfo> listFiles(int nodeId, String directory) throws IOException {
    throw new IOException("a follower that copies offered segments lists no directory");
  }

  @Override
  public FileStore.Reader openFile(int nodeId, String name) throws IOException {
    return workspace
        .runtime
        .files()
        .openFile(
            name.replace(
                PartitionHistory.getPartitionPath(2), PartitionHistory.getPartitionPath(1)));
  }

  private void runRound() {
    long firstOffset = offsets[0];
    List<List<RecordBatch>> minutes =
        Stream.generate(
                () -> Stream.generate(this::generateBatch).limit(EVENTS_PER_MINUTE).toList())
            .limit(MINUTES_PER_ROUND)
            .toList();
    Map<Role, Long> sealNanos = new EnumMap<>(Role.class);
    Map<Role, Long> maintenanceNanos = new EnumMap<>(Role.class);
    for (List<RecordBatch> batches : minutes) {
      logTimeMillis = batches.getLast().logAppendTime();
      HistoryContext context =
          new HistoryContext(
              batches.getLast().getLastOffset(), 0, List.of(), workspace.catalog, logTimeMillis);
      histories.forEach(
          (role, history) -> {
            sealNanos.merge(role, measureCpuNanos(() -> sealBatches(role, batches)), Long::sum);
            maintenanceNanos.merge(role, measureCpuNanos(() -> history.onTick(context)), Long::sum);
          });
    }
    long recordCount = offsets[0] - firstOffset;
    histories.forEach(
        (role, history) ->
            System.out.printf(
                "%s, a record: seal %d ns, merges and scrubbing %d ns, %.1f bytes%n",
                role,
                sealNanos.get(role) / recordCount,
                maintenanceNanos.get(role) / recordCount,
                (double) history.getDiskBytes() / offsets[0]));
  }

  private void sealBatches(Role role, List<RecordBatch> batches) {
    PartitionHistory history = histories.get(role);
    SegmentSharing.PeerOffer source = history.getSharing().pollSealOffer(0, Long.MAX_VALUE);
    if (source == null || !history.getSharing().tryCopySeal(source, batches, () -> {}, () -> {})) {
      history.sealBatches(batches, () -> {}, _ -> {});
    }
  }

  private RecordBatch generateBatch() {
    long time = END_MILLIS + TimeUnit.MINUTES.toMillis(eventCount++) / EVENTS_PER_MINUTE;
    RecordBatch batch =
        workspace
            .encodeBatches(
                List.of(generator.createLiveEvent(time, time - END_MILLIS)), offsets, time, false)
            .getFirst();
    offsets[0] = batch.getLastOffset();
    return batch;
  }

  private long measureCpuNanos(Runnable submission) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    submission.run();
    workspace.runTasks();
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
  }
}
