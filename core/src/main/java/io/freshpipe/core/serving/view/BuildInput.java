package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.log.partition.SplitChild;
import io.freshpipe.core.storage.history.HistorySnapshot;
import io.freshpipe.core.storage.migration.BaseMigrationTask;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.CopyBaseTask;
import io.freshpipe.core.storage.rowstore.LayeredRows;
import io.freshpipe.core.storage.rowstore.RowBase;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One replica's history and log as the input of a view version, and the tasks that read them. */
final class BuildInput {
  private static final long UNKNOWN = -1;

  private final ViewHost host;
  private final PartitionLog log;
  private final ReplayJob job;
  private long estimatedCount = UNKNOWN;
  private long cappedThroughOffset = UNKNOWN;
  // That of the newest build task.
  private @Nullable HistorySnapshot pinnedHistory;

  BuildInput(ViewHost host, PartitionLog log, ReplayJob job) {
    this.host = host;
    this.log = log;
    this.job = job;
  }

  /** Returns whether the program is compiled, history is loaded and the log has a watermark. */
  boolean isUsable() {
    return job.isCompiled() && log.getHistory().isLoaded() && log.getMark().watermark().hasProof();
  }

  /**
   * Returns whether the replica has every record after {@code offset}, with the group's erasures
   * applied.
   */
  boolean isCompleteAfter(long offset) {
    return offset >= log.getSnapshotWatermark().getOffset()
        || (log.getHistory().covers(offset, log.getSealedMark().getOffset())
            && isErasedAfter(offset));
  }

  /**
   * Returns whether any newer base is better than the one at {@code offset}, since history cannot
   * replace it soon. A short gap is copied in any case, and is far smaller than a base.
   */
  boolean needsPeerBase(long offset) {
    return !isCompleteAfter(offset)
        && (offset == 0
            || shouldQueryPeers(offset)
            || !isErasedAfter(offset)
            // Each further damaged segment would cost another failed fold.
            || log.getHistory().hasDamagedSegments()
            || log.getHistory().isUrgentCopyBlocked(offset));
  }

  /**
   * Returns whether a fold after {@code offset} would read the object store, which may be absent.
   */
  boolean needsObjectStore(long offset) {
    return offset < log.getSnapshotWatermark().getOffset()
        && log.getHistory().hasStubsAfter(offset);
  }

  private boolean isErasedAfter(long offset) {
    long erasureId = host.getCatalog().getErasureProgress().getAppliedId(job.getViewId());
    return log.getHistory().isErasedAfter(offset, erasureId);
  }

  /** Returns whether a peer's base could save much of the fold after {@code offset}. */
  boolean shouldQueryPeers(long offset) {
    return log.getSealedMark().getOffset() - offset
        > BaseCosts.computeMinPeerGain(getMinCopiedRecords());
  }

  /** Returns the estimated number of the view's input records, or 0 while history is missing. */
  long estimateKnownCount() {
    if (estimatedCount == UNKNOWN && isUsable()) {
      estimatedCount = countInputs(job.getProgram());
      recordCappedOffset(log.getMark().getOffset());
    }
    return Math.max(0, estimatedCount);
  }

  /** Returns {@link #estimateKnownCount}, or an upper bound while history is missing. */
  long estimateCount() {
    long knownCount = estimateKnownCount();
    return estimatedCount == UNKNOWN && isUsable() ? log.getMark().getOffset() : knownCount;
  }

  /** Returns about how many of the view's input records follow {@code offset}. */
  long estimateCountAfter(long offset) {
    double earlierShare = (double) Math.max(0, offset) / Math.max(1, log.getMark().getOffset());
    return (long) (estimateCount() * Math.max(0, 1 - earlierShare));
  }

  long getMinCopiedRecords() {
    return host.getLimits().getTuning().minCopiedRecords();
  }

  /**
   * Returns a task that finds the newest base, here or at a peer.
   *
   * @param offset that of the local base, which decides how much newer a peer's must be
   */
  LocateBaseTask createPeerSearch(long offset) {
    LocateBaseTask search =
        createSearch(log.getGroup().getHostPeerIds(), computeMinPeerGain(offset));
    SplitChild child = log.getSplitChild();
    if (child.findParent() >= 0) {
      search.setParentCopy(
          CopyBaseTask.createParentCopies(
              getDirectory(),
              child.findParent(),
              job.getProgram().getDefinition(),
              child.createBaseOffsetLimit(),
              host.getRowStores().getMemory()),
          child.findParent());
    }
    return search;
  }

  /** With a gain above 0, the search ends with the local base if no peer answers. */
  private long computeMinPeerGain(long offset) {
    if (needsPeerBase(offset)) {
      return 0;
    }
    return needsObjectStore(offset) ? 1 : BaseCosts.computeMinPeerGain(getMinCopiedRecords());
  }

  LocateBaseTask createLocalSearch() {
    return createSearch(List.of(), 0);
  }

  /** Returns whether a base may be written, or the records after {@code offset} fit in chains. */
  boolean hasSpaceToFoldAfter(long offset) {
    long chainBytes = estimateCountAfter(offset) * BuildTask.TYPICAL_UPDATE_BYTES;
    if (job.isRequired()) {
      return getDirectory().hasFreeSpace() || chainBytes <= LayeredRows.MAX_CHAIN_BYTES;
    }
    return BaseDirectory.hasSpaceForReplay(host.getRuntime().files())
        || chainBytes <= host.getRowStores().getTuning().minChainBytes();
  }

  BaseDirectory getDirectory() {
    return BaseDirectory.forReplica(host.getRuntime().files(), log.getGroup().getGroupId())
        .withKeys(host.supplyStoredKeys(log.getGroup().getGroupId()));
  }

  RowBase createEmptyBase() {
    return RowBase.createEmpty(getDirectory(), job.getViewId(), host.getRowStores().getMemory());
  }

  /** Takes over {@code base}. */
  ViewBuild createBuild(RowBase base) {
    return new ViewBuild(new LayeredRows(job.getProgram(), base), base.getOffset());
  }

  /**
   * Returns a task that advances {@code build} to {@code mark}. The input must be complete after
   * the build's offset.
   */
  BuildTask createBuildTask(ViewBuild build, IndexedWatermark mark, boolean endsWithBase) {
    recordCappedOffset(mark.getOffset());
    long offset = build.getOffset();
    long historyEndOffset =
        offset < log.getSnapshotWatermark().getOffset() ? log.getSealedMark().getOffset() : offset;
    HistorySnapshot history = log.getHistory().pinSnapshot();
    pinnedHistory = history;
    return new BuildTask(
        host.getRuntime().clock(),
        job,
        build,
        new BuildTask.Plan(
            history::close,
            offset < historyEndOffset ? history.getRanges(offset, historyEndOffset) : List.of(),
            log.collectBatches(historyEndOffset, mark.index()),
            mark.getLogAppendTime(),
            cappedThroughOffset,
            host.getRowStores().getTuning().maxChainBytes(),
            endsWithBase));
  }

  /**
   * Returns a task that takes over {@code base}. The input must be complete through {@code mark}.
   */
  BaseMigrationTask createMigration(RowBase base, IndexedWatermark mark) {
    long historyEndOffset =
        log.getSnapshotWatermark().getOffset() > 0 ? log.getSealedMark().getOffset() : 0;
    HistorySnapshot history = log.getHistory().pinSnapshot();
    return new BaseMigrationTask(
        job.getProgram(),
        host.getCatalog(),
        base,
        new BaseMigrationTask.Records(
            history::close,
            historyEndOffset > 0 ? history.getRanges(0, historyEndOffset) : List.of(),
            log.collectBatches(historyEndOffset, mark.index())),
        host.getRowStores().getMemory());
  }

  /** Returns whether a build task keeps a segment that would otherwise be deleted. */
  boolean isDelayingDeletion() {
    return pinnedHistory != null && pinnedHistory.isDelayingDeletion();
  }

  /**
   * The cap covers the input at the replay's start, also on a replica that first waits for a peer.
   */
  private void recordCappedOffset(long offset) {
    if (cappedThroughOffset == UNKNOWN) {
      cappedThroughOffset = offset;
    }
  }

  private LocateBaseTask createSearch(List<Integer> peerIds, long minPeerGain) {
    return new LocateBaseTask(host, getDirectory(), job.getViewId(), peerIds, minPeerGain);
  }

  /** Counts the view's inputs in history, and assumes the same share of the log's tail. */
  private long countInputs(ViewProgram program) {
    long sealedOffset = log.getSealedMark().getOffset();
    long tailCount = log.getMark().getOffset() - sealedOffset;
    if (sealedOffset == 0) {
      return tailCount;
    }
    if (!log.getHistory().covers(0, sealedOffset)) {
      return UNKNOWN;
    }
    long inputCount = 0;
    for (int streamId : program.getStreamIds()) {
      inputCount += log.getHistory().getRecordCount(streamId, program.getDefinition().entityId());
    }
    return inputCount
        + (long)
            (tailCount * ((double) inputCount / Math.max(1, log.getHistory().getRecordCount())));
  }
}
