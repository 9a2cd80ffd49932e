package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;

/**
 * Encodes numbers in zigzag form as byte planes, least significant first, in which zstd finds the
 * repetitions that {@link PackedNumbers} does not.
 */
final class BytePlanes {
  // Compressing a plane with this many distinct bytes saves too little (journal/segment-format.md).
  private static final int MIN_DISTINCT_BYTES_OF_RANDOM_PLANE = 48;

  private BytePlanes() {}

  /** Returns the size of the output's incompressible prefix. */
  static int writeNumbers(long[] numbers, int count, ByteWriter output) {
    long combinedBits = 0;
    for (int i = 0; i < count; i++) {
      combinedBits |= encodeZigzag(numbers[i]);
    }
    int planeCount = Long.BYTES - Long.numberOfLeadingZeros(combinedBits) / Byte.SIZE;
    output.writeByte(planeCount);
    int plainLength = output.getSize();
    byte[] plane = new byte[count];
    for (int shift = 0; shift < planeCount * Byte.SIZE; shift += Byte.SIZE) {
      for (int i = 0; i < count; i++) {
        plane[i] = (byte) (encodeZigzag(numbers[i]) >>> shift);
      }
      if (plainLength == output.getSize()
          && countDistinctBytes(plane) >= MIN_DISTINCT_BYTES_OF_RANDOM_PLANE) {
        plainLength += count;
      }
      output.writeRaw(plane, 0, count);
    }
    return plainLength;
  }

  static void readNumbers(ByteReader input, long[] numbers, int count) {
    Arrays.fill(numbers, 0, count, 0);
    byte[] array = input.getArray();
    int planeCount = input.readByte();
    for (int shift = 0; shift < planeCount * Byte.SIZE; shift += Byte.SIZE) {
      int start = input.skipBytes(count);
      for (int i = 0; i < count; i++) {
        numbers[i] |= (array[start + i] & 0xFFL) << shift;
      }
    }
    for (int i = 0; i < count; i++) {
      numbers[i] = decodeZigzag(numbers[i]);
    }
  }

  static long encodeZigzag(long number) {
    return (number << 1) ^ (number >> (Long.SIZE - 1));
  }

  static long decodeZigzag(long bits) {
    return (bits >>> 1) ^ -(bits & 1);
  }

  private static int countDistinctBytes(byte[] plane) {
    byte[] isPresent = new byte[256];
    for (byte value : plane) {
      isPresent[value & 0xFF] = 1;
    }
    int distinctCount = 0;
    for (byte flag : isPresent) {
      distinctCount += flag;
    }
    return distinctCount;
  }
}
