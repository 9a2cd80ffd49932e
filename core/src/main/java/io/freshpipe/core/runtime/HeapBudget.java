package io.freshpipe.core.runtime;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides a node's Java heap among the {@link HeapShare}s. Above its minimum, a share borrows only
 * bytes that are in no share's minimum, so no kind of work waits for another. It takes no lock.
 */
public final class HeapBudget {
  /** The rest is for the collector, and for single tasks that exceed their share. */
  private static final double SHARED_FRACTION = 0.9;

  /** Leaves memory for ids on a heap under 270 MiB, which the minimums would fill. */
  private static final double MIN_UNASSIGNED_FRACTION = 0.1;

  private final long heapBytes;
  private final long unassignedBytes;
  private final Map<HeapShare, Account> accountsByShare = new EnumMap<>(HeapShare.class);
  private final List<Account> accounts;

  /** The usage and the limits of one share. */
  public final class Account {
    private final HeapShare share;
    private final long minBytes;
    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    private Account(HeapShare share) {
      this.share = share;
      minBytes = share.computeMinBytes(heapBytes);
      maxBytes = Math.min(share.computeMaxBytes(heapBytes), minBytes + unassignedBytes);
    }

    public long getUsedBytes() {
      return usedBytes.get();
    }

    public void setUsedBytes(long byteCount) {
      usedBytes.set(byteCount);
    }

    /** Reserves bytes, or releases them if {@code byteCount} is negative. Returns the new usage. */
    public long addBytes(long byteCount) {
      return usedBytes.addAndGet(byteCount);
    }

    /** Returns the limit while no other share borrows. */
    public long getMaxBytes() {
      return maxBytes;
    }

    /** Returns the limit beside what the other shares borrow now. */
    public long computeLimitBytes() {
      return computeLimit(!share.isResident());
    }

    /** Returns the limit once the work of the other shares has ended. */
    public long computeIdleLimitBytes() {
      return computeLimit(false);
    }

    /** Returns the size at which two large tasks fit in {@link #computeIdleLimitBytes}. */
    public long computeTaskBytes() {
      return (long) (computeIdleLimitBytes() * HeapShare.LARGE_ITEM_FRACTION) / 2;
    }

    private long computeLimit(boolean countsWork) {
      long freeBytes = unassignedBytes;
      for (Account other : accounts) {
        if (!countsWork && (other.share == share || !other.share.isResident())) {
          break;
        }
        freeBytes -= other.share == share ? 0 : Math.max(0, other.getUsedBytes() - other.minBytes);
      }
      return Math.clamp(minBytes + freeBytes, minBytes, maxBytes);
    }
  }

  public HeapBudget(long heapBytes) {
    this.heapBytes = heapBytes;
    long assignedBytes =
        Arrays.stream(HeapShare.values())
            .mapToLong(share -> share.computeMinBytes(heapBytes))
            .sum();
    unassignedBytes =
        Math.max(
            (long) (heapBytes * SHARED_FRACTION) - assignedBytes,
            (long) (heapBytes * MIN_UNASSIGNED_FRACTION));
    for (HeapShare share : HeapShare.values()) {
      accountsByShare.put(share, new Account(share));
    }
    accounts = List.copyOf(accountsByShare.values());
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  public Account getAccount(HeapShare share) {
    return Objects.requireNonNull(accountsByShare.get(share));
  }

  /** Returns the minimum of {@code share}, which its owner may use without an {@link Account}. */
  public long getBytes(HeapShare share) {
    return getAccount(share).minBytes;
  }
}
