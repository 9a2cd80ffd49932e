package io.freshpipe.cli.backfill;

import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.server.http.EventParser;
import io.freshpipe.server.http.ParsedEvent;
import java.io.IOException;
import java.io.Reader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Reads one JSON event a line. Values have the same types as in the HTTP API. */
final class JsonLinesSource implements RowSource {
  private static final int MAX_WARNING_COUNT = 20;

  private final Reader reader;
  private final DoubleSupplier progress;
  private final InputOptions options;
  private final Consumer<String> warningSink;
  private final EventParser eventParser;
  private final TimeParser timeParser;
  private final List<Column> columns;
  private final Set<String> ignoredNames = ConcurrentHashMap.newKeySet();
  private final char[] buffer = new char[1 << 16];
  private final StringBuilder line = new StringBuilder();
  private int position;
  private int limit;
  private long lineNumber;
  private boolean isAfterCarriageReturn;

  JsonLinesSource(
      Reader reader,
      DoubleSupplier progress,
      StreamSchema schema,
      InputOptions options,
      Consumer<String> warningSink) {
    this.reader = reader;
    this.progress = progress;
    this.options = options;
    this.warningSink = warningSink;
    this.eventParser = new EventParser(schema);
    this.timeParser = new TimeParser(schema.eventTimeField(), options);
    this.columns = Column.listColumns(schema);
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    while (readLine()) {
      lineNumber++;
      String text = line.toString();
      if (!text.isBlank()) {
        return new Row(lineNumber, text.length(), () -> convertLine(text));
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

  private Map<String, @Nullable Object> convertLine(String text) {
    if (text.length() > RowSources.MAX_ROW_LENGTH) {
      throw new InvalidRowException(
          "the line is longer than " + RowSources.MAX_ROW_LENGTH + " characters");
    }
    RowSources.checkDecoded(text, options);
    Map<String, @Nullable Object> properties =
        switch (eventParser.parseEvent(text)) {
          case ParsedEvent.Valid valid -> valid.properties();
          case ParsedEvent.Invalid invalid -> throw new InvalidRowException(invalid.error());
        };
    Map<String, @Nullable Object> event = HashMap.newHashMap(columns.size());
    for (Column column : columns) {
      Object value = properties.remove(column.name());
      event.put(
          column.name(),
          column.isParsedAsTime() && value instanceof String time
              ? timeParser.parseTime(time)
              : value);
    }
    for (String name : properties.keySet()) {
      if (ignoredNames.size() < MAX_WARNING_COUNT && ignoredNames.add(name)) {
        warningSink.accept("property '" + name + "' is not a field of the stream, and is ignored");
      }
    }
    return event;
  }
}
