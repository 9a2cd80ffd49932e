package io.freshpipe.cli.backfill;

import java.io.IOException;
import java.io.Reader;
import org.jspecify.annotations.Nullable;

/** Removes byte-order marks at the start of each row, where concatenated files have them. */
final class ByteOrderMarkFilter extends Reader {
  static final char BYTE_ORDER_MARK = '\uFEFF';

  /** The syntax of a CSV file's quoted cells, in which a line break starts no row. */
  record Quoting(char delimiter, boolean skipsSpaces, boolean hasEscapes) {}

  private final Reader input;
  private final @Nullable Quoting quoting;
  private boolean isAtRowStart = true;
  private boolean canOpenQuote = true;
  private boolean isQuoted;
  private boolean isEscaped;

  ByteOrderMarkFilter(Reader input, @Nullable Quoting quoting) {
    this.input = input;
    this.quoting = quoting;
  }

  /** Removes the marks at the start of {@code line}. */
  static String removeMarks(String line) {
    return line.replaceFirst("^" + BYTE_ORDER_MARK + "+", "");
  }

  @Override
  public int read(char[] characters, int start, int length) throws IOException {
    int end = start;
    while (end == start && length > 0) {
      int count = input.read(characters, start, length);
      if (count < 0) {
        return count;
      }
      for (int index = start; index < start + count; index++) {
        char character = characters[index];
        if (character != BYTE_ORDER_MARK || !isAtRowStart) {
          characters[end++] = character;
          updateState(character);
        }
      }
    }
    return end - start;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void updateState(char character) {
    isAtRowStart = !isQuoted && !isEscaped && (character == '\n' || character == '\r');
    if (quoting != null) {
      boolean isQuote = character == '"' && !isEscaped && (isQuoted || canOpenQuote);
      isQuoted ^= isQuote;
      canOpenQuote =
          isQuote
              || isAtRowStart
              || (character == quoting.delimiter() && !isEscaped)
              || (character == ' ' && canOpenQuote && quoting.skipsSpaces());
      isEscaped = character == '\\' && !isEscaped && quoting.hasEscapes();
    }
  }
}
