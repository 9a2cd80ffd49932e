package io.freshpipe.core.transport;

import io.freshpipe.core.raft.FrameStamp;
import io.freshpipe.protocol.message.Response;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The readings of one peer process's monotonic clock, by the local instant of their receipt. Older
 * ones are kept at longer intervals, so their count is logarithmic in the uptime.
 */
public final class ClockHistory {
  /** Exceeds every elapsed time, and a sum of two does not overflow. */
  public static final long UNKNOWN_NANOS = Response.Context.UNPROVEN_BOUND_NANOS;

  /** A removed reading leaves a gap of at most its age divided by this. */
  private static final int GAP_DIVISOR = 16;

  private long[] receivedNanos = new long[16];
  private long[] peerNanos = new long[16];
  private long[] echoNanos = new long[16];
  private int size;

  /** A reading of the peer's clock, and the local instant of its receipt. */
  public record Reading(long peerNanos, long receivedNanos) {}

  void addReading(FrameStamp stamp) {
    long nowNanos = stamp.receivedNanos();
    long lastEchoNanos = getLastEchoNanos();
    if (size > 0 && receivedNanos[size - 1] == nowNanos) {
      size--;
    } else if (size == receivedNanos.length) {
      compactReadings(nowNanos);
    }
    receivedNanos[size] = nowNanos;
    echoNanos[size] = Math.max(lastEchoNanos, stamp.echoNanos());
    peerNanos[size++] = stamp.senderNanos();
  }

  /** Returns the latest local instant that the peer has echoed, or 0. */
  public long getLastEchoNanos() {
    return size == 0 ? 0 : echoNanos[size - 1];
  }

  /**
   * Returns the most time that the peer's clock has counted between two local instants, or {@link
   * #UNKNOWN_NANOS} unless one reading precedes them and one follows them.
   */
  public long findElapsedNanos(long startNanos, long endNanos) {
    if (getLastEchoNanos() < endNanos || size == 0 || receivedNanos[0] >= startNanos) {
      return UNKNOWN_NANOS;
    }
    return peerNanos[countBelow(echoNanos, endNanos)]
        - peerNanos[countBelow(receivedNanos, startNanos) - 1];
  }

  /** Returns the last reading that arrived strictly before the local instant {@code nanos}. */
  public @Nullable Reading findReadingBefore(long nanos) {
    int index = countBelow(receivedNanos, nanos) - 1;
    return index < 0 ? null : new Reading(peerNanos[index], receivedNanos[index]);
  }

  public boolean hasReadingSince(long nanos) {
    return size > 0 && receivedNanos[size - 1] >= nanos;
  }

  void clear() {
    size = 0;
  }

  private int countBelow(long[] ascendingNanos, long limitNanos) {
    int result = Arrays.binarySearch(ascendingNanos, 0, size, limitNanos);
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
