package io.freshpipe.core.log.partition;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.StageGate;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.SplitTracker;
import io.freshpipe.core.log.write.CatalogCheck;
import io.freshpipe.core.log.write.WriteQueue;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Advances a log's watermark with its group's commits and proofs, and acknowledges the writes. */
final class LogPublisher {
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final PartitionLog log;
  private final PartitionHost host;
  private final PartitionLog.Downstream downstream;
  private final StageGate<Commit> gate = new StageGate<>();
  private IndexedWatermark mark;
  // Since when commits are unpublished, if any are, and that age at the last call of publish.
  private long unpublishedSinceNanos = Long.MAX_VALUE;
  private long publicationLagNanos;
  private boolean isProofWithheld;

  private record Commit(long commitIndex, long readableIndex, long proofNanos, long sampledNanos) {}

  LogPublisher(PartitionLog log, PartitionHost host, PartitionLog.Downstream downstream) {
    this.log = log;
    this.host = host;
    this.downstream = downstream;
    mark = log.getSnapshotWatermark();
  }

  IndexedWatermark getMark() {
    return mark;
  }

  StageGate<?> getGate() {
    return gate;
  }

  /** Returns whether every commit and proof is published. */
  boolean isCurrent() {
    return unpublishedSinceNanos == Long.MAX_VALUE && !isProofWithheld;
  }

  boolean isStalled() {
    return publicationLagNanos > STALL_NANOS;
  }

  void restartFrom(IndexedWatermark snapshotMark) {
    mark = snapshotMark;
    gate.dropPendingCommit();
  }

  void publishCommits(WriteQueue writes) {
    RaftGroup group = log.getGroup();
    long nowNanos = host.getNowNanos();
    Commit commit =
        gate.delayCommit(
            new Commit(
                group.getCommitIndex(), group.getReadableIndex(), group.getProofNanos(), nowNanos),
            nowNanos);
    if (commit == null) {
      unpublishedSinceNanos = Math.min(unpublishedSinceNanos, nowNanos);
    } else {
      unpublishedSinceNanos =
          commit.sampledNanos() < nowNanos ? commit.sampledNanos() : Long.MAX_VALUE;
    }
    publicationLagNanos = Math.max(0, nowNanos - unpublishedSinceNanos);
    if (commit != null) {
      advanceMark(commit, nowNanos);
      writes.acknowledgeThrough(commit.commitIndex());
    }
  }

  private void advanceMark(Commit commit, long nowNanos) {
    SplitTracker splits = log.getSplits();
    SplitChild splitChild = log.getSplitChild();
    long proofNanos =
        log.getStarts().hasRecordedStart()
                && splits.getMinPartitionCount() <= host.getPartitionCount()
            ? CatalogCheck.selectProof(
                host, splitChild.limitProof(commit.proofNanos()), mark.watermark().proofNanos())
            : mark.watermark().proofNanos();
    isProofWithheld = proofNanos < commit.proofNanos() && !splitChild.isCopying();
    if (isProofWithheld) {
      downstream.requestTicks();
    }
    long readableIndex = Math.min(commit.readableIndex(), splits.findSkipIndex(mark.index()) - 1);
    if (readableIndex <= mark.index() && proofNanos <= mark.watermark().proofNanos()) {
      return;
    }
    if (readableIndex > mark.index()) {
      log.getRecentEntries().addCheckpoint(mark, nowNanos);
    }
    mark =
        Objects.requireNonNullElse(
            log.getEnd().findLastBatchMark(mark.index(), readableIndex), mark);
    while (mark.index() < readableIndex) {
      mark = mark.advance(log.getBatch(mark.index() + 1));
    }
    assert log.getSealedMark().getOffset() <= mark.getOffset()
            && mark.getOffset() <= log.getEnd().getOffset()
        : "the published " + mark + " is before the sealed offset, or after the last";
    mark = mark.withProof(proofNanos);
    downstream.onLogAdvanced();
  }
}
