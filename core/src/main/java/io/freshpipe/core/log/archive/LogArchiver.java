package io.freshpipe.core.log.archive;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.BatchSnapshot;
import io.freshpipe.core.log.state.LogHost;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.log.state.SnapshotStateCodec;
import io.freshpipe.core.storage.history.SegmentSharing;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a partition's committed entries from memory into sealed history, and then compacts the log.
 *
 * <p>A follower copies its leader's seals through {@link SegmentSharing}. Its own limits are then
 * half as high again, so it seals by itself only if no offer arrives. It never waits for one if a
 * peer or an erasure needs the seal.
 */
public final class LogArchiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogArchiver.class);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long COPY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MERGE_DELAY_SEAL_AGES = 10;
  private static final int MAX_UNCOMPACTED_SEALS = 3;
  private static final long MAX_IDLE_ENTRIES = 256;

  /** A follower that responds is at most this far behind the other, even in a far region. */
  private static final long MAX_FOLLOWER_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ArchivedLog log;
  private final LogHost host;
  private IndexedWatermark sealedMark;
  private IndexedWatermark previousSealedMark;
  // The last result of findSealableMark, so that no call reads all unsealed entries again.
  private IndexedWatermark sealableMark;
  private long sealedNanos;
  private long sealDeadlineNanos;
  // When a follower stops waiting for an offer, and when it stops waiting for a copy.
  private long offerDeadlineNanos;
  private long copyDeadlineNanos = Long.MAX_VALUE;
  // The end of an offered seal that this replica must encode itself, or null.
  private @Nullable IndexedWatermark uncopiedMark;
  private long retryNanos;
  private long nextRequestNanos;
  // Identifies the seal in progress; 0 if there is none.
  private long sealingIndex;
  private boolean hasFailed;
  // Otherwise partitions with equal rates would always reach the size of a seal together.
  private long firstSealDiscountBytes;

  public LogArchiver(ArchivedLog log, LogHost host, IndexedWatermark snapshotWatermark) {
    this.log = log;
    this.host = host;
    sealedMark = snapshotWatermark;
    previousSealedMark = snapshotWatermark;
    sealableMark = snapshotWatermark;
    firstSealDiscountBytes =
        host.getRuntime().random().nextLong(host.getLimits().getTuning().sealBytes());
  }

  public IndexedWatermark getSealedMark() {
    return sealedMark;
  }

  /** Starts again from a base that the leader has supplied. */
  public void restartFrom(IndexedWatermark snapshotWatermark) {
    sealedMark = snapshotWatermark;
    previousSealedMark = snapshotWatermark;
    uncopiedMark = null;
    endSeal();
  }

  /** Starts a seal if enough committed entries have collected. */
  public void sealIfDue(long nowNanos) {
    IndexedWatermark committedMark = findSealableMark();
    requestPeerSealsIfDue(nowNanos);
    if (nowNanos >= copyDeadlineNanos) {
      endSeal();
    }
    LogTuning tuning = host.getLimits().getTuning();
    long requestedOffset = log.getGroup().getRequestedSealOffset();
    long unsealedBytes = log.getGroup().getBytesBetween(sealedMark.index(), committedMark.index());
    if (committedMark.getOffset() == sealedMark.getOffset() || sealDeadlineNanos == 0) {
      // The random part keeps the partitions of a node from sealing together.
      sealDeadlineNanos =
          nowNanos
              + tuning.sealAgeNanos() / 2
              + host.getRuntime().random().nextLong(tuning.sealAgeNanos());
      // It is later than any deadline of the leader, and keeps a quarter of the random part.
      offerDeadlineNanos =
          nowNanos + tuning.sealAgeNanos() * 3 / 2 + (sealDeadlineNanos - nowNanos) / 4;
    }
    SegmentSharing sharing = log.getHistory().getSharing();
    sharing.setRole(selectRole());
    boolean expectsOffer = sharing.expectsOffer(committedMark.getOffset() - sealedMark.getOffset());
    boolean isFull =
        expectsOffer
            ? unsealedBytes >= tuning.sealBytes() * 3 / 2 || nowNanos >= offerDeadlineNanos
            : unsealedBytes >= tuning.sealBytes() - firstSealDiscountBytes
                || nowNanos >= sealDeadlineNanos;
    boolean isUrgent =
        host.getLimits().isEarlySealDue(unsealedBytes, expectsOffer)
            || (sealedMark.getOffset() < requestedOffset
                && requestedOffset <= committedMark.getOffset())
            || log.getWalPurger().isSealDue();
    if (isSealing() || nowNanos < retryNanos || tryCopyOfferedSeal(committedMark, nowNanos)) {
      return;
    }
    if (committedMark.getOffset() == sealedMark.getOffset()) {
      if (committedMark.index() - sealedMark.index() > MAX_IDLE_ENTRIES) {
        sealedMark = committedMark;
      }
    } else if (committedMark.index() > sealedMark.index()
        && (isUrgent || isFull || uncopiedMark != null)
        && (!hasFailed || host.getLimits().canRetrySeal(nowNanos))
        && host.getLimits().canStartSeal()) {
      // With the leader's boundary, the next seal can be a copy again.
      startSeal(uncopiedMark == null || isUrgent ? committedMark : uncopiedMark);
    }
  }

  /** Starts to offer this replica's segments, whenever it leads. */
  public void configureSharing(SegmentSharing sharing) {
    LogTuning tuning = host.getLimits().getTuning();
    sharing.setSettings(
        new SegmentSharing.Settings(
            tuning.getMinSharedRecords(),
            MERGE_DELAY_SEAL_AGES * tuning.sealAgeNanos(),
            offer -> log.getGroup().offerSegment(offer.encode())));
  }

  /**
   * Drops the sealed entries once the processor and the followers have them, or under memory
   * pressure. Whoever still needs them then reads history.
   */
  public void compactIfDue(long processedIndex) {
    boolean isUrgent = host.getLimits().isCompactionUrgent();
    // An index copy that changes feeders continues from the new one's log, or else must reload.
    boolean mayFeedIndexCopy =
        host.hasIndexNodes()
            && host.getNowNanos() - sealedNanos < host.getLimits().getTuning().sealAgeNanos() / 2;
    boolean keepsLastSeal = (mayFeedIndexCopy || mayFollowerLackLastSeal()) && !isUrgent;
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

  /**
   * Only an established leader knows its followers' logs. After an election, a follower that needed
   * compacted entries would first have to copy history, while no write could commit.
   */
  private boolean mayFollowerLackLastSeal() {
    RaftGroup group = log.getGroup();
    return group.isLeader()
        ? group.getCommitIndex() < group.getTermStartIndex()
        : group.getLeaderId() == NodeAddress.NO_NODE
            || group.getLeaderContactNanos() - sealedNanos < MAX_FOLLOWER_LAG_NANOS;
  }

  public void compactThrough(IndexedWatermark mark) {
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
  public boolean isIdle() {
    RaftGroup group = log.getGroup();
    return !isSealing()
        && uncopiedMark == null
        && !log.getHistory().getSharing().hasOffers()
        && sealedMark.index() <= group.getSnapshot().index()
        && !host.getLimits()
            .isEarlySealDue(group.getBytesBetween(sealedMark.index(), group.getLastIndex()), false);
  }

  /** Stops waiting for the seal in progress, if any. */
  public void endSeal() {
    if (sealingIndex != 0) {
      sealingIndex = 0;
      host.getLimits().addActiveSeals(-1);
    }
    if (copyDeadlineNanos != Long.MAX_VALUE) {
      copyDeadlineNanos = Long.MAX_VALUE;
      log.getHistory().getSharing().abandonSealCopy();
    }
  }

  /** Returns the log's mark, or an earlier one that precedes the first pending staged record. */
  private IndexedWatermark findSealableMark() {
    IndexedWatermark mark = log.getMark();
    long pendingOffset = log.getStaging().findFirstPendingOffset(mark.getOffset());
    if (pendingOffset > mark.getOffset()) {
      sealableMark = mark;
      return mark;
    }
    if (sealableMark.index() < sealedMark.index()) {
      sealableMark = sealedMark;
    }
    while (sealableMark.getOffset() < pendingOffset - 1) {
      sealableMark = sealableMark.advance(log.getBatch(sealableMark.index() + 1));
    }
    return sealableMark;
  }

  private boolean isSealing() {
    return sealingIndex != 0 || copyDeadlineNanos != Long.MAX_VALUE;
  }

  private SegmentSharing.Role selectRole() {
    RaftGroup group = log.getGroup();
    if (host.getFeatureLevel() < FeatureLevels.FIFTH
        || group.getLeaderId() == NodeAddress.NO_NODE) {
      return SegmentSharing.Role.ALONE;
    }
    // A copy would send each record over the link between two regions a second time.
    Predicate<Integer> isRemote = nodeId -> host.getZones().areRemote(host.getNodeId(), nodeId);
    if (group.isLeader()) {
      return group.getHostPeerIds().stream().allMatch(isRemote)
          ? SegmentSharing.Role.ALONE
          : SegmentSharing.Role.OFFERS;
    }
    return isRemote.test(group.getLeaderId())
        ? SegmentSharing.Role.ALONE
        : SegmentSharing.Role.COPIES;
  }

  /** Starts the copy of the next offered seal, or else sets {@link #uncopiedMark} to its end. */
  private boolean tryCopyOfferedSeal(IndexedWatermark committedMark, long nowNanos) {
    SegmentSharing sharing = log.getHistory().getSharing();
    SegmentSharing.PeerOffer source =
        sharing.pollSealOffer(sealedMark.getOffset(), committedMark.getOffset());
    IndexedWatermark mark = source == null ? null : findMark(source.offer().lastOffset());
    if (source == null || mark == null) {
      return false;
    }
    boolean isAligned = source.offer().firstOffset() == sealedMark.getOffset() + 1;
    // Early seals would undo the alignment, and each attempt would add a small segment.
    uncopiedMark = isAligned || !host.getLimits().needsEarlySeals(true) ? mark : null;
    if (isAligned
        && sharing.tryCopySeal(
            source,
            log.collectBatches(sealedMark.getOffset(), mark.index()),
            () -> onSealed(mark),
            this::endSeal)) {
      copyDeadlineNanos = nowNanos + COPY_TIMEOUT_NANOS;
    }
    return isSealing();
  }

  /** Returns the mark of the unsealed entry that ends at {@code offset}, or null if none does. */
  private @Nullable IndexedWatermark findMark(long offset) {
    long index = BatchSnapshot.findConsumedIndex(log.getGroup(), offset);
    RecordBatch batch = index > sealedMark.index() ? log.getBatch(index) : null;
    return batch == null || batch.getLastOffset() != offset
        ? null
        : new IndexedWatermark(
            index, new Watermark(offset, batch.logAppendTime(), Watermark.NO_PROOF));
  }

  private void onSealed(IndexedWatermark mark) {
    if (mark.getOffset() <= sealedMark.getOffset()
        || mark.getOffset() > log.getMark().getOffset()) {
      throw new IllegalStateException(
          "partition %d: a seal ends at offset %d, but the sealed offset is %d and the published offset %d"
              .formatted(
                  log.getGroup().getGroupId(),
                  mark.getOffset(),
                  sealedMark.getOffset(),
                  log.getMark().getOffset()));
    }
    previousSealedMark = sealedMark;
    sealedNanos = host.getNowNanos();
    endSeal();
    sealedMark = mark;
    uncopiedMark = null;
    sealDeadlineNanos = 0;
    hasFailed = false;
    host.getLimits().recordSealResult(false, sealedNanos);
    log.updateHistoryContext();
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
                onSealed(mark);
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
              host.getLimits().recordSealResult(true, host.getNowNanos());
              if (sealingIndex == mark.index()) {
                endSeal();
              }
              retryNanos = host.getNowNanos() + RETRY_NANOS;
            });
  }
}
