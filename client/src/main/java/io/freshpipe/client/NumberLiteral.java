package io.freshpipe.client;

import io.freshpipe.protocol.record.InputRules;

/** An unquoted JSON number. It stays text until its field's type is known, so no digit is lost. */
public record NumberLiteral(String text) implements InputRules.NumberText {
  @Override
  public String toString() {
    return text;
  }
}
