package io.freshpipe.protocol.catalog;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The key under which a field of the type long stores a text. */
public final class LongKeys {
  private static final int MAX_NUMBER_LENGTH = 1000;

  private LongKeys() {}

  /** Returns "42" for "0042", "+42" or "42.0", and null if {@code text} is no 64-bit integer. */
  public static @Nullable String findCanonicalKey(String text) {
    try {
      return text.length() > MAX_NUMBER_LENGTH
          ? null
          : Long.toString(new BigDecimal(text).longValueExact());
    } catch (ArithmeticException | NumberFormatException e) {
      return null;
    }
  }
}
