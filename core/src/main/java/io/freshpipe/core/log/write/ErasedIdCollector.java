package io.freshpipe.core.log.write;

import static io.freshpipe.protocol.catalog.Erasure.TIME_MARGIN_MILLIS;

import io.freshpipe.core.base.erasure.ErasedIdSelector;
import io.freshpipe.core.base.erasure.ErasedRetries;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.storage.history.DuplicateMatch;
import io.freshpipe.core.storage.history.HistorySnapshot;
import io.freshpipe.core.storage.history.PartitionHistory;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.ResendFilter;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects a leader's part of the {@link ResendFilter} for the next batch of erasures. */
public final class ErasedIdCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErasedIdCollector.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final WritableLog log;
  private final WriteHost host;
  private final ErasedRetries retries = new ErasedRetries();
  private long requestedId;
  // The scan needs a proof after startNanos, and then has all records up to startTimeMillis.
  private long startNanos;
  private long startTimeMillis;
  private TaskExecutor.@Nullable Handle task;
  private @Nullable List<ErasedEvents> result;
  private ErasedIdPages.Page page = ErasedIdPages.Page.NONE;
  // The metadata version under which the page was selected.
  private long pageVersion;

  public ErasedIdCollector(WritableLog log, WriteHost host) {
    this.log = log;
    this.host = host;
  }

  /** Returns the last erasure for which {@link #getEvents} has all that the catalog lacks, or 0. */
  public long getCollectedId() {
    return page.isLast() ? requestedId : 0;
  }

  public List<ErasedEvents> getEvents() {
    ResendFilter filter = host.getCatalog().getErasures().getResendFilter();
    List<ErasedEvents> missing = retries.pollMissingEvents(filter);
    return missing.isEmpty()
            || ErasedIdPages.countIds(filter.entries()) >= ErasedIdPages.MAX_FILTER_ID_COUNT
        ? page.events()
        : Stream.concat(page.events().stream(), missing.stream()).toList();
  }

  /** See {@link ErasedRetries#addDuplicate}. */
  void addDuplicate(RecordCursor record, long logAppendTime, DuplicateMatch copy) {
    if (reportsRetries()) {
      retries.addDuplicate(
          host.getCatalog(), record, logAppendTime, copy.selectLogAppendTime(), copy.isConflict());
    }
  }

  /** See {@link ErasedRetries#addMaskedDuplicate}. */
  void addMaskedDuplicate(RecordCursor record) {
    if (reportsRetries()) {
      retries.addMaskedDuplicate(host.getCatalog(), record);
    }
  }

  private boolean reportsRetries() {
    Erasures erasures = host.getCatalog().getErasures();
    return erasures.getResendFilter().collectedId() < erasures.lastId();
  }

  public void runHousekeeping(long nowNanos) {
    ResendFilter filter = host.getCatalog().getErasures().getResendFilter();
    long id = filter.isCollecting() ? filter.requestedId() : 0;
    if (id != requestedId) {
      cancelCollection();
      requestedId = id;
      // A new erasure's time is ahead, and the scan must include the records that arrive until
      // then.
      long timeMillis = host.getTrustedTimeMillis();
      long delayMillis =
          Math.clamp(id + TIME_MARGIN_MILLIS - timeMillis, 0, 2 * TIME_MARGIN_MILLIS);
      startNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(delayMillis);
      startTimeMillis = timeMillis + delayMillis;
    }
    if (id != 0
        && task == null
        && result == null
        && log.getGroup().isLeader()
        && log.getHistory().isLoaded()
        && log.getMark().watermark().proofNanos() > startNanos) {
      startScan();
    }
    if (result != null && !page.isLast() && pageVersion != host.getMetadataVersion()) {
      selectPage(result);
    }
  }

  public void cancelCollection() {
    if (task != null) {
      task.cancel();
    }
    task = null;
    result = null;
    page = ErasedIdPages.Page.NONE;
  }

  private void selectPage(List<ErasedEvents> events) {
    result = events;
    pageVersion = host.getMetadataVersion();
    page = ErasedIdPages.selectPage(events, host.getCatalog().getErasures().getResendFilter());
    if (page.omittedCount() > 0) {
      LOGGER.warn(
          "partition {}: the metadata has reached its limit on the ids of erased events ({}); the resends of {} more are not suppressed",
          log.getGroup().getGroupId(),
          ErasedIdPages.MAX_FILTER_ID_COUNT,
          page.omittedCount());
    }
  }

  private void startScan() {
    ErasedIdSelector selector = new ErasedIdSelector(host.getCatalog(), startTimeMillis);
    PartitionHistory history = log.getHistory();
    long sealedOffset = log.getSealedMark().getOffset();
    long afterOffset =
        Math.min(sealedOffset, history.getRecentAfterOffset(selector.computeMinTime()));
    if (!history.covers(afterOffset, sealedOffset)) {
      return;
    }
    HistorySnapshot snapshot = history.pinSnapshot();
    List<SegmentRange> ranges = snapshot.getRanges(afterOffset, sealedOffset);
    submitTask(
        ranges.stream().anyMatch(SegmentRange::needsObjectStore)
            ? WorkClass.STORE_TRANSFER
            : WorkClass.MAINTENANCE,
        new ErasedIdTask(
            selector, snapshot, ranges, log.collectBatches(sealedOffset, log.getMark().index())),
        this::onScanned);
  }

  private void onScanned(List<ErasedEvents> events) {
    // An erasure's id is at least its time.
    long windowEnd = requestedId + ErasedIdSelector.WINDOW_MILLIS;
    if (ErasedIdPages.countIds(events) <= ErasedIdPages.MAX_PAGE_ID_COUNT
        || startTimeMillis >= windowEnd) {
      storeEvents(events);
    } else {
      // Only future-dated and retried events remain once the resend windows have ended.
      long delayMillis =
          Math.clamp(windowEnd - host.getTrustedTimeMillis(), 0, ErasedIdSelector.WINDOW_MILLIS);
      startNanos = host.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
      startTimeMillis = host.getTrustedTimeMillis() + delayMillis;
    }
  }

  private void storeEvents(List<ErasedEvents> events) {
    ObjectStorage storage = host.getRuntime().objectStorage();
    if (storage == null || events.isEmpty()) {
      selectPage(events);
      return;
    }
    Erasures erasures = host.getCatalog().getErasures();
    submitTask(
        WorkClass.STORE_REQUEST,
        () -> {
          StoredErasures.writeEvents(storage.store(), erasures, events);
          return events;
        },
        this::selectPage);
  }

  private void submitTask(
      WorkClass workClass,
      SlicedTask<List<ErasedEvents>> step,
      Consumer<List<ErasedEvents>> onSuccess) {
    int partition = log.getGroup().getGroupId();
    task =
        host.getScheduler()
            .submitTask(
                workClass,
                partition,
                step,
                events -> {
                  task = null;
                  onSuccess.accept(events);
                },
                cause -> {
                  LOGGER.warn(
                      "partition {}: cannot collect the ids of erased events: {}",
                      partition,
                      cause.toString());
                  task = null;
                  startNanos = host.getNowNanos() + RETRY_DELAY_NANOS;
                });
  }
}
