package io.freshpipe.server.kafka;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Numbers a connection's equal invalid records. A producer resends a stored batch without a
 * sequence only on a new connection, so an equal record on the same one is a further record.
 */
final class RepeatCounter {
  private static final int MAX_TRACKED_HASHES = 1024;

  private final SequencedMap<Long, Integer> finishedCounts = new LinkedHashMap<>();
  private SequencedMap<Long, Integer> pendingCounts = new LinkedHashMap<>();

  /** Discards the counts of a write whose requests are decoded again. */
  void startWrite() {
    pendingCounts = new LinkedHashMap<>();
  }

  /** Counts a record, and returns the number of earlier ones with its {@code contentHash}. */
  int countRecord(long contentHash) {
    int count =
        pendingCounts.getOrDefault(contentHash, finishedCounts.getOrDefault(contentHash, 0));
    pendingCounts.putLast(contentHash, count + 1);
    return count;
  }

  void finishWrite() {
    pendingCounts.forEach(
        (contentHash, count) -> {
          finishedCounts.putLast(contentHash, count);
          if (finishedCounts.size() > MAX_TRACKED_HASHES) {
            finishedCounts.pollFirstEntry();
          }
        });
    startWrite();
  }
}
