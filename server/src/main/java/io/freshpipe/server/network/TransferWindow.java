package io.freshpipe.server.network;

import io.freshpipe.server.network.FileConnection.RemoteFailure;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * The size of each read from a node in another region. One read is in flight for each file, and the
 * size falls when reads wait in a queue, so copies leave the link to live traffic whatever its
 * bandwidth. Thread-safe. See journal/regions.md.
 */
final class TransferWindow implements RemoteChunkSource {
  private static final int MIN_BYTES = 8 << 10;
  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** One slow read can be a pause or a seek of the peer. */
  private static final int SLOW_READ_COUNT = 2;

  /** A longer route becomes the base within two of these. */
  private static final long BASE_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

  private int sizeBytes = MIN_BYTES;
  private int slowReadCount;
  private long periodMinNanos = Long.MAX_VALUE;
  private long previousMinNanos = Long.MAX_VALUE;
  private long periodEndNanos;

  TransferWindow(long nowNanos) {
    periodEndNanos = nowNanos + BASE_PERIOD_NANOS;
  }

  /** Reads nothing ahead, since it must time each request. */
  @Override
  public int readBytes(
      FileConnection connection, long position, byte[] destination, int start, int maxLength)
      throws IOException, RemoteFailure {
    int length = Math.min(maxLength, getSizeBytes());
    long startNanos = System.nanoTime();
    connection.requestBytes(position, length);
    connection.beginResult(length);
    connection.readResultBytes(destination, start, length);
    long nowNanos = System.nanoTime();
    recordRequest(length, nowNanos - startNanos, nowNanos);
    return length;
  }

  @Override
  public boolean hasPendingResult() {
    return false;
  }

  synchronized int getSizeBytes() {
    return sizeBytes;
  }

  /** Takes the duration of a read of {@code byteCount} bytes. */
  synchronized void recordRequest(int byteCount, long durationNanos, long nowNanos) {
    if (nowNanos - periodEndNanos >= 0) {
      previousMinNanos = periodMinNanos;
      periodMinNanos = Long.MAX_VALUE;
      periodEndNanos = nowNanos + BASE_PERIOD_NANOS;
      // Only a small read measures the base, or a long copy would raise it.
      sizeBytes = MIN_BYTES;
    }
    periodMinNanos = Math.min(periodMinNanos, durationNanos);
    long delayNanos = durationNanos - Math.min(periodMinNanos, previousMinNanos);
    if (delayNanos > TARGET_DELAY_NANOS) {
      if (++slowReadCount == SLOW_READ_COUNT) {
        slowReadCount = 0;
        sizeBytes = Math.max(MIN_BYTES, sizeBytes / 2);
      }
    } else if (byteCount >= sizeBytes) {
      slowReadCount = 0;
      // On a full link, this adds at most half of the target to the queue. TCP's own window grows
      // faster, so a read still takes one round trip.
      long addedBytes =
          sizeBytes * TARGET_DELAY_NANOS / (2 * Math.max(durationNanos, TARGET_DELAY_NANOS));
      sizeBytes = (int) Math.min(FileProtocol.MAX_READ_BYTES, sizeBytes + addedBytes);
    }
  }
}
