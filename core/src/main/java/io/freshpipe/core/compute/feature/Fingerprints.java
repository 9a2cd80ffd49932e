package io.freshpipe.core.compute.feature;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.catalog.FieldType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Maps values to 64 bits for {@code count_distinct}. Numbers never collide, and two strings collide
 * with a probability of at most 2^-64.
 */
public final class Fingerprints {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int MAX_DIGIT_COUNT = 18;
  private static final long ONE_IN_EACH_BYTE = 0x0101010101010101L;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Fingerprints() {}

  /** Returns the fingerprint of a string. That of a long is the long itself. */
  public static long hashText(byte[] text) {
    return hashString(text, 0, text.length);
  }

  /** {@code value} is an element of {@link Updates#values}, and a string is in {@code array}. */
  static long computeFingerprint(FieldType type, long value, byte[] array) {
    if (type == FieldType.STRING) {
      return hashString(
          array, Updates.extractStringStart(value), Updates.extractStringLength(value));
    }
    // Adding zero turns -0.0 into 0.0, which SQL treats as the same value.
    return type == FieldType.DOUBLE
        ? Double.doubleToLongBits(Double.longBitsToDouble(value) + 0.0)
        : value;
  }

  /**
   * Returns the number at the string's end plus a hash of what precedes it. Ids with one prefix
   * thus never collide, and have the small differences that pack well. Digits count as 1 to 10,
   * which keeps {@code 7} and {@code 07} apart.
   */
  private static long hashString(byte[] array, int start, int length) {
    int end = start + length;
    if (end >= 2 * Long.BYTES) {
      // Up to 15 digits are parsed in two words, since a loop mispredicts their number.
      long low = (long) LONG_VIEW.get(array, end - Long.BYTES) ^ ('0' * ONE_IN_EACH_BYTE);
      long high = (long) LONG_VIEW.get(array, end - 2 * Long.BYTES) ^ ('0' * ONE_IN_EACH_BYTE);
      int lowCount = Math.min(length, countLastDigits(low));
      int highCount = Math.min(length - lowCount, countLastDigits(high)) * (lowCount / Long.BYTES);
      if (lowCount > 0 && highCount < Long.BYTES) {
        return HASHER.hashBytesToLong(array, start, length - lowCount - highCount)
            + sumLastDigits(high, highCount) * 100_000_000
            + sumLastDigits(low, lowCount);
      }
    }
    int minPrefixEnd = Math.max(start, end - MAX_DIGIT_COUNT);
    int prefixEnd = end;
    long number = 0;
    for (long scale = 1; prefixEnd > minPrefixEnd; prefixEnd--, scale *= 10) {
      int digit = array[prefixEnd - 1] - '0';
      if (digit < 0 || digit > 9) {
        break;
      }
      number += (digit + 1) * scale;
    }
    if (number != 0 || length >= Long.BYTES) {
      return HASHER.hashBytesToLong(array, start, prefixEnd - start) + number;
    }
    long fingerprint = 1;
    for (int i = start; i < end; i++) {
      fingerprint = fingerprint << Byte.SIZE | (array[i] & 0xFF);
    }
    return fingerprint;
  }

  /** Returns how many of the highest bytes are below 10. */
  private static int countLastDigits(long word) {
    long flags = ((word & (0x7F * ONE_IN_EACH_BYTE)) + (0x80 - 10) * ONE_IN_EACH_BYTE) | word;
    return Long.numberOfLeadingZeros(flags & (ONE_IN_EACH_BYTE << 7)) / Byte.SIZE;
  }

  /** Returns the number whose digits are the {@code count} highest bytes, each plus 1. */
  private static long sumLastDigits(long word, int count) {
    long mask = ~(-1L >>> (4 * count) >>> (4 * count));
    long digits = (word & mask) + (ONE_IN_EACH_BYTE & mask);
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long halves = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return (halves * 10_000 + (halves >>> 32)) & 0xFFFFFFFFL;
  }
}
