package io.freshpipe.cli.backfill;

import io.freshpipe.cli.backfill.InputOptions.EscapeMode;
import java.io.IOException;
import java.io.Reader;

/**
 * Rewrites the backslash escapes that the CSV parser lacks. {@link EscapeMode#QUOTED} becomes RFC
 * 4180. {@link EscapeMode#ALL} keeps the sequences that the parser's escape character handles.
 */
final class BackslashFilter extends Reader {
  /** Stands for the null escape. No valid input has a lone surrogate. */
  static final String NULL_CELL = "\uDC01";

  private final Reader input;
  private final char delimiter;
  private final EscapeMode mode;
  private final StringBuilder output = new StringBuilder();
  private boolean isQuoted;
  private boolean canOpenQuote = true;
  private boolean isAfterBackslash;

  BackslashFilter(Reader input, EscapeMode mode, char delimiter) {
    this.delimiter = delimiter;
    this.input = input;
    this.mode = mode;
  }

  /**
   * Returns whether {@code cell} has a backslash, and an exporter that escapes could have written
   * it. Those of tab-separated text also escape control characters, but not quotes.
   */
  static boolean mayBeEscaped(String cell, char delimiter) {
    if (cell.indexOf('\\') < 0) {
      return false;
    }
    String escapedCharacters = delimiter == '\t' ? "\\\"tnr" : "\\\"";
    int index = 0;
    while (index < cell.length()) {
      char character = cell.charAt(index++);
      if (character == '"' && delimiter != '\t') {
        return false;
      }
      // A backslash at the end may have escaped the delimiter or the line ending.
      if (character == '\\'
          && index < cell.length()
          && escapedCharacters.indexOf(cell.charAt(index++)) < 0) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int read(char[] characters, int start, int length) throws IOException {
    while (output.isEmpty() && length > 0) {
      int count = input.read(characters, start, length);
      if (count < 0) {
        if (isAfterBackslash) {
          throw new IOException("the file ends within a backslash escape");
        }
        return count;
      }
      for (int index = start; index < start + count; index++) {
        convertCharacter(characters[index]);
      }
    }
    int count = Math.min(length, output.length());
    output.getChars(0, count, characters, start);
    output.delete(0, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void convertCharacter(char character) {
    if (isAfterBackslash) {
      isAfterBackslash = false;
      output.append(convertEscape(character));
    } else if (character == '\\' && (isQuoted || mode == EscapeMode.ALL)) {
      isAfterBackslash = true;
    } else {
      // A quote within an unquoted cell is text.
      boolean isQuote = character == '"' && (isQuoted || canOpenQuote);
      isQuoted ^= isQuote;
      canOpenQuote =
          isQuote
              || (canOpenQuote && character == ByteOrderMarkFilter.BYTE_ORDER_MARK)
              || character == delimiter
              || character == '\n'
              || character == '\r';
      output.append(character);
    }
  }

  private String convertEscape(char character) {
    if (mode == EscapeMode.QUOTED) {
      return switch (character) {
        case '"' -> "\"\"";
        case '\\' -> "\\";
        default -> "\\" + character;
      };
    }
    return switch (character) {
      case 'N' -> NULL_CELL;
      case 'b' -> "\b";
      case 'f' -> "\f";
      case 'v' -> "\u000b";
      case 'Z' -> "\u001a";
      default -> "\\" + character;
    };
  }
}
