package io.freshpipe.core.compute.feature;

import static java.lang.Double.longBitsToDouble;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import java.math.BigInteger;

/**
 * The {@link BinnedSum}s of doubles and of their squares. Both are exact if the values differ by a
 * factor of at most 512, so the variance has no cancellation. One value is stored as itself.
 */
final class DoubleMoments extends Accumulator {
  private static final int SQUARES = BinnedSum.CELL_COUNT;

  DoubleMoments(Input input, int column) {
    super(input, column);
  }

  @Override
  int getCellCount() {
    return 2 * BinnedSum.CELL_COUNT;
  }

  @Override
  void addUpdates(BucketPage page, Updates updates, BucketTargets targets) {
    addValues(
        page,
        updates,
        targets,
        (cells, index, value, _) -> addValue(cells, index, longBitsToDouble(value)));
  }

  @Override
  void mergeBuckets(BucketPage total, BucketPage page, int start, int end, int countColumn) {
    for (int base = start; base < end; base += page.stride) {
      BinnedSum.addSum(total.cells, column, page.cells, base + column);
      BinnedSum.addSum(total.cells, column + SQUARES, page.cells, base + column + SQUARES);
    }
  }

  @Override
  void writeCells(BucketPage page, int base, long count, ByteWriter output) {
    if (count == 1) {
      output.writeDouble(BinnedSum.computeValue(page.cells, base + column));
    } else {
      BinnedSum.writeCells(page.cells, base + column, output);
      BinnedSum.writeCells(page.cells, base + column + SQUARES, output);
    }
  }

  @Override
  void readCells(BucketPage page, int base, long count, ByteReader source) {
    if (count == 1) {
      addValue(page.cells, base + column, source.readDouble());
    } else {
      BinnedSum.readCells(page.cells, base + column, source);
      BinnedSum.readCells(page.cells, base + column + SQUARES, source);
    }
  }

  /** Reads the first value, the mean minus that value, and the sum of squared deviations. */
  @Override
  void readRoundedCells(BucketPage page, int base, long count, ByteReader source) {
    double origin = source.readDouble();
    double meanOffset = longBitsToDouble(ValueCodec.readShortDouble(source));
    double deviations = longBitsToDouble(ValueCodec.readShortDouble(source));
    long[] cells = page.cells;
    int index = base + column;
    // A product with the count would be rounded, but one with each of its bits is not.
    for (long bits = count; bits != 0; bits &= bits - 1) {
      int exponent = Long.numberOfTrailingZeros(bits);
      for (double left : new double[] {origin, meanOffset}) {
        addProduct(cells, index, left, 1, exponent);
        addProduct(cells, index + SQUARES, left, origin, exponent);
        addProduct(cells, index + SQUARES, left, meanOffset, exponent);
      }
    }
    BinnedSum.addValue(cells, index + SQUARES, deviations);
  }

  @Override
  void evaluateTotal(
      FeatureFunction function, BucketPage total, long count, long evaluatedAt, Value result) {
    if (count < 2) {
      result.setNull();
    } else if (BinnedSum.isFinite(total.cells, column + SQUARES)) {
      result.setDouble(computeDeviation(total.cells, count));
    } else {
      result.setDouble(Double.NaN);
    }
  }

  private double computeDeviation(long[] cells, long count) {
    int squaresExponent = (int) BinnedSum.getUnitExponent(cells, column + SQUARES);
    int sumExponent = 2 * (int) BinnedSum.getUnitExponent(cells, column);
    int exponent = Math.min(squaresExponent, sumExponent);
    BigInteger numerator =
        BinnedSum.toBigInteger(cells, column + SQUARES)
            .multiply(BigInteger.valueOf(count))
            .shiftLeft(squaresExponent - exponent)
            .subtract(
                BinnedSum.toBigInteger(cells, column).pow(2).shiftLeft(sumExponent - exponent));
    double variance = Math.max(0, numerator.doubleValue()) / count / (count - 1);
    return Math.scalb(Math.sqrt(variance), exponent / 2);
  }

  private static void addValue(long[] cells, int index, double value) {
    BinnedSum.addValue(cells, index, value);
    addProduct(cells, index + SQUARES, value, value, 0);
  }

  private static void addProduct(long[] cells, int index, double left, double right, int exponent) {
    if (!Double.isFinite(right)) {
      BinnedSum.addValue(cells, index, Double.NaN);
    } else {
      BinnedSum.addProduct(cells, index, left * Math.signum(right), Math.abs(right), exponent);
    }
  }
}
