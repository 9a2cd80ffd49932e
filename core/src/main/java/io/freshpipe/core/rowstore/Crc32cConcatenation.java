package io.freshpipe.core.rowstore;

/**
 * Computes the CRC32C of two adjacent byte ranges from their checksums. A checksum is a polynomial
 * over GF(2), with the coefficient of x^0 in its highest bit.
 */
final class Crc32cConcatenation {
  private static final int POLYNOMIAL = 0x82F63B78;

  /** Element {@code i} is x^(8 * 2^i), which shifts a checksum by 2^i bytes. */
  private static final int[] SHIFT_FACTORS = new int[Integer.SIZE];

  static {
    SHIFT_FACTORS[0] = Integer.MIN_VALUE >>> Byte.SIZE;
    for (int i = 1; i < SHIFT_FACTORS.length; i++) {
      SHIFT_FACTORS[i] = multiplyPolynomials(SHIFT_FACTORS[i - 1], SHIFT_FACTORS[i - 1]);
    }
  }

  private Crc32cConcatenation() {}

  static int combineChecksums(int firstChecksum, int secondChecksum, int secondLength) {
    int shifted = firstChecksum;
    for (int bits = secondLength; bits != 0; bits &= bits - 1) {
      shifted = multiplyPolynomials(shifted, SHIFT_FACTORS[Integer.numberOfTrailingZeros(bits)]);
    }
    return shifted ^ secondChecksum;
  }

  /** Returns the product modulo {@link #POLYNOMIAL}. */
  private static int multiplyPolynomials(int left, int right) {
    int product = 0;
    int term = left;
    for (int coefficients = right; coefficients != 0; coefficients <<= 1) {
      product ^= coefficients < 0 ? term : 0;
      term = (term >>> 1) ^ ((term & 1) * POLYNOMIAL);
    }
    return product;
  }
}
