package io.freshpipe.core.log.partition;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.freshness.ProofTracker;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.base.split.SplitPoint;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.BatchSnapshot;
import io.freshpipe.core.storage.history.HistoryContext;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A log's role as a child. Its leader appends the committed batches of the parent on the same node,
 * with their offsets, up to the parent's {@link SplitPoint}. Until then the parent accepts the
 * child's keys, so a proof needs both logs.
 */
public final class SplitChild {
  private static final long MAX_UNCOMMITTED_BYTES = 1 << 20;
  private static final int CATCH_UP_RECORDS_PER_TICK = 1024;

  /** Loading rows and ids takes no permits, so a node's children take turns, and start on slack. */
  private static final int MAX_LOADING_CHILD_COUNT = 2;

  /** Nothing waits for an unlisted child, and larger batches cost less. */
  private static final long COPY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final PartitionLog log;
  private final PartitionHost host;
  private final RaftGroup group;
  // The parent's proofs, by offset.
  private final ProofTracker parentProofs = new ProofTracker();
  private boolean isLoading;
  private long nextCopyNanos;
  private long previousEndOffset;
  private SplitLinks.@Nullable ParentLog previousParentLog;

  SplitChild(PartitionLog log, PartitionHost host) {
    this.log = log;
    this.host = host;
    group = log.getGroup();
  }

  /** Returns whether the log's watermark is before the end of the copy. */
  public boolean isCopying() {
    return getAppliedPoint().isCopying();
  }

  /** Returns the parent while the log copies it, or its history has skipped offsets; or else -1. */
  public int findParent() {
    PartitionSplit split = host.getSplit();
    return split.isChild(group.getGroupId()) && getAppliedPoint().splitId() == split.id()
        ? group.getGroupId() - split.parentCount()
        : -1;
  }

  /**
   * Returns a supplier, for any thread, of the offset up to which a base of the parent that is
   * already open has the child's rows. A parent drops those only after it has switched.
   */
  public LongSupplier createBaseOffsetLimit() {
    int parent = findParent();
    SplitPoint point = getAppliedPoint();
    SplitLinks links = host.getSplitLinks();
    NodeClock clock = host.getRuntime().clock();
    return () -> {
      SplitLinks.ParentLog parentLog = links.findLog(parent, point.splitId());
      return parentLog == null
              || parentLog.hasSwitched(point.partitionCount())
              || parentLog.watermark().computeBoundNanos(clock.getMonotonicNanos())
                  > FreshnessBudget.NANOS
          ? 0
          : parentLog.watermark().offset();
    };
  }

  /** Returns the offsets that history takes from the parent's, or null. */
  HistoryContext.@Nullable Inheritance findInheritance() {
    int parent = findParent();
    return parent < 0 || findParentLog() == null
        ? null
        : new HistoryContext.Inheritance(parent, getAppliedPoint().offset());
  }

  /** Returns the proof instant of the log's watermark, given that of its own group. */
  long limitProof(long proofNanos) {
    if (!isCopying()) {
      return proofNanos;
    }
    parentProofs.proveClaims(log.getMark().getOffset());
    return Math.min(proofNanos, parentProofs.getProofNanos());
  }

  void setLoading(boolean isLoadingNow) {
    if (isLoading != isLoadingNow) {
      isLoading = isLoadingNow;
      host.getSplitLinks().setLoading(group.getGroupId(), isLoading);
    }
  }

  void onTick() {
    SplitLinks.ParentLog parentLog = findParentLog();
    setLoading(parentLog != null && isCopying() && log.getLastOffset() > 0 && !log.hasRowsAndIds());
    SplitLinks.ParentLog earlierLog = previousParentLog;
    previousParentLog = parentLog;
    if (parentLog == null) {
      return;
    }
    host.getSplitLinks()
        .setCopiedOffset(findParent(), isCopying() ? log.getMark().getOffset() : Long.MAX_VALUE);
    SplitPoint lastPoint = log.getSplits().getLastPoint();
    if (!parentLog.hasSwitched(lastPoint.partitionCount())) {
      parentProofs.addClaim(parentLog.watermark().proofNanos(), parentLog.watermark().offset());
    }
    if (!lastPoint.isCopying() || !group.canPropose()) {
      return;
    }
    if (earlierLog != null
        && log.getLastOffset() > 0
        && log.getLastOffset() >= earlierLog.snapshotOffset()
        && log.getLastOffset() < parentLog.snapshotOffset()
        && log.getLastOffset() < earlierLog.watermark().offset()
        && canAppend()) {
      // The parent has had to compact these entries, and a skip would load the rows again.
      copyParent(earlierLog, lastPoint);
    } else if (isCopyDue() && canAppend()) {
      setLoading(isLoading || (log.getLastOffset() == 0 && parentLog.watermark().offset() > 0));
      copyParent(parentLog, lastPoint);
    }
  }

  private boolean isCopyDue() {
    if (host.getSplit().phase() == PartitionSplit.Phase.SWITCHING) {
      return true;
    }
    return log.getLastOffset() > 0
        ? host.getNowNanos() >= nextCopyNanos
        : host.getLimits().hasSlack()
            && host.getSplitLinks().countLoadingChildren() < MAX_LOADING_CHILD_COUNT;
  }

  private boolean canAppend() {
    return log.getHistory().isLoaded()
        && log.getStarts().findWriteBlockedReason() == null
        && log.findExceededLimit() == null
        && !group.isQuorumUnderMemoryPressure()
        && group.getBytesBetween(group.getCommitIndex(), group.getLastIndex())
            < MAX_UNCOMMITTED_BYTES;
  }

  private void copyParent(SplitLinks.ParentLog parentLog, SplitPoint lastPoint) {
    boolean hasSwitched = parentLog.hasSwitched(lastPoint.partitionCount());
    long endOffset = hasSwitched ? parentLog.lastPoint().offset() : parentLog.watermark().offset();
    if (log.getLastOffset() < Math.min(endOffset, parentLog.snapshotOffset())) {
      Watermark sealed = parentLog.sealedWatermark();
      if (sealed.offset() <= endOffset) {
        proposePoint(true, sealed.offset(), sealed.logAppendTime());
      } else {
        proposePoint(true, endOffset, parentLog.lastPoint().logAppendTime());
      }
    }
    long newRecordCount = previousEndOffset == 0 ? 0 : Math.max(0, endOffset - previousEndOffset);
    previousEndOffset = endOffset;
    long tickEndOffset =
        Math.min(endOffset, log.getLastOffset() + newRecordCount + CATCH_UP_RECORDS_PER_TICK);
    nextCopyNanos = tickEndOffset < endOffset ? 0 : host.getNowNanos() + COPY_INTERVAL_NANOS;
    Iterator<RecordBatch> batches =
        new BatchSnapshot(parentLog.entries(), log.getLastOffset()).iterator();
    while (log.getLastOffset() < tickEndOffset && batches.hasNext()) {
      RecordBatch batch = batches.next();
      if (batch.firstOffset() == log.getLastOffset() + 1) {
        group.propose(batch.payload());
      } else {
        // An operator has accepted a loss of the parent's entries.
        proposePoint(true, batch.getLastOffset(), batch.logAppendTime());
      }
    }
    if (hasSwitched && log.getLastOffset() >= endOffset) {
      SplitPoint lastSkip = log.getSplits().getLastPoint();
      proposePoint(false, lastSkip.offset(), lastSkip.logAppendTime());
    }
  }

  private void proposePoint(boolean isCopying, long offset, long logAppendTime) {
    SplitPoint last = log.getSplits().getLastPoint();
    log.getSplits()
        .proposePoint(
            new SplitPoint(
                last.splitId(),
                last.partitionCount(),
                isCopying,
                log.getLastOffset(),
                offset,
                logAppendTime));
  }

  private SplitLinks.@Nullable ParentLog findParentLog() {
    int parent = findParent();
    return parent < 0 ? null : host.getSplitLinks().findLog(parent, getAppliedPoint().splitId());
  }

  private SplitPoint getAppliedPoint() {
    return log.getSplits().getPoint(log.getMark().index());
  }
}
