package io.freshpipe.core.operations.rejected;

import io.freshpipe.core.base.erasure.InvalidRecordEraser;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.partition.PartitionHost;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.storage.history.HistorySnapshot;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.rejected.RejectedFormat;
import io.freshpipe.protocol.rejected.RejectedPage;
import io.freshpipe.protocol.rejected.RejectedQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Lists and counts the invalid Kafka records of one replica. */
public final class RejectedRecordReader {
  private static final int JOB_ID = Integer.MAX_VALUE;
  private static final long PROOF_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long EXPIRY_CHECK_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The interval between two counts, as a multiple of the time that the first ran on a worker. */
  private static final int COUNT_PAUSE_FACTOR = 20;

  private final PartitionHost host;
  private final PartitionLog log;
  private final List<PendingQuery> pendingQueries = new ArrayList<>();
  private final Map<Integer, Count> countsByStreamId = new TreeMap<>();
  private boolean hasScannedHistory;
  private long nextCountNanos;
  private int countedPartitionCount;

  private record PendingQuery(
      Request.ListRejected request,
      Consumer<Response> reply,
      long arrivalNanos,
      long arrivalMillis) {}

  private record Count(long recordCount, long offset, long expiryNanos) {
    static final Count UNKNOWN = new Count(0, 0, 0);
  }

  public RejectedRecordReader(PartitionHost host, PartitionLog log) {
    this.host = host;
    this.log = log;
  }

  /**
   * Answers with every record that was accepted before this call. The page omits those after the
   * cluster time {@code arrivalMillis}, since other partitions' pages may lack earlier ones.
   */
  public void submitQuery(
      Request.ListRejected request, long arrivalMillis, Consumer<Response> reply) {
    pendingQueries.add(new PendingQuery(request, reply, host.getNowNanos(), arrivalMillis));
    log.getGroup().requestProof();
  }

  public boolean hasPendingQueries() {
    return !pendingQueries.isEmpty();
  }

  public void onTick(long nowNanos) {
    if (hasPendingQueries()) {
      pendingQueries.removeIf(pending -> tryStartQuery(pending, nowNanos));
    }
  }

  /** Adds each stream's count to {@code totalsByStreamId}, if this replica leads. */
  public void addCounts(Map<Integer, Long> totalsByStreamId) {
    countsByStreamId.forEach(
        (streamId, count) -> totalsByStreamId.merge(streamId, count.recordCount(), Long::sum));
  }

  /** Counts the records of one stream again, if they may have changed. */
  public void updateCounts(long nowNanos) {
    if (!log.getGroup().isLeader() || countedPartitionCount != host.getPartitionCount()) {
      countedPartitionCount = host.getPartitionCount();
      countsByStreamId.clear();
      hasScannedHistory = false;
      return;
    }
    // A count would omit the records of earlier terms, and the pause would delay the next one.
    if (log.getMark().index() < log.getGroup().getTermStartIndex()) {
      return;
    }
    if (!hasScannedHistory && hasWholeHistory()) {
      hasScannedHistory = true;
      try (HistorySnapshot history = log.getHistory().pinSnapshot()) {
        history.getRanges(0, log.getSealedMark().getOffset()).stream()
            .flatMap(range -> range.listStreamIds(RejectedFormat.ENTITY_ID).stream())
            .forEach(streamId -> countsByStreamId.put(streamId, Count.UNKNOWN));
      }
    }
    Map<Integer, Long> lastOffsets = log.getLastRejectedOffsets();
    lastOffsets.keySet().forEach(streamId -> countsByStreamId.putIfAbsent(streamId, Count.UNKNOWN));
    countsByStreamId.forEach(
        (streamId, count) -> {
          boolean isOutdated =
              count.offset() < lastOffsets.getOrDefault(streamId, 0L)
                  || nowNanos >= count.expiryNanos();
          StreamSchema stream = host.getCatalog().findStream(streamId);
          if (isOutdated && stream != null && nowNanos >= nextCountNanos && hasWholeHistory()) {
            startCount(stream, nowNanos);
          }
        });
  }

  private void startCount(StreamSchema stream, long startNanos) {
    long offset = log.getMark().getOffset();
    nextCountNanos = startNanos + EXPIRY_CHECK_NANOS;
    RejectedScanTask scan =
        createScan(stream, RejectedQuery.createCount(stream.id(), Long.MAX_VALUE));
    submitScan(
        scan,
        page -> {
          nextCountNanos = startNanos + COUNT_PAUSE_FACTOR * scan.getRunningNanos();
          long expiryNanos =
              page.recordCount() == 0 ? Long.MAX_VALUE : startNanos + EXPIRY_CHECK_NANOS;
          countsByStreamId.put(stream.id(), new Count(page.recordCount(), offset, expiryNanos));
        },
        // History reports and repairs a damaged file, and the count stays due.
        _ -> {});
  }

  private boolean tryStartQuery(PendingQuery pending, long nowNanos) {
    if (pending.request().partitionCount() != host.getPartitionCount()) {
      failQuery(pending, "is being split; try again");
      return true;
    }
    RejectedQuery query = pending.request().query();
    StreamSchema stream = host.getCatalog().findStream(query.streamId());
    if (stream != null
        && log.getMark().watermark().proofNanos() > pending.arrivalNanos()
        && hasWholeHistory()) {
      long offset = log.getMark().getOffset();
      long maxListedId =
          Math.min(
              query.maxListedId(),
              RejectedFormat.computeId(pending.arrivalMillis(), Long.MAX_VALUE));
      submitScan(
          createScan(
              stream,
              new RejectedQuery(stream.id(), query.afterId(), maxListedId, query.maxCountedId())),
          page ->
              pending
                  .reply()
                  .accept(
                      new Response.RejectedRecords(pending.request().requestId(), offset, page)),
          failure -> failQuery(pending, "cannot read its history: " + failure));
      return true;
    }
    boolean isExpired = nowNanos - pending.arrivalNanos() > PROOF_TIMEOUT_NANOS;
    if (isExpired) {
      failQuery(pending, "lacks a leader, the stream or a part of its history");
    }
    return isExpired;
  }

  private boolean hasWholeHistory() {
    return log.getHistory().isLoaded()
        && log.getHistory().covers(0, log.getSealedMark().getOffset());
  }

  private RejectedScanTask createScan(StreamSchema stream, RejectedQuery query) {
    long sealedOffset = log.getSealedMark().getOffset();
    List<RecordBatch> tail =
        log.getLastRejectedOffsets().getOrDefault(stream.id(), 0L) > sealedOffset
            ? log.collectBatches(sealedOffset, log.getMark().index())
            : List.of();
    RejectedCursor cursor =
        new RejectedCursor(
            stream.id(),
            log.getHistory().pinSnapshot(),
            sealedOffset,
            tail,
            host.getSplit().getServedKeys(log.getGroup().getGroupId()));
    return new RejectedScanTask(
        query,
        stream.computeMaxHorizon(),
        cursor,
        new InvalidRecordEraser(
            host.getCatalog().getErasures(), stream, InvalidRecordEraser.NO_SEARCH),
        host.getRuntime().clock());
  }

  private void submitScan(
      RejectedScanTask scan, Consumer<RejectedPage> onPage, Consumer<Exception> onFailure) {
    host.getHistoryResources()
        .getExecutor()
        .submitTask(WorkClass.MAINTENANCE, JOB_ID, scan, onPage, onFailure);
  }

  private void failQuery(PendingQuery pending, String reason) {
    pending
        .reply()
        .accept(
            new Response.Failure(
                pending.request().requestId(),
                ErrorCode.UNAVAILABLE,
                log.getGroup().getLeaderId(),
                host.getMetadataVersion(),
                "a replica of partition " + pending.request().partition() + " " + reason));
  }
}
