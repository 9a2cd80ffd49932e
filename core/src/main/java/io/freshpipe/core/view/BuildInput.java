package io.freshpipe.core.view;

import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.feature.ViewRows;
import io.freshpipe.core.freshness.IndexedWatermark;
import io.freshpipe.core.history.HistorySnapshot;
import io.freshpipe.core.history.SegmentRange;
import io.freshpipe.core.partition.PartitionHost;
import io.freshpipe.core.partition.PartitionLog;
import io.freshpipe.core.view.BuildTask.FinalCheckpoint;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.List;

/** One replica's history and log as the input of a view version, and the tasks that read them. */
final class BuildInput {
  private static final long UNKNOWN = -1;

  private final PartitionHost host;
  private final PartitionLog log;
  private final ReplayJob job;
  private long estimatedCount = UNKNOWN;
  private long cappedThroughOffset = UNKNOWN;

  BuildInput(PartitionHost host, PartitionLog log, ReplayJob job) {
    this.host = host;
    this.log = log;
    this.job = job;
  }

  /** Returns whether the program is compiled, history is loaded and the log has a watermark. */
  boolean isUsable() {
    return job.isCompiled() && log.getHistory().isLoaded() && log.getMark().watermark().hasProof();
  }

  /** Returns whether the replica has every record after {@code offset}. */
  boolean isCompleteAfter(long offset) {
    return offset >= log.getSnapshotWatermark().getOffset()
        || log.getHistory().covers(offset, log.getSealedMark().getOffset());
  }

  /** Returns whether a peer's checkpoint could save much of the fold after {@code offset}. */
  boolean shouldQueryPeers(long offset) {
    return log.getSealedMark().getOffset() - offset
        > CheckpointCosts.computeMinPeerGain(getMinCheckpointRecords());
  }

  /** Returns the estimated number of the view's input records, or 0 while history is missing. */
  long estimateKnownCount() {
    if (estimatedCount == UNKNOWN && isUsable()) {
      estimatedCount = countInputs(job.getProgram());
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

  long getMinCheckpointRecords() {
    return host.getLimits().getTuning().minCheckpointRecords();
  }

  ViewBuild createEmptyBuild() {
    return new ViewBuild(
        job.getProgram(), new ViewRows(job.getProgram(), host.getLimits().getRowMemory()), 0, 0);
  }

  /**
   * Returns a task that finds the newest checkpoint, here or at a peer.
   *
   * @param offset that of the local checkpoint, which decides how much newer a peer's must be
   */
  LocateCheckpointTask createPeerSearch(long offset) {
    return createSearch(
        log.getGroup().getHostPeerIds(),
        isCompleteAfter(offset)
            ? CheckpointCosts.computeMinPeerGain(getMinCheckpointRecords())
            : 0);
  }

  LocateCheckpointTask createLocalSearch() {
    return createSearch(List.of(), 0);
  }

  /**
   * Returns a task that advances {@code build} to {@code mark}. The input must be complete after
   * the offset of {@code build} or {@code checkpointOffset}, whichever is higher.
   */
  BuildTask createBuildTask(
      ViewBuild build,
      long checkpointOffset,
      IndexedWatermark mark,
      FinalCheckpoint finalCheckpoint) {
    if (cappedThroughOffset == UNKNOWN) {
      cappedThroughOffset = mark.getOffset();
    }
    long resumeOffset = Math.max(build.getOffset(), checkpointOffset);
    long historyEndOffset =
        resumeOffset < log.getSnapshotWatermark().getOffset()
            ? log.getSealedMark().getOffset()
            : resumeOffset;
    return createTask(
        build,
        checkpointOffset,
        historyEndOffset,
        log.collectBatches(historyEndOffset, mark.index()),
        mark.getSourceTime(),
        finalCheckpoint);
  }

  /** Returns a task that advances a checkpoint to the end of history, in rows of its own. */
  BuildTask createRefreshTask(long checkpointOffset, long evictionTime) {
    return createTask(
        createEmptyBuild(),
        checkpointOffset,
        log.getSealedMark().getOffset(),
        List.of(),
        evictionTime,
        FinalCheckpoint.ALWAYS);
  }

  private LocateCheckpointTask createSearch(List<Integer> peerIds, long minPeerGain) {
    return new LocateCheckpointTask(
        host.getRuntime(), log.getGroup().getGroupId(), job.getViewId(), peerIds, minPeerGain);
  }

  private BuildTask createTask(
      ViewBuild build,
      long checkpointOffset,
      long historyEndOffset,
      List<RecordBatch> batches,
      long evictionTime,
      FinalCheckpoint finalCheckpoint) {
    long afterOffset = Math.max(build.getOffset(), checkpointOffset);
    HistorySnapshot history = log.getHistory().pinSnapshot();
    return new BuildTask(
        host.getRuntime(),
        job,
        build,
        new BuildTask.Plan(
            log.getGroup().getGroupId(),
            checkpointOffset,
            history,
            afterOffset < historyEndOffset
                ? history.getRanges(afterOffset, historyEndOffset)
                : List.of(),
            batches,
            evictionTime,
            cappedThroughOffset,
            getMinCheckpointRecords(),
            finalCheckpoint));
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
    try (HistorySnapshot history = log.getHistory().pinSnapshot()) {
      for (SegmentRange range : history.getRanges(0, sealedOffset)) {
        for (int streamId : program.getStreamIds()) {
          inputCount += range.getRecordCount(streamId, program.getDefinition().entityId());
        }
      }
    }
    return inputCount
        + (long)
            (tailCount * ((double) inputCount / Math.max(1, log.getHistory().getRecordCount())));
  }
}
