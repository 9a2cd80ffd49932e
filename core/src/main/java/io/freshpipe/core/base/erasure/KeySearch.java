package io.freshpipe.core.base.erasure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds erased keys in bytes that belong to no known field. It hashes each candidate, so it is too
 * slow for a seal. Each method returns the indexes of the matching bytes.
 */
public final class KeySearch {
  /** A shorter key would match binary data by chance. */
  public static final int MIN_SUBSTRING_KEY_BYTES = 8;

  private static final int MAX_VARINT_BYTES = 10;
  private static final Pattern JSON_ESCAPE =
      Pattern.compile("(?:\\\\u\\p{XDigit}{4})++|\\\\[\"\\\\/bfnrt]");
  private static final int UNICODE_ESCAPE_LENGTH = 6;

  private final Erasures erasures;
  private final int[] keyLengths;

  KeySearch(Erasures erasures) {
    this.erasures = erasures;
    keyLengths = erasures.entries().stream().mapToInt(Erasure::keyLength).distinct().toArray();
  }

  /** Returns the most bytes that a key takes in any searched encoding. */
  int getMaxEncodedBytes() {
    return Math.max(
        MAX_VARINT_BYTES, UNICODE_ESCAPE_LENGTH * Arrays.stream(keyLengths).max().orElse(0));
  }

  /** Finds the keys that no letter or digit adjoins, with or without JSON's escapes. */
  BitSet findWords(byte[] text, Predicate<Erasure> filter) {
    BitSet matches = findSubstrings(text, Integer.MAX_VALUE, filter);
    String source = new String(text, ISO_8859_1);
    Matcher escape = JSON_ESCAPE.matcher(source);
    if (!escape.find()) {
      return matches;
    }
    byte[] unescaped = new byte[text.length];
    // The bytes of an escape share the index of its start.
    int[] sourceIndexes = new int[text.length + 1];
    int length = 0;
    for (int index = 0; index < text.length; ) {
      if (escape.hasMatch() && escape.start() == index) {
        for (byte decoded : decodeEscape(escape.group()).getBytes(UTF_8)) {
          sourceIndexes[length] = index;
          unescaped[length++] = decoded;
        }
        index = escape.end();
        boolean _ = escape.find();
      } else {
        sourceIndexes[length] = index;
        unescaped[length++] = text[index++];
      }
    }
    sourceIndexes[length] = text.length;
    findSubstrings(Arrays.copyOf(unescaped, length), Integer.MAX_VALUE, filter).stream()
        .forEach(index -> matches.set(sourceIndexes[index], sourceIndexes[index + 1]));
    return matches;
  }

  /** Finds words, longer keys anywhere, and longer integers as Avro's and Protobuf's varints. */
  BitSet findInBinary(byte[] value, Predicate<Erasure> filter) {
    BitSet matches = findSubstrings(value, MIN_SUBSTRING_KEY_BYTES, filter);
    for (int start = 0; start < value.length; start++) {
      long number = 0;
      for (int count = 0; count < MAX_VARINT_BYTES && start + count < value.length; count++) {
        number |= (value[start + count] & 0x7FL) << (7 * count);
        if (value[start + count] >= 0) {
          if (isErasedInteger(number, filter)
              || isErasedInteger((number >>> 1) ^ -(number & 1), filter)) {
            matches.set(start, start + count + 1);
          }
          break;
        }
      }
    }
    return matches;
  }

  /** Finds the short keys that follow their length, as a string of Avro or Protobuf does. */
  BitSet findShortStrings(byte[] value) {
    BitSet matches = new BitSet();
    for (int length : keyLengths) {
      for (int start = 1;
          length < MIN_SUBSTRING_KEY_BYTES && start + length <= value.length;
          start++) {
        if ((value[start - 1] == length || value[start - 1] == 2 * length)
            && isErased(value, start, length, _ -> true)) {
          matches.set(start, start + length);
        }
      }
    }
    return matches;
  }

  private BitSet findSubstrings(byte[] text, int minSubstringBytes, Predicate<Erasure> filter) {
    BitSet matches = new BitSet();
    for (int length : keyLengths) {
      for (int start = 0; start + length <= text.length; start++) {
        if ((length >= minSubstringBytes
                || (isDelimiter(text, start - 1) && isDelimiter(text, start + length)))
            && isErased(text, start, length, filter)) {
          matches.set(start, start + length);
        }
      }
    }
    return matches;
  }

  private boolean isErasedInteger(long number, Predicate<Erasure> filter) {
    byte[] key = Long.toString(number).getBytes(UTF_8);
    return key.length >= MIN_SUBSTRING_KEY_BYTES && isErased(key, 0, key.length, filter);
  }

  private boolean isErased(byte[] array, int start, int length, Predicate<Erasure> filter) {
    return erasures.findErasures(array, start, length).stream().anyMatch(filter);
  }

  private static String decodeEscape(String escape) {
    if (escape.charAt(1) != 'u') {
      return escape.equals("\\/") ? "/" : escape.translateEscapes();
    }
    StringBuilder text = new StringBuilder();
    for (int start = 0; start < escape.length(); start += UNICODE_ESCAPE_LENGTH) {
      text.append((char) HexFormat.fromHexDigits(escape, start + 2, start + UNICODE_ESCAPE_LENGTH));
    }
    return text.toString();
  }

  public static boolean isDelimiter(byte[] text, int index) {
    return index < 0 || index == text.length || !Character.isLetterOrDigit(text[index]);
  }
}
