package io.freshpipe.cli.backfill;

import java.io.IOException;
import java.io.Reader;

/**
 * Replaces the white space at the start of each line that JSON does not allow, such as a form feed,
 * with spaces. No line of valid JSON starts within a string.
 */
final class IndentationFilter extends Reader {
  private final Reader input;
  private boolean isInIndentation = true;

  IndentationFilter(Reader input) {
    this.input = input;
  }

  @Override
  public int read(char[] characters, int start, int length) throws IOException {
    int count = input.read(characters, start, length);
    for (int index = start; index < start + count; index++) {
      char character = characters[index];
      if (character == '\n' || character == '\r') {
        isInIndentation = true;
      } else if (isInIndentation && Character.isWhitespace(character)) {
        characters[index] = ' ';
      } else {
        isInIndentation = false;
      }
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
