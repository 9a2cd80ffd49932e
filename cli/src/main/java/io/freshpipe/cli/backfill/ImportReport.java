package io.freshpipe.cli.backfill;

import io.freshpipe.cli.admin.ProgressLine;
import io.freshpipe.cli.admin.TextFormats;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Counts the outcomes of a backfill, and prints its problems. */
final class ImportReport {
  /** Bounds the JSON result. */
  private static final int MAX_LISTED_ROWS = 10_000;

  private final ProgressLine progress;
  private final boolean isDryRun;
  private final long startNanos = System.nanoTime();
  private final ArrayNode rejectedRows = JsonNodeFactory.instance.arrayNode();
  private final ArrayNode failedFiles = JsonNodeFactory.instance.arrayNode();
  private final ArrayNode conflictingRows = JsonNodeFactory.instance.arrayNode();
  private @Nullable CurrentFile currentFile;
  private long acceptedCount;
  private long partlyAddedCount;
  private long conflictCount;
  private long duplicateCount;
  private long rejectedCount;

  private record CurrentFile(Path path, long previousRowCount, RowErrorLog errorLog) {}

  ImportReport(ProgressLine progress, boolean isDryRun) {
    this.progress = progress;
    this.isDryRun = isDryRun;
  }

  /** Counts a row by what this import added. In a dry run, a valid row counts as accepted. */
  void recordResult(Path file, long line, WriteResult result) {
    RowErrorLog errorLog = selectFile(file).errorLog();
    if (result.status() == WriteStatus.REJECTED) {
      listRow(rejectedRows, file, line, String.valueOf(result.error()));
      errorLog.addError(line, "REJECTED: " + result.error());
      rejectedCount++;
    } else if (result.addedKeyCount() == result.offsets().size()) {
      acceptedCount++;
    } else if (result.addedKeyCount() > 0) {
      partlyAddedCount++;
    } else {
      duplicateCount++;
    }
    if (result.conflict()) {
      String error =
          "a stored event has the same id but other field values, and is kept"
              + (result.addedKeyCount() > 0
                  ? "; the row was added under its keys that the stored event does not have"
                  : "");
      listRow(conflictingRows, file, line, error);
      errorLog.addError(line, "CONFLICT: " + error);
      conflictCount++;
    }
  }

  /** Prints the row errors of the file whose results were recorded last. */
  void finishFile() {
    if (currentFile != null) {
      currentFile.errorLog().printErrors(getRowCount() - currentFile.previousRowCount());
      currentFile = null;
    }
  }

  void recordFileFailure(Path file, String error) {
    finishFile();
    failedFiles.addObject().put("file", file.toString()).put("error", error);
    progress.printLine("error: " + file + ": " + error);
  }

  /** Prints a warning. Any thread may call it. */
  void printWarning(Path file, String warning) {
    progress.printLine("warning: " + file + ": " + warning);
  }

  void showProgress(double fraction) {
    progress.showProgress(
        fraction,
        () -> {
          Duration elapsed = getElapsedTime();
          String timeLeft =
              fraction > 0
                  ? ", time left "
                      + TextFormats.formatDuration(
                          Duration.ofMillis(
                              (long) ((double) elapsed.toMillis() * (1 - fraction) / fraction)))
                  : "";
          return "%d%%, %s rows, %s rows/s, %s rejected%s"
              .formatted(
                  (int) (100 * fraction),
                  TextFormats.formatCount(getRowCount()),
                  TextFormats.formatCount(getRowCount() * 1000 / Math.max(1, elapsed.toMillis())),
                  TextFormats.formatCount(rejectedCount),
                  timeLeft);
        });
  }

  boolean hasFailures() {
    return rejectedCount > 0 || conflictCount > 0 || !failedFiles.isEmpty();
  }

  ObjectNode toJson() {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("dry_run", isDryRun)
            .put("row_count", getRowCount());
    json.put(isDryRun ? "valid_count" : "accepted_count", acceptedCount)
        .put("partly_added_count", partlyAddedCount)
        .put("duplicate_count", duplicateCount)
        .put("conflict_count", conflictCount)
        .put("rejected_count", rejectedCount)
        .put("elapsed_ms", getElapsedTime().toMillis());
    json.set("rejected", rejectedRows);
    json.set("conflicts", conflictingRows);
    return json.set("failed_files", failedFiles);
  }

  String formatSummary() {
    String counts =
        isDryRun
            ? TextFormats.formatCount(acceptedCount) + " valid"
            : TextFormats.formatCount(acceptedCount)
                + " accepted, "
                + (partlyAddedCount == 0
                    ? ""
                    : TextFormats.formatCount(partlyAddedCount) + " added for only some keys, ")
                + TextFormats.formatCount(duplicateCount)
                + " already present";
    return "%s rows in %s: %s, %s rejected.%s%s%s"
        .formatted(
            TextFormats.formatCount(getRowCount()),
            TextFormats.formatDuration(getElapsedTime()),
            counts,
            TextFormats.formatCount(rejectedCount),
            conflictCount == 0
                ? ""
                : " Rows that conflict with stored events: "
                    + TextFormats.formatCount(conflictCount)
                    + ".",
            failedFiles.isEmpty() ? "" : " Files not read to the end: " + failedFiles.size() + ".",
            isDryRun ? " Dry run: nothing was written." : "");
  }

  private CurrentFile selectFile(Path file) {
    if (currentFile == null || !currentFile.path().equals(file)) {
      finishFile();
      RowErrorLog errorLog = new RowErrorLog(text -> progress.printLine(file + ": " + text));
      currentFile = new CurrentFile(file, getRowCount(), errorLog);
    }
    return currentFile;
  }

  private static void listRow(ArrayNode rows, Path file, long line, String error) {
    if (rows.size() < MAX_LISTED_ROWS) {
      rows.addObject().put("file", file.toString()).put("line", line).put("error", error);
    }
  }

  private long getRowCount() {
    return acceptedCount + partlyAddedCount + duplicateCount + rejectedCount;
  }

  private Duration getElapsedTime() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
