package io.freshpipe.cli.backfill;

import java.io.IOException;
import java.io.Reader;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Reads one JSON event a line. */
final class JsonLinesSource implements RowSource {
  private final Reader reader;
  private final DoubleSupplier progress;
  private final JsonRows rows;
  private final char[] buffer = new char[1 << 16];
  private final StringBuilder line = new StringBuilder();
  private int position;
  private int limit;
  private long lineNumber;
  private boolean isAfterCarriageReturn;

  JsonLinesSource(Reader reader, DoubleSupplier progress, SourceFile file) {
    this.reader = reader;
    this.progress = progress;
    this.rows = new JsonRows(file);
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    while (readLine()) {
      lineNumber++;
      String text = line.toString();
      if (!text.isBlank()) {
        return rows.createRow(lineNumber, text);
      }
    }
    return null;
  }

  @Override
  public double getProgress() {
    return progress.getAsDouble();
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  /**
   * Reads into {@code line}. Unlike {@code BufferedReader.readLine}, it stops keeping characters
   * past the row limit.
   */
  private boolean readLine() throws IOException {
    line.setLength(0);
    while (true) {
      if (position == limit) {
        position = 0;
        limit = Math.max(0, reader.read(buffer));
        if (limit == 0) {
          return !line.isEmpty();
        }
      }
      if (isAfterCarriageReturn && buffer[position] == '\n') {
        position++;
      }
      isAfterCarriageReturn = false;
      int start = position;
      while (position < limit && buffer[position] != '\n' && buffer[position] != '\r') {
        position++;
      }
      if (line.length() <= RowSources.MAX_ROW_LENGTH) {
        line.append(buffer, start, position - start);
      }
      if (position < limit) {
        isAfterCarriageReturn = buffer[position++] == '\r';
        return true;
      }
    }
  }
}
