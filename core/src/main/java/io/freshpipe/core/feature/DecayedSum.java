package io.freshpipe.core.feature;

import io.freshpipe.core.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;

/**
 * The state of {@code decayed_sum}: a {@link BinnedSum} of each value times {@code 2 ^ (event_time
 * / half_life)}. An answer divides it by the same power of its own time.
 */
final class DecayedSum extends Accumulator {
  private static final double LOG_TWO = StrictMath.log(2);

  private final long halfLifeMillis;

  DecayedSum(Input input, int column, long halfLifeMillis) {
    super(input, column);
    this.halfLifeMillis = halfLifeMillis;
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
        (cells, index, bits, target) ->
            addValue(
                cells,
                index,
                input.type() == FieldType.LONG ? (double) bits : Double.longBitsToDouble(bits),
                Updates.extractEventTime(updates.ranks[targets.presentIndexes[target]])));
  }

  @Override
  void mergeBuckets(BucketPage total, BucketPage page, int start, int end, int countColumn) {
    for (int base = start; base < end; base += page.stride) {
      BinnedSum.addSum(total.cells, column, page.cells, base + column);
    }
  }

  @Override
  void writeCells(BucketPage page, int base, long count, ByteWriter output) {
    BinnedSum.writeCells(page.cells, base + column, output);
  }

  @Override
  void readCells(BucketPage page, int base, long count, ByteReader source) {
    BinnedSum.readCells(page.cells, base + column, source);
  }

  /**
   * Loads a section without {@link BinnedSum}s into {@code series}. For each bucket, it has the
   * difference from the previous one, the newest event's time within it, and the sum at that time.
   */
  void readRoundedSection(
      BucketSeries series, BucketLayout layout, long resolutionMillis, ByteReader source) {
    BucketPage page = layout.createPage();
    BucketPage total = layout.createPage();
    for (long bucket = 0; source.hasRemaining(); ) {
      bucket += source.readSignedVarLong();
      long time = bucket * resolutionMillis + source.readVarLong();
      page.limit = 0;
      page.insertBucket(0, bucket);
      // The count precedes the sum, and only has to be positive.
      page.cells[column - 1] = 1;
      addValue(
          page.cells, column, Double.longBitsToDouble(ValueCodec.readShortDouble(source)), time);
      series.addBucket(page, 0, total);
    }
  }

  @Override
  void evaluateTotal(
      FeatureFunction function, BucketPage total, long count, long evaluatedAt, Value result) {
    long exponent = Math.floorDiv(evaluatedAt, halfLifeMillis);
    // Adding zero turns a negative sum that underflows into 0.0.
    result.setDouble(
        BinnedSum.computeQuotient(
                total.cells, column, computeFactor(evaluatedAt, exponent), exponent)
            + 0.0);
  }

  private void addValue(long[] cells, int index, double value, long time) {
    long exponent = Math.floorDiv(time, halfLifeMillis);
    BinnedSum.addProduct(cells, index, value, computeFactor(time, exponent), exponent);
  }

  /** Returns the weight at {@code time}, divided by {@code 2^exponent}. */
  private double computeFactor(long time, long exponent) {
    return StrictMath.exp(LOG_TWO * (time - exponent * halfLifeMillis) / halfLifeMillis);
  }
}
