package io.freshpipe.bench.check;

import io.freshpipe.bench.workload.KeySpace;

/** One of {@code count} disjoint sets of keys, each of which has its own checker and thread. */
public record Shard(int index, int count) {
  /** Returns the index of the shard that owns a key. The hottest keys are in different shards. */
  public static int locateKey(KeySpace keySpace, int keyIndex, int shardCount) {
    return (keyIndex + keySpace.getId()) % shardCount;
  }

  boolean ownsKey(KeySpace keySpace, int keyIndex) {
    return locateKey(keySpace, keyIndex, count) == index;
  }

  /** Maps the keys that this shard owns to consecutive indexes. */
  int toLocalIndex(int keyIndex) {
    return keyIndex / count;
  }

  int countKeys(KeySpace keySpace) {
    return Math.ceilDiv(keySpace.getSize(), count);
  }
}
