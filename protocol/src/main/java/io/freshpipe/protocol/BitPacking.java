package io.freshpipe.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Stores unsigned numbers in 0 to 64 bits each, least significant bit first. A sequence is padded
 * to whole bytes.
 */
public final class BitPacking {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** A value of at most this width lies within the 8 bytes from its first byte. */
  private static final int MAX_SINGLE_LOAD_WIDTH = Long.SIZE - (Byte.SIZE - 1);

  /** Appends one sequence to a {@link ByteWriter}. */
  public static final class Writer {
    private final ByteWriter output;
    private long word;
    private int usedBits;

    public Writer(ByteWriter output) {
      this.output = output;
    }

    /** Writes {@code value}, which must fit in {@code width} bits. */
    public void writeBits(long value, int width) {
      word |= value << usedBits;
      usedBits += width;
      if (usedBits >= Long.SIZE) {
        output.writeLong(word);
        usedBits -= Long.SIZE;
        word = value >>> 1 >>> (width - usedBits - 1);
      }
    }

    /** Ends the sequence. */
    public void finish() {
      int end = output.getSize() + computeByteCount(1, usedBits);
      output.writeLong(word);
      output.truncate(end);
    }
  }

  private BitPacking() {}

  /** Returns the width that {@code maxValue} needs. */
  public static int computeWidth(long maxValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(maxValue);
  }

  public static int computeByteCount(int valueCount, int width) {
    return (int) (((long) valueCount * width + Byte.SIZE - 1) >> 3);
  }

  /** Writes {@code count} values from {@code start}, each minus {@code base}, which must fit. */
  public static void writeValues(
      long[] values, int start, int count, long base, int width, ByteWriter output) {
    if (width > 0) {
      Writer writer = new Writer(output);
      for (int i = start; i < start + count; i++) {
        writer.writeBits(values[i] - base, width);
      }
      writer.finish();
    }
  }

  /**
   * Reads {@code count} values of one width at {@code start}, and stores each plus {@code base} in
   * every {@code stride}th element of {@code values} from {@code firstIndex}.
   */
  public static void readValues(
      byte[] array,
      int start,
      int count,
      long base,
      int width,
      long[] values,
      int firstIndex,
      int stride) {
    int index = firstIndex;
    if (width == 0) {
      for (int i = 0; i < count; i++, index += stride) {
        values[index] = base;
      }
    } else if (isSingleLoad(array, start, count, width)) {
      long mask = (1L << width) - 1;
      for (int i = 0, bitIndex = 0; i < count; i++, index += stride, bitIndex += width) {
        values[index] = base + (loadBits(array, start, bitIndex) & mask);
      }
    } else {
      for (int i = 0; i < count; i++, index += stride) {
        values[index] = base + readValue(array, start, i, width);
      }
    }
  }

  /** Returns whether {@link #loadBits} can read all of a sequence with that maximum width. */
  public static boolean isSingleLoad(byte[] array, int start, int count, int maxWidth) {
    return maxWidth <= MAX_SINGLE_LOAD_WIDTH
        && start + computeByteCount(count, maxWidth) <= array.length - Long.BYTES;
  }

  /** Returns at least 57 bits from {@code bitIndex}; see {@link #isSingleLoad}. */
  public static long loadBits(byte[] array, int start, int bitIndex) {
    return (long) LONG_VIEW.get(array, start + (bitIndex >>> 3)) >>> (bitIndex & (Byte.SIZE - 1));
  }

  /** Returns value number {@code index} of a sequence of one width at {@code start}. */
  public static long readValue(byte[] array, int start, int index, int width) {
    return readBits(array, start, index * width, width);
  }

  /** Returns the value that begins {@code bitIndex} bits after {@code start} in {@code array}. */
  public static long readBits(byte[] array, int start, int bitIndex, int width) {
    int position = start + (bitIndex >>> 3);
    int shift = bitIndex & (Byte.SIZE - 1);
    long bits = loadWord(array, position) >>> shift;
    if (width <= MAX_SINGLE_LOAD_WIDTH) {
      return bits & ((1L << width) - 1);
    }
    bits |= loadWord(array, position + Long.BYTES) << 1 << (Long.SIZE - 1 - shift);
    return bits & (-1L >>> (Long.SIZE - width));
  }

  /** Loads 8 bytes, with zeros for those beyond the array. */
  private static long loadWord(byte[] array, int position) {
    return position <= array.length - Long.BYTES
        ? (long) LONG_VIEW.get(array, position)
        : loadTail(array, position);
  }

  private static long loadTail(byte[] array, int position) {
    long word = 0;
    for (int i = array.length - 1; i >= position; i--) {
      word = word << Byte.SIZE | (array[i] & 0xFF);
    }
    return word;
  }
}
