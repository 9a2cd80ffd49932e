package io.freshpipe.core.feature;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.catalog.FieldType;

/**
 * Maps values to 64 bits for {@code count_distinct}. Numbers never collide, and two strings collide
 * with a probability of at most 2^-64.
 */
final class Fingerprints {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int MAX_DIGIT_COUNT = 18;

  private Fingerprints() {}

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
}
