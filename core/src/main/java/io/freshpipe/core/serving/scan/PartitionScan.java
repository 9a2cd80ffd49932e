package io.freshpipe.core.serving.scan;

import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.message.WireCodec;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Computes the rows of a {@link ScanQuery} from one replica, page by page, in bounded memory. It
 * takes one range of keys at a time through all of history, in {@link Chunk}s. One thread at a time
 * may use it. A key with too many groups for that is folded once for each {@link EventBatch}. See
 * journal/training-sets.md.
 */
public final class PartitionScan implements Closeable {
  private static final int MAX_VIEW_COUNT = 64;

  /** A slice's work, of which folding a record takes 1. */
  private static final int SLICE_WORK = 512;

  private static final int ANSWER_WORK = 8;

  /**
   * Memory limits.
   *
   * @param bufferBytes for a chunk, and again for the rows of a range of keys
   * @param maxRowBytes see {@link RowState#isOversized}
   */
  public record Limits(long bufferBytes, long pageBytes, long maxRowBytes) {
    /** Returns the limit on the rows that one key needs at once. */
    long computeMaxKeyBytes() {
      return 4 * maxRowBytes;
    }

    /** Returns the heap for rows that every open scan has. */
    long computeBaseRowBytes() {
      return Math.min(2 * bufferBytes, computeMaxKeyBytes());
    }
  }

  /** Concatenated {@link ScanRow}s, and the position after them. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  public record Page(byte[] rows, byte[] position, boolean isLast) {}

  private final ScanQuery query;
  private final ReplicaSnapshot snapshot;
  private final Limits limits;
  private final ScanPosition position;
  private final List<ViewProgram> programs = new ArrayList<>();
  private final KeyFold fold;
  private final NavigableMap<byte[], List<ReadArguments>> selectedKeys =
      new TreeMap<>(Arrays::compareUnsigned);
  private final NavigableMap<byte[], KeyRows> rowsByKey = new TreeMap<>(Arrays::compareUnsigned);
  private final RecordCursor record = new RecordCursor();
  private final ByteWriter output = new ByteWriter();
  private ScanPass pass;
  private List<ChunkReader.Source> sources;
  private long maxPurgedSequence;
  private Chunk chunk = new Chunk(ScanPosition.LOWEST_KEY, null, Rank.START, Rank.END, 0);
  private @Nullable ChunkReader reader;
  // The size of rowsByKey, which lacks the current key.
  private long rowBytes;
  private byte[] key = ScanPosition.LOWEST_KEY;
  private KeyRows keyRows = new KeyRows();
  private Rank yieldedRank = Rank.START;
  // No row needs the current key's records from this rank on.
  private Rank foldEndRank = Rank.END;
  private Deque<Chunk.Entry> entries = new ArrayDeque<>();
  private @Nullable EventBatch batch;
  // The current range of keys is read up to this rank.
  private Rank rangeEndRank = Rank.END;
  private boolean hasExtraHeap;
  private boolean isFinished;

  /** Does no I/O. Throws {@link MalformedDataException} if the query or position is invalid. */
  public PartitionScan(
      ScanQuery query, byte[] startPosition, ReplicaSnapshot snapshot, Limits limits)
      throws IOException {
    this.query = query;
    this.snapshot = snapshot;
    this.limits = limits;
    position = new ScanPosition(startPosition);
    List<ViewEntry> views = validateQuery(query, snapshot);
    for (int groupId : views.stream().flatMap(view -> view.listGroupIds().stream()).toList()) {
      ViewProgram program = snapshot.programs().get(groupId);
      if (program == null) {
        throw new IOException("feature group " + groupId + " is not yet compiled");
      }
      programs.add(program);
    }
    fold = new KeyFold(snapshot.catalog(), views, snapshot.programs(), limits.maxRowBytes());
    setExtraHeap(false);
    for (ScanQuery.Key selected : query.keys()) {
      selectedKeys
          .computeIfAbsent(selected.toBytes(), _ -> new ArrayList<>(1))
          .add(selected.arguments());
    }
    if (query.kind() == ScanQuery.Kind.ARRIVAL_CONTEXTS
        && startPosition.length == 0
        && !snapshot.mayHaveLiveEvents(query.events(), query.entityId())) {
      // The pass in order of arrival would yield no row.
      position.deferImportedEvent(query.events().endTime() - 1);
      position.tryStartImportPass();
    }
    startPass();
    if (pass.getTopic().hasOpenLoad()) {
      // Its end would change between two passes which events are imported. The client tries again.
      throw new IOException(
          "the initial load of topic "
              + pass.getTopic().name()
              + " has not ended; wait for it, or pass --order event_time");
    }
    startKeyRange();
  }

  /** Does a short part of the work, and returns a page if that has completed one. */
  public @Nullable Page runSlice() throws IOException {
    if (reader == null) {
      foldSlice();
    } else if (!reader.readStep()) {
      reader = null;
      removeRowsBeyondChunk();
    }
    if (!isFinished && output.getSize() < limits.pageBytes()) {
      return null;
    }
    if (output.getSize() > WireCodec.MAX_FEATURE_BYTES - ScanQuery.MAX_BYTES) {
      throw new MalformedDataException(
          "one row has " + output.getSize() + " bytes; select fewer views");
    }
    if (!entries.isEmpty() && !query.isLookup()) {
      position.raiseRanks(chunk.getStartKey(), key, chunk.getEndRank());
      position.raiseRanks(key, ScanPosition.computeSuccessor(key), entries.getFirst().rank());
    }
    Page page = new Page(output.toByteArray(), position.encode(), isFinished);
    output.truncate(0);
    return page;
  }

  String describeQuery() {
    if (query.selectsAllStreams()) {
      return "reading the events of all streams";
    }
    StreamSchema stream = snapshot.catalog().findStream(query.events().streamId());
    String views =
        query.viewIds().stream()
            .map(id -> Objects.requireNonNull(snapshot.catalog().findView(id)).definition())
            .map(view -> view.name() + " v" + view.version())
            .collect(Collectors.joining(", "));
    if (stream == null && views.isEmpty()) {
      return "starting an export or a training set";
    } else if (stream == null) {
      return (query.kind() == ScanQuery.Kind.EXPLANATION ? "explaining " : "comparing ") + views;
    }
    return views.isEmpty()
        ? "reading the events of " + stream.name()
        : "training set of " + stream.name() + " with " + views;
  }

  /** Returns whether the next slice needs {@link Limits#computeMaxKeyBytes} for a large key. */
  boolean needsExtraHeap() {
    return rowBytes + Math.max(keyRows.getHeapBytes(), fold.getPeakHeapBytes())
        > limits.computeBaseRowBytes();
  }

  /** Sets whether the caller has reserved that heap. */
  void setExtraHeap(boolean isReserved) {
    hasExtraHeap = isReserved;
    fold.setMaxHeapBytes(isReserved ? limits.computeMaxKeyBytes() : limits.computeBaseRowBytes());
  }

  /** Closes the open segment. Between two pages, there is none. */
  @Override
  public void close() throws IOException {
    if (reader != null) {
      reader.close();
    }
  }

  private static List<ViewEntry> validateQuery(ScanQuery query, ReplicaSnapshot snapshot) {
    if (query.maxOffset() != ScanQuery.LATEST_OFFSET
        && (query.maxOffset() < 0 || query.maxOffset() > snapshot.offset())) {
      throw new MalformedDataException(
          "offset is %d, but the key's partition has the offsets 0 to %d"
              .formatted(query.maxOffset(), snapshot.offset()));
    }
    if (query.viewIds().size() > MAX_VIEW_COUNT) {
      throw new MalformedDataException(
          "%d view versions of one entity are selected; the limit is %d"
              .formatted(query.viewIds().size(), MAX_VIEW_COUNT));
    }
    if (!query.isLookup()
        && !query.selectsAllStreams()
        && snapshot.catalog().findStream(query.events().streamId()) == null) {
      throw new MalformedDataException("the stream has been dropped");
    }
    if (query.isLookup() && query.keys().isEmpty()) {
      throw new MalformedDataException("the lookup has no key");
    }
    List<ViewEntry> views = new ArrayList<>();
    for (int viewId : query.viewIds()) {
      ViewEntry view = snapshot.catalog().findView(viewId);
      if (view == null || view.definition().entityId() != query.entityId()) {
        throw new MalformedDataException("a selected view version has been dropped");
      }
      views.add(view);
    }
    return views;
  }

  private void startPass() {
    pass = new ScanPass(query, position, snapshot.catalog(), programs);
    sources = ChunkReader.listSources(pass, snapshot.ranges());
    maxPurgedSequence = Long.MIN_VALUE;
    for (SegmentRange range : snapshot.ranges()) {
      for (ScanPass.StreamInput input : pass.getInputs()) {
        if (range.isPurged(input.schema().id(), query.entityId())) {
          maxPurgedSequence =
              Math.max(maxPurgedSequence, pass.computeMaxSequence(range, input.schema().id()));
        }
      }
    }
  }

  private void startKeyRange() {
    if (position.findUnfinishedKey() == null && position.tryStartImportPass()) {
      startPass();
    }
    byte[] startKey = position.findUnfinishedKey();
    isFinished = startKey == null;
    batch = null;
    startRange(
        Objects.requireNonNullElse(startKey, ScanPosition.LOWEST_KEY), null, Rank.START, Rank.END);
  }

  private void startRange(byte[] startKey, byte @Nullable [] endKey, Rank startRank, Rank endRank) {
    rowsByKey.clear();
    rowBytes = 0;
    deselectKey();
    entries = new ArrayDeque<>();
    rangeEndRank = endRank;
    chunk = new Chunk(startKey, endKey, startRank, endRank, limits.bufferBytes());
    reader = isFinished ? null : createReader();
  }

  /** Starts to collect the next events of the current key that have no row yet. */
  private void startBatch(long maxEventCount) {
    batch = new EventBatch(maxEventCount, limits.computeMaxKeyBytes() / 2);
    startRange(key, ScanPosition.computeSuccessor(key), position.getRank(key), Rank.END);
  }

  /** Starts to fold the key's records before {@code endRank} into the collected rows. */
  private void startBatchFold(EventBatch collected, Rank endRank) {
    KeyRows rows = collected.finishCollection();
    startRange(key, ScanPosition.computeSuccessor(key), Rank.START, endRank);
    rowsByKey.put(key, rows);
    rowBytes = rows.getHeapBytes();
  }

  private @Nullable EventBatch findCollectingBatch() {
    return batch != null && batch.isCollecting() ? batch : null;
  }

  private ChunkReader createReader() {
    return new ChunkReader(pass, sources, snapshot, selectedKeys.navigableKeySet(), chunk);
  }

  private void foldSlice() {
    int work = 0;
    while (work < SLICE_WORK
        && reader == null
        && !isFinished
        && (work == 0 || hasExtraHeap || !needsExtraHeap())
        && output.getSize() < limits.pageBytes()) {
      if (entries.isEmpty()) {
        work += ANSWER_WORK;
        startNextKey();
        continue;
      }
      Chunk.Entry entry = entries.removeFirst();
      work += entry.isSelected() ? 1 + ANSWER_WORK * programs.size() : 1;
      EventBatch collecting = findCollectingBatch();
      if (collecting != null) {
        collectEntry(collecting, entry);
        continue;
      }
      foldEntry(entry);
      if (keyRows.getHeapBytes() > limits.computeMaxKeyBytes()) {
        restartWithFewerRows(entry.rank());
      } else if (entries.isEmpty()) {
        finishKey();
      }
    }
  }

  private void startNextKey() {
    Map.Entry<byte[], List<Chunk.Entry>> next = chunk.pollKey();
    EventBatch collecting = findCollectingBatch();
    if (next != null) {
      selectKey(next.getKey());
      entries = new ArrayDeque<>(next.getValue());
      foldEndRank = computeFoldEndRank();
    } else if (hasLaterChunk()) {
      recordProgress(chunk.getEndKey());
      chunk =
          new Chunk(
              chunk.getStartKey(),
              chunk.getEndKey(),
              chunk.getEndRank(),
              rangeEndRank,
              limits.bufferBytes());
      reader = createReader();
    } else if (collecting != null) {
      startBatchFold(collecting, Rank.END);
    } else if (!query.isLookup() || !tryLookUpNextKey()) {
      position.raiseRanks(chunk.getStartKey(), chunk.getEndKey(), rangeEndRank);
      if (batch != null && rangeEndRank.isBefore(Rank.END)) {
        startBatch(batch.getMaxEventCount());
      } else {
        startKeyRange();
      }
    }
  }

  private boolean hasLaterChunk() {
    return chunk.getEndRank().isBefore(rangeEndRank);
  }

  private Rank computeFoldEndRank() {
    if (!yieldedRank.isBefore(Rank.END)) {
      return Rank.START;
    }
    if (query.isLookup() || hasLaterChunk()) {
      return Rank.END;
    }
    for (Chunk.Entry entry : entries.reversed()) {
      if (entry.isSelected() && !isDeferred(entry)) {
        return entry.rank();
      }
    }
    return Rank.START;
  }

  /** Returns whether a selected entry's row belongs to the second pass. */
  private boolean isDeferred(Chunk.Entry entry) {
    return query.kind() == ScanQuery.Kind.ARRIVAL_CONTEXTS
        && !pass.isByEventTime()
        && pass.isImported(entry.isBackfill(), entry.logAppendTime());
  }

  private void selectKey(byte[] newKey) {
    key = newKey;
    yieldedRank = position.getRank(key);
    KeyRows storedRows = rowsByKey.remove(key);
    if (storedRows != null) {
      keyRows = storedRows;
      rowBytes -= keyRows.getHeapBytes();
    } else if (query.isLookup()) {
      keyRows = createLookupRows();
    } else {
      keyRows = batch == null ? new KeyRows() : batch.getRows();
    }
    fold.selectRows(keyRows);
  }

  private void deselectKey() {
    keyRows = new KeyRows();
    fold.selectRows(keyRows);
  }

  /** Returns empty rows for the groups that the lookup reads of the current key, and no others. */
  private KeyRows createLookupRows() {
    KeyRows rows = new KeyRows();
    fold.selectRows(rows);
    long time = query.evaluatedAt();
    for (ReadArguments arguments : Objects.requireNonNull(selectedKeys.get(key))) {
      fold.computeAnswers(key, arguments, new KeyFold.Point(0, time, time, false));
      if (rows.getHeapBytes() > limits.computeMaxKeyBytes()) {
        throw createKeyLimitException();
      }
    }
    rows.restrictToCurrentRows();
    return rows;
  }

  /** Creates the rows that the entry's answers need, by computing those from no records. */
  private void collectEntry(EventBatch collecting, Chunk.Entry entry) {
    if (!entry.isSelected() || isDeferred(entry)) {
      return;
    }
    if (!collecting.tryAddEvent()) {
      startBatchFold(collecting, entry.rank());
      return;
    }
    record.resetToStoredEvent(entry.bytes(), entry.logAppendTime(), entry.orderCap());
    long time = pass.getMinAnswerTime();
    fold.computeEventAnswers(key, record, new KeyFold.Point(0, time, time, false));
  }

  /** Continues with the rows of fewer events, since those up to {@code rank} exceed the limit. */
  private void restartWithFewerRows(Rank rank) {
    if (query.isLookup() || (batch != null && batch.getEventCount() <= 1)) {
      throw createKeyLimitException();
    }
    position.raiseRanks(chunk.getStartKey(), key, chunk.getEndRank());
    position.raiseRanks(
        key, ScanPosition.computeSuccessor(key), new Rank(rank.sequence(), rank.offset() + 1));
    startBatch(batch == null ? Long.MAX_VALUE : Math.max(1, batch.getEventCount() / 4));
  }

  private MalformedDataException createKeyLimitException() {
    return new MalformedDataException(
        "the rows of key '%s' in the selected views exceed %d bytes; select fewer views, or give the nodes a larger heap"
            .formatted(new String(key, StandardCharsets.UTF_8), limits.computeMaxKeyBytes()));
  }

  private void foldEntry(Chunk.Entry entry) {
    record.resetToStoredEvent(entry.bytes(), entry.logAppendTime(), entry.orderCap());
    long time = pass.isByEventTime() ? entry.rank().sequence() : entry.logAppendTime();
    // Release 0.2.0 stored the log append times of future-dated events that much too low.
    long evictionTime =
        query.isLookup()
            ? query.evaluatedAt()
            : Math.max(pass.getMinAnswerTime(), time - RecordTimes.MAX_ORDER_LEAD_MILLIS);
    Rank rank = entry.rank();
    if (entry.isSelected() && !rank.isBefore(yieldedRank)) {
      if (isDeferred(entry)) {
        StreamSchema stream = Objects.requireNonNull(pass.findInput(record.getStreamId())).schema();
        position.deferImportedEvent(
            pass.computeKnownTime(
                stream, record.getTimeMillis(), entry.logAppendTime(), entry.isBackfill()));
      } else if (query.kind() == ScanQuery.Kind.REKEYED_EVENTS) {
        new ScanRow(appendOrigin(entry), rank.offset(), time, List.of()).writeTo(output);
      } else {
        KeyFold.Point point =
            new KeyFold.Point(
                rank.sequence(), time, evictionTime, rank.sequence() <= maxPurgedSequence);
        new ScanRow(
                entry.bytes(), rank.offset(), time, fold.computeEventAnswers(key, record, point))
            .writeTo(output);
      }
    }
    if (rank.isBefore(foldEndRank)) {
      fold.addRecord(record, rank.offset(), entry.isBackfill(), rank.sequence(), evictionTime);
    }
    if (query.kind() == ScanQuery.Kind.EXPLANATION
        && fold.hasUpdatedRow(key, query.keys().getFirst().arguments())) {
      new ScanRow(entry.bytes(), rank.offset(), time, List.of()).writeTo(output);
    }
  }

  private byte[] appendOrigin(Chunk.Entry entry) {
    ByteWriter writer = new ByteWriter(entry.bytes().length + 2 * Long.BYTES);
    writer.writeRaw(entry.bytes(), 0, entry.bytes().length);
    long orderCap = record.isCapped() ? entry.orderCap() : RecordTimes.NO_ORDER_CAP;
    new RecordOrigin(entry.kind(), entry.isBackfill(), entry.logAppendTime(), orderCap)
        .writeTo(writer);
    writer.writeList(
        pass.listSkippingEntityIds(record, record.getStreamId()), id -> writer.writeVarLong(id));
    writer.writeList(
        pass.listSearchingEntityIds(record, record.getStreamId()), id -> writer.writeVarLong(id));
    return writer.toByteArray();
  }

  private void finishKey() {
    if (hasLaterChunk() || query.isLookup()) {
      fold.storeRows();
      if (keyRows.getHeapBytes() > 0) {
        rowsByKey.put(key, keyRows);
        rowBytes += keyRows.getHeapBytes();
      }
    }
    deselectKey();
    boolean isOverLimit = rowBytes > limits.bufferBytes();
    if (isOverLimit || output.getSize() >= limits.pageBytes()) {
      recordProgress(ScanPosition.computeSuccessor(key));
    }
    // A later range folds the removed keys again, and yields only the rows after their position.
    while (isOverLimit && rowBytes > limits.bufferBytes() * 3 / 4 && rowsByKey.size() > 1) {
      chunk.lowerEndKey(rowsByKey.lastKey());
      removeRowsBeyondChunk();
    }
    if (rowBytes > limits.bufferBytes()) {
      // The next key could be as large.
      chunk.lowerEndKey(ScanPosition.computeSuccessor(rowsByKey.lastKey()));
    }
  }

  private void removeRowsBeyondChunk() {
    while (!rowsByKey.isEmpty() && !chunk.overlapsKeys(rowsByKey.lastKey(), rowsByKey.lastKey())) {
      rowBytes -= Objects.requireNonNull(rowsByKey.pollLastEntry()).getValue().getHeapBytes();
    }
  }

  /** Records that the chunk is folded for the keys below {@code endKey}. */
  private void recordProgress(byte @Nullable [] endKey) {
    if (!query.isLookup() && findCollectingBatch() == null) {
      position.raiseRanks(chunk.getStartKey(), endKey, chunk.getEndRank());
    }
  }

  private boolean tryLookUpNextKey() {
    byte[] unfinishedKey = position.findUnfinishedKey();
    Map.Entry<byte[], List<ReadArguments>> next =
        unfinishedKey == null ? null : selectedKeys.ceilingEntry(unfinishedKey);
    if (next == null || !chunk.overlapsKeys(next.getKey(), next.getKey())) {
      return false;
    }
    selectKey(next.getKey());
    long offset = Math.min(query.maxOffset(), snapshot.offset());
    long time = query.evaluatedAt();
    KeyFold.Point point = new KeyFold.Point(offset + 1, time, time, offset < maxPurgedSequence);
    for (ReadArguments arguments : next.getValue()) {
      if (output.getSize() <= WireCodec.MAX_FEATURE_BYTES) {
        new ScanRow(new byte[0], offset, time, fold.computeAnswers(key, arguments, point))
            .writeTo(output);
      }
    }
    position.raiseRanks(chunk.getStartKey(), ScanPosition.computeSuccessor(key), Rank.END);
    return true;
  }
}
