package io.freshpipe.cli.backfill;

import io.freshpipe.cli.admin.ApiClient;
import io.freshpipe.cli.admin.ClientOptions;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.RowEncoder;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands for a table's rows. */
@Command(
    name = "table",
    description = "Loads or deletes rows of a table. 'freshpipe get TABLE KEY' reads one.",
    footer = {
      "%nExamples:",
      "  freshpipe table load merchants merchants.csv",
      "  freshpipe table delete merchants m-4"
    },
    subcommands = {TableCommand.Load.class, TableCommand.Delete.class})
public final class TableCommand {
  private TableCommand() {}

  /** Loads rows from files. */
  @Command(
      name = "load",
      description = {
        "Loads rows from JSON Lines or CSV files, optionally gzipped, or from Parquet files.",
        "A key's last row replaces the table's, unless that was written after the load began. Other keys keep their rows. Lists rejected rows by file and line, and then exits 1."
      },
      footer = {"%nExamples:", "  freshpipe table load merchants merchants.csv"})
  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  static final class Load extends ImportArguments implements Callable<Integer> {

    @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
    private String table;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
      if (!inputOptions.eventIdFields.isEmpty()) {
        throw new CommandException("rows have no event id; remove --event-id-from");
      }
      return BackfillCommand.importFiles(this, catalog -> catalog.requireTable(table));
    }
  }

  /** Deletes one row. */
  @Command(
      name = "delete",
      description = "Deletes one row.",
      footer = {"%nExamples:", "  freshpipe table delete blocked_cards c-17"})
  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  static final class Delete implements Runnable {
    @Mixin private ClientOptions options;

    @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
    private String table;

    @Parameters(index = "1", paramLabel = "KEY", description = "The row's key.")
    private String key;

    @Option(
        names = "--version",
        paramLabel = "N",
        description = "The deletion's version, if the table has a version_field.")
    private @Nullable Long version;

    @Override
    public void run() {
      if (key.contains("\uFFFD")) {
        throw new CommandException(
            "KEY has bytes that the locale cannot decode; pass it as UTF-8, and set LC_ALL=C.UTF-8");
      }
      String path =
          "/v1/tables/%s/rows/%s?write_id=%s%s"
              .formatted(
                  ApiClient.encodePathSegment(table),
                  ApiClient.encodePathSegment(key),
                  RowEncoder.createWriteId(),
                  version == null ? "" : "&version=" + version);
      try (ApiClient api = options.createApiClient()) {
        JsonNode answer = api.callRoute("DELETE", path);
        JsonNode error = answer.path("results").path(0).path("error");
        if (!error.isMissingNode()) {
          throw new CommandException("the deletion was not acknowledged: " + error.asString());
        }
        options.printResult(answer, () -> "the deletion is stored");
      }
    }
  }
}
