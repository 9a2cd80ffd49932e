package io.freshpipe.core.compute.feature;

import static java.lang.Double.longBitsToDouble;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;

/**
 * A {@link BinnedSum} of doubles, in a group from before {@link ExactSum}. That of one value is
 * stored as the value.
 */
final class DoubleSum extends Accumulator implements Accumulator.RunAdder {
  DoubleSum(Input input, int column) {
    super(input, column);
  }

  @Override
  int getCellCount() {
    return BinnedSum.CELL_COUNT;
  }

  @Override
  void addUpdates(BucketPage page, Updates updates, BucketTargets targets) {
    addValues(
        page,
        updates,
        targets,
        (cells, index, value, _) -> BinnedSum.addValue(cells, index, longBitsToDouble(value)));
  }

  @Override
  public void addRun(BucketPage page, int base, Updates updates, int start, int end) {
    long[] cells = page.cells;
    byte[] presence = updates.presence[input.index()];
    long[] values = updates.values[input.valueIndex()];
    for (int i = start; i < end; i++) {
      BinnedSum.addValue(cells, base + column, longBitsToDouble(values[i] & -presence[i]));
    }
  }

  @Override
  void mergeBuckets(BucketPage total, BucketPage page, int start, int end, int countColumn) {
    for (int base = start; base < end; base += page.stride) {
      BinnedSum.addSum(total.cells, column, page.cells, base + column);
    }
  }

  @Override
  void writeCells(BucketPage page, int base, long count, ByteWriter output) {
    if (count == 1) {
      output.writeDouble(BinnedSum.computeValue(page.cells, base + column));
    } else {
      BinnedSum.writeCells(page.cells, base + column, output);
    }
  }

  @Override
  void readCells(BucketPage page, int base, long count, ByteReader source) {
    if (count == 1) {
      BinnedSum.addValue(page.cells, base + column, source.readDouble());
    } else {
      BinnedSum.readCells(page.cells, base + column, source);
    }
  }

  /** Reads a sum and its accumulated rounding error. */
  @Override
  void readRoundedCells(BucketPage page, int base, long count, ByteReader source) {
    BinnedSum.addValue(page.cells, base + column, source.readDouble());
    BinnedSum.addValue(
        page.cells, base + column, longBitsToDouble(ValueCodec.readShortDouble(source)));
  }

  @Override
  void evaluateTotal(
      FeatureFunction function, BucketPage total, long count, long evaluatedAt, Value result) {
    evaluateSum(function, BinnedSum.computeValue(total.cells, column), count, result);
  }

  /** Evaluates a {@code sum} or an {@code avg}. */
  static void evaluateSum(FeatureFunction function, double sum, long count, Value result) {
    if (function == FeatureFunction.SUM) {
      result.setDouble(sum);
    } else if (count == 0) {
      result.setNull();
    } else {
      result.setDouble(sum / count);
    }
  }
}
