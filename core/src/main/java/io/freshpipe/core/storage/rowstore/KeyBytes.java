package io.freshpipe.core.storage.rowstore;

import io.freshpipe.protocol.BitPacking;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** The order of keys, which is that of their unsigned bytes. */
final class KeyBytes {
  private static final ValueLayout.OfLong SEGMENT_WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final VarHandle ARRAY_WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private KeyBytes() {}

  /**
   * Returns {@code elements} in the order of their keys. The JDK sorts only plain numbers fast, so
   * each element first becomes one: its key's bits after the common prefix, then its index.
   */
  static <T> List<T> sortByKey(List<T> elements, Function<T, byte[]> getKey) {
    int prefixLength = Integer.MAX_VALUE;
    for (T element : elements) {
      byte[] key = getKey.apply(element);
      int mismatch = Arrays.mismatch(key, getKey.apply(elements.getFirst()));
      prefixLength = Math.min(prefixLength, mismatch < 0 ? key.length : mismatch);
    }
    long indexMask = (1L << BitPacking.computeWidth(elements.size())) - 1;
    long[] numbers = new long[elements.size()];
    for (int i = 0; i < numbers.length; i++) {
      byte[] key = getKey.apply(elements.get(i));
      long bits = 0;
      for (int position = prefixLength; position < prefixLength + Long.BYTES; position++) {
        bits = bits << Byte.SIZE | (position < key.length ? key[position] & 0xFF : 0);
      }
      numbers[i] = ((bits ^ Long.MIN_VALUE) & ~indexMask) | i;
    }
    Arrays.sort(numbers);
    List<T> sorted = new ArrayList<>(numbers.length);
    for (long number : numbers) {
      sorted.add(elements.get((int) (number & indexMask)));
    }
    // This takes linear time unless many keys share those bits.
    sorted.sort(Comparator.comparing(getKey, Arrays::compareUnsigned));
    return sorted;
  }

  /** Compares {@code length} bytes of {@code segment} with those of {@code array}, unsigned. */
  static int compare(MemorySegment segment, long offset, byte[] array, int start, int length) {
    if (length < Long.BYTES) {
      int order = 0;
      for (int i = 0; i < length && order == 0; i++) {
        order =
            Byte.compareUnsigned(segment.get(ValueLayout.JAVA_BYTE, offset + i), array[start + i]);
      }
      return order;
    }
    int lastIndex = length - Long.BYTES;
    // The last word may overlap the one before it.
    for (int i = 0; ; i = Math.min(i + Long.BYTES, lastIndex)) {
      long left = segment.get(SEGMENT_WORD, offset + i);
      long right = (long) ARRAY_WORD.get(array, start + i);
      if (left != right || i == lastIndex) {
        return Long.compareUnsigned(left, right);
      }
    }
  }
}
