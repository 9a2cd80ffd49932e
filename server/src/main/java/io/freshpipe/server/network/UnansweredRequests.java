package io.freshpipe.server.network;

import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request;
import org.jspecify.annotations.Nullable;

/**
 * Limits the heap of a listener's decoded requests until they are answered, on its event loop. The
 * queues of partitions have limits too, but their sum grows with the partition count.
 *
 * <p>Beyond {@code sharedBytes}, each connection may still hold an equal part of that amount, up to
 * twice that in all, so a heavy client does not displace a light one. Backfill stops at half.
 */
final class UnansweredRequests {
  /** The heap of a waiting request beside its encoding. */
  static final int OVERHEAD_BYTES = 256;

  private final long sharedBytes;
  private long usedBytes;
  private int connectionCount;

  UnansweredRequests(long sharedBytes) {
    this.sharedBytes = sharedBytes;
  }

  Account openAccount() {
    connectionCount++;
    return new Account();
  }

  /** The unanswered requests of one connection. */
  final class Account {
    private long heldBytes;

    /** Returns the error with which to refuse a request of {@code byteCount}, or null. */
    @Nullable ErrorCode findRefusal(Request request, int byteCount) {
      if (request instanceof Request.Write write && write.backfill()) {
        return usedBytes < sharedBytes / 2 ? null : ErrorCode.THROTTLED;
      }
      boolean isWithinEqualPart = (heldBytes + byteCount) * connectionCount <= sharedBytes;
      return usedBytes < (isWithinEqualPart ? 2 : 1) * sharedBytes ? null : ErrorCode.OVERLOADED;
    }

    void addBytes(int delta) {
      heldBytes += delta;
      usedBytes += delta;
    }

    /** Its requests count until they are answered. */
    void closeAccount() {
      connectionCount--;
    }
  }
}
