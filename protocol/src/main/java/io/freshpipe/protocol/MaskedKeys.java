package io.freshpipe.protocol;

import java.nio.ByteBuffer;

/**
 * The keys under which a log stores the aliases of an erased key: the byte 0xFF, which no UTF-8 key
 * has, a partition id, and a keyed hash. They are part of the disk format.
 */
public final class MaskedKeys {
  private static final byte MARKER = (byte) 0xFF;
  private static final int LENGTH = 1 + Integer.BYTES + Long.BYTES;

  private MaskedKeys() {}

  /** {@code finalPartition} is the erased key's partition after every possible split. */
  public static byte[] encodeKey(int finalPartition, long keyHash) {
    return ByteBuffer.allocate(LENGTH).put(MARKER).putInt(finalPartition).putLong(keyHash).array();
  }

  public static boolean isMasked(byte[] array, int keyStart, int keyLength) {
    return keyLength == LENGTH && array[keyStart] == MARKER;
  }

  static int computePartition(byte[] array, int keyStart, int partitionCount) {
    return Math.floorMod(ByteBuffer.wrap(array).getInt(keyStart + 1), partitionCount);
  }
}
