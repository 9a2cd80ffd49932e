package io.freshpipe.cli.backfill;

import io.freshpipe.cli.admin.ClientOptions;
import io.freshpipe.cli.admin.ProgressLine;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.Backfill;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.RoutingTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** Imports historical events from files. */
@Command(
    name = "backfill",
    description = {
      "Imports historical events from JSON Lines or CSV files, optionally gzipped, or from Parquet files.",
      "Lists rejected and conflicting rows by file and line, and then exits 1. Running it again is safe: rows that are already present count once."
    },
    footer = {
      "%nExamples:",
      "  freshpipe backfill payments january.jsonl.gz february.parquet",
      "  freshpipe backfill payments export.csv --time-zone Europe/Berlin --dry-run"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BackfillCommand extends ImportArguments implements Callable<Integer> {

  @Parameters(index = "0", paramLabel = "STREAM", description = "The stream's name.")
  private String stream;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    return importFiles(this, catalog -> catalog.requireStream(stream));
  }

  /** Imports into the stream or table that {@code selectTarget} returns. Returns the exit code. */
  static int importFiles(ImportArguments arguments, Function<Catalog, StreamSchema> selectTarget)
      throws IOException, InterruptedException, ExecutionException {
    ClientOptions options = arguments.options;
    boolean isDryRun = arguments.isDryRun;
    List<Path> dataFiles = Datasets.listFiles(arguments.files);
    ImportReport report;
    try (FreshpipeClient client = options.connectClient();
        ProgressLine progress = new ProgressLine(options.getErr())) {
      report = new ImportReport(progress, isDryRun);
      StreamSchema schema = selectTarget.apply(client.getRoutingTable().catalog());
      Backfill backfill = client.beginBackfill();
      HistoryId startId = client.getRoutingTable().history().getCurrentId();
      new Importer(
              backfill,
              () -> refreshSchema(client, schema),
              arguments.inputOptions,
              report,
              isDryRun)
          .importFiles(dataFiles);
      requireRowsKept(client.getRoutingTable(), startId);
    }
    options.printResult(report.toJson(), report::formatSummary);
    return report.hasFailures() ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  /** Returns the stream with the fields that it has gained, unless it was dropped. */
  private static StreamSchema refreshSchema(FreshpipeClient client, StreamSchema schema) {
    // This refreshes the catalog, and fails if the stream is gone.
    var _ =
        schema.isTable() ? client.openTable(schema.name()) : client.newEventBuilder(schema.name());
    StreamSchema current = client.getRoutingTable().catalog().findStream(schema.name());
    return current != null && current.id() == schema.id() ? current : schema;
  }

  /** Fails if acknowledged rows may have been discarded since the import began. */
  private static void requireRowsKept(RoutingTable table, HistoryId startId) {
    if (!table.history().isValid(startId)) {
      throw new CommandException(
          "the cluster was restored from a backup during the import, so its earlier rows may be gone. Run the same command again; imported rows count once.");
    }
  }
}
