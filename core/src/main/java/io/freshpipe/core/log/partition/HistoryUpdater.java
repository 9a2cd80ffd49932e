package io.freshpipe.core.log.partition;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.consensus.raft.LogSnapshot;
import io.freshpipe.core.log.state.SnapshotStateCodec;
import io.freshpipe.core.storage.history.HistoryContext;
import io.freshpipe.core.storage.history.PartitionHistory;
import org.jspecify.annotations.Nullable;

/** Tells a replica's {@link PartitionHistory} what it must hold, and what it may drop. */
final class HistoryUpdater {
  private final PartitionLog log;
  private final PartitionHost host;
  private final PartitionLog.Downstream downstream;
  private final RecentIdsMaintainer recentIds;
  private @Nullable OfferedSnapshot offeredSnapshot;
  private boolean isComplete;
  private long logTime;
  private long maintenanceDeadlineNanos = Long.MIN_VALUE;
  private long maintainedVersion;

  /** A base that waits until the history after {@code replicatedOffset} is on this replica. */
  private record OfferedSnapshot(long index, long offset, long replicatedOffset) {}

  HistoryUpdater(
      PartitionLog log,
      PartitionHost host,
      PartitionLog.Downstream downstream,
      RecentIdsMaintainer recentIds) {
    this.log = log;
    this.host = host;
    this.downstream = downstream;
    this.recentIds = recentIds;
  }

  /** Returns whether history had all sealed offsets at the last update. */
  boolean isComplete() {
    return isComplete;
  }

  /**
   * Returns the time that the expiry of recent ids follows. Cluster time advances it while the
   * partition is idle or refuses writes, or a full id table would refuse them forever.
   */
  long getLogTime() {
    return logTime;
  }

  boolean hasOfferedSnapshot() {
    return offeredSnapshot != null;
  }

  /**
   * Returns whether the replica has the history that fewer than two others have sealed. Otherwise
   * it could lead without it, and make a follower discard the last copy of an acknowledged record.
   */
  boolean offerSnapshot(LogSnapshot base, long replicatedOffset) {
    long offset = SnapshotStateCodec.decodeMark(base).getOffset();
    offeredSnapshot = new OfferedSnapshot(base.index(), offset, Math.min(offset, replicatedOffset));
    PartitionHistory history = log.getHistory();
    return history.isLoaded() && history.covers(offeredSnapshot.replicatedOffset(), offset);
  }

  void dropOfferedSnapshot() {
    offeredSnapshot = null;
  }

  /**
   * Returns whether to visit history and the ids. A visit misses the CPU's cache many times, and
   * finds little to do in a complete replica under unchanged metadata.
   */
  boolean checkMaintenanceDue(long nowNanos) {
    boolean isDue =
        nowNanos >= maintenanceDeadlineNanos
            || maintainedVersion != host.getMetadataVersion()
            || !isComplete
            || !recentIds.isLoaded()
            || offeredSnapshot != null
            || log.getHistory().hasFinishedRewrite()
            || host.getLimits().isIdSweepUrgent();
    if (isDue) {
      maintenanceDeadlineNanos = nowNanos + host.getLimits().getTuning().getMaintenanceNanos();
      maintainedVersion = host.getMetadataVersion();
    }
    return isDue;
  }

  void updateContext() {
    PartitionHistory history = log.getHistory();
    IndexedWatermark mark = log.getMark();
    long sealedOffset = log.getSealedMark().getOffset();
    if (offeredSnapshot != null
        && (offeredSnapshot.index() <= mark.index() || log.getGroup().isLeader())) {
      offeredSnapshot = null;
    }
    long urgentAfterOffset = Math.min(sealedOffset, downstream.getUrgentAfterOffset());
    if (!recentIds.isLoaded() && history.isLoaded()) {
      urgentAfterOffset = Math.min(urgentAfterOffset, recentIds.findLoadAfterOffset());
    }
    logTime = Math.max(mark.getLogAppendTime(), host.getTrustedTimeMillis());
    // A peer whose records this replica has received names its metadata version in each frame.
    boolean isCatalogCurrent =
        mark.watermark().hasProof() && !host.hasNewerMetadataSince(mark.watermark().proofNanos());
    history.onTick(
        new HistoryContext(
            offeredSnapshot == null ? sealedOffset : offeredSnapshot.offset(),
            offeredSnapshot == null ? urgentAfterOffset : offeredSnapshot.replicatedOffset(),
            log.getGroup().getHostPeerIds(),
            host.getCatalog(),
            logTime,
            offeredSnapshot == null ? log.getSplitChild().findInheritance() : null,
            isCatalogCurrent));
    isComplete = history.isLoaded() && history.covers(0, sealedOffset);
  }
}
