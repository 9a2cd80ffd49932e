package io.freshpipe.cli.export;

import io.freshpipe.cli.admin.ClientOptions;
import io.freshpipe.cli.admin.ProgressLine;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.StoredKeys;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.scan.EventSelection;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** Writes a stream's retained events to a file. */
@Command(
    name = "export",
    description = "Writes each retained event of a stream once, in a form that backfill reads.",
    footer = {
      "%nExamples:",
      "  freshpipe export payments --output payments.parquet",
      "  freshpipe export payments --since CURSOR --output new.parquet",
      "  freshpipe export payments --key card=c-17 --output c-17.jsonl"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ExportCommand implements Callable<Integer> {
  @Mixin private ClientOptions options;

  @Mixin private ExportOptions exportOptions;

  @Parameters(index = "0", paramLabel = "STREAM", description = "The stream's name.")
  private String streamName;

  @Option(names = "--key", paramLabel = "ENTITY=KEY", description = "Selects one key's events.")
  private @Nullable String entityKey;

  @Option(
      names = "--since",
      paramLabel = "CURSOR",
      description = "Selects the events accepted since the export that printed this cursor.")
  private @Nullable String since;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException, ExecutionException {
    OutputFile output = exportOptions.createOutputFile();
    if (since != null && entityKey != null) {
      throw new CommandException("--since cannot be combined with --key");
    }
    ExportCursor previous = since == null ? null : ExportCursor.parseText(since);
    ExportCursor cursor;
    long rowCount;
    WorkDatabase.startLoadingLibrary();
    try (FreshpipeClient client = options.connectClient();
        ProgressLine progress = new ProgressLine(options.getErr())) {
      StreamSchema stream = client.getRoutingTable().catalog().requireStream(streamName);
      String description =
          "export " + exportOptions.describeEvents(stream) + entityKey + " since " + since;
      try (ScanJob job = new ScanJob(client, output, description, List.of(stream), progress)) {
        EventTable events = new EventTable(job, stream);
        List<OutputFile.Column> columns = events.listExportColumns();
        EventSelection selection = exportOptions.createSelection(job, stream, 1);
        ClusterHistory history = client.getRoutingTable().history();
        cursor =
            new ExportCursor(
                stream.id(), history.getCurrentId(), job.getStartTime(), job.fetchStartOffsets());

        String source = EventTable.NAME;
        if (previous != null) {
          previous.requireContinuation(cursor, stream, history);
          source = new NewEvents(job, stream, previous, cursor).fetchEvents(events, selection);
          cursor =
              cursor.withMissingCopies(
                  MissingCopy.updateCopies(job, stream, previous.missingCopies()));
        } else if (entityKey == null) {
          events.fetchEvents(selection, cursor::getOffset);
          source = new EventCopies(stream).selectDistinctEvents(job, /* alignsResends= */ true);
          cursor = cursor.withMissingCopies(MissingCopy.updateCopies(job, stream, List.of()));
        } else {
          fetchKeyEvents(events, selection, stream, entityKey);
        }
        rowCount =
            output.writeRows(
                job,
                columns,
                source,
                // Copies that conflict are in several partitions, and an import keeps the first.
                entityKey == null
                    ? "events.time, events.log_time, events.log_offset"
                    : "events.time, events.log_offset");
        job.markComplete();
      }
    }
    ExportOptions.printSummary(
        options,
        output,
        rowCount,
        JsonMapper.shared().createObjectNode().put("cursor", cursor.formatText()));
    options.getErr().println("cursor: " + cursor.formatText());
    options.getErr().flush();
    return ExitCode.OK;
  }

  private static void fetchKeyEvents(
      EventTable events, EventSelection selection, StreamSchema stream, String entityKey)
      throws SQLException, InterruptedException, ExecutionException {
    for (StreamSchema.KeyBinding binding : stream.keys()) {
      if (entityKey.startsWith(binding.entity() + "=")) {
        String text = entityKey.substring(binding.entity().length() + 1);
        String key =
            Objects.requireNonNull(
                StoredKeys.findStoredKey(List.of(stream), binding.entityId(), text));
        events.fetchKeyEvents(
            selection,
            binding,
            "SELECT %d, %s, NULL"
                .formatted(events.computePartition(binding, key), WorkDatabase.quoteText(key)));
        return;
      }
    }
    throw new CommandException(
        "--key is '%s'; expected ENTITY=KEY with one of the entities %s"
            .formatted(
                entityKey, stream.keys().stream().map(StreamSchema.KeyBinding::entity).toList()));
  }
}
