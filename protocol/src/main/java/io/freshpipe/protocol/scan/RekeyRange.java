package io.freshpipe.protocol.scan;

import org.jspecify.annotations.Nullable;

/**
 * The events of one partition, from {@code minOffset} through {@code maxOffset}, that are to be
 * copied to a stream's added key of {@code entityId}.
 *
 * @param startVersion that of the rekey's progress
 * @param isHistory whether the events precede the rekey's start. No rate limits the later ones, or
 *     the copies might never catch up
 * @param historyEndOffset the partition's last offset at the rekey's start
 */
public record RekeyRange(
    int streamId,
    int entityId,
    long startVersion,
    int partition,
    long minOffset,
    long maxOffset,
    boolean isHistory,
    long historyEndOffset) {
  /** The limit on the ranges of history that one node copies at once for a key. */
  public static final int MAX_COUNT_PER_NODE = 2;

  /**
   * The outcome of a copy.
   *
   * @param failure null if all of the range's {@code eventCount} events are stored under the key
   */
  public record Result(long eventCount, @Nullable String failure) {}
}
