package io.freshpipe.core.log.archive;

/**
 * What a partition's leader knows of its objects.
 *
 * @param unstoredOffsetCount the sealed offsets that the manifest lacks
 * @param failureNanos for how long the uploads of its shard's tails have failed
 */
public record StoreStatus(
    long storedBytes, long unstoredOffsetCount, long damagedObjectCount, long failureNanos) {
  /** That of a follower, and of a node without a store. */
  public static final StoreStatus NONE = new StoreStatus(0, 0, 0, 0);
}
