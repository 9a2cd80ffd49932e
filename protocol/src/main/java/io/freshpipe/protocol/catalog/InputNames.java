package io.freshpipe.protocol.catalog;

import java.util.Locale;

/** The form in which the name of an input property is compared with that of a field. */
public final class InputNames {
  private InputNames() {}

  /** Returns {@code name} in lower case, without spaces, hyphens and underscores. */
  public static String normalizeName(String name) {
    StringBuilder normalized = new StringBuilder(name.length());
    for (int i = 0; i < name.length(); i++) {
      char character = name.charAt(i);
      if ("_-\t\r\n\uFEFF".indexOf(character) < 0 && !Character.isSpaceChar(character)) {
        normalized.append(character);
      }
    }
    return normalized.toString().toLowerCase(Locale.ROOT);
  }
}
