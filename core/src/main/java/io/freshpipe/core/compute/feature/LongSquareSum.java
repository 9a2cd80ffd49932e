package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.BitPacking;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/**
 * An exact sum of squares in three unsigned words, so that the variance has no cancellation. That
 * of one value is not stored, since the bucket's sum precedes it.
 */
final class LongSquareSum extends Accumulator implements Accumulator.RunAdder {
  private static final int WORD_COUNT = 3;

  /** Precedes a sum in fixed width. Other sums are stored doubled, and so are even. */
  private static final int WIDE_MARKER = 1;

  private final LongSum sum;

  LongSquareSum(Input input, int column, LongSum sum) {
    super(input, column);
    this.sum = sum;
  }

  @Override
  int getCellCount() {
    return WORD_COUNT;
  }

  @Override
  void addUpdates(BucketPage page, Updates updates, BucketTargets targets) {
    addValues(page, updates, targets, (cells, index, value, _) -> addSquare(cells, index, value));
  }

  @Override
  public void addRun(BucketPage page, int base, Updates updates, int start, int end) {
    long[] cells = page.cells;
    byte[] presence = updates.presence[input.index()];
    long[] values = updates.values[input.valueIndex()];
    long squareSum = 0;
    long combinedBits = 0;
    for (int i = start; i < end; i++) {
      long value = values[i] & -presence[i];
      squareSum += value * value;
      combinedBits |= Math.abs(value);
    }
    if (2 * BitPacking.computeWidth(combinedBits) + BitPacking.computeWidth((long) end - start)
        <= Long.SIZE) {
      addWord(cells, base + column, 0, squareSum);
      return;
    }
    for (int i = start; i < end; i++) {
      addSquare(cells, base + column, values[i] & -presence[i]);
    }
  }

  @Override
  void mergeBuckets(BucketPage total, BucketPage page, int start, int end, int countColumn) {
    long[] cells = page.cells;
    long smallSum = 0;
    for (int index = start + column; index < end; index += page.stride) {
      if ((smallSum | cells[index]) >= 0 && (cells[index + 1] | cells[index + 2]) == 0) {
        smallSum += cells[index];
        continue;
      }
      for (int i = 0; i < WORD_COUNT; i++) {
        addWord(total.cells, column, i, cells[index + i]);
      }
    }
    addWord(total.cells, column, 0, smallSum);
  }

  @Override
  void writeCells(BucketPage page, int base, long count, ByteWriter output) {
    if (count == 1) {
      return;
    }
    long[] cells = page.cells;
    int index = base + column;
    if (cells[index] >= 0 && cells[index + 1] == 0 && cells[index + 2] == 0) {
      output.writeVarLong(cells[index] << 1);
      return;
    }
    output.writeVarLong(WIDE_MARKER);
    for (int i = 0; i < WORD_COUNT; i++) {
      output.writeLong(cells[index + i]);
    }
  }

  @Override
  void readCells(BucketPage page, int base, long count, ByteReader source) {
    if (count == 1) {
      addSquare(page.cells, base + column, page.cells[base + sum.column]);
      return;
    }
    long prefix = source.readVarLong();
    if (prefix != WIDE_MARKER) {
      page.cells[base + column] = prefix >>> 1;
      return;
    }
    for (int i = 0; i < WORD_COUNT; i++) {
      page.cells[base + column + i] = source.readLong();
    }
  }

  @Override
  void evaluateTotal(
      FeatureFunction function, BucketPage total, long count, long evaluatedAt, Value result) {
    if (count < 2) {
      result.setNull();
      return;
    }
    result.setDouble(Math.sqrt(computeNumerator(total, count) / count / (count - 1)));
  }

  /** Returns {@code count} times the sum of squares, minus the squared sum, rounded only once. */
  private double computeNumerator(BucketPage total, long count) {
    long squareSum = total.cells[column];
    if ((total.cells[column + 1] | total.cells[column + 2]) == 0
        && BitPacking.computeWidth(squareSum) + BitPacking.computeWidth(count) < Long.SIZE) {
      // The result is not negative, so the squared sum fits too.
      return (double) (squareSum * count - total.cells[sum.column] * total.cells[sum.column]);
    }

    if ((total.cells[column + 1] | total.cells[column + 2]) == 0 && !sum.exceedsLongRange(total)) {
      return subtractProducts(squareSum, count, total.cells[sum.column]);
    }
    ByteBuffer magnitude = ByteBuffer.allocate(WORD_COUNT * Long.BYTES);
    for (int i = WORD_COUNT - 1; i >= 0; i--) {
      magnitude.putLong(total.cells[column + i]);
    }
    BigInteger numerator =
        new BigInteger(1, magnitude.array())
            .multiply(BigInteger.valueOf(count))
            .subtract(sum.toBigInteger(total).pow(2));
    return numerator.doubleValue();
  }

  /** Returns {@code squareSum * count - valueSum^2}, for an unsigned {@code squareSum}. */
  private static double subtractProducts(long squareSum, long count, long valueSum) {
    long low = squareSum * count - valueSum * valueSum;
    long high =
        Math.unsignedMultiplyHigh(squareSum, count)
            - Math.multiplyHigh(valueSum, valueSum)
            - (Long.compareUnsigned(squareSum * count, valueSum * valueSum) < 0 ? 1 : 0);
    if (high == 0 && low >= 0) {
      return (double) low;
    }
    // It keeps 63 bits. Any dropped bit sets the lowest one, so the rounding sees no false tie.
    int shift = BitPacking.computeWidth(high) + 1;
    long droppedBits = low << (Long.SIZE - shift);
    long keptBits = high << (Long.SIZE - shift) | low >>> 1 >>> (shift - 1);
    return Math.scalb((double) (keptBits | (droppedBits == 0 ? 0 : 1)), shift);
  }

  private static void addSquare(long[] cells, int index, long value) {
    long square = value * value;
    if (value == (int) value && cells[index] >= 0) {
      cells[index] += square;
    } else {
      addWord(cells, index, 0, square);
      addWord(cells, index, 1, Math.multiplyHigh(value, value));
    }
  }

  private static void addWord(long[] cells, int index, int wordIndex, long word) {
    long carry = word;
    for (int i = wordIndex; i < WORD_COUNT && carry != 0; i++) {
      cells[index + i] += carry;
      carry = Long.compareUnsigned(cells[index + i], carry) < 0 ? 1 : 0;
    }
  }
}
