package io.freshpipe.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** Maps a key to its partition. The mapping is part of the disk and wire formats. */
public final class Partitioner {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private Partitioner() {}

  /** Returns a partition id from 0 to {@code partitionCount - 1} for a UTF-8 key. */
  public static int computePartition(int entityId, byte[] key, int partitionCount) {
    return computePartition(entityId, key, 0, key.length, partitionCount);
  }

  /** Returns the partition id of the key that is {@code keyLength} bytes of {@code array}. */
  public static int computePartition(
      int entityId, byte[] array, int keyStart, int keyLength, int partitionCount) {
    if (MaskedKeys.isMasked(array, keyStart, keyLength)) {
      return MaskedKeys.computePartition(array, keyStart, partitionCount);
    }
    long keyHash = HASHER.hashBytesToLong(array, keyStart, keyLength);
    long hash = HASHER.hashLongLongToLong(keyHash, entityId);
    return (int) Long.remainderUnsigned(hash, partitionCount);
  }
}
