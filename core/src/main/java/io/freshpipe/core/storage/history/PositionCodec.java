package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;

/** Encodes a block's positions ({@code offset * 2 + backfill flag}) and its event times. */
final class PositionCodec {
  private static final int SLOPE_SAMPLE_COUNT = 15;

  private PositionCodec() {}

  /**
   * Writes each position's difference from the previous one, modulo the block's range, so that a
   * step back to the next key's first record is positive too. A common flag takes no bit.
   */
  static void writePositions(long[] positions, int count, long[] scratch, ByteWriter output) {
    long min = positions[0];
    long max = min;
    long flagDifferences = 0;
    for (int i = 1; i < count; i++) {
      min = Math.min(min, positions[i]);
      max = Math.max(max, positions[i]);
      flagDifferences |= (positions[i] ^ positions[0]) & 1;
    }
    int shift = flagDifferences == 0 ? 1 : 0;
    long range = ((max - min) >> shift) + 1;
    long previous = min;
    for (int i = 0; i < count; i++) {
      long difference = (positions[i] - previous) >> shift;
      scratch[i] = difference < 0 ? difference + range : difference;
      previous = positions[i];
    }
    output.writeVarLong(min);
    output.writeVarLong(range);
    output.writeByte(shift);
    PackedNumbers.writeNumbers(scratch, count, output);
  }

  static void readPositions(ByteReader input, long[] positions, int count) {
    long min = input.readVarLong();
    long range = input.readVarLong();
    int shift = input.readByte();
    PackedNumbers.readNumbers(input, positions, count);
    long current = 0;
    for (int i = 0; i < count; i++) {
      current += positions[i] - range;
      current += (current >> (Long.SIZE - 1)) & range;
      positions[i] = min + (current << shift);
    }
  }

  /**
   * Writes each time's difference from the previous one, minus what the difference of the positions
   * predicts at the block's typical event rate.
   */
  static void writeTimes(
      long[] times, long[] positions, int count, long[] scratch, ByteWriter output) {
    double slope = estimateSlope(times, positions, count);
    for (int i = 1; i < count; i++) {
      long error = times[i] - times[i - 1] - predictDifference(positions, i, slope);
      scratch[i] = BytePlanes.encodeZigzag(error);
    }
    scratch[0] = 0;
    output.writeSignedVarLong(times[0]);
    output.writeDouble(slope);
    PackedNumbers.writeNumbers(scratch, count, output);
  }

  static void readTimes(ByteReader input, long[] times, long[] positions, int count) {
    long time = input.readSignedVarLong();
    double slope = input.readDouble();
    PackedNumbers.readNumbers(input, times, count);
    times[0] = time;
    for (int i = 1; i < count; i++) {
      time += BytePlanes.decodeZigzag(times[i]) + predictDifference(positions, i, slope);
      times[i] = time;
    }
  }

  private static long predictDifference(long[] positions, int index, double slope) {
    return (long) ((positions[index] - positions[index - 1]) * slope);
  }

  /** Returns the median of sampled slopes, which ignores late events, or 0 if it does not help. */
  private static double estimateSlope(long[] times, long[] positions, int count) {
    double[] slopes = new double[SLOPE_SAMPLE_COUNT];
    for (int sample = 0; sample < slopes.length; sample++) {
      // The sample is the pair of records with the most distant positions in a part of the block.
      int low = sample * count / slopes.length;
      int high = low;
      for (int i = low; i < (sample + 1) * count / slopes.length; i++) {
        low = positions[i] < positions[low] ? i : low;
        high = positions[i] > positions[high] ? i : high;
      }
      slopes[sample] =
          (double) (times[high] - times[low]) / Math.max(1, positions[high] - positions[low]);
    }
    Arrays.sort(slopes);
    double slope = slopes[slopes.length / 2];
    int savedBits = 0;
    for (int i = 1; i < count; i++) {
      long difference = times[i] - times[i - 1];
      savedBits +=
          Long.numberOfLeadingZeros(Math.abs(difference - predictDifference(positions, i, slope)))
              - Long.numberOfLeadingZeros(Math.abs(difference));
    }
    return savedBits > 0 ? slope : 0;
  }
}
