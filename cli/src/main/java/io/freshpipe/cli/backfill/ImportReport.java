package io.freshpipe.cli.backfill;

import io.freshpipe.cli.admin.ProgressLine;
import io.freshpipe.cli.admin.TextFormats;
import io.freshpipe.client.WriteStatus;
import java.nio.file.Path;
import java.time.Duration;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Counts the outcomes of a backfill, and prints each problem as it is found. */
final class ImportReport {
  /** Bounds the JSON result. Standard error lists every rejected row. */
  private static final int MAX_LISTED_ROWS = 10_000;

  private final ProgressLine progress;
  private final boolean isDryRun;
  private final long startNanos = System.nanoTime();
  private final ArrayNode rejectedRows = JsonNodeFactory.instance.arrayNode();
  private final ArrayNode failedFiles = JsonNodeFactory.instance.arrayNode();
  private long acceptedCount;
  private long duplicateCount;
  private long rejectedCount;

  ImportReport(ProgressLine progress, boolean isDryRun) {
    this.progress = progress;
    this.isDryRun = isDryRun;
  }

  /** Counts an acknowledged row. In a dry run, a valid row counts as accepted. */
  void recordAcknowledgment(WriteStatus status) {
    if (status == WriteStatus.DUPLICATE) {
      duplicateCount++;
    } else {
      acceptedCount++;
    }
  }

  void recordRejection(Path file, long line, String error) {
    if (++rejectedCount <= MAX_LISTED_ROWS) {
      rejectedRows.addObject().put("file", file.toString()).put("line", line).put("error", error);
    }
    progress.printLine(file + ": line " + line + ": REJECTED: " + error);
  }

  void recordFileFailure(Path file, String error) {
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
          return "%d%%, %s rows, %s rows/s%s"
              .formatted(
                  (int) (100 * fraction),
                  TextFormats.formatCount(getRowCount()),
                  TextFormats.formatCount(getRowCount() * 1000 / Math.max(1, elapsed.toMillis())),
                  timeLeft);
        });
  }

  boolean hasFailures() {
    return rejectedCount > 0 || !failedFiles.isEmpty();
  }

  ObjectNode toJson() {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("dry_run", isDryRun)
            .put("row_count", getRowCount());
    json.put(isDryRun ? "valid_count" : "accepted_count", acceptedCount)
        .put("duplicate_count", duplicateCount)
        .put("rejected_count", rejectedCount)
        .put("elapsed_ms", getElapsedTime().toMillis());
    json.set("rejected", rejectedRows);
    return json.set("failed_files", failedFiles);
  }

  String formatSummary() {
    String counts =
        isDryRun
            ? TextFormats.formatCount(acceptedCount) + " valid"
            : TextFormats.formatCount(acceptedCount)
                + " accepted, "
                + TextFormats.formatCount(duplicateCount)
                + " already present";
    return "%s rows in %s: %s, %s rejected.%s%s"
        .formatted(
            TextFormats.formatCount(getRowCount()),
            TextFormats.formatDuration(getElapsedTime()),
            counts,
            TextFormats.formatCount(rejectedCount),
            failedFiles.isEmpty() ? "" : " Files not read to the end: " + failedFiles.size() + ".",
            isDryRun ? " Dry run: nothing was written." : "");
  }

  private long getRowCount() {
    return acceptedCount + duplicateCount + rejectedCount;
  }

  private Duration getElapsedTime() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
