package io.freshpipe.protocol;

/**
 * The keys that {@link Partitioner} maps to {@code partition} of {@code partitionCount}. A split
 * divides them between {@code partition} and {@code partition + partitionCount}.
 */
public record PartitionKeys(int partition, int partitionCount) {
  /** Has every key. */
  public static final PartitionKeys ALL = new PartitionKeys(0, 0);

  public boolean containsKey(int entityId, byte[] array, int keyStart, int keyLength) {
    return partitionCount == 0
        || Partitioner.computePartition(entityId, array, keyStart, keyLength, partitionCount)
            == partition;
  }
}
