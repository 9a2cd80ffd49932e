package io.freshpipe.core.log.partition;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.base.split.SplitPoint;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.BatchSnapshot;

/**
 * A log's role as a parent. It offers its records to the child, and then gives up the child's keys.
 */
final class SplitParent {
  private final PartitionLog log;
  private final PartitionHost host;
  private final RaftGroup group;
  private boolean isLinked;

  SplitParent(PartitionLog log, PartitionHost host) {
    this.log = log;
    this.host = host;
    group = log.getGroup();
  }

  void onTick() {
    PartitionSplit split = host.getSplit();
    if (!split.isParent(group.getGroupId())) {
      removeLink();
      return;
    }
    if (split.phase() == PartitionSplit.Phase.SWITCHING
        && log.getSplits().getLastPoint().partitionCount() < split.getTargetCount()
        && group.canPropose()) {
      log.getSplits()
          .proposePoint(
              new SplitPoint(
                  split.id(),
                  split.getTargetCount(),
                  false,
                  log.getLastOffset(),
                  log.getLastOffset(),
                  log.getLastLogAppendTime()));
    }
    IndexedWatermark mark = log.getMark();
    if (mark.watermark().hasProof() && log.getHistory().isLoaded()) {
      isLinked = true;
      host.getSplitLinks()
          .publishLog(
              group.getGroupId(),
              new SplitLinks.ParentLog(
                  split.id(),
                  mark.watermark(),
                  log.getSplits().getPoint(mark.index()),
                  log.getSealedMark().watermark(),
                  log.getSnapshotWatermark().getOffset(),
                  group.getEntriesThrough(mark.index())));
    }
  }

  /** Returns the index up to which the child needs no entry. One that is far behind skips them. */
  long getCopiedIndex() {
    long offset =
        isLinked ? host.getSplitLinks().getCopiedOffset(group.getGroupId()) : Long.MAX_VALUE;
    return offset >= log.getMark().getOffset()
        ? Long.MAX_VALUE
        : BatchSnapshot.findConsumedIndex(group, offset);
  }

  void removeLink() {
    if (isLinked) {
      isLinked = false;
      host.getSplitLinks().removeLink(group.getGroupId());
    }
  }
}
