package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import java.math.BigInteger;

/** An exact integer sum, as a signed low word and a signed multiple of 2^64. */
final class LongSum extends Accumulator implements Accumulator.RunAdder {
  /** Precedes a sum in fixed width. Other sums are stored doubled, and so are even. */
  private static final int WIDE_MARKER = 1;

  LongSum(Input input, int column) {
    super(input, column);
  }

  @Override
  int getCellCount() {
    return 2;
  }

  @Override
  void addUpdates(BucketPage page, Updates updates, BucketTargets targets) {
    addValues(page, updates, targets, (cells, index, value, _) -> addTerm(cells, index, value));
  }

  @Override
  public void addRun(BucketPage page, int base, Updates updates, int start, int end) {
    long[] cells = page.cells;
    byte[] presence = updates.presence[input.index()];
    long[] values = updates.values[input.valueIndex()];
    // The sums of the values' low and high 32 bits cannot overflow.
    long lowSum = 0;
    long highSum = 0;
    for (int i = start; i < end; i++) {
      long value = values[i] & -presence[i];
      lowSum += Integer.toUnsignedLong((int) value);
      highSum += value >> Integer.SIZE;
    }
    addHalves(cells, base + column, lowSum, highSum);
  }

  /** Adds {@code lowSum + highSum * 2^32}. */
  private static void addHalves(long[] cells, int index, long lowSum, long highSum) {
    addTerm(cells, index, lowSum);
    addTerm(cells, index, highSum << Integer.SIZE);
    cells[index + 1] += (highSum - (int) highSum) >> Integer.SIZE;
  }

  @Override
  void mergeBuckets(BucketPage total, BucketPage page, int start, int end, int countColumn) {
    long[] cells = page.cells;
    long lowSum = 0;
    long highSum = 0;
    long carrySum = 0;
    for (int index = start + column; index < end; index += page.stride) {
      lowSum += Integer.toUnsignedLong((int) cells[index]);
      highSum += cells[index] >> Integer.SIZE;
      carrySum += cells[index + 1];
    }
    addHalves(total.cells, column, lowSum, highSum);
    total.cells[column + 1] += carrySum;
  }

  @Override
  void writeCells(BucketPage page, int base, long count, ByteWriter output) {
    long low = page.cells[base + column];
    long high = page.cells[base + column + 1];
    if (high == 0 && (low << 1) >> 1 == low) {
      output.writeSignedVarLong(low << 1);
    } else {
      output.writeSignedVarLong(WIDE_MARKER);
      output.writeLong(low);
      output.writeLong(high);
    }
  }

  @Override
  void readCells(BucketPage page, int base, long count, ByteReader source) {
    long prefix = source.readSignedVarLong();
    if (prefix == WIDE_MARKER) {
      page.cells[base + column] = source.readLong();
      page.cells[base + column + 1] = source.readLong();
    } else {
      page.cells[base + column] = prefix >> 1;
    }
  }

  @Override
  void evaluateTotal(
      FeatureFunction function, BucketPage total, long count, long evaluatedAt, Value result) {
    if (function == FeatureFunction.SUM) {
      result.setLong(total.cells[column]);
    } else if (count == 0) {
      result.setNull();
    } else {
      result.setDouble((total.cells[column + 1] * 0x1p64 + total.cells[column]) / count);
    }
  }

  boolean exceedsLongRange(BucketPage total) {
    return total.cells[column + 1] != 0;
  }

  BigInteger toBigInteger(BucketPage total) {
    return toBigInteger(total.cells, column);
  }

  static BigInteger toBigInteger(long[] cells, int index) {
    return BigInteger.valueOf(cells[index + 1])
        .shiftLeft(Long.SIZE)
        .add(BigInteger.valueOf(cells[index]));
  }

  static void addTerm(long[] cells, int index, long term) {
    long low = cells[index];
    long sum = low + term;
    cells[index] = sum;
    // A bin of a BinnedSum overflows too often for a branch.
    cells[index + 1] += (((low ^ sum) & (term ^ sum)) >> (Long.SIZE - 1)) & Long.signum(term);
  }
}
