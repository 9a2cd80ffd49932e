package io.freshpipe.server.network;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Limits the heap of a listener's decoded requests until they are answered. Thread-safe, apart from
 * each account. The queues of partitions have limits too, but their sum grows with the partition
 * count.
 *
 * <p>Beyond the shared limit, each connection may still hold an equal part of a second share, so a
 * heavy client does not displace a light one. Backfill stops at half of the shared limit.
 */
final class UnansweredRequests {
  /** The heap of a waiting request beside its encoding. */
  static final int OVERHEAD_BYTES = 256;

  private final HeapBudget.Account share;
  private final AtomicInteger connectionCount = new AtomicInteger();

  UnansweredRequests(HeapBudget budget) {
    share = budget.getAccount(HeapShare.BINARY_REQUESTS);
  }

  Account openAccount() {
    connectionCount.incrementAndGet();
    return new Account();
  }

  /** The unanswered requests of one connection. */
  final class Account {
    private long heldBytes;

    /** Returns the error with which to refuse a request of {@code byteCount}, or null. */
    @Nullable ErrorCode findRefusal(Request request, int byteCount) {
      long usedBytes = share.getUsedBytes();
      // The current limit depends on every other share, and is too slow to compute for each read.
      if (usedBytes < share.getMinBytes() / 4) {
        return null;
      }
      long sharedBytes = share.computeLimitBytes() / 2;
      if (request instanceof Request.Write write && write.backfill()) {
        return usedBytes < sharedBytes / 2 ? null : ErrorCode.THROTTLED;
      }
      boolean isWithinEqualPart = (heldBytes + byteCount) * connectionCount.get() <= sharedBytes;
      // One maximal write can fill a reduced limit, and must not refuse all reads.
      return usedBytes < (isWithinEqualPart ? share.getMaxBytes() : sharedBytes)
          ? null
          : ErrorCode.OVERLOADED;
    }

    void addBytes(int delta) {
      heldBytes += delta;
      share.addBytes(delta);
    }

    /** Its requests count until they are answered. */
    void closeAccount() {
      connectionCount.decrementAndGet();
    }
  }
}
