package io.freshpipe.core.base.runtime;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One event loop of a node, and the groups that it owns. With a {@code shardCount} of 0, one loop
 * owns all groups. Otherwise shards 1 to {@code shardCount} each own an equal range of the
 * partitions' hashes, and shard 0 owns the metadata group. See journal/shards.md.
 */
public record ShardId(int index, int shardCount) {
  public static final int MAX_SHARD_COUNT = 64;
  public static final ShardId SINGLE = new ShardId(0, 0);

  // The fractional parts of the golden ratio and of the square root of 2, times 2^32.
  private static final int GOLDEN_RATIO = 0x9E3779B9;
  private static final int ROOT_OF_TWO = 0x6A09E667;
  private static final int BLOCK_PARTITION_COUNT = 64;

  public static List<ShardId> listShards(int shardCount) {
    return IntStream.range(0, countLoops(shardCount))
        .mapToObj(index -> new ShardId(index, shardCount))
        .toList();
  }

  public static ShardId readFrom(ByteReader reader) {
    ShardId shard = new ShardId(reader.readVarInt(), reader.readVarInt());
    if (shard.shardCount > MAX_SHARD_COUNT || shard.index >= countLoops(shard.shardCount)) {
      throw new MalformedDataException(
          "a node of " + shard.shardCount + " shards has no shard " + shard.index);
    }
    return shard;
  }

  /**
   * Returns the index of the shard that owns a partition, or the metadata group with its negative
   * id.
   */
  public static int selectOwnerIndex(int groupId, int shardCount) {
    return shardCount == 0 || groupId < 0
        ? 0
        : 1 + (int) ((hashPartition(groupId) * shardCount) >>> Integer.SIZE);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(index);
    writer.writeVarLong(shardCount);
  }

  public boolean hasControlPlane() {
    return index == 0;
  }

  public boolean hasPartitions() {
    return shardCount == 0 || index > 0;
  }

  public boolean ownsGroup(int groupId) {
    return selectOwnerIndex(groupId, shardCount) == index;
  }

  /** Returns whether this shard and one of another node can own replicas of the same group. */
  public boolean overlaps(ShardId other) {
    if (shardCount == 0 || other.shardCount == 0) {
      return true;
    }
    if (hasControlPlane() || other.hasControlPlane()) {
      return index == other.index;
    }
    return (index - 1) * other.shardCount < other.index * shardCount
        && (other.index - 1) * shardCount < index * other.shardCount;
  }

  /** Returns the number of shards of the node, that of the control plane included. */
  public int getLoopCount() {
    return countLoops(shardCount);
  }

  /**
   * Spreads a node's partitions, which have equal distances, more evenly than a random hash. The
   * term of each block prevents clusters when that distance is a Fibonacci number.
   */
  private static long hashPartition(int partition) {
    int block = partition / BLOCK_PARTITION_COUNT;
    return Integer.toUnsignedLong(partition * GOLDEN_RATIO + block * block * ROOT_OF_TWO);
  }

  private static int countLoops(int shardCount) {
    return shardCount == 0 ? 1 : shardCount + 1;
  }
}
