package io.freshpipe.core.transport;

import java.util.Arrays;
import java.util.OptionalLong;

/**
 * The readings of one peer process's monotonic clock, by the local instant of their receipt. Older
 * ones are kept at longer intervals, so their count is logarithmic in the uptime.
 */
final class ClockHistory {
  /** A removed reading leaves a gap of at most its age divided by this. */
  private static final int GAP_DIVISOR = 16;

  private long[] receivedNanos = new long[16];
  private long[] peerNanos = new long[16];
  private int size;

  void addReading(long nowNanos, long readingNanos) {
    if (size > 0 && receivedNanos[size - 1] == nowNanos) {
      size--;
    } else if (size == receivedNanos.length) {
      compactReadings(nowNanos);
    }
    receivedNanos[size] = nowNanos;
    peerNanos[size++] = readingNanos;
  }

  /** Returns the last reading that arrived strictly before the local instant {@code nanos}. */
  OptionalLong findReadingBefore(long nanos) {
    int result = Arrays.binarySearch(receivedNanos, 0, size, nanos);
    int index = (result >= 0 ? result : -result - 1) - 1;
    return index < 0 ? OptionalLong.empty() : OptionalLong.of(peerNanos[index]);
  }

  boolean hasReadingSince(long nanos) {
    return size > 0 && receivedNanos[size - 1] >= nanos;
  }

  void clear() {
    size = 0;
  }

  private void compactReadings(long nowNanos) {
    int keptCount = 1;
    for (int i = 1; i < size; i++) {
      if (i == size - 1
          || receivedNanos[i + 1] - receivedNanos[keptCount - 1]
              > (nowNanos - receivedNanos[i + 1]) / GAP_DIVISOR) {
        receivedNanos[keptCount] = receivedNanos[i];
        peerNanos[keptCount++] = peerNanos[i];
      }
    }
    size = keptCount;
    if (size > receivedNanos.length * 3 / 4) {
      receivedNanos = Arrays.copyOf(receivedNanos, 2 * size);
      peerNanos = Arrays.copyOf(peerNanos, 2 * size);
    }
  }
}
