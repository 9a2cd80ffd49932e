package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.BitPacking;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;

/**
 * Encodes numbers as their differences from the lowest, each in one of 1, 2 or 4 widths that are
 * chosen for the sequence. That is within about a bit of their entropy, and needs no decompression.
 *
 * <pre>
 * varint  the lowest number, signed
 * byte    selector width: 0, 1 or 2 bits
 * byte*   the width that each selector stands for
 * bits    each number's selector
 * bits    each number's difference
 * </pre>
 */
final class PackedNumbers {
  private static final int MAX_SELECTOR_WIDTH = 2;
  private static final int MAX_WIDTH_COUNT = 1 << MAX_SELECTOR_WIDTH;

  /** The selectors of this many numbers fit in a long. */
  private static final int GROUP_SIZE = Long.SIZE / MAX_SELECTOR_WIDTH;

  /** Two numbers of up to this width are read with one load. */
  private static final int MAX_PAIRED_WIDTH = 28;

  private PackedNumbers() {}

  static void writeNumbers(long[] numbers, int count, ByteWriter output) {
    long base = count == 0 ? 0 : numbers[0];
    for (int i = 1; i < count; i++) {
      base = Math.min(base, numbers[i]);
    }
    int[] histogram = new int[Long.SIZE + 1];
    for (int i = 0; i < count; i++) {
      histogram[BitPacking.computeWidth(numbers[i] - base)]++;
    }
    byte[] widths = selectWidths(histogram, count);
    int selectorWidth = Integer.numberOfTrailingZeros(widths.length);
    output.writeSignedVarLong(base);
    output.writeByte(selectorWidth);
    output.writeRaw(widths, 0, widths.length);
    if (selectorWidth == 0) {
      BitPacking.writeValues(numbers, 0, count, base, widths[0], output);
      return;
    }
    byte[] selectors = new byte[Long.SIZE + 1];
    for (int selector = widths.length - 1; selector >= 0; selector--) {
      Arrays.fill(selectors, 0, widths[selector] + 1, (byte) selector);
    }
    BitPacking.Writer selectorWriter = new BitPacking.Writer(output);
    for (int i = 0; i < count; i++) {
      selectorWriter.writeBits(
          selectors[BitPacking.computeWidth(numbers[i] - base)], selectorWidth);
    }
    selectorWriter.finish();
    BitPacking.Writer writer = new BitPacking.Writer(output);
    for (int i = 0; i < count; i++) {
      long difference = numbers[i] - base;
      writer.writeBits(difference, widths[selectors[BitPacking.computeWidth(difference)]]);
    }
    writer.finish();
  }

  static void readNumbers(ByteReader input, long[] numbers, int count) {
    long base = input.readSignedVarLong();
    int selectorWidth = input.readByte();
    byte[] array = input.getArray();
    int widthCount = 1 << selectorWidth;
    int widths =
        (int) BitPacking.readBits(array, input.skipBytes(widthCount), 0, widthCount * Byte.SIZE);
    int maxWidth = widths >>> ((widthCount - 1) * Byte.SIZE);
    if (selectorWidth == 0) {
      int start = input.skipBytes(BitPacking.computeByteCount(count, maxWidth));
      BitPacking.readValues(array, start, count, base, maxWidth, numbers, 0, 1);
      return;
    }
    int selectorsStart = input.skipBytes(BitPacking.computeByteCount(count, selectorWidth));
    int start = input.getPosition();
    int pairedCount = 0;
    int bitIndex = 0;
    if (maxWidth <= MAX_PAIRED_WIDTH && count >= GROUP_SIZE) {
      long[] pairs = createPairTable(widths, selectorWidth);
      for (;
          pairedCount + GROUP_SIZE <= count
              && BitPacking.isSingleLoad(array, start + (bitIndex >>> 3) + 1, GROUP_SIZE, maxWidth);
          pairedCount += GROUP_SIZE) {
        long selectors = BitPacking.loadBits(array, selectorsStart, pairedCount * selectorWidth);
        for (int i = pairedCount; i < pairedCount + GROUP_SIZE; i += 2) {
          long pair = pairs[(int) selectors & (pairs.length - 1)];
          selectors >>>= 2 * selectorWidth;
          long bits = BitPacking.loadBits(array, start, bitIndex);
          // A shift uses only the low 6 bits of its distance.
          numbers[i] = base + (bits & ~(-1L << pair));
          numbers[i + 1] = base + ((bits >>> pair) & (pair >>> Integer.SIZE));
          bitIndex += (int) pair >>> Byte.SIZE;
        }
      }
    }
    for (int first = pairedCount; first < count; first += GROUP_SIZE) {
      int end = Math.min(count, first + GROUP_SIZE);
      long selectors =
          BitPacking.readBits(
              array, selectorsStart, first * selectorWidth, GROUP_SIZE * selectorWidth);
      for (int i = first; i < end; i++) {
        int width = getWidth(widths, (int) selectors & (widthCount - 1));
        selectors >>>= selectorWidth;
        numbers[i] = base + BitPacking.readBits(array, start, bitIndex, width);
        bitIndex += width;
      }
    }
    input.skipBytes(BitPacking.computeByteCount(1, bitIndex));
  }

  /**
   * Returns an element for each pair of selectors. From its lowest bits on, that has the first
   * width in 8 bits, the sum of both widths in 24 bits, and the mask of the second number.
   */
  private static long[] createPairTable(int widths, int selectorWidth) {
    long[] pairs = new long[1 << (2 * selectorWidth)];
    for (int selectors = 0; selectors < pairs.length; selectors++) {
      long firstWidth = getWidth(widths, selectors & ((1 << selectorWidth) - 1));
      long secondWidth = getWidth(widths, selectors >> selectorWidth);
      pairs[selectors] =
          firstWidth
              | (firstWidth + secondWidth) << Byte.SIZE
              | ((1L << secondWidth) - 1) << Integer.SIZE;
    }
    return pairs;
  }

  private static int getWidth(int widths, int selector) {
    return (widths >>> (selector * Byte.SIZE)) & 0xFF;
  }

  /** Returns the 1, 2 or 4 ascending widths that take the fewest bits, selectors included. */
  private static byte[] selectWidths(int[] histogram, int count) {
    // The widths that occur, and how many numbers have a lower one.
    byte[] candidates = new byte[histogram.length];
    int[] lowerCounts = new int[histogram.length + 1];
    int candidateCount = 0;
    for (int width = 0; width < histogram.length; width++) {
      if (histogram[width] > 0) {
        candidates[candidateCount] = (byte) width;
        lowerCounts[candidateCount + 1] = lowerCounts[candidateCount] + histogram[width];
        candidateCount++;
      }
    }
    // With k widths, the numbers of the first n candidates take costs[k][n] bits, and the last
    // width serves the candidates from splits[k][n] on.
    int[][] costs = new int[MAX_WIDTH_COUNT + 1][candidateCount + 1];
    int[][] splits = new int[MAX_WIDTH_COUNT + 1][candidateCount + 1];
    for (int k = 1; k <= MAX_WIDTH_COUNT; k++) {
      for (int n = 1; n <= candidateCount; n++) {
        costs[k][n] = lowerCounts[n] * candidates[n - 1];
        for (int split = 1; k > 1 && split < n; split++) {
          int cost =
              costs[k - 1][split] + (lowerCounts[n] - lowerCounts[split]) * candidates[n - 1];
          if (cost < costs[k][n]) {
            costs[k][n] = cost;
            splits[k][n] = split;
          }
        }
      }
    }
    int widthCount = 1;
    int bestCost = costs[1][candidateCount];
    for (int selectorWidth = 1; selectorWidth <= MAX_SELECTOR_WIDTH; selectorWidth++) {
      int k = 1 << selectorWidth;
      int cost = costs[k][candidateCount] + count * selectorWidth + k * Byte.SIZE;
      if (cost < bestCost) {
        bestCost = cost;
        widthCount = k;
      }
    }
    byte[] widths = new byte[widthCount];
    for (int k = widthCount, n = candidateCount; n > 0; n = splits[k--][n]) {
      widths[k - 1] = candidates[n - 1];
    }
    return widths;
  }
}
