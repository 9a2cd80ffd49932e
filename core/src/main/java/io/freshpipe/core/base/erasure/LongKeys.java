package io.freshpipe.core.base.erasure;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.InputRules;
import org.jspecify.annotations.Nullable;

/** The key under which a field of the type long stores a text. */
public final class LongKeys {
  private LongKeys() {}

  /** Returns "42" for "0042", "+42" or "42.0", and null if a write would refuse {@code text}. */
  public static @Nullable String findCanonicalKey(String text) {
    try {
      return InputRules.convertValue(FieldType.LONG, text).toString();
    } catch (InputRules.ConversionException e) {
      return null;
    }
  }
}
