package io.freshpipe.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** Maps a key to its partition. The mapping is part of the disk and wire formats. */
public final class Partitioner {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private Partitioner() {}

  /** Returns a partition id from 0 to {@code partitionCount - 1} for a UTF-8 key. */
  public static int computePartition(int entityId, byte[] key, int partitionCount) {
    long hash = HASHER.hashLongLongToLong(HASHER.hashBytesToLong(key), entityId);
    return (int) Long.remainderUnsigned(hash, partitionCount);
  }
}
