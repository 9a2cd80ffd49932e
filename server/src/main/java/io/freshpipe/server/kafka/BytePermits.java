package io.freshpipe.server.kafka;

import java.util.Collections;
import java.util.IdentityHashMap;

/** Limits the bytes of the unanswered requests of all connections. Thread-safe. */
final class BytePermits {
  private final IdentityHashMap<FrameReader, Integer> reservedCounts = new IdentityHashMap<>();
  private int availableCount;

  BytePermits(int permitCount) {
    availableCount = permitCount;
  }

  synchronized int getAvailableCount() {
    return availableCount;
  }

  /**
   * Acquires {@code count} permits only if all {@code missingCount} of the frame would fit. The
   * frame that grew last can thus always finish, and incomplete frames cannot deadlock. A frame
   * that holds no permits must also leave the largest reservation, unless it has one itself.
   */
  synchronized boolean tryAcquire(
      FrameReader reader, int count, int missingCount, boolean holdsPermits) {
    int reservedCount =
        holdsPermits || reservedCounts.isEmpty() || reservedCounts.containsKey(reader)
            ? 0
            : Collections.max(reservedCounts.values());
    if (availableCount - reservedCount < missingCount) {
      return false;
    }
    availableCount -= count;
    return true;
  }

  synchronized void release(int count) {
    availableCount += count;
  }

  /** Keeps new frames from taking the permits for which {@code reader} waits. */
  synchronized void addReservation(FrameReader reader, int count) {
    reservedCounts.put(reader, count);
  }

  synchronized void removeReservation(FrameReader reader) {
    reservedCounts.remove(reader);
  }
}
