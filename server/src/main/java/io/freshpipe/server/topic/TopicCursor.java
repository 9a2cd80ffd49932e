package io.freshpipe.server.topic;

import io.freshpipe.core.metadata.topic.TopicPosition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a topic's committed records. Any call may throw Kafka's exceptions. */
interface TopicCursor {
  /**
   * A record, or the offsets of markers and aborted or compacted records. It ends before {@code
   * nextOffset}.
   *
   * @param isOversized whether {@code value} is the prefix of one beyond the size limit
   */
  @SuppressWarnings("ArrayRecordComponent") // The bytes are handed over, not copied or compared.
  record Entry(
      int partition,
      long nextOffset,
      int leaderEpoch,
      long timestamp,
      byte @Nullable [] value,
      boolean isOversized,
      boolean followsCompactedRecord,
      byte @Nullable [] key,
      boolean isTombstone) {
    Entry(
        int partition,
        long nextOffset,
        int leaderEpoch,
        long timestamp,
        byte @Nullable [] value,
        boolean isOversized,
        boolean followsCompactedRecord) {
      this(
          partition,
          nextOffset,
          leaderEpoch,
          timestamp,
          value,
          isOversized,
          followsCompactedRecord,
          null,
          false);
    }
  }

  /** Kafka no longer has the requested positions of some partitions. */
  final class MissingPositionException extends Exception {
    private static final long serialVersionUID = 1;

    /** By partition, where to continue. */
    final transient Map<Integer, Long> newOffsets;

    MissingPositionException(Map<Integer, Long> newOffsets) {
      this.newOffsets = newOffsets;
    }
  }

  /**
   * Returns the entries from {@code positions} on, in each partition's order. It waits at most
   * {@code timeout} for the first.
   */
  List<Entry> pollEntries(Map<Integer, TopicPosition> positions, Duration timeout)
      throws MissingPositionException;

  /** Leaves every leader that is older than those of {@code view}. */
  void followLeaders(Brokers.View view);
}
