package io.freshpipe.core.base.runtime;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides a node's Java heap among the {@link HeapShare}s. Above its minimum, a share borrows only
 * bytes that are in no share's minimum, so no kind of work waits for another. A large request can
 * recall what resident data has borrowed. Resident data ignores the loans of work, so replays and
 * scans, which keep theirs for long, give them up once the heap is overcommitted. It takes no lock.
 */
public final class HeapBudget {
  /** The minimums that are not reducible take 60% of this. */
  private static final long MIN_NODE_HEAP_BYTES = 192 << 20;

  /** The rest is for the collector, and for single tasks that exceed their share. */
  private static final double SHARED_FRACTION = 0.9;

  /** The part that the minimums leave to ids. Under 270 MiB, they are reduced for that. */
  private static final double MIN_UNASSIGNED_FRACTION = 0.1;

  private final long heapBytes;
  private final long unassignedBytes;
  private final Map<HeapShare, Account> accountsByShare = new EnumMap<>(HeapShare.class);
  private final List<Account> accounts;
  private final Account requests;
  private volatile long requestDemandBytes;

  /** The usage and the limits of one share. */
  public final class Account {
    private final HeapShare share;
    private final long minBytes;
    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private volatile long releasableBytes;

    private Account(HeapShare share, long minBytes) {
      this.share = share;
      this.minBytes = minBytes;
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

    /** Returns whether nothing is reserved, and the heap has the share's maximum unused. */
    public boolean canReserveAll() {
      return getUsedBytes() == 0 && maxBytes <= computeUnusedBytes();
    }

    /** Reserves the share's maximum, if {@link #canReserveAll}. */
    public boolean tryReserveAll() {
      return canReserveAll() && usedBytes.compareAndSet(0, maxBytes);
    }

    /** Returns whether the share has a loan while the usage of all shares exceeds their budget. */
    public boolean isOvercommitted() {
      return getUsedBytes() > minBytes && computeUnusedBytes() < 0;
    }

    /** Sets the part of the usage that its owner frees on a recall. Only ids need to state it. */
    public void setReleasableBytes(long byteCount) {
      releasableBytes = byteCount;
    }

    /** Returns the limit however much other shares borrow. */
    public long getMinBytes() {
      return minBytes;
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

    /**
     * Returns the size to which resident data must shrink, as far as it can, for a waiting request.
     */
    public long computeTargetBytes() {
      return limitLoan(computeFreeBytes(false) - requests.computeLoan(requestDemandBytes));
    }

    /** Returns whether a waiting request needs some of the releasable bytes. */
    public boolean isRecalled() {
      return requestDemandBytes > 0 && releasableBytes > 0 && getUsedBytes() > computeTargetBytes();
    }

    private long computeLimit(boolean countsWork) {
      return limitLoan(computeFreeBytes(countsWork));
    }

    private long computeFreeBytes(boolean countsWork) {
      long freeBytes = unassignedBytes;
      for (Account other : accounts) {
        if (!countsWork && (other.share == share || !other.share.isResident())) {
          break;
        }
        freeBytes -= other.share == share ? 0 : other.computeLoan(other.getUsedBytes());
      }
      return freeBytes;
    }

    private long computeLoan(long byteCount) {
      return Math.max(0, byteCount - minBytes);
    }

    private long limitLoan(long freeBytes) {
      return Math.clamp(minBytes + freeBytes, minBytes, maxBytes);
    }
  }

  public HeapBudget(long heapBytes) {
    this.heapBytes = heapBytes;
    Map<HeapShare, Long> minimums = computeMinimums(heapBytes);
    long assignedBytes = minimums.values().stream().mapToLong(Long::longValue).sum();
    unassignedBytes =
        Math.max(
            (long) (heapBytes * SHARED_FRACTION) - assignedBytes,
            (long) (heapBytes * MIN_UNASSIGNED_FRACTION));
    minimums.forEach((share, minBytes) -> accountsByShare.put(share, new Account(share, minBytes)));
    accounts = List.copyOf(accountsByShare.values());
    requests = Objects.requireNonNull(accountsByShare.get(HeapShare.DECODED_REQUESTS));
  }

  /**
   * Makes resident data release heap until a request of {@code byteCount} fits. 0 ends the recall.
   */
  public void setRequestDemand(long byteCount) {
    requestDemandBytes = byteCount;
  }

  /** Returns the size limit of a request once resident data has released all that it can. */
  public long computeRecallLimitBytes() {
    Account ids = getAccount(HeapShare.RECENT_IDS);
    return requests.limitLoan(
        unassignedBytes - ids.computeLoan(ids.getUsedBytes() - ids.releasableBytes));
  }

  /** Throws {@link IllegalArgumentException} if the shares do not fit in {@code heapBytes}. */
  public static void checkNodeHeapSize(long heapBytes) {
    if (heapBytes < MIN_NODE_HEAP_BYTES) {
      throw new IllegalArgumentException(
          "the Java heap has %d MiB, but a node needs at least %d MiB; give it more memory, or put -Xmx in FRESHPIPE_NODE_JAVA_OPTIONS"
              .formatted(heapBytes >> 20, MIN_NODE_HEAP_BYTES >> 20));
    }
  }

  private static Map<HeapShare, Long> computeMinimums(long heapBytes) {
    Map<HeapShare, Long> minimums = new EnumMap<>(HeapShare.class);
    long reducibleBytes = 0;
    long excessBytes =
        (long) (heapBytes * MIN_UNASSIGNED_FRACTION) - (long) (heapBytes * SHARED_FRACTION);
    for (HeapShare share : HeapShare.values()) {
      long minBytes = share.computeMinBytes(heapBytes);
      minimums.put(share, minBytes);
      excessBytes += minBytes;
      reducibleBytes += share.isMinimumReducible() ? minBytes : 0;
    }
    // No reduction makes the minimums fit in a heap that checkNodeHeapSize refuses.
    if (excessBytes > 0 && heapBytes >= MIN_NODE_HEAP_BYTES) {
      double factor = 1 - (double) excessBytes / reducibleBytes;
      minimums.replaceAll(
          (share, minBytes) -> share.isMinimumReducible() ? (long) (minBytes * factor) : minBytes);
    }
    return minimums;
  }

  private long computeUnusedBytes() {
    long unusedBytes = (long) (heapBytes * SHARED_FRACTION);
    for (Account account : accounts) {
      unusedBytes -= account.share.isMetered() ? account.getUsedBytes() : account.minBytes;
    }
    return unusedBytes;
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
