package io.freshpipe.core.serving.indexnode;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.serving.view.ViewManager;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.LiveRows;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Offers the bases of a node's replicas to index nodes. A request starts a merge if the base is not
 * recent, and pins the log entries after the base while the index node copies it.
 */
final class BaseExporter {
  private static final long MAX_REUSE_GAP_RECORDS = 512;
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ViewManager views;
  private final FileStore files;
  private final Map<Integer, Map<Integer, Export>> exportsByPartition = new HashMap<>();

  /** The repeated requests for one program's base, which must be at {@code minOffset} or later. */
  private record Export(long minOffset, long pinnedIndex, long requestedNanos) {}

  BaseExporter(ViewManager views, FileStore files) {
    this.views = views;
    this.files = files;
  }

  /**
   * Renews an index node's request, and returns the base's offset or the replay's progress.
   *
   * @param admissionThrottleReason why the admission controller throttles replay, or null
   */
  BaseOffer handleRequest(
      FeedMessage.BaseRequest request,
      PartitionLog log,
      @Nullable String admissionThrottleReason,
      long nowNanos) {
    NodeReport.ViewPartition report = views.findReport(request.viewId(), request.partition());
    if (report == null) {
      return BaseOffer.NONE;
    }
    LiveRows rows = views.findExportableRows(request.viewId(), request.partition());
    if (rows == null) {
      views.recordMissingExport(request.viewId());
    }
    long offset = rows == null ? BaseOffer.NOT_READY : prepareBase(request, rows, log, nowNanos);
    String diskProblem = findDiskProblem(rows);
    if (diskProblem != null && (offset == BaseOffer.NOT_READY || request.hasLoadFailed())) {
      return new BaseOffer(
          BaseOffer.NOT_READY,
          report.replayedRecordCount(),
          report.totalRecordCount(),
          diskProblem);
    }
    return new BaseOffer(
        offset,
        report.replayedRecordCount(),
        report.totalRecordCount(),
        rows == null ? views.findThrottleReason(request.viewId(), admissionThrottleReason) : null);
  }

  /** Returns the log index after which a partition's entries must stay in memory. */
  long getPinnedIndex(int partition) {
    long index = Long.MAX_VALUE;
    for (Export export : exportsByPartition.getOrDefault(partition, Map.of()).values()) {
      index = Math.min(index, export.pinnedIndex());
    }
    return index;
  }

  void removeExpiredRequests(long nowNanos) {
    for (Map<Integer, Export> exports : exportsByPartition.values()) {
      exports.values().removeIf(each -> nowNanos - each.requestedNanos() > REQUEST_TIMEOUT_NANOS);
    }
    exportsByPartition.values().removeIf(Map::isEmpty);
  }

  /** Returns why this node cannot write a new base, or null. */
  private @Nullable String findDiskProblem(@Nullable LiveRows rows) {
    boolean hasSpace =
        rows == null
            ? BaseDirectory.hasSpaceForReplay(files)
            : rows.getBase().getDirectory().hasFreeSpace();
    if (!hasSpace) {
      return BaseDirectory.NO_SPACE_REASON;
    }
    return rows != null && rows.hasFailed() ? BaseOffer.FILE_ERROR_REASON : null;
  }

  /** Returns the offset of a base that the log continues, or {@link BaseOffer#NOT_READY}. */
  private long prepareBase(
      FeedMessage.BaseRequest request, LiveRows rows, PartitionLog log, long nowNanos) {
    Map<Integer, Export> exports =
        exportsByPartition.computeIfAbsent(request.partition(), _ -> new HashMap<>());
    Export previous = exports.get(request.viewId());
    long minOffset =
        previous == null ? log.getMark().getOffset() - MAX_REUSE_GAP_RECORDS : previous.minOffset();
    long offset = rows.getBase().getOffset();
    boolean isRecent = offset >= Math.max(minOffset, log.getSnapshotWatermark().getOffset());
    // Without disk space, an index node can load only the empty base.
    if (request.isWaitingForSpace() && !(isRecent && offset == 0)) {
      return BaseOffer.NOT_READY;
    }
    exports.put(
        request.viewId(), new Export(minOffset, log.getGroup().getSnapshot().index(), nowNanos));
    // A merge replaces a damaged file, or else finds the damage.
    if (!isRecent || request.hasLoadFailed()) {
      rows.requestMerge();
    }
    return isRecent ? offset : BaseOffer.NOT_READY;
  }
}
