package io.freshpipe.core.serving.scan;

import io.freshpipe.core.base.erasure.RecordEraser;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.history.SegmentScanner;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.StreamReference;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link ScanQuery.Kind#REFERENCES} query from one replica. It reads the log's tail and
 * then the segments, newest first, and keeps no file open between two slices. Each segment takes a
 * read from the disk, so several tasks may run its slices at once.
 */
final class ReferenceSearch {
  private static final int TARGET_RESULT_BYTES = 512 << 10;
  private static final int MAX_TASK_COUNT = 4;
  private static final int MIN_SEGMENTS_PER_TASK = 4;

  private final ReplicaSnapshot snapshot;
  private final StreamSchema stream;
  private final StreamReference reference;
  private final long minEventTime;
  private final long sourceLagMillis;
  private final RecordEraser eraser;
  private final int[] fieldIndexes;
  private final NavigableMap<byte[], Match> matchesByKey = new TreeMap<>(Arrays::compareUnsigned);
  private final Iterator<SegmentRange> ranges;
  private boolean hasReadTail;
  private int runningReadCount;

  /** The newest event so far, and a record with its copied values. Offset 0 stands for none. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record Match(long eventTime, long offset, byte[] record) {}

  private record SegmentRead(SegmentRange range, NavigableSet<byte[]> keys) {}

  /** The lag of a stream's sources for one of its keys. */
  interface SourceLag {
    long computeLagMillis(int streamId, int entityId);
  }

  /** Throws {@link MalformedDataException} if the query names no reference. */
  ReferenceSearch(ScanQuery query, ReplicaSnapshot snapshot, long timeMillis, SourceLag sourceLag) {
    StreamSchema referrer = snapshot.catalog().findStream(query.events().streamId());
    StreamReference found = referrer == null ? null : referrer.reference();
    if (found == null || query.keys().size() > StreamReference.MAX_SEARCH_KEYS) {
      throw new MalformedDataException(
          "the stream has no reference, or the query has too many keys");
    }
    this.snapshot = snapshot;
    reference = found;
    stream = Objects.requireNonNull(snapshot.catalog().findStream(reference.stream()));
    if (Objects.requireNonNull(stream.findKey(reference.entityId())).isRekeying()) {
      throw new MalformedDataException("stream " + stream.name() + " is still being rekeyed");
    }
    minEventTime = Math.max(stream.retentionHorizon(), stream.computeExpiryTime(timeMillis));
    sourceLagMillis = sourceLag.computeLagMillis(stream.id(), reference.entityId());
    eraser = RecordEraser.forAllErasures(snapshot.catalog());
    fieldIndexes =
        IntStream.concat(
                reference.copies().stream()
                    .mapToInt(StreamReference.Copy::sourceIndex)
                    .filter(index -> index >= 0),
                stream.keys().stream().mapToInt(StreamSchema.KeyBinding::fieldIndex))
            .toArray();
    for (ScanQuery.Key key : query.keys()) {
      matchesByKey.put(
          key.toBytes(), new Match(Long.MIN_VALUE, 0, encodeValues(key.toBytes(), null)));
    }
    ranges = snapshot.ranges().reversed().iterator();
  }

  int computeTaskCount() {
    return Math.clamp(snapshot.ranges().size() / MIN_SEGMENTS_PER_TASK, 1, MAX_TASK_COUNT);
  }

  /**
   * Reads one segment, and returns a page if none is left. That page is empty, and not the last,
   * while another task still reads.
   */
  PartitionScan.@Nullable Page runSlice() throws IOException {
    SegmentRead read = startRead();
    if (read == null) {
      return createPage();
    }
    readSegment(read.range(), read.keys());
    synchronized (this) {
      runningReadCount--;
    }
    return null;
  }

  /** Skips the segments that have no newer event for any key, and returns null after the last. */
  private synchronized @Nullable SegmentRead startRead() {
    if (!hasReadTail) {
      hasReadTail = true;
      readTail();
    }
    while (ranges.hasNext()) {
      SegmentRange range = ranges.next();
      long maxTime = range.getMaxEventTime(stream.id(), reference.entityId());
      NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
      matchesByKey.forEach(
          (key, match) -> {
            if (maxTime > match.eventTime()) {
              keys.add(key);
            }
          });
      if (!keys.isEmpty()
          && maxTime >= minEventTime
          && range.getRecordCount(stream.id(), reference.entityId()) > 0) {
        runningReadCount++;
        return new SegmentRead(range, keys);
      }
    }
    return null;
  }

  private synchronized PartitionScan.Page createPage() {
    if (runningReadCount > 0) {
      return new PartitionScan.Page(new byte[0], new byte[0], false);
    }
    ByteWriter rows = new ByteWriter();
    for (Match match : matchesByKey.values()) {
      new ScanRow(match.record(), match.offset(), sourceLagMillis, List.of()).writeTo(rows);
    }
    return new PartitionScan.Page(rows.toByteArray(), new byte[0], true);
  }

  private void readTail() {
    RecordCursor record = new RecordCursor();
    for (RecordBatch batch : snapshot.tail()) {
      batch.resetCursor(record);
      for (long offset = batch.firstOffset(); record.next(); offset++) {
        if (record.getStreamId() == stream.id() && record.getEntityId() == reference.entityId()) {
          addRecord(
              Arrays.copyOfRange(
                  record.getArray(),
                  record.getKeyStart(),
                  record.getKeyStart() + record.getKeyLength()),
              ByteBuffer.wrap(
                  record.getArray(), record.getEventIdStart(), record.getEventIdLength()),
              record,
              offset);
        }
      }
    }
  }

  private void readSegment(SegmentRange range, NavigableSet<byte[]> keys) throws IOException {
    NavigableSet<byte[]> storedKeys = range.findStoredKeys(stream.id(), reference.entityId(), keys);
    if (storedKeys.isEmpty()) {
      return;
    }
    try (SegmentScanner record =
        range.openScanner(stream.id(), reference.entityId(), fieldIndexes, minEventTime)) {
      record.readEventIds();
      record.setBlockFilter(block -> block.containsAnyKey(storedKeys));
      while (record.next()) {
        addRecord(
            Arrays.copyOfRange(
                record.getKeyArray(),
                record.getKeyStart(),
                record.getKeyStart() + record.getKeyLength()),
            ByteBuffer.wrap(
                record.getEventIdArray(), record.getEventIdStart(), record.getEventIdLength()),
            record,
            record.getOffset());
      }
    }
  }

  private synchronized void addRecord(
      byte[] key, ByteBuffer eventId, FieldValues stored, long offset) {
    Match match = matchesByKey.get(key);
    long time = stored.getTimeMillis();
    if (match == null
        || time < Math.max(minEventTime, match.eventTime())
        || (time == match.eventTime() && offset < match.offset())
        || !stored.getKind().isFolded(Objects.requireNonNull(stream.legacyOrder()), time)
        || stream.getExpiredRecords().containsRecord(time, stored.getLogAppendTimeMillis())) {
      return;
    }
    FieldValues record =
        eraser.eraseRecord(
            stream.id(),
            reference.entityId(),
            ByteBuffer.wrap(key),
            eventId,
            stored,
            stored.getLogAppendTimeMillis());
    if (record == null) {
      return;
    }
    matchesByKey.put(key, new Match(time, offset, encodeValues(key, record)));
    // The client asks again for the keys that the answer lacks.
    while (matchesByKey.size() > 1
        && matchesByKey.values().stream().mapToInt(each -> each.record().length).sum()
            > TARGET_RESULT_BYTES) {
      matchesByKey.pollLastEntry();
    }
  }

  private byte[] encodeValues(byte[] key, @Nullable FieldValues record) {
    RecordWriter writer = new RecordWriter();
    writer.beginEvent(new byte[0], 0);
    if (record != null) {
      reference.copies().forEach(copy -> writer.addValue(readValue(record, copy.sourceIndex())));
    }
    ByteWriter output = new ByteWriter();
    writer.writeRecord(stream.id(), reference.entityId(), key, output);
    return output.toByteArray();
  }

  /** An erased key gives null, so that no event counts under its surrogate. */
  private @Nullable Object readValue(FieldValues record, int index) {
    if (index == StreamReference.Copy.EVENT_TIME) {
      return record.getTimeMillis();
    }
    Object value = ScalarValues.getField(record, index, stream.fields().get(index).type());
    return stream.keys().stream().anyMatch(key -> key.fieldIndex() == index)
            && snapshot.catalog().getErasures().isSurrogate(value)
        ? null
        : value;
  }
}
