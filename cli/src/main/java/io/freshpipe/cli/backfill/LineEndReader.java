package io.freshpipe.cli.backfill;

import java.io.IOException;
import java.io.Reader;

/** Notices when its input ends within a line. */
final class LineEndReader extends Reader {
  private final Reader input;
  private char lastCharacter = '\n';
  private boolean hasEnded;

  LineEndReader(Reader input) {
    this.input = input;
  }

  boolean hasEndedWithinLine() {
    return hasEnded && lastCharacter != '\n' && lastCharacter != '\r';
  }

  @Override
  public int read(char[] characters, int start, int length) throws IOException {
    int count = input.read(characters, start, length);
    hasEnded = count < 0;
    if (count > 0) {
      lastCharacter = characters[start + count - 1];
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
