package io.freshpipe.cli.seed;

import io.freshpipe.bench.run.BenchRun;
import io.freshpipe.bench.workload.SeededHistory;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.core.serving.view.OfflineBases;
import io.freshpipe.core.storage.history.OfflineHistory;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code bench seed} command. */
@Command(
    name = "seed",
    description = "Writes one partition's history and rows on day 35, as a template for all.",
    footer = {
      "%nExample:",
      "  freshpipe bench seed --workload bench/workloads/kestrel.yaml --output-dir day-35"
    })
@SuppressWarnings("NullAway.Init") // Fields are injected by picocli.
public final class SeedCommand implements Callable<Integer> {
  /** The cluster size from whose keys the template's distinct values are drawn. */
  private static final int MODEL_NODE_COUNT = 100;

  @Spec CommandSpec spec;

  @Option(names = "--workload", paramLabel = "FILE", required = true, description = "The workload.")
  Path workloadFile;

  @Option(
      names = "--output-dir",
      paramLabel = "DIR",
      required = true,
      description = "An empty or absent directory.")
  Path outputDirectory;

  @Option(
      names = "--density-percent",
      paramLabel = "X",
      description = "The event rate before the last 25 hours, from 4 to 100. Default: 100.")
  double densityPercent = 100;

  @Option(
      names = "--busiest-partition-percent",
      paramLabel = "X",
      description = "Writes this share of the hot key's partition instead, from 0.2 to 100.")
  @Nullable Double busiestPartitionPercent;

  @Option(
      names = "--uuid-churn-percent",
      paramLabel = "X",
      description = "Makes all keys UUIDs, and replaces this share of them each day.")
  @Nullable Double churnPercent;

  @Option(
      names = "--end-time",
      paramLabel = "EPOCH_MILLIS",
      description = "The end of the history. Equal options give equal templates. Default: now.")
  long endMillis = System.currentTimeMillis();

  @Override
  public Integer call() throws IOException {
    // Nodes would merge thinner segments, each partition into files of its own.
    if (!(densityPercent >= 4 && densityPercent <= 100)) {
      throw new ParameterException(
          spec.commandLine(), "--density-percent must be from 4 to 100, but is " + densityPercent);
    }
    if (busiestPartitionPercent != null
        && !(busiestPartitionPercent >= 0.2 && busiestPartitionPercent <= 100)) {
      throw new ParameterException(
          spec.commandLine(),
          "--busiest-partition-percent must be from 0.2 to 100, but is " + busiestPartitionPercent);
    }
    if (churnPercent != null && !(churnPercent >= 0 && churnPercent <= 100)) {
      throw new ParameterException(
          spec.commandLine(), "--uuid-churn-percent must be from 0 to 100, but is " + churnPercent);
    }
    if (endMillis > System.currentTimeMillis()
        || endMillis < System.currentTimeMillis() - SeededHistory.DAY_MILLIS) {
      throw new ParameterException(
          spec.commandLine(),
          "--end-time must be epoch milliseconds within the last 24 hours, but is " + endMillis);
    }
    if (!DataDirectory.isEmptyOrAbsent(outputDirectory)) {
      throw new CommandException("--output-dir " + outputDirectory + " is not empty");
    }
    WorkloadFile parsed = WorkloadFile.parse(Files.readString(workloadFile));
    BenchRun.validateWorkload(parsed);
    if (parsed.load().expiryWindow() != null) {
      throw new CommandException(
          "a workload with load.expiry_window cannot have 35 days of history");
    }
    if (busiestPartitionPercent != null && parsed.hotKey() == null) {
      throw new CommandException("--busiest-partition-percent needs a workload with a hot_key");
    }
    writeTemplate(churnPercent == null ? parsed : parsed.withUuidKeys(churnPercent / 100));
    return ExitCode.OK;
  }

  private void writeTemplate(WorkloadFile file) throws IOException {
    SeededHistory history = new SeededHistory(endMillis, densityPercent, busiestPartitionPercent);
    SeedTemplate empty = new SeedTemplate(outputDirectory, file, history, 0);
    Catalog catalog = empty.compileCatalog();
    TemplateRecords records =
        new TemplateRecords(empty.createWorkload(MODEL_NODE_COUNT), catalog, history);
    List<TemplateRecords.Span> spans = records.planSegments();
    long recordCount = records.countRecordsBefore(spans.getLast().endSeconds());
    try (DataDirectory data = empty.openData()) {
      DiskFileStore files = new DiskFileStore(data, 0);
      ParallelTasks.runAll(
          spans,
          span ->
              OfflineHistory.sealBatches(
                  files, SeedTemplate.PARTITION, records.generateBatches(span)));
      ParallelTasks.runAll(
          catalog.views(),
          view ->
              OfflineBases.foldHistory(
                  files, SeedTemplate.PARTITION, catalog, view.definition(), endMillis));
    }
    new SeedTemplate(outputDirectory, file, history, recordCount).writeManifest();
    spec.commandLine()
        .getOut()
        .printf(
            "Wrote %,d records in %d segments to %s.%n",
            recordCount, spans.size(), outputDirectory);
  }
}
