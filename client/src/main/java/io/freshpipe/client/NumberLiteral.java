package io.freshpipe.client;

/** An unquoted JSON number. It stays text until its field's type is known, so no digit is lost. */
public record NumberLiteral(String text) {
  @Override
  public String toString() {
    return text;
  }
}
