package io.freshpipe.cli.backfill;

import java.io.IOException;
import java.io.Reader;
import java.util.function.DoubleSupplier;
import org.apache.commons.io.input.TeeReader;
import org.apache.commons.io.output.StringBuilderWriter;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;

/**
 * Reads labels from JSON objects or arrays, whatever their line breaks. Unlike in JSON Lines, no
 * row can be found after a syntax error, so an import does not use this.
 */
final class JsonDocumentSource implements RowSource {
  private final DoubleSupplier progress;
  private final JsonRows rows;
  private final JsonParser parser;

  /** The text that the parser has read, from {@code bufferOffset} on. */
  private final StringBuilder buffer = new StringBuilder();

  private long bufferOffset;
  private long rowLine = 1;

  JsonDocumentSource(Reader reader, DoubleSupplier progress, SourceFile file) {
    this.progress = progress;
    this.rows = new JsonRows(file);
    this.parser =
        JsonRows.LABEL_READER.createParser(
            new TeeReader(reader, new StringBuilderWriter(buffer)) {
              @Override
              protected void beforeRead(int count) throws IOException {
                if (buffer.length() > RowSources.MAX_ROW_LENGTH) {
                  throw new IOException(
                      "the row on line %d is longer than %d characters"
                          .formatted(rowLine, RowSources.MAX_ROW_LENGTH));
                }
              }
            });
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    try {
      JsonToken token = parser.nextToken();
      while (token == JsonToken.END_ARRAY
          || token == JsonToken.VALUE_NULL
          || (token == JsonToken.START_ARRAY && parser.streamReadContext().getParent().inRoot())) {
        token = parser.nextToken();
      }
      if (token == null) {
        return null;
      }
      rowLine = parser.currentTokenLocation().getLineNr();
      if (token != JsonToken.START_OBJECT) {
        throw new IOException("the row on line " + rowLine + " is not a JSON object");
      }
      int start = getTokenIndex();
      parser.skipChildren();
      int end = getTokenIndex() + 1;
      // A line break in valid JSON is white space, which must not reach a cell of the output.
      String text = buffer.substring(start, end).replaceAll("[\\r\\n]\\s*", "");
      buffer.delete(0, end);
      bufferOffset += end;
      return rows.createRow(rowLine, text);
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (JacksonException e) {
      throw new IOException(
          "line %d is not valid JSON: %s"
              .formatted(parser.currentLocation().getLineNr(), e.getOriginalMessage()),
          e);
    }
  }

  @Override
  public double getProgress() {
    return progress.getAsDouble();
  }

  @Override
  public void close() {
    parser.close();
  }

  private int getTokenIndex() {
    return Math.toIntExact(parser.currentTokenLocation().getCharOffset() - bufferOffset);
  }
}
