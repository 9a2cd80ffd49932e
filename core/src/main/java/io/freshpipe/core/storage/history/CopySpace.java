package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.ShardWeight;
import java.io.IOException;

/**
 * The free disk space that copies from peers leave to live writes and to bases. Event loop only.
 */
final class CopySpace {
  /** The most urgent copies that a node runs at a time. */
  static final int MAX_COPY_COUNT = 8;

  /** With 35 days of retention, this is almost two days of writes. Placement leaves twice it. */
  private static final double RESERVED_HISTORY_FRACTION = 0.05;

  /** A replica would have sealed such a file itself, at any level of free space. */
  private static final long MAX_SEALED_FILE_BYTES = 4 << 20;

  private final long minFreeBytes;
  private final ShardWeight weight;
  private long historyBytes;

  /** A file above {@code maxExemptBytes} is copied only if {@code reservedBytes} stay free. */
  record Limit(long reservedBytes, long maxExemptBytes) {
    /** Assumes that the node's other copies have the same size, and have written nothing yet. */
    void requireSpace(long fileBytes, long freeBytes) throws InsufficientSpaceException {
      long requiredBytes = reservedBytes + MAX_COPY_COUNT * fileBytes;
      if (fileBytes > maxExemptBytes && freeBytes < requiredBytes) {
        throw new InsufficientSpaceException(requiredBytes, freeBytes);
      }
    }
  }

  static final class InsufficientSpaceException extends IOException {
    private static final long serialVersionUID = 1;

    InsufficientSpaceException(long requiredBytes, long freeBytes) {
      super(
          "the next copy needs %d MiB of free disk space above disk_reserve, but there are %d MiB"
              .formatted(requiredBytes >> 20, freeBytes >> 20));
    }
  }

  CopySpace(long minFreeBytes, ShardWeight weight) {
    this.weight = weight;
    this.minFreeBytes = minFreeBytes;
  }

  void addHistoryBytes(long deltaBytes) {
    historyBytes += deltaBytes;
  }

  /** Returns the limit for history without which a replica cannot serve. */
  Limit getUrgentLimit() {
    return new Limit(minFreeBytes, MAX_SEALED_FILE_BYTES);
  }

  /** A copy that {@code replacesFile} frees as much space as it takes. */
  Limit getBackgroundLimit(boolean replacesFile) {
    long growthBytes =
        replacesFile ? 0 : (long) (historyBytes / weight.getFraction() * RESERVED_HISTORY_FRACTION);
    return new Limit(Math.max(minFreeBytes, growthBytes), 0);
  }
}
