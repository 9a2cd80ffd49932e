package io.freshpipe.core.node;

import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.TransferReason;
import io.freshpipe.core.log.archive.StoreStatus;
import io.freshpipe.core.log.write.HotKeyTracker;
import io.freshpipe.core.log.write.IngestStatistics;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.storage.rowstore.RowStoreManager;
import io.freshpipe.protocol.message.Response;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A sample of a node's gauges and counters.
 *
 * @param slackNanos what is left of the freshness budget for background work
 * @param allowedWorkers the mean number of workers that replay may keep busy
 * @param backgroundNanos the worker time that each class has used since the start
 * @param clockErrorMillis how far the local wall clock is ahead of cluster time
 */
public record NodeMetrics(
    List<Partition> partitions,
    NodeReport report,
    long slackNanos,
    double allowedWorkers,
    Map<WorkClass, Long> backgroundNanos,
    RowStoreManager.Statistics rows,
    long logTailBytes,
    long recentIdBytes,
    Map<TransferReason, Long> transferCounts,
    long sentFrameCount,
    long sentFrameBytes,
    long clockErrorMillis,
    List<IngestStatistics.Sample> streams,
    List<SourceWatermarks.Status> sources,
    Map<String, Integer> rejectedRecordCounts,
    HotKeyTracker.@Nullable Estimate hottestKey) {
  /**
   * One replica.
   *
   * @param watermarks one for each {@link Stage}, in order
   * @param missingOffsetCount the history that is still to be copied from peers
   */
  public record Partition(
      int partition,
      boolean isLeader,
      List<Response.StageWatermark> watermarks,
      long historyBytes,
      long historyRecordCount,
      long missingOffsetCount,
      StoreStatus objects) {}
}
