package io.freshpipe.core.serving.scan;

import io.freshpipe.core.base.freshness.SourceInstant;
import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.partition.PartitionHost;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.serving.view.ViewPrograms;
import io.freshpipe.core.storage.history.HistorySnapshot;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.migration.CatalogMigration;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The open scans of a shard's replicas. Each computes one page ahead, on replay permits. A client
 * polls for pages, and opens a new scan from its last position after any failure.
 */
public final class ScanService {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScanService.class);
  private static final String NO_HEAP_REASON = "other scans use its share of the heap";
  private static final String NO_SLACK_REASON = "it has no slack in the freshness budget";
  private static final int JOB_ID = Integer.MAX_VALUE;
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final long PROOF_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  // How long a scan waits for slack before it moves. A started one would lose its current page.
  private static final long UNSTARTED_SLACK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long STARTED_SLACK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int MAX_KEY_QUERY_BYTES = 8 << 10;
  private static final long MAX_NEWEST_EVENT_AGE_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private static final long MAX_BUFFER_BYTES = 16 << 20;
  private static final int PAGE_BYTES = 512 << 10;

  /** A chunk, the rows of its keys, and the query, the open segment and the pages. */
  private static final int BUFFERS_PER_SCAN = 3;

  /** A short key takes 8 bytes in a query, and about 250 once it is decoded and indexed. */
  private static final long HEAP_BYTES_PER_QUERY_BYTE = 32;

  private static final int MIN_SCAN_COUNT = 4;

  /** Beyond this many open scans, a search for references too needs free heap in their share. */
  private static final int MAX_OPEN_SEARCH_COUNT = 64;

  private final PartitionHost host;
  private final ViewPrograms programs;
  private final SourceWatermarks sources;
  private final HeapBudget.Account heap;
  private final HeapBudget.Account largeKeyHeap;
  private final PartitionScan.Limits limits;
  private final Map<Long, OpenScan> scansById = new HashMap<>();

  public ScanService(
      PartitionHost host,
      ViewPrograms programs,
      SourceWatermarks sources,
      HeapBudget heapBudget,
      long maxRowBytes) {
    this.sources = sources;
    this.host = host;
    this.programs = programs;
    heap = heapBudget.getAccount(HeapShare.HISTORY_SCANS);
    largeKeyHeap = heapBudget.getAccount(HeapShare.LARGE_SCAN_KEY);
    long bufferBytes = heap.getMaxBytes() / BUFFERS_PER_SCAN / MIN_SCAN_COUNT;
    limits =
        new PartitionScan.Limits(Math.min(MAX_BUFFER_BYTES, bufferBytes), PAGE_BYTES, maxRowBytes);
  }

  /**
   * Answers at once. The scan stays open after {@code BEHIND}, while it waits for a proof, and
   * after {@code THROTTLED}, while it computes a page.
   */
  public Response pollScan(Request.Scan request, PartitionLog log) {
    if (request.query().length > 0 && !scansById.containsKey(request.scanId())) {
      long scanBytes = computeScanBytes(request);
      OpenScan opened = new OpenScan(request);
      // Exports can hold the whole share for hours, and such a scan fills little of its buffers.
      boolean isExempt =
          opened.isSearch
              ? scansById.size() < MAX_OPEN_SEARCH_COUNT
              : !opened.needsSlack
                  && scansById.values().stream()
                      .allMatch(other -> other.needsSlack || other.isSearch);
      if (!isExempt
          && heap.getUsedBytes() > 0
          && heap.getUsedBytes() + scanBytes > heap.computeLimitBytes()) {
        recordThrottle(NO_HEAP_REASON, request);
        return createFailure(request, ErrorCode.OVERLOADED, NO_HEAP_REASON);
      }
      heap.addBytes(scanBytes);
      scansById.put(request.scanId(), opened);
      log.getGroup().requestProof();
    }
    OpenScan scan = scansById.get(request.scanId());
    if (scan == null || scan.request.partition() != request.partition()) {
      return createFailure(request, ErrorCode.UNAVAILABLE, "the scan has expired");
    }
    Response response = scan.takePage(request, log);
    if (scan.hasEnded) {
      scansById.remove(request.scanId());
      scan.close();
    }
    return response;
  }

  /** Returns the number of open scans for each description of a query. */
  public Map<String, Integer> countScansByJob() {
    return mergeByJob(_ -> 1, Integer::sum);
  }

  /** A command scans the partitions in ascending order. */
  public Map<String, Integer> findLowestPartitionsByJob() {
    return mergeByJob(scan -> scan.request.partition(), Math::min);
  }

  private Map<String, Integer> mergeByJob(
      ToIntFunction<OpenScan> getValue, BinaryOperator<Integer> mergeValues) {
    Map<String, Integer> values = new TreeMap<>();
    for (OpenScan scan : scansById.values()) {
      if (scan.task != null && !scan.isSearch) {
        values.merge(
            scan.task.description + (scan.task.reservation.isWaiting() ? ", waiting for heap" : ""),
            getValue.applyAsInt(scan),
            mergeValues);
      }
    }
    return values;
  }

  /** Closes the scans whose clients have stopped polling, or whose heap is recalled. */
  public void closeIdleScans(long nowNanos) {
    scansById
        .values()
        .removeIf(
            scan -> {
              boolean mustClose =
                  nowNanos - scan.pollNanos > IDLE_TIMEOUT_NANOS
                      || (scan.task != null && scan.task.reservation.isRecalled());
              if (mustClose) {
                scan.close();
              }
              return mustClose;
            });
  }

  private long computeScanBytes(Request.Scan request) {
    return (ScanQuery.selectsReferences(request.query())
            ? PAGE_BYTES
            : BUFFERS_PER_SCAN * limits.bufferBytes())
        + HEAP_BYTES_PER_QUERY_BYTE * request.query().length;
  }

  /** The status of a rekey shows the reason. */
  private void recordThrottle(String reason, Request.Scan request) {
    host.getLimits().recordBackfillThrottle(describeRefusal(request, reason), host.getNowNanos());
  }

  private String describeRefusal(Request.Scan request, String reason) {
    return "node %d cannot scan partition %d: %s"
        .formatted(host.getNodeId(), request.partition(), reason);
  }

  private Response createFailure(Request.Scan request, ErrorCode code, String reason) {
    return new Response.Failure(
        request.requestId(),
        code,
        NodeAddress.NO_NODE,
        host.getMetadataVersion(),
        code == ErrorCode.INVALID_REQUEST ? reason : describeRefusal(request, reason));
  }

  /**
   * Returns null unless the replica has every record that was accepted before {@code sinceNanos}.
   */
  private @Nullable ReplicaSnapshot tryPinSnapshot(PartitionLog log, long sinceNanos) {
    long sealedOffset = log.getSealedMark().getOffset();
    if (log.getMark().watermark().proofNanos() <= sinceNanos
        || CatalogMigration.isPending(host.getCatalog())
        || host.getCatalog().getErasureProgress().isImportPending()
        || host.getLocalHistory().findReadBlockedReason() != null
        || !log.getHistory().isLoaded()
        || !log.getHistory().covers(0, sealedOffset)) {
      return null;
    }
    HistorySnapshot history = log.getHistory().pinSnapshot();
    return new ReplicaSnapshot(
        history.getRanges(0, sealedOffset),
        log.collectBatches(sealedOffset, log.getMark().index()),
        log.getMark().getOffset(),
        history::close,
        host.getCatalog(),
        programs.copyPrograms(),
        host.getSplit().getServedKeys(log.getGroup().getGroupId()));
  }

  private long computeSourceLagMillis(int streamId, int entityId, PartitionLog log) {
    SourceWatermarks.OldestSource oldest =
        sources.findOldestSource(
            entityId,
            id -> id == streamId,
            host.getCatalog(),
            log.getGroup().getGroupId(),
            log.getMark().watermark().proofNanos());
    long nowNanos = host.getNowNanos();
    SourceInstant now =
        new SourceInstant(nowNanos, nowNanos, host.getClusterClock().getUpperTimeMillis());
    return oldest == null
        ? 0
        : 1 + TimeUnit.NANOSECONDS.toMillis(oldest.instant().computeAgeNanos(now));
  }

  /** An erasure's command waits for such a scan, which reads little. */
  private static boolean readsNewestEventsOfKey(byte[] encodedQuery, long timeMillis) {
    if (encodedQuery.length > MAX_KEY_QUERY_BYTES || timeMillis == 0) {
      return false;
    }
    try {
      ScanQuery query = ScanQuery.decode(encodedQuery);
      return query.kind() == ScanQuery.Kind.EVENTS
          && query.keys().size() == 1
          && query.viewIds().isEmpty()
          && query.events().startTime() >= timeMillis - MAX_NEWEST_EVENT_AGE_MILLIS;
    } catch (MalformedDataException _) {
      // The first page reports it.
      return false;
    }
  }

  private final class OpenScan {
    private final Request.Scan request;
    private final boolean needsSlack;
    // A write waits for a search for references.
    private final boolean isSearch;
    private final long openNanos = host.getNowNanos();
    private long pollNanos;
    private long lastSlackNanos = openNanos;
    private boolean hasEnded;
    private @Nullable PageTask task;
    private final List<TaskExecutor.Handle> handles = new ArrayList<>(1);
    private PartitionScan.@Nullable Page page;
    private @Nullable Exception failure;

    OpenScan(Request.Scan request) {
      this.request = request;
      isSearch = ScanQuery.selectsReferences(request.query());
      // Only a node with an object store has workers for STORE_REQUEST.
      needsSlack =
          !isSearch
              && (host.getRuntime().objectStorage() == null
                  || !readsNewestEventsOfKey(request.query(), host.getTrustedTimeMillis()));
    }

    Response takePage(Request.Scan poll, PartitionLog log) {
      pollNanos = host.getNowNanos();
      if (!needsSlack || host.getLimits().hasSlack()) {
        lastSlackNanos = pollNanos;
      } else {
        recordThrottle(NO_SLACK_REASON, request);
      }
      if (task == null && request.partitionCount() < host.getPartitionCount()) {
        hasEnded = true;
        return createFailure(
            poll,
            ErrorCode.INVALID_REQUEST,
            "the %d partitions were split during the command; run it again"
                .formatted(request.partitionCount()));
      } else if (task == null) {
        // An erasure's scan of all streams would omit those that this node's catalog lacks.
        ReplicaSnapshot snapshot =
            host.getMetadataVersion() < request.metadataVersion()
                    || (!needsSlack && host.hasNewerMetadataSince(openNanos))
                ? null
                : tryPinSnapshot(log, openNanos);
        if (snapshot != null) {
          task = new PageTask(request, snapshot, limits, new LargeKeyReservation(largeKeyHeap));
          if (isSearch) {
            prepareSearch(task, log);
          }
          startPage(task);
        } else {
          hasEnded = pollNanos - openNanos > PROOF_TIMEOUT_NANOS;
          return createFailure(
              poll,
              hasEnded ? ErrorCode.UNAVAILABLE : ErrorCode.BEHIND,
              "it lacks a leader, the catalog or a part of its history");
        }
      } else if (task.snapshot.catalog().getErasureProgress().batchId()
          != host.getCatalog().getErasureProgress().batchId()) {
        // The snapshot's log entries would outlast the batch.
        hasEnded = true;
        return createFailure(poll, ErrorCode.UNAVAILABLE, "a batch of erasures has started");
      } else if (failure != null) {
        hasEnded = true;
        ErrorCode code =
            failure instanceof IOException ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID_REQUEST;
        return createFailure(poll, code, String.valueOf(failure.getMessage()));
      } else if (page != null) {
        PartitionScan.Page ready = page;
        page = null;
        hasEnded = ready.isLast();
        if (!hasEnded) {
          startPage(task);
        }
        return new Response.ScanPage(
            poll.requestId(), ready.rows(), ready.position(), ready.isLast());
      } else if (pollNanos - lastSlackNanos
          > (task.hasStarted ? STARTED_SLACK_TIMEOUT_NANOS : UNSTARTED_SLACK_TIMEOUT_NANOS)) {
        // The client continues at the next replica.
        hasEnded = true;
        return createFailure(poll, ErrorCode.OVERLOADED, NO_SLACK_REASON);
      }
      return createFailure(poll, ErrorCode.THROTTLED, "the next page is not ready");
    }

    void close() {
      handles.forEach(TaskExecutor.Handle::cancel);
      heap.addBytes(-computeScanBytes(request));
      if (task != null) {
        task.reservation.close();
        task.snapshot.release().run();
      }
    }

    /** Reads what a search needs of the loop's state, as of its snapshot. */
    private void prepareSearch(PageTask pageTask, PartitionLog log) {
      try {
        pageTask.search =
            new ReferenceSearch(
                ScanQuery.decode(request.query()),
                pageTask.snapshot,
                host.getTrustedTimeMillis(),
                (streamId, entityId) -> computeSourceLagMillis(streamId, entityId, log));
      } catch (MalformedDataException e) {
        failure = e;
      }
    }

    private WorkClass selectWorkClass(PageTask pageTask) {
      if (needsSlack) {
        return WorkClass.REPLAY;
      }
      return (isSearch
                  && pageTask.snapshot.ranges().stream().noneMatch(SegmentRange::needsObjectStore))
              || host.getRuntime().objectStorage() == null
          ? WorkClass.LIVE
          : WorkClass.STORE_REQUEST;
    }

    private void startPage(PageTask pageTask) {
      if (failure != null) {
        return;
      }
      handles.clear();
      WorkClass workClass = selectWorkClass(pageTask);
      int taskCount = pageTask.search == null ? 1 : pageTask.search.computeTaskCount();
      while (handles.size() < taskCount) {
        handles.add(
            host.getScheduler()
                .submitTask(
                    workClass, JOB_ID, pageTask, this::acceptPage, cause -> failure = cause));
      }
    }

    /** Of a search's tasks, only the one that ends last has its page. */
    private void acceptPage(PartitionScan.Page result) {
      if (!isSearch || result.isLast()) {
        page = result;
      }
    }
  }

  /** Is submitted once for each page, or for each task of a search. */
  static final class PageTask implements SlicedTask<PartitionScan.Page> {
    private final Request.Scan request;
    private final ReplicaSnapshot snapshot;
    private final PartitionScan.Limits limits;
    private final LargeKeyReservation reservation;
    private @Nullable PartitionScan scan;
    private @Nullable ReferenceSearch search;
    private volatile boolean hasStarted;
    private volatile String description = "waiting for slack";

    PageTask(
        Request.Scan request,
        ReplicaSnapshot snapshot,
        PartitionScan.Limits limits,
        LargeKeyReservation reservation) {
      this.reservation = reservation;
      this.request = request;
      this.snapshot = snapshot;
      this.limits = limits;
    }

    /** A scan changes no state, and would halt each replica in turn, so a bug fails only it. */
    @Override
    public PartitionScan.@Nullable Page runSlice() throws IOException {
      try {
        return runScanSlice();
      } catch (MalformedDataException e) {
        throw e;
      } catch (UncheckedIOException e) {
        throw new IOException(e.getMessage(), e);
      } catch (RuntimeException | StackOverflowError | LinkageError e) {
        LOGGER.error("A scan of partition {} failed", request.partition(), e);
        throw new MalformedDataException("the scan failed with " + e, e);
      }
    }

    private PartitionScan.@Nullable Page runScanSlice() throws IOException {
      hasStarted = true;
      if (search != null) {
        return search.runSlice();
      }
      if (scan == null) {
        ScanQuery query = ScanQuery.decode(request.query());
        if (query.kind() == ScanQuery.Kind.LAST_ERASURE) {
          ByteWriter row = new ByteWriter();
          new ScanRow(new byte[0], 0, snapshot.catalog().getErasures().lastId(), List.of())
              .writeTo(row);
          return new PartitionScan.Page(row.toByteArray(), new byte[0], true);
        }
        if (query.kind() == ScanQuery.Kind.DROPPED_VIEW) {
          return DroppedViews.findDefinition(query, snapshot.catalog());
        }
        scan =
            new PartitionScan(
                query,
                request.position(),
                DroppedViews.addViews(query, snapshot.limitErasures(query.erasureId())),
                limits);
        description = scan.describeQuery();
      }
      boolean needsExtraHeap = scan.needsExtraHeap();
      if (!reservation.trySetHeld(needsExtraHeap)) {
        return null;
      }
      scan.setExtraHeap(needsExtraHeap);
      return scan.runSlice();
    }

    @Override
    public boolean isThrottled(long nowNanos) {
      return reservation.isWaiting();
    }

    @Override
    public void close() throws IOException {
      if (scan != null) {
        scan.close();
      }
    }
  }
}
