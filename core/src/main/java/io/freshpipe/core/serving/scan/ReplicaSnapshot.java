package io.freshpipe.core.serving.scan;

import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * A replica's records through {@code offset}, and the definitions that they are read with.
 *
 * @param ranges the sealed records, which stay readable until {@code release} runs
 * @param tail the later records
 * @param programs by feature group id
 * @param keys after a split, the records can have other keys too
 */
public record ReplicaSnapshot(
    List<SegmentRange> ranges,
    List<RecordBatch> tail,
    long offset,
    Runnable release,
    Catalog catalog,
    Map<Integer, ViewProgram> programs,
    PartitionKeys keys) {
  /**
   * Returns false only if every record of an entity in the time range of {@code events} is
   * backfilled.
   */
  boolean mayHaveLiveEvents(EventSelection events, int entityId) {
    if (ranges.stream()
        .anyMatch(
            range ->
                range.getMaxLiveEventTime(events.streamId(), entityId) >= events.startTime()
                    && range.getMinEventTime(events.streamId(), entityId) < events.endTime())) {
      return true;
    }
    RecordCursor record = new RecordCursor();
    for (RecordBatch batch : tail) {
      for (batch.resetCursor(record); !batch.backfill() && record.next(); ) {
        if (record.getStreamId() == events.streamId()
            && record.getEntityId() == entityId
            && record.getTimeMillis() >= events.startTime()
            && record.getTimeMillis() < events.endTime()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Throws {@link MalformedDataException} if the segments may have applied a later erasure. */
  ReplicaSnapshot limitErasures(long erasureId) throws IOException {
    if (erasureId == ScanQuery.LATEST_ERASURE) {
      return this;
    }
    Erasures erasures = catalog.getErasures();
    if (erasureId > erasures.lastId()) {
      throw new IOException("the catalog lacks erasure " + erasureId);
    }
    if (erasureId < erasures.progress().batchId()) {
      throw new MalformedDataException(
          "a batch of erasures started during the command; run it again");
    }
    return new ReplicaSnapshot(
        ranges,
        tail,
        offset,
        release,
        catalog.withErasures(erasures.withLastId(erasureId)),
        programs,
        keys);
  }
}
