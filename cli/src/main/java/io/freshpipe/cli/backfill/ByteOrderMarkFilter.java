package io.freshpipe.cli.backfill;

import java.io.IOException;
import java.io.Reader;

/** Removes byte-order marks at the start of each line, where concatenated files have them. */
final class ByteOrderMarkFilter extends Reader {
  static final char BYTE_ORDER_MARK = '\uFEFF';

  private final Reader input;
  private boolean isAtLineStart = true;

  ByteOrderMarkFilter(Reader input) {
    this.input = input;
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
        if (character != BYTE_ORDER_MARK || !isAtLineStart) {
          characters[end++] = character;
          isAtLineStart = character == '\n' || character == '\r';
        }
      }
    }
    return end - start;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
