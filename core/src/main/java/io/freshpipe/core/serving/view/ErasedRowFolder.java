package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.serving.index.ErasedRowSource;
import io.freshpipe.core.storage.history.HistorySnapshot;
import io.freshpipe.core.storage.history.PartitionHistory;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.migration.BaseMigrationTask;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasedEvents;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ErasedRowSource} of a shard's replicas. It keeps the last few rows, so a busy key's
 * fold reads only new records. A row has one fold at a time, whose result the next one continues.
 */
public final class ErasedRowFolder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErasedRowFolder.class);
  private static final int MAX_TASK_COUNT = 1024;
  private static final int MAX_WAITING_COUNT = 1024;
  private static final long MAX_CACHED_BYTES = 8 << 20;
  private static final int MAX_CACHED_ROW_COUNT = 256;

  private final ViewHost host;
  private final ViewPrograms programs;
  private final SequencedMap<RowId, Row> cachedRows = new LinkedHashMap<>();
  // For each row that is being folded, the requests that have arrived since.
  private final Map<RowId, List<Runnable>> waitingRequests = new HashMap<>();
  private long cachedBytes;
  private List<ErasedEvents> erasedEvents = List.of();
  private long resendVersion;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Row(long offset, byte[] state) {}

  private record RowId(
      int groupId,
      ByteBuffer rowKey,
      long erasureTime,
      long resendVersion,
      int partition,
      long term) {}

  ErasedRowFolder(ViewHost host, ViewPrograms programs) {
    this.host = host;
    this.programs = programs;
  }

  /** See {@link ErasedRowSource#foldRow}. */
  public void foldRow(PartitionLog log, ErasedRowSource.Query query, Consumer<byte[]> onFolded) {
    ViewProgram program = programs.findProgram(query.groupId());
    PartitionHistory history = log.getHistory();
    if (program == null
        || waitingRequests.size() >= MAX_TASK_COUNT
        || !history.isLoaded()
        || log.getMark().getOffset() < query.offset()) {
      return;
    }
    Catalog catalog = host.getCatalog();
    RowId id =
        new RowId(
            query.groupId(),
            ByteBuffer.wrap(query.rowKey()),
            query.erasureTime(),
            updateResendVersion(catalog),
            log.getGroup().getGroupId(),
            log.getGroup().getTerm());
    List<Runnable> waiting = waitingRequests.get(id);
    if (waiting != null) {
      if (waiting.size() == MAX_WAITING_COUNT) {
        // The oldest read is the likeliest to have timed out.
        waiting.removeFirst();
      }
      waiting.add(() -> foldRow(log, query, onFolded));
      return;
    }
    Row start = cachedRows.get(id);
    if (start == null || start.offset() > query.offset()) {
      start = new Row(history.getRecentAfterOffset(query.erasureTime()), new byte[0]);
    }
    long historyEndOffset = Math.max(start.offset(), log.getSealedMark().getOffset());
    if (!history.covers(start.offset(), historyEndOffset)) {
      return;
    }
    HistorySnapshot snapshot = history.pinSnapshot();
    List<SegmentRange> ranges = snapshot.getRanges(start.offset(), historyEndOffset);
    waitingRequests.put(id, new ArrayList<>());
    host.getScheduler()
        .submitTask(
            ranges.stream().anyMatch(SegmentRange::needsObjectStore)
                ? WorkClass.STORE_REQUEST
                : WorkClass.ROW_LOAD,
            query.groupId(),
            new ErasedRowTask(
                program,
                catalog,
                query,
                start,
                new BaseMigrationTask.Records(
                    snapshot::close,
                    ranges,
                    log.collectBatches(historyEndOffset, log.getMark().index())),
                host.getRowStores().getMemory().getMaxRowBytes()),
            state -> {
              cacheRow(id, new Row(query.offset(), state));
              List<Runnable> requests = Objects.requireNonNull(waitingRequests.remove(id));
              onFolded.accept(state);
              requests.forEach(Runnable::run);
            },
            cause -> {
              waitingRequests.remove(id);
              LOGGER.debug(
                  "partition {}: cannot fold the row of an erased key: {}",
                  id.partition(),
                  cause.toString());
            });
  }

  /** Returns a number that changes when the resend filter may cover more stored records. */
  @SuppressWarnings("ReferenceEquality") // A delta without events keeps the list.
  private long updateResendVersion(Catalog catalog) {
    List<ErasedEvents> events = catalog.getErasures().getResendFilter().entries();
    if (events != erasedEvents) {
      erasedEvents = events;
      resendVersion++;
    }
    return resendVersion;
  }

  private void cacheRow(RowId id, Row row) {
    Row previous = cachedRows.putLast(id, row);
    cachedBytes += row.state().length - (previous == null ? 0 : previous.state().length);
    while (cachedBytes > MAX_CACHED_BYTES || cachedRows.size() > MAX_CACHED_ROW_COUNT) {
      cachedBytes -= cachedRows.pollFirstEntry().getValue().state().length;
    }
  }
}
