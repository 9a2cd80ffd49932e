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
   * Returns the number at the string's end plus a hash of what precedes it, leading zeros included.
   * Ids with one prefix thus never collide, and have the small differences that pack well.
   */
  private static long hashString(byte[] array, int start, int length) {
    int end = start + length;
    int prefixEnd = end;
    long number = 0;
    long scale = 1;
    for (int i = end - 1; i >= Math.max(start, end - MAX_DIGIT_COUNT); i--, scale *= 10) {
      int digit = array[i] - '0';
      if (digit < 0 || digit > 9) {
        break;
      }
      number += digit * scale;
      prefixEnd = digit == 0 ? prefixEnd : i;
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
