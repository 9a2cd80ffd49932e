package io.freshpipe.core.serving.scan;

import io.freshpipe.core.storage.history.BlockSummary;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.history.SegmentScanner;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.RecordWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/** Fills a {@link Chunk} from a replica's segments and log, with one segment open at a time. */
final class ChunkReader implements Closeable {
  private static final int RECORDS_PER_STEP = 1024;
  private static final byte[] NO_EVENT_ID = new byte[0];

  /**
   * One stream's records in a segment, or without a range, the log's tail.
   *
   * @param maxRank by event time, it omits the delays of late records
   * @param maxDelayedSequence the highest sequence of a record that was read, and whose sequence
   *     exceeds its event time. A fold starts at the lowest rank, so it meets each record at its
   *     event time, before any chunk needs it. The segment's last log append time would be a static
   *     bound, but every chunk would then read all earlier segments of a rekey or an initial load
   */
  record Source(
      @Nullable SegmentRange range,
      ScanPass.@Nullable StreamInput input,
      Rank minRank,
      Rank maxRank,
      LongAccumulator maxDelayedSequence) {
    Source(
        @Nullable SegmentRange range,
        ScanPass.@Nullable StreamInput input,
        Rank minRank,
        Rank maxRank) {
      this(range, input, minRank, maxRank, new LongAccumulator(Math::max, Long.MIN_VALUE));
    }

    /** Raises the maximum rank of a part of this source by the delays that are known. */
    Rank addDelays(Rank rank) {
      return new Rank(Math.max(rank.sequence(), maxDelayedSequence.get()), rank.offset());
    }
  }

  private final ScanPass pass;
  private final NavigableSet<byte[]> selectedKeys;
  private final Chunk chunk;
  private final PartitionKeys partitionKeys;
  private final List<RecordBatch> tail;
  private final Iterator<Source> sources;
  private final RecordCursor tailRecord = new RecordCursor();
  private final RecordWriter recordWriter = new RecordWriter();
  private final ByteWriter encodedRecord = new ByteWriter();
  private Iterator<RecordBatch> batches = Collections.emptyIterator();
  private Source source = new Source(null, null, Rank.START, Rank.START);
  private @Nullable SegmentScanner scanner;
  private byte[] key = ScanPosition.LOWEST_KEY;
  private boolean isKeySelected;

  /** An empty {@code selectedKeys} selects all. */
  ChunkReader(
      ScanPass pass,
      List<Source> sources,
      ReplicaSnapshot snapshot,
      NavigableSet<byte[]> selectedKeys,
      Chunk chunk) {
    this.pass = pass;
    this.sources = sources.iterator();
    tail = snapshot.tail();
    partitionKeys = snapshot.keys();
    this.selectedKeys = selectedKeys;
    this.chunk = chunk;
  }

  /** Returns what may have records of {@code pass}, by ascending minimum rank. */
  static List<Source> listSources(ScanPass pass, List<SegmentRange> ranges) {
    int entityId = pass.getQuery().entityId();
    List<Source> sources = new ArrayList<>();
    long minLogAppendTime = Long.MIN_VALUE;
    for (SegmentRange range : ranges) {
      boolean overlapsFilter =
          pass.getQuery()
              .filter()
              .overlapsLogAppendTimes(minLogAppendTime, range.getMaxLogAppendTime());
      if (range.coversWholeSegment()) {
        minLogAppendTime = range.getMaxLogAppendTime();
      }
      for (ScanPass.StreamInput input : pass.getInputs()) {
        int streamId = input.schema().id();
        long minTime = range.getMinEventTime(streamId, entityId);
        long maxTime = range.getMaxEventTime(streamId, entityId);
        if (overlapsFilter
            && range.getRecordCount(streamId, entityId) > 0
            && range.getLastOffset() >= pass.getQuery().minOffset()
            && range.getFirstOffset() <= pass.getQuery().maxOffset()
            && maxTime >= input.startTime()
            && minTime < pass.getEndTime()) {
          sources.add(
              new Source(
                  range,
                  input,
                  createRank(pass, minTime, range.getFirstOffset()),
                  createRank(pass, maxTime, range.getLastOffset())));
        }
      }
    }
    long tailOffset = ranges.isEmpty() ? 0 : ranges.getLast().getLastOffset() + 1;
    sources.add(new Source(null, null, createRank(pass, Long.MIN_VALUE, tailOffset), Rank.END));
    sources.sort(Comparator.comparing(Source::minRank));
    return sources;
  }

  /** Reads a few records, and returns false once the chunk is complete. */
  boolean readStep() throws IOException {
    if (scanner != null) {
      readSegment(scanner, Objects.requireNonNull(source.input()));
    } else if (batches.hasNext()) {
      readTail();
    } else {
      return openNextSource();
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    try (SegmentScanner _ = scanner) {
      scanner = null;
    }
  }

  private static Rank createRank(ScanPass pass, long eventTime, long offset) {
    return new Rank(pass.selectSequence(eventTime, offset), offset);
  }

  private boolean openNextSource() {
    do {
      if (!sources.hasNext()) {
        return false;
      }
      source = sources.next();
    } while (!chunk.overlapsRanks(source.minRank(), source.addDelays(source.maxRank()))
        || chunk.tryEndBefore(source.minRank()));
    ScanPass.StreamInput input = source.input();
    if (source.range() == null || input == null) {
      batches = tail.iterator();
      return true;
    }
    scanner =
        source
            .range()
            .openScanner(
                input.schema().id(),
                pass.getQuery().entityId(),
                input.fieldIndexes(),
                input.startTime());
    if (input.needsEventIds()) {
      scanner.readEventIds();
    }
    scanner.setBlockFilter(this::isBlockNeeded);
    return true;
  }

  private boolean isBlockNeeded(BlockSummary block) {
    return block.minTime() < pass.getEndTime()
        && block.maxOffset() >= pass.getQuery().minOffset()
        && block.minOffset() <= pass.getQuery().maxOffset()
        && chunk.overlapsKeys(block.firstKey(), block.lastKey())
        && chunk.overlapsRanks(
            createRank(pass, block.minTime(), block.minOffset()),
            source.addDelays(createRank(pass, block.maxTime(), block.maxOffset())))
        && (selectedKeys.isEmpty() || block.containsAnyKey(selectedKeys));
  }

  private void readSegment(SegmentScanner record, ScanPass.StreamInput input) throws IOException {
    for (int count = 0; count < RECORDS_PER_STEP; count++) {
      if (!record.next()) {
        close();
        return;
      }
      if (selectKey(record.getKeyArray(), record.getKeyStart(), record.getKeyLength())) {
        byte[] eventId =
            copyEventId(
                record.getEventIdArray(), record.getEventIdStart(), record.getEventIdLength());
        addRecord(input, record, eventId, record.getOffset(), record.isBackfill());
      }
    }
  }

  private void readTail() {
    RecordCursor record = tailRecord;
    for (int count = 0; count < RECORDS_PER_STEP && batches.hasNext(); count++) {
      RecordBatch batch = batches.next();
      if (batch.getLastOffset() < pass.getQuery().minOffset()) {
        continue;
      }
      count += batch.recordCount();
      batch.resetCursor(record);
      for (long offset = batch.firstOffset(); record.next(); offset++) {
        ScanPass.StreamInput input =
            record.getEntityId() == pass.getQuery().entityId()
                ? pass.findInput(record.getStreamId())
                : null;
        if (input != null
            && selectKey(record.getArray(), record.getKeyStart(), record.getKeyLength())) {
          byte[] eventId =
              copyEventId(record.getArray(), record.getEventIdStart(), record.getEventIdLength());
          addRecord(input, record, eventId, offset, batch.backfill());
        }
      }
    }
  }

  private static byte[] copyEventId(byte[] array, int start, int length) {
    return length == 0 ? NO_EVENT_ID : Arrays.copyOfRange(array, start, start + length);
  }

  /** Sets {@link #key}, and returns whether the chunk takes its records. */
  private boolean selectKey(byte[] array, int start, int length) {
    if (!Arrays.equals(key, 0, key.length, array, start, start + length)) {
      key = Arrays.copyOfRange(array, start, start + length);
      isKeySelected =
          chunk.overlapsKeys(key, key)
              && (selectedKeys.isEmpty() || selectedKeys.contains(key))
              && partitionKeys.containsKey(pass.getQuery().entityId(), array, start, length);
    }
    return isKeySelected;
  }

  private void addRecord(
      ScanPass.StreamInput input,
      FieldValues stored,
      byte[] eventId,
      long offset,
      boolean isBackfill) {
    if (!pass.getQuery().filter().containsRecord(eventId, stored.getLogAppendTimeMillis())) {
      return;
    }
    FieldValues record = pass.eraseRecord(input.schema().id(), key, eventId, stored);
    if (record == null) {
      return;
    }
    long time = record.getTimeMillis();
    Rank rank = new Rank(pass.computeSequence(input.schema(), record, offset, isBackfill), offset);
    long knownTime = pass.isByEventTime() ? rank.sequence() : time;
    if (knownTime > time && knownTime < pass.getEndTime()) {
      source.maxDelayedSequence().accumulate(knownTime);
    }
    if (time < input.startTime()
        || knownTime >= pass.getEndTime()
        || offset < pass.getQuery().minOffset()
        || offset > pass.getQuery().maxOffset()
        || !chunk.overlapsRanks(rank, rank)
        || !hasSelectedKind(pass, input.schema(), record)) {
      return;
    }
    long logAppendTime = record.getLogAppendTimeMillis();
    boolean isSelected =
        time >= input.schema().retentionHorizon()
            && !input.schema().getExpiredRecords().containsRecord(time, logAppendTime)
            && pass.isSelected(input, record, eventId, pass.isImported(isBackfill, logAppendTime));
    if (isSelected || !pass.getQuery().viewIds().isEmpty()) {
      // An order cap is relative to the records at lower offsets.
      long orderCap = pass.isByEventTime() ? RecordTimes.NO_ORDER_CAP : record.getOrderCapMillis();
      byte[] bytes = encodeRecord(input, record, eventId);
      RecordKind kind = isEvent(input.schema(), record) ? RecordKind.EVENT : record.getKind();
      byte[] endKey = chunk.getEndKey();
      chunk.addEntry(
          key,
          new Chunk.Entry(bytes, rank, logAppendTime, orderCap, kind, isBackfill, isSelected),
          source.minRank());
      isKeySelected = Arrays.equals(endKey, chunk.getEndKey()) || chunk.overlapsKeys(key, key);
    }
  }

  private byte[] encodeRecord(ScanPass.StreamInput input, FieldValues record, byte[] eventId) {
    recordWriter.beginEvent(eventId, record.getTimeMillis());
    int fieldCount = 0;
    for (int index : input.fieldIndexes()) {
      while (fieldCount++ < index) {
        recordWriter.addNull();
      }
      recordWriter.addField(record, index, input.schema().fields().get(index).type());
    }
    encodedRecord.truncate(0);
    recordWriter.writeRecord(input.schema().id(), pass.getQuery().entityId(), key, encodedRecord);
    return encodedRecord.toByteArray();
  }

  private static boolean hasSelectedKind(ScanPass pass, StreamSchema stream, FieldValues record) {
    return switch (pass.getQuery().kind()) {
      case ALIASES -> mayAffectCopies(stream, record);
      case REKEYED_EVENTS ->
          pass.selectsAllRecords()
              || isEvent(stream, record)
              || record.getKind() == RecordKind.ALIAS
              || mayAffectCopies(stream, record);
      default -> isEvent(stream, record);
    };
  }

  private static boolean isEvent(StreamSchema stream, FieldValues record) {
    return record
        .getKind()
        .isFolded(Objects.requireNonNull(stream.legacyOrder()), record.getTimeMillis());
  }

  private static boolean mayAffectCopies(StreamSchema stream, FieldValues record) {
    long minAddedTime = Long.MAX_VALUE;
    for (StreamSchema.KeyBinding key : stream.keys()) {
      minAddedTime = key.isRekeying() ? Math.min(minAddedTime, key.addedTime()) : minAddedTime;
    }
    return record.getKind().mayAffectCopies(record.getLogAppendTimeMillis(), minAddedTime);
  }
}
