package io.freshpipe.cli.export;

import io.freshpipe.cli.admin.ClientOptions;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.InputTimes;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.scan.EventSelection;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** The output and the time range of a command that writes events to a file. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ExportOptions {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "A .parquet, .jsonl or .csv file to write.")
  private Path output;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "The lowest event time: ISO 8601 with a zone, or epoch milliseconds.")
  private @Nullable String from;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "The end of the event times, which is excluded.")
  private @Nullable String to;

  /** Checks the options. */
  OutputFile createOutputFile() {
    if (getStartTime() >= getEndTime()) {
      throw new CommandException("--from is " + from + ", which is not before --to " + to);
    }
    return new OutputFile(output);
  }

  long getStartTime() {
    return from == null ? 0 : InputTimes.toEpochMillis("--from", from);
  }

  long getEndTime() {
    return to == null ? Long.MAX_VALUE : InputTimes.toEpochMillis("--to", to);
  }

  /** Returns the selected events that had not expired at the job's start. */
  EventSelection createSelection(ScanJob job, StreamSchema stream, double sampleFraction)
      throws SQLException {
    job.limitEndTime(getEndTime());
    long startTime = Math.max(getStartTime(), job.getStartTime() - stream.retentionMillis());
    return new EventSelection(stream.id(), startTime, getEndTime(), sampleFraction, new long[0]);
  }

  /** Returns what identifies the events for {@link ScanJob}. */
  String describeEvents(StreamSchema stream) {
    return List.of(
            stream.id(),
            stream.name(),
            stream.fields(),
            stream.keys(),
            getStartTime(),
            getEndTime())
        .toString();
  }

  static void printSummary(
      ClientOptions options, OutputFile output, long rowCount, ObjectNode details) {
    options.printResult(
        details.put("output", output.getPath().toString()).put("rows", rowCount),
        () ->
            "wrote %,d %s to %s"
                .formatted(rowCount, rowCount == 1 ? "row" : "rows", output.getPath()));
  }
}
