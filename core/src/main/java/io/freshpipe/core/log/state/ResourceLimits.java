package io.freshpipe.core.log.state;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.ShardWeight;
import io.freshpipe.core.consensus.raft.SharedWal;
import io.freshpipe.core.log.deduplication.RecentIdPacer;
import io.freshpipe.core.log.deduplication.RecentIds;
import io.freshpipe.core.storage.rowstore.RowMemory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's use of memory and disk against its limits. As usage approaches a limit, backfill stops
 * first, and live writes last. Rows never stop a live write. Each shard has an instance. The limits
 * on the heap apply to their sum, since one key can take most of it.
 */
public final class ResourceLimits {
  private static final double BACKGROUND_STOP_FRACTION = 0.85;

  // Leaders stop before followers do. An entry that no follower stores would stall the watermark.
  public static final double LIVE_STOP_FRACTION = 0.96;

  private static final long MAX_BACKFILL_WAL_BACKLOG_BYTES = 2 << 20;
  private static final long BACKFILL_DISK_RESERVE_BYTES = 2L << 30;
  private static final long SEAL_RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final long tailLimitBytes;
  private final long walLimitBytes;
  private final long overflowLimitBytes;
  private final HeapBudget.Account recentIdAccount;
  private final long recentIdLimitBytes;
  private final RecentIdPacer idPacer;
  private final RowMemory rowMemory;
  private final SharedWal wal;
  private final FileStore files;
  private final LogTuning tuning;
  private final NodeLimits node;
  private final HeapBudget.Account tailAccount;
  private final ShardWeight weight;

  private int requestedBackfillIdCount;

  private int overflowingPartition = -1;
  // The tail when that partition was admitted. A node can also start above its limits.
  private long overflowTailBytes = Long.MAX_VALUE;

  private boolean hasSlack;

  public ResourceLimits(
      NodeLimits node, ShardWeight weight, RowMemory rowMemory, SharedWal wal, FileStore files) {
    HeapBudget heapBudget = node.heapBudget;
    this.weight = weight;
    tailAccount = heapBudget.getAccount(HeapShare.LOG_TAIL);
    tailLimitBytes = heapBudget.getBytes(HeapShare.LOG_TAIL);
    walLimitBytes = heapBudget.getBytes(HeapShare.WAL_BACKLOG);
    overflowLimitBytes = heapBudget.getBytes(HeapShare.FOLLOWER_OVERFLOW);
    recentIdAccount = heapBudget.getAccount(HeapShare.RECENT_IDS);
    recentIdLimitBytes = recentIdAccount.getMaxBytes();
    idPacer = node.idPacer;
    tuning = node.tuning;
    this.node = node;
    this.rowMemory = rowMemory;
    this.wal = wal;
    this.files = files;
  }

  public LogTuning getTuning() {
    return tuning;
  }

  public long getTailBytes() {
    return tailAccount.getUsedBytes();
  }

  public long getRecentIdBytes() {
    return recentIdAccount.getUsedBytes();
  }

  public boolean hasSlack() {
    return hasSlack;
  }

  public void setHasSlack(boolean hasSlack) {
    this.hasSlack = hasSlack;
  }

  /** Returns the shard's part of the live records that the node stored in the last second. */
  public long getLiveRecordRate(long nowNanos) {
    return (long) Math.ceil(idPacer.getRate(nowNanos) * weight.getFraction());
  }

  public long getNodeRecordRate(long nowNanos) {
    return idPacer.getRate(nowNanos);
  }

  /** Returns why the node is slowing live writes, or null. */
  public @Nullable String findPacingReason(long nowNanos) {
    return idPacer.isLimiting(nowNanos) ? RecentIdPacer.REASON : null;
  }

  public RecentIdPacer getIdPacer() {
    return idPacer;
  }

  /** Returns the live records a second that each partition may add whatever the others do. */
  public double getGuaranteedRecordRate() {
    return idPacer.getGuaranteedRate() / Math.max(1, weight.getNodePartitionCount());
  }

  public void addUsage(long tailDeltaBytes, long recentIdDeltaBytes) {
    tailAccount.addBytes(tailDeltaBytes);
    if (recentIdDeltaBytes != 0) {
      // The rest is for the ids of a backfill, and the expired ones.
      long liveIdBytes = idPacer.getWindowIdCount() * RecentIds.BYTES_PER_ID;
      recentIdAccount.setReleasableBytes(
          Math.max(0, recentIdAccount.addBytes(recentIdDeltaBytes) - liveIdBytes));
    }
  }

  /** Returns whether memory pressure requires a log with this much unsealed data to seal now. */
  public boolean isEarlySealDue(long unsealedBytes, boolean expectsOffer) {
    return needsEarlySeals(expectsOffer)
        && unsealedBytes * weight.getNodePartitionCount() >= getTailBytes();
  }

  /**
   * A follower that {@code expectsOffer} has a higher limit, since its leader's node usually has
   * the same pressure, and seals for it.
   */
  public boolean needsEarlySeals(boolean expectsOffer) {
    // The ids of a backfill can be released only once their records are sealed.
    return getTailBytes() > tailLimitBytes / (expectsOffer ? 2 : 3) || recentIdAccount.isRecalled();
  }

  /**
   * Returns whether another seal may start. Each holds a copy of its records and keeps a worker
   * busy, so their number doubles only when they cannot keep up.
   */
  public boolean canStartSeal() {
    return node.activeSealCount.get()
        < node.maxSealCount * (getTailBytes() > tailLimitBytes / 2 ? 2 : 1);
  }

  /**
   * Returns whether a partition may repeat its failed seal. A full disk fails all seals, each after
   * its encoding, so the node's partitions take turns until one succeeds.
   */
  public boolean canRetrySeal(long nowNanos) {
    return nowNanos >= node.sealRetryNanos;
  }

  public void recordSealResult(boolean hasFailed, long nowNanos) {
    node.sealRetryNanos = hasFailed ? nowNanos + SEAL_RETRY_INTERVAL_NANOS : Long.MIN_VALUE;
  }

  /** Returns whether {@link RecentEntries} may keep entries that are in history. */
  public boolean canKeepCompactedEntries() {
    return getTailBytes() <= tailLimitBytes / 2;
  }

  /**
   * Returns whether logs must drop their sealed entries, whoever needs them. Each log checks this
   * only in its housekeeping, so it starts below the limit at which live writes are refused.
   */
  public boolean isCompactionUrgent() {
    return getTailBytes() > tailLimitBytes * BACKGROUND_STOP_FRACTION;
  }

  public void addActiveSeals(int delta) {
    node.activeSealCount.addAndGet(delta);
  }

  /** Returns why the node admits no more writes, or null. */
  public @Nullable String findExceededLiveLimit() {
    return findExceededLimitAt(LIVE_STOP_FRACTION);
  }

  /** Returns whether the node cannot even store the entries that a leader has admitted. */
  public boolean isExhausted() {
    return findExceededLimitAt(1) != null;
  }

  /**
   * Returns whether a follower of {@code partition} may store an entry beyond the limits. The one
   * that fills the node's allowance may go on, since only its complete resend commits and is
   * sealed.
   */
  public boolean tryAdmitOverflow(int partition) {
    long excessBytes =
        Math.max(0, getTailBytes() - tailLimitBytes)
            + Math.max(0, wal.getPendingBytes() - weight.computePart(walLimitBytes))
            + Math.max(0, getRecentIdBytes() - recentIdLimitBytes);
    if (excessBytes < overflowLimitBytes || getTailBytes() < overflowTailBytes) {
      overflowingPartition = partition;
      overflowTailBytes = getTailBytes();
    }
    return overflowingPartition == partition;
  }

  public boolean isUnderRecentIdMemoryPressure() {
    return !fitsBackfillIds(0);
  }

  /** Returns whether the ids leave no room for the latest backfill write. */
  public boolean isIdSweepUrgent() {
    return !fitsBackfillIds(requestedBackfillIdCount);
  }

  public boolean hasRoomForBackfillIds(int idCount) {
    requestedBackfillIdCount = idCount;
    return fitsBackfillIds(idCount);
  }

  private boolean fitsBackfillIds(int idCount) {
    return getRecentIdBytes() + idCount * RecentIds.BYTES_PER_ID
        <= Math.min(
            (long) (recentIdLimitBytes * BACKGROUND_STOP_FRACTION),
            recentIdAccount.computeTargetBytes());
  }

  private @Nullable String findExceededLimitAt(double fraction) {
    if (getTailBytes() > tailLimitBytes * fraction) {
      return "unsealed log entries have reached their memory limit; the disk is slow or full";
    }
    if (wal.getPendingBytes() > weight.computePart(walLimitBytes) * fraction) {
      return "the write-ahead log is behind; the disk is slow or full";
    }
    if (getRecentIdBytes() > recentIdLimitBytes * fraction) {
      return "recent event ids have reached their memory limit; the event rate is too high";
    }
    return null;
  }

  public void recordBackfillThrottle(String reason, long nowNanos) {
    node.recordBackfillThrottle(reason, nowNanos);
  }

  /** Returns why the node takes no backfill now, or null. */
  public @Nullable String findExceededBackfillLimit() {
    if (files.getFreeBytes() < BACKFILL_DISK_RESERVE_BYTES) {
      return "free disk space is down to the reserve for live writes";
    }
    if (rowMemory.hasChainBacklog()) {
      return RowMemory.CHAIN_BACKLOG_REASON;
    }
    if (isUnderRecentIdMemoryPressure()) {
      return "free memory is down to the reserve for live writes";
    }
    if (getTailBytes() > tailLimitBytes * 2 / 3
        || wal.getPendingBytes() > MAX_BACKFILL_WAL_BACKLOG_BYTES) {
      return "the disk is behind";
    }
    return hasSlack ? null : "no slack in the freshness budget";
  }
}
