package io.freshpipe.core.serving.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.bench.workload.TemplateKeys;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.cli.seed.SeedTemplate;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.storage.history.OfflineHistory;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.LayeredRows;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.HdrHistogram.Histogram;

/**
 * Measures the replay of a template of {@code bench seed} on one thread, in its CPU time. The
 * checksum of every key's answer shows whether two builds agree. See journal/dense-replay.md.
 *
 * <p>Arguments: template directory, repetitions, and regular expressions. Each expression selects
 * the features of one replay for each view, by {@code VIEW.FEATURE}.
 */
final class TemplateReplayBenchmark {
  private TemplateReplayBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    SeedTemplate template = SeedTemplate.open(Path.of(arguments[0]));
    try (DataDirectory data = template.openData();
        RowMemory memory = new RowMemory(4L << 30, Runtime.getRuntime().maxMemory())) {
      FileStore files = new DiskFileStore(data, 0);
      List<SegmentRange> ranges = OfflineHistory.listRanges(files, SeedTemplate.PARTITION);
      BaseDirectory directory = BaseDirectory.forReplica(files, SeedTemplate.PARTITION + 1);
      for (int repetition = Integer.parseInt(arguments[1]); repetition > 0; repetition--) {
        for (String pattern : List.of(arguments).subList(2, arguments.length)) {
          Catalog catalog = compileFeatures(template.file().pipeline(), pattern);
          for (var view : catalog.views()) {
            ViewProgram program = ViewProgram.compile(view.definition(), catalog);
            RowBase empty = RowBase.createEmpty(directory, view.definition().id(), memory);
            try (ViewBuild build = new ViewBuild(new LayeredRows(program, empty), 0)) {
              System.out.printf("%s (%s): ", view.definition().name(), pattern);
              measureReplay(build, ranges, template.history().endMillis());
              System.out.printf(", answers %08x%n", computeChecksum(build.getRows(), template));
            } finally {
              files.deletePath(directory.path());
            }
          }
        }
      }
    }
  }

  private static Catalog compileFeatures(WorkloadFile.Pipeline pipeline, String pattern) {
    Map<String, WorkloadFile.ViewSpec> views = new LinkedHashMap<>();
    pipeline
        .views()
        .forEach(
            (name, view) -> {
              var features = new LinkedHashMap<>(view.features());
              features.keySet().removeIf(feature -> !(name + "." + feature).matches(pattern));
              if (!features.isEmpty()) {
                views.put(
                    name,
                    new WorkloadFile.ViewSpec(1, view.entity(), features, Map.of(), null, null));
              }
            });
    String yaml = new WorkloadFile.Pipeline(pipeline.streams(), views).toYaml();
    return PipelineCompiler.apply(Catalog.EMPTY, yaml, 0).catalog();
  }

  private static void measureReplay(ViewBuild build, List<SegmentRange> ranges, long endMillis)
      throws IOException {
    BuildTask.Plan plan = new BuildTask.Plan(() -> {}, ranges, List.of(), endMillis, 0, 0, true);
    Histogram sliceNanos = new Histogram(2);
    long startNanos = getCpuNanos();
    long wallStartNanos = System.nanoTime();
    long nowNanos = startNanos;
    try (BuildTask task =
        new BuildTask(OfflineBases.STOPPED_CLOCK, new ReplayJob(0), build, plan)) {
      for (boolean isFinished = false; !isFinished; ) {
        long sliceStartNanos = nowNanos;
        isFinished = task.runSlice() != null;
        nowNanos = getCpuNanos();
        sliceNanos.recordValue(nowNanos - sliceStartNanos);
      }
    }
    System.out.printf(
        "%.2f s (%.1f elapsed), %.1f ns a record, slice p50 %d p99 %d max %d us, base %d KB",
        (nowNanos - startNanos) / 1e9,
        (System.nanoTime() - wallStartNanos) / 1e9,
        (double) (nowNanos - startNanos) / build.getRows().getFoldedCount(),
        sliceNanos.getValueAtPercentile(50) / 1000,
        sliceNanos.getValueAtPercentile(99) / 1000,
        sliceNanos.getMaxValue() / 1000,
        build.getRows().getBase().getSizeBytes() / 1000);
  }

  private static long computeChecksum(LayeredRows rows, SeedTemplate template) {
    String entity = rows.getProgram().getDefinition().entity();
    TemplateKeys keys = new TemplateKeys(template.file(), entity, template.history());
    ByteWriter answers = new ByteWriter();
    for (int rank = 0; rank < keys.getRankCount(); rank++) {
      // Later answers show whether each event is in the right bucket.
      for (long delayMillis = 0; delayMillis < 1L << 32; delayMillis = 3 * delayMillis + 60_000) {
        byte[] key = keys.formatKey(rank, 0).getBytes(UTF_8);
        rows.writeFeatures(key, rows.getEvictionTime() + delayMillis, answers);
      }
    }
    CRC32C checksum = new CRC32C();
    checksum.update(answers.getArray(), 0, answers.getSize());
    return checksum.getValue();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
