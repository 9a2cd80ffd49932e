package io.freshpipe.core.partition;

import io.freshpipe.core.freshness.IndexedWatermark;
import io.freshpipe.core.raft.RaftGroup;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a partition's committed entries from memory into sealed history, and then compacts the log.
 */
final class LogArchiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogArchiver.class);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_UNCOMPACTED_SEALS = 3;
  private static final long MAX_IDLE_ENTRIES = 256;

  private final PartitionLog log;
  private final PartitionHost host;
  private IndexedWatermark sealedMark;
  private IndexedWatermark previousSealedMark;
  private long sealedNanos;
  private long sealDeadlineNanos;
  private long retryNanos;
  private long nextRequestNanos;
  // Identifies the seal in progress; 0 if there is none.
  private long sealingIndex;
  private boolean hasFailed;
  // Otherwise partitions with equal rates would always reach the size of a seal together.
  private long firstSealDiscountBytes;

  LogArchiver(PartitionLog log, PartitionHost host, IndexedWatermark snapshotWatermark) {
    this.log = log;
    this.host = host;
    sealedMark = snapshotWatermark;
    previousSealedMark = snapshotWatermark;
    firstSealDiscountBytes =
        host.getRuntime().random().nextLong(host.getLimits().getTuning().sealBytes());
  }

  IndexedWatermark getSealedMark() {
    return sealedMark;
  }

  /** Starts again from a base that the leader has supplied. */
  void restartFrom(IndexedWatermark snapshotWatermark) {
    sealedMark = snapshotWatermark;
    previousSealedMark = snapshotWatermark;
    endSeal();
  }

  /** Starts a seal if enough entries up to {@code committedMark} have collected. */
  void sealIfDue(IndexedWatermark committedMark, long nowNanos) {
    requestPeerSealsIfDue(nowNanos);
    LogTuning tuning = host.getLimits().getTuning();
    long requestedOffset = log.getGroup().getRequestedSealOffset();
    long unsealedBytes = log.getGroup().getBytesBetween(sealedMark.index(), committedMark.index());
    if (committedMark.getOffset() == sealedMark.getOffset() || sealDeadlineNanos == 0) {
      // The random part keeps the partitions of a node from sealing together.
      sealDeadlineNanos =
          nowNanos
              + tuning.sealAgeNanos() / 2
              + host.getRuntime().random().nextLong(tuning.sealAgeNanos());
    }
    boolean isEarly = host.getLimits().isEarlySealDue(unsealedBytes);
    boolean isDue =
        unsealedBytes >= tuning.sealBytes() - firstSealDiscountBytes
            || nowNanos >= sealDeadlineNanos
            || isEarly
            || (sealedMark.getOffset() < requestedOffset
                && requestedOffset <= committedMark.getOffset())
            || log.getWalPurger().isSealDue();
    if (sealingIndex != 0 || nowNanos < retryNanos || committedMark.index() <= sealedMark.index()) {
      return;
    }
    if (committedMark.getOffset() == sealedMark.getOffset()) {
      if (committedMark.index() - sealedMark.index() > MAX_IDLE_ENTRIES) {
        sealedMark = committedMark;
      }
    } else if (isDue && host.getLimits().canStartSeal()) {
      startSeal(committedMark);
    }
  }

  /**
   * Drops the sealed entries once the processor and the followers have them, or under memory
   * pressure. Whoever still needs them then reads history.
   */
  void compactIfDue(long processedIndex) {
    boolean isUrgent = host.getLimits().isCompactionUrgent();
    // An index copy that changes feeders continues from the new one's log, or else must reload.
    boolean keepsLastSeal =
        host.hasIndexNodes()
            && host.getNowNanos() - sealedNanos < host.getLimits().getTuning().sealAgeNanos() / 2
            && !isUrgent;
    IndexedWatermark mark = keepsLastSeal ? previousSealedMark : sealedMark;
    RaftGroup group = log.getGroup();
    if (mark.index() <= group.getSnapshot().index()) {
      return;
    }
    boolean isNeeded = Math.min(processedIndex, group.getReplicatedIndex()) < mark.index();
    boolean isLarge =
        group.getBytesBetween(0, mark.index())
            > host.getLimits().getTuning().sealBytes() * MAX_UNCOMPACTED_SEALS;
    if (!isNeeded || isLarge || isUrgent) {
      log.getRecentEntries().retainEntriesThrough(mark.index());
      compactThrough(mark);
    }
  }

  void compactThrough(IndexedWatermark mark) {
    log.getGroup()
        .compact(
            mark.index(),
            SnapshotStateCodec.encodeState(
                mark,
                log.getStarts().getStart(mark.index()),
                log.getManifests().getManifest(mark.index()),
                log.getSplits().getPoint(mark.index())));
  }

  /**
   * Returns whether no seal is running or needed for memory, and all sealed entries are dropped.
   */
  boolean isIdle() {
    RaftGroup group = log.getGroup();
    return sealingIndex == 0
        && sealedMark.index() <= group.getSnapshot().index()
        && !host.getLimits()
            .isEarlySealDue(group.getBytesBetween(sealedMark.index(), group.getLastIndex()));
  }

  /** Stops waiting for the seal in progress, if any. */
  void endSeal() {
    if (sealingIndex != 0) {
      sealingIndex = 0;
      host.getLimits().addActiveSeals(-1);
    }
  }

  /** Replicas seal at different times, so no peer may have a file for a damaged segment yet. */
  private void requestPeerSealsIfDue(long nowNanos) {
    if (nowNanos >= nextRequestNanos && log.getHistory().isUrgentCopyBlocked(0)) {
      nextRequestNanos = nowNanos + RETRY_NANOS;
      log.getGroup().requestPeerSeals(sealedMark.getOffset());
    }
  }

  private void startSeal(IndexedWatermark mark) {
    firstSealDiscountBytes = 0;
    sealingIndex = mark.index();
    host.getLimits().addActiveSeals(1);
    log.getHistory()
        .sealBatches(
            log.collectBatches(sealedMark.getOffset(), mark.index()),
            () -> {
              if (sealingIndex == mark.index()) {
                previousSealedMark = sealedMark;
                sealedNanos = host.getNowNanos();
                endSeal();
                sealedMark = mark;
                sealDeadlineNanos = 0;
                hasFailed = false;
                log.updateHistoryContext();
              }
            },
            failure -> {
              if (!hasFailed) {
                LOGGER.warn(
                    "partition {}: sealing failed, and will be retried: {}",
                    log.getGroup().getGroupId(),
                    failure.toString());
              }
              hasFailed = true;
              if (sealingIndex == mark.index()) {
                endSeal();
              }
              retryNanos = host.getNowNanos() + RETRY_NANOS;
            });
  }
}
