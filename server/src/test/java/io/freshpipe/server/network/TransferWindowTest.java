package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies of several nodes over a modelled link with one queue, for ten minutes of virtual time. */
class TransferWindowTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long DURATION_NANOS = 600_000 * MILLISECOND;

  private record Read(TransferWindow window, int byteCount, long startNanos, long endNanos) {}

  @ParameterizedTest
  @CsvSource({
    "5, 70, 1, 0.4",
    "5, 10, 2, 2",
    "125, 70, 1, 10",
    "125, 70, 60, 60",
    "125, 10, 60, 60",
    "1250, 10, 1, 80"
  })
  void copiesKeepTheQueueShortAndStillProgress(
      int linkMegabytesPerSecond,
      int roundTripMillis,
      int copyCount,
      double minMegabytesPerSecond) {
    PriorityQueue<Read> reads = new PriorityQueue<>(Comparator.comparingLong(Read::endNanos));
    for (int i = 0; i < copyCount; i++) {
      long startNanos = i * 1001L * MILLISECOND;
      long endNanos = startNanos + roundTripMillis * MILLISECOND;
      // The first sample is as slow as if it had met a queue.
      reads.add(
          new Read(new TransferWindow(startNanos), 0, startNanos - 10 * MILLISECOND, endNanos));
    }
    long idleNanos = 0;
    long totalBytes = 0;
    long longQueueNanos = 0;
    while (reads.element().endNanos() < DURATION_NANOS) {
      Read read = reads.remove();
      long nowNanos = read.endNanos();
      read.window().recordRequest(read.byteCount(), nowNanos - read.startNanos(), nowNanos);
      int byteCount = read.window().getSizeBytes();
      long transmissionNanos = byteCount * 1000L / linkMegabytesPerSecond;
      idleNanos = Math.max(idleNanos, nowNanos) + transmissionNanos;
      // The queue drains at one second each second.
      longQueueNanos += Math.clamp(idleNanos - nowNanos - 20 * MILLISECOND, 0, transmissionNanos);
      totalBytes += byteCount;
      reads.add(
          new Read(read.window(), byteCount, nowNanos, idleNanos + roundTripMillis * MILLISECOND));
    }

    assertThat(longQueueNanos).as("time with a queue over 20 ms").isLessThan(DURATION_NANOS / 100);
    assertThat(totalBytes * 1000.0 / DURATION_NANOS).isGreaterThan(minMegabytesPerSecond);
  }
}
