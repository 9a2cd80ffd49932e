package io.freshpipe.core.storage.history;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The strings of one column of a block, concatenated. Most are so short that a call of arraycopy or
 * equals would cost more than the work, so each one's last 8 bytes are also kept as a number.
 */
final class StringList {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final int[] ends = new int[SegmentFormat.MAX_BLOCK_RECORDS + 1];
  private final long[] suffixes = new long[SegmentFormat.MAX_BLOCK_RECORDS];
  private byte[] array = new byte[0];
  private int size;

  /** Returns a string's last 8 bytes, or all of a shorter one, in little-endian order. */
  static long loadSuffix(byte[] source, int start, int length) {
    int end = start + length;
    if (length > 0 && end >= Long.BYTES) {
      return (long) LONG_VIEW.get(source, end - Long.BYTES)
          >>> (Byte.SIZE * Math.max(0, Long.BYTES - length));
    }
    long suffix = 0;
    for (int i = end - 1; i >= start; i--) {
      suffix = suffix << Byte.SIZE | (source[i] & 0xFF);
    }
    return suffix;
  }

  void clear() {
    size = 0;
  }

  /** Frees the array of an empty list. */
  void releaseArray() {
    array = new byte[0];
  }

  void addString(byte[] source, int start, int length) {
    addString(source, start, length, loadSuffix(source, start, length));
  }

  /** {@code suffix} is the result of {@link #loadSuffix}. */
  void addString(byte[] source, int start, int length, long suffix) {
    int position = ends[size];
    if (array.length - position < length + Long.BYTES) {
      array = Arrays.copyOf(array, Math.max(4 * position, position + length + Long.BYTES));
    }
    if (length > 2 * Long.BYTES) {
      System.arraycopy(source, start, array, position, length);
    } else if (length > Long.BYTES) {
      LONG_VIEW.set(array, position, (long) LONG_VIEW.get(source, start));
    }
    LONG_VIEW.set(array, position + Math.max(0, length - Long.BYTES), suffix);
    suffixes[size] = suffix;
    ends[++size] = position + length;
  }

  /** Compares string {@code index} with another, whose {@link #loadSuffix} is {@code suffix}. */
  boolean isEqual(int index, byte[] source, int start, int length, long suffix) {
    if (suffixes[index] != suffix || getLength(index) != length) {
      return false;
    }
    if (length > 2 * Long.BYTES) {
      return Arrays.equals(array, ends[index], ends[index + 1], source, start, start + length);
    }
    return length <= Long.BYTES
        || (long) LONG_VIEW.get(array, ends[index]) == (long) LONG_VIEW.get(source, start);
  }

  boolean isEqual(int index, int otherIndex) {
    return isEqual(index, array, ends[otherIndex], getLength(otherIndex), suffixes[otherIndex]);
  }

  int getSize() {
    return size;
  }

  byte[] getArray() {
    return array;
  }

  int getStart(int index) {
    return ends[index];
  }

  int getEnd(int index) {
    return ends[index + 1];
  }

  int getLength(int index) {
    return ends[index + 1] - ends[index];
  }

  long getSuffix(int index) {
    return suffixes[index];
  }
}
