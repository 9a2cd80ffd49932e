package io.freshpipe.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The readings of one peer process's monotonic clock, by the local instant of their receipt. Older
 * ones are kept at longer intervals, so their count is logarithmic in the uptime.
 */
public final class ClockHistory {

  /** A removed reading leaves a gap of at most its age divided by this. */
  private static final int GAP_DIVISOR = 16;

  private static final int RECENT_COUNT = 16;

  private long[] receivedNanos = new long[16];
  private long[] peerNanos = new long[16];
  private long[] echoNanos = new long[16];
  private int size;

  /** A reading of the peer's clock, and the local instant of its receipt. */
  public record Reading(long peerNanos, long receivedNanos) {}

  /** Adds a reading that the peer took between the local instants {@code afterNanos} and now. */
  public void addReading(long readingNanos, long afterNanos, long nowNanos) {
    long lastReadingNanos = size == 0 ? readingNanos : peerNanos[size - 1];
    long lastEchoNanos = getLastEchoNanos();
    if (size > 0 && receivedNanos[size - 1] == nowNanos) {
      size--;
    } else if (size == receivedNanos.length) {
      compactReadings(nowNanos);
    }
    receivedNanos[size] = nowNanos;
    echoNanos[size] = Math.max(lastEchoNanos, afterNanos);
    peerNanos[size++] = Math.max(lastReadingNanos, readingNanos);
  }

  /** Returns the latest local instant that the peer has echoed, or 0. */
  public long getLastEchoNanos() {
    return size == 0 ? 0 : echoNanos[size - 1];
  }

  /**
   * Returns the most time that the peer's clock has counted between two local instants, or {@link
   * ClockSum#UNKNOWN_NANOS} unless one reading precedes them and one follows them.
   */
  public long findElapsedNanos(long startNanos, long endNanos) {
    if (getLastEchoNanos() < endNanos || size == 0 || receivedNanos[0] >= startNanos) {
      return ClockSum.UNKNOWN_NANOS;
    }
    return getReadingAfter(endNanos) - peerNanos[countBelow(receivedNanos, startNanos) - 1];
  }

  /** Returns the last reading that arrived strictly before the local instant {@code nanos}. */
  public @Nullable Reading findReadingBefore(long nanos) {
    int index = countBelow(receivedNanos, nanos) - 1;
    return index < 0 ? null : new Reading(peerNanos[index], receivedNanos[index]);
  }

  /** Returns the first reading after the local instant {@code nanos}, which the peer has echoed. */
  public long getReadingAfter(long nanos) {
    return peerNanos[countBelow(echoNanos, nanos)];
  }

  /** Returns the latest local instant that is known to precede {@code readingNanos}, or 0. */
  public long findEchoBefore(long readingNanos) {
    int index = countBelow(peerNanos, readingNanos) - 1;
    return index < 0 ? 0 : echoNanos[index];
  }

  public boolean hasReadingSince(long nanos) {
    return size > 0 && receivedNanos[size - 1] >= nanos;
  }

  public void clear() {
    size = 0;
  }

  private int countBelow(long[] ascendingNanos, long limitNanos) {
    // Most searches end among the newest readings.
    int start =
        size > RECENT_COUNT && ascendingNanos[size - RECENT_COUNT] < limitNanos
            ? size - RECENT_COUNT
            : 0;
    int result = Arrays.binarySearch(ascendingNanos, start, size, limitNanos);
    int count = result >= 0 ? result : -result - 1;
    while (count > 0 && ascendingNanos[count - 1] == limitNanos) {
      count--;
    }
    return count;
  }

  private void compactReadings(long nowNanos) {
    int keptCount = 1;
    for (int i = 1; i < size; i++) {
      if (i == size - 1
          || receivedNanos[i + 1] - receivedNanos[keptCount - 1]
              > (nowNanos - receivedNanos[i + 1]) / GAP_DIVISOR) {
        receivedNanos[keptCount] = receivedNanos[i];
        echoNanos[keptCount] = echoNanos[i];
        peerNanos[keptCount++] = peerNanos[i];
      }
    }
    size = keptCount;
    if (size > receivedNanos.length * 3 / 4) {
      receivedNanos = Arrays.copyOf(receivedNanos, 2 * size);
      peerNanos = Arrays.copyOf(peerNanos, 2 * size);
      echoNanos = Arrays.copyOf(echoNanos, 2 * size);
    }
  }
}
