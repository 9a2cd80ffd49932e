package io.freshpipe.core.rowstore;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Compares an off-heap key with one in an array, without copying either. */
final class KeyBytes {
  private static final ValueLayout.OfLong SEGMENT_WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final VarHandle ARRAY_WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private KeyBytes() {}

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
