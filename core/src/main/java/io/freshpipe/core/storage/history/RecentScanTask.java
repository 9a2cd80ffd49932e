package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordTimes;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Yields the live records whose log append time or event time may be {@code minTimeMillis} or
 * later, and returns an upper bound of the event times of all others.
 */
final class RecentScanTask implements SlicedTask<Long> {
  private static final int RECORDS_PER_SLICE = 1024;

  private final HistorySnapshot snapshot;
  private final long throughOffset;
  private final long minTimeMillis;
  private final RecentRecordConsumer consumer;
  private final Catalog catalog;

  private final Deque<SectionScan> scans = new ArrayDeque<>();
  private final FieldHasher hasher = new FieldHasher();
  private @Nullable SegmentScanner scanner;
  private boolean isPlanned;
  private long maxOmittedTime;
  private long heapBytes;

  private record SectionScan(
      SegmentRange range, long sectionId, int fieldCount, long maxLogAppendTime) {}

  RecentScanTask(
      HistorySnapshot snapshot,
      long throughOffset,
      long minTimeMillis,
      long maxMissingEventTime,
      Catalog catalog,
      RecentRecordConsumer consumer) {
    this.catalog = catalog;
    this.snapshot = snapshot;
    this.throughOffset = throughOffset;
    this.minTimeMillis = minTimeMillis;
    this.consumer = consumer;

    maxOmittedTime = maxMissingEventTime;
  }

  @Override
  public @Nullable Long runSlice() throws IOException {
    if (!isPlanned) {
      snapshot.getCoverage().findRanges(OffsetRange.ALL).stream()
          .filter(range -> range.getFirstOffset() <= throughOffset)
          .forEach(this::planScans);
      isPlanned = true;
      if (heapBytes > 0) {
        return null;
      }
    }
    SectionScan scan = scans.peek();
    if (scan == null) {
      return maxOmittedTime;
    }
    if (scanner == null) {
      scanner =
          new SegmentScanner(
              scan.range(),
              scan.sectionId(),
              IntStream.range(0, scan.fieldCount()).toArray(),
              true,
              Long.MIN_VALUE);
    }
    for (int i = 0; i < RECORDS_PER_SLICE; i++) {
      if (!scanner.next()) {
        scanner.close();
        scanner = null;
        scans.remove();
        break;
      }
      visitRecord(scan, scanner);
    }
    return null;
  }

  @Override
  public long estimateHeapBytes() {
    return heapBytes;
  }

  @Override
  public void close() throws IOException {
    snapshot.close();
    if (scanner != null) {
      scanner.close();
    }
  }

  private void planScans(SegmentRange range) {
    SegmentSummary summary = range.getSegment().getSummary();
    for (SectionSummary section : summary.sections()) {
      boolean hasLiveRecords = section.maxLiveTime() != Long.MIN_VALUE;
      if (hasLiveRecords
          && Math.max(summary.maxLiveLogAppendTime(), section.maxLiveTime()) >= minTimeMillis) {
        heapBytes =
            Math.max(heapBytes, BlockReader.estimateHeapBytes(section, section.fieldCount()));
        scans.add(
            new SectionScan(
                range, section.sectionId(), section.fieldCount(), summary.maxLiveLogAppendTime()));
      } else {
        maxOmittedTime = Math.max(maxOmittedTime, section.maxTime());
      }
    }
  }

  private void visitRecord(SectionScan scan, SegmentScanner record) {
    long eventTime = record.getTimeMillis();
    long logAppendTime =
        record.getLogAppendTimeMillis() == RecordTimes.UNKNOWN_LOG_APPEND_TIME
            ? scan.maxLogAppendTime()
            : record.getLogAppendTimeMillis();
    if (record.isBackfill() || Math.max(logAppendTime, eventTime) < minTimeMillis) {
      maxOmittedTime = Math.max(maxOmittedTime, eventTime);
      return;
    }
    consumer.accept(
        SegmentFormat.getStreamId(scan.sectionId()),
        SegmentFormat.getEntityId(scan.sectionId()),
        record.getKeyArray(),
        record.getKeyStart(),
        record.getKeyLength(),
        record.getEventIdArray(),
        record.getEventIdStart(),
        record.getEventIdLength(),
        hasher.hashStoredFields(
            record, catalog.findStream(SegmentFormat.getStreamId(scan.sectionId()))),
        eventTime,
        logAppendTime,
        record.getOffset(),
        record.getKind());
  }
}
