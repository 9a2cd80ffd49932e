package io.freshpipe.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** The SQL string functions that nodes and clients both evaluate, on an array, start and length. */
public final class Utf8Strings {
  private Utf8Strings() {}

  /**
   * Returns up to {@code count} code points.
   *
   * @param position counts from 1, or from the end if it is negative
   * @param count selects the code points before {@code position} if it is negative
   */
  public static byte[] getSubstring(
      byte[] array, int start, int length, long position, long count) {
    int end = start + length;
    if (position < 0) {
      return Arrays.copyOfRange(
          array,
          findCodePointFromEnd(array, start, end, -Math.min(position, position + count)),
          findCodePointFromEnd(array, start, end, -Math.max(position, position + count)));
    }
    long index = position - 1;
    return Arrays.copyOfRange(
        array,
        findCodePoint(array, start, end, Math.min(index, index + count)),
        findCodePoint(array, start, end, Math.max(index, index + count)));
  }

  /** Maps each code point by itself, with no locale. */
  public static byte[] convertCase(byte[] array, int start, int length, boolean toUpper) {
    byte[] result = new byte[length];
    for (int i = 0; i < length; i++) {
      if (array[start + i] < 0) {
        int[] codePoints =
            new String(array, start, length, StandardCharsets.UTF_8)
                .codePoints()
                .map(codePoint -> convertCodePoint(codePoint, toUpper))
                .toArray();
        return new String(codePoints, 0, codePoints.length).getBytes(StandardCharsets.UTF_8);
      }
      result[i] = (byte) convertCodePoint(array[start + i], toUpper);
    }
    return result;
  }

  public static byte[] trimSpaces(
      byte[] array, int start, int length, boolean leading, boolean trailing) {
    return trimMatching(
        new String(array, start, length, StandardCharsets.UTF_8),
        codePoint -> Character.getType(codePoint) == Character.SPACE_SEPARATOR,
        leading,
        trailing);
  }

  public static byte[] trimCharacters(
      byte[] array,
      int start,
      int length,
      byte[] set,
      int setStart,
      int setLength,
      boolean leading,
      boolean trailing) {
    int[] characters =
        new String(set, setStart, setLength, StandardCharsets.UTF_8)
            .codePoints()
            .sorted()
            .toArray();
    return trimMatching(
        new String(array, start, length, StandardCharsets.UTF_8),
        codePoint -> Arrays.binarySearch(characters, codePoint) >= 0,
        leading,
        trailing);
  }

  private static byte[] trimMatching(
      String text, IntPredicate isTrimmed, boolean leading, boolean trailing) {
    int start = 0;
    int end = text.length();
    while (leading && start < end && isTrimmed.test(text.codePointAt(start))) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (trailing && start < end && isTrimmed.test(text.codePointBefore(end))) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end).getBytes(StandardCharsets.UTF_8);
  }

  private static int convertCodePoint(int codePoint, boolean toUpper) {
    if (!toUpper) {
      return Character.toLowerCase(codePoint);
    }
    return codePoint == 'ß' ? 'ẞ' : Character.toUpperCase(codePoint);
  }

  /** Returns the position of the code point at {@code index}, clamped to the string. */
  private static int findCodePoint(byte[] array, int start, int end, long index) {
    int position = start;
    for (long i = 0; i < index && position < end; i++) {
      position = skipCodePoint(array, position, end);
    }
    return position;
  }

  /** Returns the start of the last {@code count} code points. */
  private static int findCodePointFromEnd(byte[] array, int start, int end, long count) {
    int position = end;
    for (long i = 0; i < count && position > start; i++) {
      do {
        position--;
      } while (position > start && (array[position] & 0xC0) == 0x80);
    }
    return position;
  }

  public static int skipCodePoint(byte[] array, int position, int end) {
    int next = position + 1;
    while (next < end && (array[next] & 0xC0) == 0x80) {
      next++;
    }
    return next;
  }
}
