package io.freshpipe.core.log.write;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** For each stream, how late its live events reach the partitions that this node leads. */
public final class IngestStatistics {
  /** Otherwise one event in a thousand that is a day late would put the mean above a minute. */
  private static final long MAX_COUNTED_DELAY_MILLIS = 300_000;

  private @Nullable Totals[] totalsByStreamId = new Totals[0];
  private final HotKeyTracker hotKeys = new HotKeyTracker();

  /**
   * One stream's totals since the node started.
   *
   * @param delaySumMillis the sum of log append time minus event time, up to 5 minutes for each
   *     record
   * @param lastLogAppendTime 0 before the first live record
   * @param conflictCount the duplicates, live or backfilled, whose fields differed from the stored
   *     copy
   */
  public record Sample(
      int streamId,
      long recordCount,
      long delaySumMillis,
      long lastLogAppendTime,
      long conflictCount) {}

  private static final class Totals {
    long recordCount;
    long delaySumMillis;
    long lastLogAppendTime;
    long conflictCount;
  }

  public HotKeyTracker getHotKeys() {
    return hotKeys;
  }

  public List<Sample> getSamples() {
    List<Sample> samples = new ArrayList<>();
    for (int streamId = 0; streamId < totalsByStreamId.length; streamId++) {
      Totals totals = totalsByStreamId[streamId];
      if (totals != null) {
        samples.add(
            new Sample(
                streamId,
                totals.recordCount,
                totals.delaySumMillis,
                totals.lastLogAppendTime,
                totals.conflictCount));
      }
    }
    return samples;
  }

  void addConflict(int streamId) {
    getTotals(streamId).conflictCount++;
  }

  void addRecord(int partition, RecordCursor record, Catalog catalog, long logAppendTime) {
    if (record.getEntityId() == RejectedFormat.ENTITY_ID) {
      return;
    }
    hotKeys.addRecord(partition, record, catalog, logAppendTime);
    Totals totals = getTotals(record.getStreamId());
    totals.recordCount++;
    totals.delaySumMillis +=
        Math.clamp(logAppendTime - record.getTimeMillis(), 0, MAX_COUNTED_DELAY_MILLIS);
    totals.lastLogAppendTime = logAppendTime;
  }

  private Totals getTotals(int streamId) {
    if (streamId >= totalsByStreamId.length) {
      totalsByStreamId = Arrays.copyOf(totalsByStreamId, streamId + 1);
    }
    Totals totals = totalsByStreamId[streamId];
    if (totals == null) {
      totals = new Totals();
      totalsByStreamId[streamId] = totals;
    }
    return totals;
  }
}
