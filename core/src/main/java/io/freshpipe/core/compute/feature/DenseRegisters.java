package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.BucketMap.NO_BUCKET;
import static io.freshpipe.core.compute.feature.DistinctSketch.REGISTER_COUNT;

import org.jspecify.annotations.Nullable;

/**
 * A level of a {@link DistinctSketch} that changes often, with a byte for each register. A change
 * takes one cache miss, where a {@link BucketMap} takes about five, and a share of a repack.
 */
final class DenseRegisters {
  private static final int MAX_OFFSET = 255;

  // Each register's bucket minus baseBucket, or 0.
  private final byte[] offsets = new byte[REGISTER_COUNT];
  private final long baseBucket;

  private DenseRegisters(long firstBucket) {
    baseBucket = firstBucket - 1;
  }

  /**
   * Moves the entries from {@code firstBucket} on out of {@code map}, unless they span too much.
   */
  static @Nullable DenseRegisters tryTakeEntries(
      BucketMap map, long firstBucket, BucketEntries scratch) {
    map.listEntries(scratch);
    for (int i = 0; i < scratch.size; i++) {
      // The rest of the range is for later buckets.
      if (scratch.buckets[i] >= firstBucket + MAX_OFFSET / 2) {
        return null;
      }
    }

    DenseRegisters registers = new DenseRegisters(firstBucket);
    for (int i = 0; i < scratch.size; i++) {
      if (scratch.buckets[i] >= firstBucket) {
        registers.raiseBucket((int) scratch.keys[i], scratch.buckets[i]);
      }
    }
    map.clear();
    map.releaseSpareMemory();
    return registers;
  }

  boolean canStore(long bucket) {
    return bucket > baseBucket && bucket - baseBucket <= MAX_OFFSET;
  }

  /** See {@link BucketMap#raiseBucket}. */
  long raiseBucket(int register, long bucket) {
    int previous = Byte.toUnsignedInt(offsets[register]);
    offsets[register] = (byte) Math.max(previous, bucket - baseBucket);
    return previous == 0 ? NO_BUCKET : baseBucket + previous;
  }

  /** Replaces the content of {@code map} with the entries from {@code firstBucket} on. */
  void packInto(BucketMap map, long firstBucket, BucketEntries scratch) {
    scratch.reset(0);
    for (int register = 0; register < REGISTER_COUNT; register++) {
      if (offsets[register] != 0) {
        scratch.addEntry(register, baseBucket + Byte.toUnsignedInt(offsets[register]));
      }
    }
    map.packEntries(scratch, firstBucket, REGISTER_COUNT);
  }
}
