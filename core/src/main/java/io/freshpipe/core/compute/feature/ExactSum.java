package io.freshpipe.core.compute.feature;

import static java.lang.Double.longBitsToDouble;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * The exact sum of doubles: a {@link BinnedSum}, and a remainder with the terms of which that would
 * drop bits. Few buckets have a remainder, so it is in {@link BucketPage#strings}. The split
 * depends on the order of the terms, but the rounded total does not.
 */
final class ExactSum extends Accumulator implements Accumulator.RunAdder {
  /** The cell that is 1 if the bucket has a remainder. */
  private static final int REMAINDER = BinnedSum.CELL_COUNT;

  /** A remainder counts in units of {@link Double#MIN_VALUE}, which has this exponent. */
  private static final int UNIT_EXPONENT = Double.MIN_EXPONENT - (Double.PRECISION - 1);

  private static final BigDecimal UNIT = new BigDecimal(Double.MIN_VALUE);

  ExactSum(Input input, int column) {
    super(input, column);
  }

  @Override
  int getCellCount() {
    return BinnedSum.CELL_COUNT + 1;
  }

  @Override
  void addUpdates(BucketPage page, Updates updates, BucketTargets targets) {
    addValues(
        page,
        updates,
        targets,
        (_, index, value, _) -> addValue(page, index, longBitsToDouble(value)));
  }

  @Override
  public void addRun(BucketPage page, int base, Updates updates, int start, int end) {
    byte[] presence = updates.presence[input.index()];
    long[] values = updates.values[input.valueIndex()];
    for (int i = start; i < end; i++) {
      addValue(page, base + column, longBitsToDouble(values[i] & -presence[i]));
    }
  }

  @Override
  void mergeBuckets(BucketPage total, BucketPage page, int start, int end, int countColumn) {
    for (int index = start + column; index < end; index += page.stride) {
      if (BinnedSum.canAddExactly(total.cells, column, page.cells, index)) {
        BinnedSum.addSum(total.cells, column, page.cells, index);
      } else {
        addToRemainder(total, column, convertToUnits(page.cells, index));
      }
      if (page.cells[index + REMAINDER] != 0) {
        addToRemainder(total, column, getRemainder(page, index));
      }
    }
  }

  @Override
  void writeCells(BucketPage page, int base, long count, ByteWriter output) {
    int index = base + column;
    if (count == 1) {
      output.writeDouble(BinnedSum.computeValue(page.cells, index));
    } else {
      BinnedSum.writeCells(page.cells, index, output);
      output.writeBytes(
          page.cells[index + REMAINDER] == 0 ? Updates.NO_BYTES : page.strings[index]);
    }
  }

  @Override
  void readCells(BucketPage page, int base, long count, ByteReader source) {
    if (count == 1) {
      BinnedSum.addValue(page.cells, base + column, source.readDouble());
      return;
    }
    BinnedSum.readCells(page.cells, base + column, source);
    int length = source.readVarInt();
    if (length > 0) {
      int start = source.skipBytes(length);
      setRemainder(
          page, base + column, Arrays.copyOfRange(source.getArray(), start, start + length));
    }
  }

  @Override
  void evaluateTotal(
      FeatureFunction function, BucketPage total, long count, long evaluatedAt, Value result) {
    double sum =
        total.cells[column + REMAINDER] == 0 || !BinnedSum.isFinite(total.cells, column)
            ? BinnedSum.computeValue(total.cells, column)
            : new BigDecimal(getRemainder(total, column).add(convertToUnits(total.cells, column)))
                .multiply(UNIT)
                .doubleValue();
    DoubleSum.evaluateSum(function, sum, count, result);
  }

  private static void addValue(BucketPage page, int index, double value) {
    if (BinnedSum.canAddExactly(page.cells, index, value)) {
      BinnedSum.addValue(page.cells, index, value);
    } else {
      long[] term = new long[BinnedSum.CELL_COUNT];
      BinnedSum.addValue(term, 0, value);
      addToRemainder(page, index, convertToUnits(term, 0));
    }
  }

  private static BigInteger convertToUnits(long[] cells, int index) {
    return BinnedSum.toBigInteger(cells, index)
        .shiftLeft((int) BinnedSum.getUnitExponent(cells, index) - UNIT_EXPONENT);
  }

  /** Encodes the new remainder as its number of trailing zero bits, and the bits above those. */
  private static void addToRemainder(BucketPage page, int index, BigInteger units) {
    BigInteger sum =
        page.cells[index + REMAINDER] == 0 ? units : units.add(getRemainder(page, index));
    int zeroCount = Math.max(0, sum.getLowestSetBit());
    ByteWriter output = new ByteWriter();
    output.writeVarLong(zeroCount);
    output.writeBytes(sum.shiftRight(zeroCount).toByteArray());
    setRemainder(page, index, output.toByteArray());
  }

  private static BigInteger getRemainder(BucketPage page, int index) {
    ByteReader source = new ByteReader(page.strings[index]);
    int zeroCount = source.readVarInt();
    return new BigInteger(source.readBytes()).shiftLeft(zeroCount);
  }

  private static void setRemainder(BucketPage page, int index, byte[] encoding) {
    page.allocateStrings();
    page.strings[index] = encoding;
    page.cells[index + REMAINDER] = 1;
  }
}
