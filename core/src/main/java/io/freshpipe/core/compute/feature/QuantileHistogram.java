package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * The state of {@code quantile}: counts of the values, each rounded to 7 significant bits. That
 * keeps their order, and changes none by more than 0.79%.
 */
final class QuantileHistogram extends ValueCounts {
  private static final int DROPPED_BITS = 46;

  /** Subnormal values are multiplied by 2 to this power, which gives them all their bits. */
  private static final int SUBNORMAL_SCALE = 64;

  private static final long NORMAL_OFFSET = (long) SUBNORMAL_SCALE << (52 - DROPPED_BITS);

  /** Follows the bin to which the greatest finite values round. */
  private static final long INFINITY_BIN = computeFiniteBin(Double.MAX_VALUE) + 1;

  private static final long NAN_BIN = INFINITY_BIN + 1;

  QuantileHistogram(Input input, Window window) {
    super(input, window);
  }

  /** Finds the lowest value that has at least {@code share} of the values at or below it. */
  void evaluateQuantile(BigDecimal share, long time, Value result) {
    CountTable total = computeTotal(time);
    long valueCount = 0;
    for (int i = 0; i < total.size; i++) {
      valueCount += total.counts[i];
    }
    // In doubles, 0.07 * 100 is above 7.
    long remainingCount =
        Math.max(
            1,
            share
                .multiply(BigDecimal.valueOf(valueCount))
                .setScale(0, RoundingMode.CEILING)
                .longValue());
    result.setNull();
    for (int index : total.sortIndexesByKey()) {
      remainingCount -= total.counts[index];
      if (remainingCount <= 0) {
        double value = computeValue(total.keys[index]);
        result.setLong(
            input.type() == FieldType.LONG ? (long) value : Double.doubleToLongBits(value));
        return;
      }
    }
  }

  @Override
  int openValue(CountTable counts, Updates updates, int index) {
    long bits = updates.values[input.valueIndex()][index];
    double value = input.type() == FieldType.LONG ? (double) bits : Double.longBitsToDouble(bits);
    return counts.openValue(computeBin(value));
  }

  @Override
  void writeEntries(CountTable counts, ByteWriter output) {
    for (int i = 0; i < counts.size; i++) {
      output.writeSignedVarLong(counts.keys[i] - (i == 0 ? 0 : counts.keys[i - 1]));
      output.writeVarLong(counts.counts[i]);
    }
  }

  @Override
  void readEntries(ByteReader source, CountTable counts, int sign) {
    for (long bin = 0; source.hasRemaining(); ) {
      bin += source.readSignedVarLong();
      counts.addCount(counts.openValue(bin), sign * source.readVarLong());
    }
  }

  @Override
  void skipEntries(ByteReader source, int entryCount) {
    byte[] array = source.getArray();
    int end = source.getPosition();
    // Only the last byte of a varint is not negative.
    for (int varintCount = 2 * entryCount; varintCount > 0; end++) {
      varintCount -= ~array[end] >>> (Integer.SIZE - 1);
    }
    source.skipBytes(end - source.getPosition());
  }

  private static long computeBin(double value) {
    if (Double.isNaN(value)) {
      return NAN_BIN;
    }
    return (long) Math.signum(value)
        * (Double.isInfinite(value) ? INFINITY_BIN : computeFiniteBin(Math.abs(value)));
  }

  private static long computeFiniteBin(double magnitude) {
    boolean isNormal = magnitude >= Double.MIN_NORMAL;
    long bits =
        Double.doubleToRawLongBits(isNormal ? magnitude : Math.scalb(magnitude, SUBNORMAL_SCALE));
    return ((bits + (1L << (DROPPED_BITS - 1))) >> DROPPED_BITS) + (isNormal ? NORMAL_OFFSET : 0);
  }

  private static double computeValue(long bin) {
    if (bin < 0) {
      return -computeValue(-bin);
    }
    if (bin >= INFINITY_BIN) {
      return bin == NAN_BIN ? Double.NaN : Double.POSITIVE_INFINITY;
    }
    return bin < computeFiniteBin(Double.MIN_NORMAL)
        ? Math.scalb(Double.longBitsToDouble(bin << DROPPED_BITS), -SUBNORMAL_SCALE)
        : Math.min(
            Double.MAX_VALUE, Double.longBitsToDouble((bin - NORMAL_OFFSET) << DROPPED_BITS));
  }
}
