package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import java.util.stream.IntStream;

/**
 * The state of {@code decayed_sum}: a {@link BinnedSum} of each value times {@code 2 ^ (event_time
 * / half_life)}. An answer divides it by the same power of its own time.
 */
final class DecayedSum extends Accumulator {
  private static final double LOG_TWO = StrictMath.log(2);

  // The weights at equal steps of one half-life. StrictMath.exp for each event would be slow.
  private static final int STEP_COUNT = 256;
  private static final double[] STEP_FACTORS =
      IntStream.rangeClosed(0, STEP_COUNT)
          .mapToDouble(step -> StrictMath.pow(2, (double) step / STEP_COUNT))
          .toArray();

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
    // In a loop of their own, the long computations of several weights overlap.
    for (int i = 0; i < targets.presentCount; i++) {
      long time = Updates.extractEventTime(updates.ranks[targets.presentIndexes[i]]);
      targets.exponents[i] = Math.floorDiv(time, halfLifeMillis);
      targets.factors[i] = computeFactor(time, targets.exponents[i]);
    }
    addValues(
        page,
        updates,
        targets,
        (cells, index, bits, target) ->
            BinnedSum.addProduct(
                cells,
                index,
                input.type() == FieldType.LONG ? (double) bits : Double.longBitsToDouble(bits),
                targets.factors[target],
                targets.exponents[target]));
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
    double steps = (double) (time - exponent * halfLifeMillis) * STEP_COUNT / halfLifeMillis;
    int step = (int) steps;
    // The Taylor series of exp, whose next term is below 1e-18.
    double x = (steps - step) * (LOG_TWO / STEP_COUNT);
    double growth = x + x * x * (1.0 / 2 + x * (1.0 / 6) + x * x * (1.0 / 24 + x * (1.0 / 120)));
    return STEP_FACTORS[step] + STEP_FACTORS[step] * growth;
  }
}
