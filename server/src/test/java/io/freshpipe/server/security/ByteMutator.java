package io.freshpipe.server.security;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Derives invalid inputs from valid ones, for fuzz tests. */
public final class ByteMutator {
  private static final byte[] BOUNDARY_BYTES = {
    0, 1, 0x7F, (byte) 0x80, (byte) 0xFF, '"', '[', '{', '\n', '%'
  };

  private final SplittableRandom random;

  public ByteMutator(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns a copy with one to three bytes replaced, ranges removed or runs inserted. */
  public byte[] mutateBytes(byte[] original) {
    byte[] bytes = original;
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      int start = random.nextInt(bytes.length + 1);
      boolean isReplacement = random.nextBoolean();
      int end = Math.min(bytes.length, start + (isReplacement ? 1 : random.nextInt(8)));
      byte[] insertion = new byte[isReplacement ? 1 : random.nextInt(10)];
      Arrays.fill(
          insertion,
          random.nextBoolean()
              ? (byte) random.nextInt()
              : BOUNDARY_BYTES[random.nextInt(BOUNDARY_BYTES.length)]);
      bytes =
          ByteBuffer.allocate(bytes.length - (end - start) + insertion.length)
              .put(bytes, 0, start)
              .put(insertion)
              .put(bytes, end, bytes.length - end)
              .array();
    }
    return bytes;
  }
}
