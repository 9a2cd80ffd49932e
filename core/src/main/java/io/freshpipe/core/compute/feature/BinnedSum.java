package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.math.BigInteger;

/**
 * A floating-point sum, in {@link #CELL_COUNT} cells, that does not depend on the order or grouping
 * of its terms. See journal/reproducible-sums.md.
 *
 * <p>A term's bits are split at fixed powers of two into bins, each of which is an exact integer
 * sum that never carries into the next. The sum keeps the highest bin of any term and the two below
 * it, so at least 124 bits after the largest term's first. Cells that are all 0 are an empty sum.
 */
final class BinnedSum {
  private static final int BIN_COUNT = 3;
  private static final int BIN_WIDTH = 62;
  private static final long BIN_MASK = (1L << BIN_WIDTH) - 1;

  /** A header, and then the two words of a {@link LongSum} for each bin, the highest first. */
  static final int CELL_COUNT = 1 + 2 * BIN_COUNT;

  /** The exponent of the lowest bit of bin 0, which thus holds most amounts' leading bits. */
  private static final int ORIGIN_EXPONENT = -20;

  // The header's flags, above which it has the number of the highest bin. NaN is both infinities.
  private static final int POSITIVE_INFINITY = 1;
  private static final int NEGATIVE_INFINITY = 2;
  private static final int NAN = POSITIVE_INFINITY | NEGATIVE_INFINITY;
  private static final int HAS_BINS = 4;
  private static final int FLAG_COUNT = 3;

  private static final int FRACTION_WIDTH = Double.PRECISION - 1;

  // An encoded bin starts with the number of its trailing zero bits, or with one of these.
  private static final int EMPTY_BIN_TAG = Long.SIZE;
  private static final int WIDE_BIN_TAG = Long.SIZE + 1;

  private BinnedSum() {}

  static void addValue(long[] cells, int index, double value) {
    if (!tryAddSpecialValue(cells, index, value)) {
      addTerm(cells, index, value < 0, 0, getSignificand(value), getUnitExponent(value));
    }
  }

  /**
   * Adds {@code value * factor * 2^exponent}, without rounding. {@code factor} must be positive and
   * finite if {@code value} is finite and not zero.
   */
  static void addProduct(long[] cells, int index, double value, double factor, long exponent) {
    if (!tryAddSpecialValue(cells, index, value)) {
      long left = getSignificand(value);
      long right = getSignificand(factor);
      long unitExponent = exponent + getUnitExponent(value) + getUnitExponent(factor);
      addTerm(cells, index, value < 0, Math.multiplyHigh(left, right), left * right, unitExponent);
    }
  }

  /** Adds the sum at {@code sourceIndex} of {@code source}. */
  static void addSum(long[] cells, int index, long[] source, int sourceIndex) {
    long header = source[sourceIndex];
    cells[index] |= header & NAN;
    if ((header & HAS_BINS) != 0) {
      int sourceCell = sourceIndex + 1;
      for (int bin = openBin(cells, index, header >> FLAG_COUNT); bin < BIN_COUNT; bin++) {
        LongSum.addTerm(cells, index + 1 + 2 * bin, source[sourceCell++]);
        cells[index + 2 + 2 * bin] += source[sourceCell++];
      }
    }
  }

  /** Returns true only if {@link #addValue} drops no bit. */
  static boolean canAddExactly(long[] cells, int index, double value) {
    return value == 0
        || !Double.isFinite(value)
        || keepsBins(
            cells,
            index,
            Math.floorDiv(Math.getExponent(value) - ORIGIN_EXPONENT, BIN_WIDTH),
            Math.floorDiv(getUnitExponent(value) - ORIGIN_EXPONENT, BIN_WIDTH));
  }

  /** Returns true only if {@link #addSum} drops no bit, or its result is not finite. */
  static boolean canAddExactly(long[] cells, int index, long[] source, int sourceIndex) {
    return (source[sourceIndex] & HAS_BINS) == 0
        || !isFinite(source, sourceIndex)
        || keepsBins(
            cells, index, source[sourceIndex] >> FLAG_COUNT, findLowestBin(source, sourceIndex));
  }

  /** Returns whether the sum can have the bins from {@code lowestBin} to {@code highestBin} too. */
  private static boolean keepsBins(long[] cells, int index, long highestBin, long lowestBin) {
    long ownHighestBin = cells[index] >> FLAG_COUNT;
    return (cells[index] & HAS_BINS) == 0
        || (ownHighestBin - lowestBin < BIN_COUNT
            && (highestBin <= ownHighestBin
                || highestBin - findLowestBin(cells, index) < BIN_COUNT));
  }

  /** Returns the number of the lowest bin that is not 0, or else of the highest. */
  private static long findLowestBin(long[] cells, int index) {
    int bin = BIN_COUNT - 1;
    while (bin > 0 && (cells[index + 1 + 2 * bin] | cells[index + 2 + 2 * bin]) == 0) {
      bin--;
    }
    return (cells[index] >> FLAG_COUNT) - bin;
  }

  static boolean isFinite(long[] cells, int index) {
    return (cells[index] & NAN) == 0;
  }

  /** Returns the double that is nearest to the sum of the kept bins. */
  static double computeValue(long[] cells, int index) {
    return computeQuotient(cells, index, 1, 0);
  }

  /** Returns the sum divided by {@code divisor * 2^exponent}. That is exact if it is a double. */
  static double computeQuotient(long[] cells, int index, double divisor, long exponent) {
    if (!isFinite(cells, index)) {
      return ((cells[index] & POSITIVE_INFINITY) == 0 ? 0 : Double.POSITIVE_INFINITY)
          + ((cells[index] & NEGATIVE_INFINITY) == 0 ? 0 : Double.NEGATIVE_INFINITY);
    }
    return computeSignedQuotient(cells, index, 1, divisor, exponent);
  }

  /** Returns a finite sum in units of 2 to the power of {@link #getUnitExponent(long[], int)}. */
  static BigInteger toBigInteger(long[] cells, int index) {
    BigInteger sum = BigInteger.ZERO;
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      sum = sum.shiftLeft(BIN_WIDTH).add(LongSum.toBigInteger(cells, index + 1 + 2 * bin));
    }
    return sum;
  }

  /** Returns the exponent of the lowest kept bit, which is even. */
  static long getUnitExponent(long[] cells, int index) {
    return ORIGIN_EXPONENT + ((cells[index] >> FLAG_COUNT) - (BIN_COUNT - 1)) * BIN_WIDTH;
  }

  private static int getUnitExponent(double value) {
    return Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - FRACTION_WIDTH;
  }

  static void writeCells(long[] cells, int index, ByteWriter output) {
    output.writeSignedVarLong(cells[index]);
    for (int cell = index + 1; cell < index + CELL_COUNT; cell += 2) {
      long low = cells[cell];
      // The high word in two's complement.
      long high = cells[cell + 1] + (low >> (Long.SIZE - 1));
      int zeroCount = Long.numberOfTrailingZeros(low | Long.MIN_VALUE);
      long shifted = low >>> zeroCount | high << 1 << (Long.SIZE - 1 - zeroCount);
      if ((low | high) == 0) {
        output.writeByte(EMPTY_BIN_TAG);
      } else if (high >> zeroCount == shifted >> (Long.SIZE - 1)) {
        output.writeByte(zeroCount);
        output.writeSignedVarLong(shifted);
      } else {
        output.writeByte(WIDE_BIN_TAG);
        output.writeLong(low);
        output.writeSignedVarLong(cells[cell + 1]);
      }
    }
  }

  /** Loads an empty sum. */
  static void readCells(long[] cells, int index, ByteReader source) {
    cells[index] = source.readSignedVarLong();
    for (int cell = index + 1; cell < index + CELL_COUNT; cell += 2) {
      int tag = source.readByte();
      if (tag == WIDE_BIN_TAG) {
        cells[cell] = source.readLong();
        cells[cell + 1] = source.readSignedVarLong();
      } else if (tag != EMPTY_BIN_TAG) {
        long shifted = source.readSignedVarLong();
        cells[cell] = shifted << tag;
        cells[cell + 1] =
            (shifted >> 1 >> (Long.SIZE - 1 - tag)) - (cells[cell] >> (Long.SIZE - 1));
      }
    }
  }

  /** Adds a value that has no significant bits, and returns false for any other. */
  private static boolean tryAddSpecialValue(long[] cells, int index, double value) {
    if (Double.isFinite(value)) {
      return value == 0;
    }
    cells[index] |= Double.isNaN(value) ? NAN : value > 0 ? POSITIVE_INFINITY : NEGATIVE_INFINITY;
    return true;
  }

  private static long getSignificand(double value) {
    long fraction = Double.doubleToRawLongBits(value) & ((1L << FRACTION_WIDTH) - 1);
    return Math.abs(value) < Double.MIN_NORMAL ? fraction : fraction | 1L << FRACTION_WIDTH;
  }

  /**
   * Adds a term whose magnitude is {@code (high * 2^64 + low) * 2^unitExponent}, of 1 to 106 bits.
   */
  private static void addTerm(
      long[] cells, int index, boolean isNegative, long high, long low, long unitExponent) {
    // The term's leading bit becomes the highest of two words.
    int zeroCount = Long.numberOfLeadingZeros(high == 0 ? low : high);
    long upper = high == 0 ? low << zeroCount : high << zeroCount | low >>> (Long.SIZE - zeroCount);
    long lower = high == 0 ? 0 : low << zeroCount;
    long leadingPosition =
        unitExponent - ORIGIN_EXPONENT + (high == 0 ? 0 : Long.SIZE) + Long.SIZE - 1 - zeroCount;
    long binNumber = Math.floorDiv(leadingPosition, BIN_WIDTH);
    int firstWidth = (int) (leadingPosition - binNumber * BIN_WIDTH) + 1;
    long middle = upper << firstWidth | lower >>> (Long.SIZE - firstWidth);
    long last = middle << BIN_WIDTH | lower << firstWidth >>> (Long.SIZE - BIN_WIDTH);
    long sign = isNegative ? -1 : 1;
    int bin = openBin(cells, index, binNumber);
    addToBin(cells, index, bin, sign * (upper >>> (Long.SIZE - firstWidth)));
    addToBin(cells, index, bin + 1, sign * (middle >>> (Long.SIZE - BIN_WIDTH)));
    addToBin(cells, index, bin + 2, sign * (last >>> (Long.SIZE - BIN_WIDTH)));
  }

  private static void addToBin(long[] cells, int index, int bin, long bits) {
    if (bin < BIN_COUNT) {
      LongSum.addTerm(cells, index + 1 + 2 * bin, bits);
    }
  }

  /**
   * Raises the highest bin to {@code binNumber}, and returns that bin's index, or {@link
   * #BIN_COUNT} if it is not kept.
   */
  private static int openBin(long[] cells, int index, long binNumber) {
    long header = cells[index];
    long distance = (header & HAS_BINS) == 0 ? -BIN_COUNT : (header >> FLAG_COUNT) - binNumber;
    if (distance >= 0) {
      return (int) Math.min(distance, BIN_COUNT);
    }
    int newCellCount = 2 * (int) Math.min(-distance, BIN_COUNT);
    for (int cell = CELL_COUNT - 1; cell > 0; cell--) {
      cells[index + cell] = cell > newCellCount ? cells[index + cell - newCellCount] : 0;
    }
    cells[index] = binNumber << FLAG_COUNT | HAS_BINS | (header & NAN);
    return 0;
  }

  /** Propagates the carries of {@code sign} times the sum, and keeps the two leading digits. */
  private static double computeSignedQuotient(
      long[] cells, int index, int sign, double divisor, long exponent) {
    long leadingBits = 0;
    long leadingShift = 0;
    long previousDigit = 0;
    long earlierBits = 0;
    long carry = 0;
    for (int position = 0; position <= BIN_COUNT; position++) {
      long digit = carry;
      if (position < BIN_COUNT) {
        int cell = index + CELL_COUNT - 2 - 2 * position;
        digit += sign * (cells[cell] & BIN_MASK);
        carry =
            (digit >> BIN_WIDTH)
                + sign
                    * ((cells[cell] >> BIN_WIDTH) + (cells[cell + 1] << (Long.SIZE - BIN_WIDTH)));
        digit &= BIN_MASK;
      } else if (digit < 0) {
        return computeSignedQuotient(cells, index, -sign, divisor, exponent);
      }
      if (digit != 0) {
        int width = Long.SIZE - Long.numberOfLeadingZeros(digit);
        // Any dropped bit sets the lowest one, so that the rounding sees no false tie.
        long droppedBits = earlierBits | (previousDigit & ((1L << width) - 1));
        leadingBits =
            digit << (BIN_WIDTH - width) | previousDigit >>> width | Long.signum(droppedBits);
        leadingShift = (position - 1L) * BIN_WIDTH + width;
      }
      earlierBits |= previousDigit;
      previousDigit = digit;
    }
    double rounded = (double) leadingBits;
    double quotient = rounded / divisor;
    double remainder =
        Math.fma(-quotient, divisor, rounded) + (double) (leadingBits - (long) rounded);
    long scale = getUnitExponent(cells, index) + leadingShift - exponent;
    return sign
        * Math.scalb(
            quotient + remainder / divisor,
            Math.clamp(scale, Integer.MIN_VALUE, Integer.MAX_VALUE));
  }
}
