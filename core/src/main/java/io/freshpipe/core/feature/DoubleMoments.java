package io.freshpipe.core.feature;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import io.freshpipe.core.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;

/**
 * The first value, the mean relative to it, and the sum of squared deviations from the mean. Merges
 * use the pairwise formula of Chan, Golub and LeVeque. The relative mean keeps its precision when
 * the spread is small compared with the values.
 */
final class DoubleMoments extends Accumulator {
  private static final int MEAN = 1;
  private static final int SQUARED_DEVIATIONS = 2;

  DoubleMoments(Input input, int column) {
    super(input, column);
  }

  @Override
  int getCellCount() {
    return 3;
  }

  @Override
  void addUpdates(BucketPage page, Updates updates, BucketTargets targets) {
    addValues(
        page,
        updates,
        targets,
        (cells, index, value, target) ->
            mergeMoments(cells, index, targets.previousCounts[target], value, 0, 0, 1));
  }

  @Override
  void mergeBuckets(BucketPage total, BucketPage page, int start, int end, int countColumn) {
    long totalCount = total.cells[countColumn];
    for (int base = start; base < end; base += page.stride) {
      long count = page.cells[base + countColumn];
      if (count != 0) {
        int index = base + column;
        double mean = longBitsToDouble(page.cells[index + MEAN]);
        double squares = longBitsToDouble(page.cells[index + SQUARED_DEVIATIONS]);
        mergeMoments(total.cells, column, totalCount, page.cells[index], mean, squares, count);
        totalCount += count;
      }
    }
  }

  @Override
  void writeCells(BucketPage page, int base, long count, ByteWriter output) {
    output.writeLong(page.cells[base + column]);
    ValueCodec.writeShortDouble(page.cells[base + column + MEAN], output);
    ValueCodec.writeShortDouble(page.cells[base + column + SQUARED_DEVIATIONS], output);
  }

  @Override
  void readCells(BucketPage page, int base, long count, ByteReader source) {
    page.cells[base + column] = source.readLong();
    page.cells[base + column + MEAN] = ValueCodec.readShortDouble(source);
    page.cells[base + column + SQUARED_DEVIATIONS] = ValueCodec.readShortDouble(source);
  }

  @Override
  void evaluateTotal(FeatureFunction function, BucketPage total, long count, Value result) {
    if (count < 2) {
      result.setNull();
    } else {
      double squares = longBitsToDouble(total.cells[column + SQUARED_DEVIATIONS]);
      result.setDouble(Math.sqrt(squares / (count - 1)));
    }
  }

  private static void mergeMoments(
      long[] cells,
      int index,
      long previousCount,
      long originBits,
      double mean,
      double squares,
      long count) {
    if (previousCount == 0) {
      cells[index] = originBits;
    }
    double previousMean = longBitsToDouble(cells[index + MEAN]);
    double delta =
        (longBitsToDouble(originBits) - longBitsToDouble(cells[index])) + (mean - previousMean);
    double meanIncrement = delta * ((double) count / (previousCount + count));
    double previousSquares = longBitsToDouble(cells[index + SQUARED_DEVIATIONS]);
    cells[index + MEAN] = doubleToRawLongBits(previousMean + meanIncrement);
    cells[index + SQUARED_DEVIATIONS] =
        doubleToRawLongBits(previousSquares + squares + previousCount * meanIncrement * delta);
  }
}
