package io.freshpipe.core.feature;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import io.freshpipe.core.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;

/** A floating-point sum and its accumulated rounding error (Neumaier's compensated summation). */
final class DoubleSum extends Accumulator {
  DoubleSum(Input input, int column) {
    super(input, column);
  }

  @Override
  int getCellCount() {
    return 2;
  }

  @Override
  void addUpdates(BucketPage page, Updates updates, BucketTargets targets) {
    addValues(
        page,
        updates,
        targets,
        (cells, index, value, _) -> addTerm(cells, index, longBitsToDouble(value), 0));
  }

  @Override
  void mergeBuckets(BucketPage total, BucketPage page, int start, int end, int countColumn) {
    for (int base = start; base < end; base += page.stride) {
      double term = longBitsToDouble(page.cells[base + column]);
      addTerm(total.cells, column, term, longBitsToDouble(page.cells[base + column + 1]));
    }
  }

  @Override
  void writeCells(BucketPage page, int base, long count, ByteWriter output) {
    output.writeLong(page.cells[base + column]);
    ValueCodec.writeShortDouble(page.cells[base + column + 1], output);
  }

  @Override
  void readCells(BucketPage page, int base, long count, ByteReader source) {
    page.cells[base + column] = source.readLong();
    page.cells[base + column + 1] = ValueCodec.readShortDouble(source);
  }

  @Override
  void evaluateTotal(FeatureFunction function, BucketPage total, long count, Value result) {
    double sum = longBitsToDouble(total.cells[column]) + longBitsToDouble(total.cells[column + 1]);
    if (function == FeatureFunction.SUM) {
      result.setDouble(sum);
    } else if (count == 0) {
      result.setNull();
    } else {
      result.setDouble(sum / count);
    }
  }

  private static void addTerm(long[] cells, int index, double term, double termError) {
    double previous = longBitsToDouble(cells[index]);
    double sum = previous + term;
    cells[index] = doubleToRawLongBits(sum);
    if (Double.isFinite(sum)) {
      double error =
          Math.abs(previous) >= Math.abs(term) ? (previous - sum) + term : (term - sum) + previous;
      cells[index + 1] =
          doubleToRawLongBits(longBitsToDouble(cells[index + 1]) + error + termError);
    }
  }
}
