package io.freshpipe.core.compute.expression;

import io.freshpipe.protocol.Utf8Strings;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The string operations that generated code calls. A string is UTF-8: array, start and length. */
public final class SqlStrings {
  /** The largest magnitude of a position or a length in {@code substring}. */
  public static final long MAX_POSITION = 0xFFFF_FFFFL;

  /** An escape character that equals no byte. */
  static final long NO_ESCAPE = 256;

  private static final int MAX_RESULT_BYTES = 1 << 20;

  /** Backtracking allocates nothing, but can take this many steps for each byte of the text. */
  private static final int MAX_BACKTRACKING_PATTERN_BYTES = 64;

  private SqlStrings() {}

  public static byte[] encodeUtf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static String decodeUtf8(byte[] array, int start, int length) {
    return new String(array, start, length, StandardCharsets.UTF_8);
  }

  /** Compares by unsigned bytes, which is code point order. */
  public static int compareStrings(
      byte[] left, int leftStart, int leftLength, byte[] right, int rightStart, int rightLength) {
    return Arrays.compareUnsigned(
        left, leftStart, leftStart + leftLength, right, rightStart, rightStart + rightLength);
  }

  public static boolean containsString(byte[][] sorted, byte[] array, int start, int length) {
    int low = 0;
    int high = sorted.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = compareStrings(array, start, length, sorted[middle], 0, sorted[middle].length);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return false;
  }

  public static boolean startsWith(
      byte[] array, int start, int length, byte[] prefix, int prefixStart, int prefixLength) {
    return prefixLength <= length
        && compareStrings(array, start, prefixLength, prefix, prefixStart, prefixLength) == 0;
  }

  public static boolean endsWith(
      byte[] array, int start, int length, byte[] suffix, int suffixStart, int suffixLength) {
    return suffixLength <= length
        && compareStrings(
                array,
                start + length - suffixLength,
                suffixLength,
                suffix,
                suffixStart,
                suffixLength)
            == 0;
  }

  /** Matches a LIKE pattern. In a short one, only the latest {@code %} is retried. */
  public static boolean matchesPattern(
      byte[] text,
      int start,
      int length,
      byte[] pattern,
      int patternStart,
      int patternLength,
      long escape) {
    if (patternLength > MAX_BACKTRACKING_PATTERN_BYTES) {
      return LongPatternMatcher.matchesPattern(
          decodeUtf8(text, start, length),
          decodeUtf8(pattern, patternStart, patternLength),
          escape);
    }
    int end = start + length;
    int patternEnd = patternStart + patternLength;
    int position = start;
    int patternPosition = patternStart;
    int retryPosition = start;
    int retryPatternPosition = -1;
    while (position < end) {
      if (patternPosition < patternEnd) {
        byte symbol = pattern[patternPosition++];
        if (symbol == '%') {
          if (patternPosition == patternEnd) {
            return true;
          }
          retryPosition = position;
          retryPatternPosition = patternPosition;
          continue;
        }
        if (symbol == '_') {
          position = Utf8Strings.skipCodePoint(text, position, end);
          continue;
        }
        if (symbol == escape && patternPosition == patternEnd) {
          throw createTrailingEscapeError();
        }
        if (text[position++] == (symbol == escape ? pattern[patternPosition++] : symbol)) {
          continue;
        }
      }
      if (retryPatternPosition < 0) {
        return false;
      }
      retryPosition = Utf8Strings.skipCodePoint(text, retryPosition, end);
      position = retryPosition;
      patternPosition = retryPatternPosition;
    }
    while (patternPosition < patternEnd && pattern[patternPosition] == '%') {
      patternPosition++;
    }
    return patternPosition == patternEnd;
  }

  /**
   * Returns whether {@link #matchesPattern} reads at most as many characters as {@code pattern}
   * has.
   */
  static boolean readsOnlyPrefix(String pattern) {
    return encodeUtf8(pattern).length <= MAX_BACKTRACKING_PATTERN_BYTES
        && pattern.lastIndexOf('%', pattern.length() - 2) < 0;
  }

  /**
   * Returns the worst case of the quadratic cost of {@link #matchesPattern}, in bytes of a linear
   * scan, if text and pattern have {@code byteCount} bytes together.
   */
  public static long estimateRereadBytes(long byteCount) {
    // A pattern of a quarter of the bytes has half as many start positions, of which one step tests
    // 64.
    return (byteCount / 4) * (byteCount / 2) / Long.SIZE;
  }

  static EvaluationException createTrailingEscapeError() {
    return new EvaluationException("the LIKE pattern ends with its escape character");
  }

  public static long countCodePoints(byte[] array, int start, int length) {
    int end = start + length;
    long count = 0;
    for (int position = start;
        position < end;
        position = Utf8Strings.skipCodePoint(array, position, end)) {
      count++;
    }
    return count;
  }

  /** See {@link Utf8Strings#getSubstring}. */
  public static byte[] getSubstring(
      byte[] array, int start, int length, long position, long count) {
    if (Math.max(position, count) > MAX_POSITION || Math.min(position, count) < -MAX_POSITION) {
      throw new EvaluationException(
          "substring position " + position + " or length " + count + " is out of range");
    }
    return Utf8Strings.getSubstring(array, start, length, position, count);
  }

  public static byte[] concatenate(
      byte[] left, int leftStart, int leftLength, byte[] right, int rightStart, int rightLength) {
    if (leftLength > MAX_RESULT_BYTES - rightLength) {
      throw new EvaluationException(
          "a concatenation exceeds the limit of " + MAX_RESULT_BYTES + " bytes");
    }
    byte[] result = new byte[leftLength + rightLength];
    System.arraycopy(left, leftStart, result, 0, leftLength);
    System.arraycopy(right, rightStart, result, leftLength, rightLength);
    return result;
  }
}
