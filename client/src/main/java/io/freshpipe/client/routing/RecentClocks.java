package io.freshpipe.client.routing;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that last sent a clock reading. For a busy client of a large cluster, the answers of
 * its other decisions thus replace requests for readings.
 */
final class RecentClocks {
  private static final int CAPACITY = 6;

  // Newest first.
  private final RemoteClock[] clocks = new RemoteClock[CAPACITY];
  private final long[] receivedAt = new long[CAPACITY];
  private int size;

  void recordReading(RemoteClock clock, long now) {
    int index = 0;
    while (index < size && !clocks[index].equals(clock)) {
      index++;
    }
    size = Math.min(CAPACITY, Math.max(size, index + 1));
    index = Math.min(index, CAPACITY - 1);
    System.arraycopy(clocks, 0, clocks, 1, index);
    System.arraycopy(receivedAt, 0, receivedAt, 1, index);
    clocks[0] = clock;
    receivedAt[0] = now;
  }

  /** Returns whether {@link #CAPACITY} nodes have sent a reading after {@code instant}. */
  boolean isRenewedSince(long instant) {
    return size == CAPACITY && receivedAt[CAPACITY - 1] > instant;
  }

  /** Returns the newest clock that {@code filter} accepts, or null. */
  @Nullable RemoteClock findClock(Predicate<RemoteClock> filter) {
    return Arrays.stream(clocks, 0, size).filter(filter).findFirst().orElse(null);
  }

  /** Adds the clocks that have a reading from after {@code instant}, without repeating one. */
  void collectClocks(long instant, List<RemoteClock> output) {
    for (int index = 0; index < size; index++) {
      if (clocks[index].hasReadingSince(instant) && !output.contains(clocks[index])) {
        output.add(clocks[index]);
      }
    }
  }
}
