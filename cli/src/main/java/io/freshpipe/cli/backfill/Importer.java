package io.freshpipe.cli.backfill;

import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.Backfill;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventBuilder;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Imports files in three bounded steps. The calling thread splits rows into chunks, the common pool
 * converts and encodes them, and the calling thread writes them in file order, since log order
 * breaks ties between equal event times.
 */
final class Importer {
  /** Consecutive rows. {@code progress} is the import's fraction at their end. */
  private record Chunk(Path file, double progress, List<Long> lines, List<EncodedEvent> events) {}

  private record PendingWrite(
      Path file, double progress, List<Long> lines, CompletableFuture<List<WriteResult>> results) {}

  private static final int MAX_CHUNK_ROWS = 4096;
  private static final int MAX_CHUNK_CHARACTERS = 1 << 20;
  private static final int MAX_CONVERTING_CHUNKS = 16;
  private static final int MAX_PENDING_WRITES = 128;
  private static final long PROGRESS_INTERVAL_MILLIS = 200;
  private static final WriteResult VALID = new WriteResult(WriteStatus.ACCEPTED, 0, Map.of(), null);

  private final Backfill backfill;
  private final Supplier<StreamSchema> schemaSupplier;
  private final InputOptions options;
  private final ImportReport report;
  private final boolean isDryRun;
  private final Deque<CompletableFuture<Chunk>> convertingChunks = new ArrayDeque<>();
  private final Deque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private double acknowledgedProgress;

  Importer(
      Backfill backfill,
      Supplier<StreamSchema> schemaSupplier,
      InputOptions options,
      ImportReport report,
      boolean isDryRun) {
    this.backfill = backfill;
    this.schemaSupplier = schemaSupplier;
    this.options = options;
    this.report = report;
    this.isDryRun = isDryRun;
  }

  /**
   * Returns when every row is acknowledged or rejected. A file that cannot be read is reported, and
   * the others are still imported.
   */
  void importFiles(List<Path> files) throws InterruptedException, ExecutionException {
    double totalBytes = files.stream().mapToLong(Importer::getWeight).sum();
    double startProgress = 0;
    List<FileContent> contents = files.stream().map(FileContent::new).toList();
    DecimalMarkScan decimalMarks =
        new DecimalMarkScan(
            contents, new ExportedTimes(schemaSupplier.get()).getFileMapping(), options);
    for (int index = 0; index < files.size(); index++) {
      Path file = files.get(index);
      decimalMarks.scanFiles(index);
      double share = (double) getWeight(file) / totalBytes;
      ExportedTimes times = new ExportedTimes(schemaSupplier.get());
      try (FileContent content = contents.get(index);
          RowSource source =
              RowSources.openFile(
                  new SourceFile(
                      content,
                      times.getFileMapping(),
                      options,
                      decimalMarks,
                      warning -> report.printWarning(file, warning)))) {
        importRows(file, times, source, startProgress, share);
      } catch (IOException e) {
        advanceChunks(0, 0);
        report.recordFileFailure(
            file, Objects.requireNonNullElse(e.getMessage(), "unexpected end of file"));
      }
      startProgress += share;
    }
    advanceChunks(0, 0);
    report.finishFile();
  }

  private static long getWeight(Path file) {
    return Math.max(1, file.toFile().length());
  }

  private void importRows(
      Path file, ExportedTimes times, RowSource source, double startProgress, double share)
      throws IOException, InterruptedException, ExecutionException {
    boolean hasMore = true;
    while (hasMore) {
      List<Row> rows = new ArrayList<>();
      try {
        hasMore = readChunk(source, rows);
      } finally {
        // The rows before a read error are imported too.
        double progress = startProgress + share * source.getProgress();
        convertingChunks.add(
            CompletableFuture.supplyAsync(() -> convertRows(file, times, progress, rows)));
      }
      advanceChunks(MAX_CONVERTING_CHUNKS, MAX_PENDING_WRITES);
    }
  }

  /** Fills {@code rows}, and returns false at the end of the file. */
  private static boolean readChunk(RowSource source, List<Row> rows) throws IOException {
    long characterCount = 0;
    while (rows.size() < MAX_CHUNK_ROWS && characterCount < MAX_CHUNK_CHARACTERS) {
      Row row = source.readRow();
      if (row == null) {
        return false;
      }
      rows.add(row);
      characterCount += row.characterCount();
    }
    return true;
  }

  private Chunk convertRows(Path file, ExportedTimes times, double progress, List<Row> rows) {
    EventBuilder builder = backfill.newEventBuilder(times.getStreamMapping());
    TimeParser timeParser = new TimeParser(options);
    List<EncodedEvent> events = new ArrayList<>(rows.size());
    for (Row row : rows) {
      try {
        @Nullable Object[] values = row.converter().get();
        if (times.getStreamMapping().getSchema().isTable()) {
          var _ = times.removeTime(values);
          events.add(backfill.buildRow(builder, values));
        } else {
          events.add(times.buildEvent(builder, values, timeParser));
        }
      } catch (InvalidInputException e) {
        events.add(EncodedEvent.createInvalid(String.valueOf(e.getMessage())));
      }
    }
    return new Chunk(file, progress, rows.stream().map(Row::line).toList(), events);
  }

  /** Writes and settles chunks until at most the given numbers remain in each step. */
  private void advanceChunks(int maxConvertingCount, int maxPendingCount)
      throws InterruptedException, ExecutionException {
    while (convertingChunks.size() > maxConvertingCount
        || (!convertingChunks.isEmpty() && convertingChunks.element().isDone())) {
      Chunk chunk = convertingChunks.remove().get();
      pendingWrites.add(
          new PendingWrite(
              chunk.file(), chunk.progress(), chunk.lines(), writeEvents(chunk.events())));
    }
    while (pendingWrites.size() > maxPendingCount
        || (!pendingWrites.isEmpty() && pendingWrites.element().results().isDone())) {
      settleWrite(pendingWrites.remove());
    }
  }

  private CompletableFuture<List<WriteResult>> writeEvents(List<EncodedEvent> events) {
    if (!isDryRun) {
      return backfill.write(events);
    }
    return CompletableFuture.completedFuture(
        events.stream()
            .map(
                event -> {
                  String error = event.getError();
                  return error == null
                      ? VALID
                      : WriteResult.createFailure(WriteStatus.REJECTED, error);
                })
            .toList());
  }

  private void settleWrite(PendingWrite write) throws InterruptedException, ExecutionException {
    Iterator<WriteResult> results = waitForResults(write).iterator();
    for (long line : write.lines()) {
      WriteResult result = results.next();
      if (result.status() == WriteStatus.UNKNOWN) {
        report.finishFile();
        throw new CommandException(
            "%s: line %d was not acknowledged: %s. Run the same command again; imported rows count once."
                .formatted(write.file(), line, result.error()));
      }
      report.recordResult(write.file(), line, result);
    }
    acknowledgedProgress = write.progress();
    report.showProgress(acknowledgedProgress);
  }

  private List<WriteResult> waitForResults(PendingWrite write)
      throws InterruptedException, ExecutionException {
    while (true) {
      try {
        return write.results().get(PROGRESS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        report.showProgress(acknowledgedProgress);
      }
    }
  }
}
