package io.freshpipe.core.scan;

import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.history.SegmentRange;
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
 * may use it. See journal/training-sets.md.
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
    /** Returns the limit on the rows of all groups of one key. */
    long computeMaxKeyBytes() {
      return 4 * maxRowBytes;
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
  private Chunk chunk;
  private @Nullable ChunkReader reader;
  // The size of rowsByKey, which lacks the current key.
  private long rowBytes;
  private byte[] key = ScanPosition.LOWEST_KEY;
  private KeyRows keyRows = new KeyRows();
  private Rank yieldedRank = Rank.START;
  // No row needs the current key's records from this rank on.
  private Rank foldEndRank = Rank.END;
  private Deque<Chunk.Entry> entries = new ArrayDeque<>();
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
    StreamSchema stream = snapshot.catalog().findStream(query.events().streamId());
    String views =
        query.viewIds().stream()
            .map(id -> Objects.requireNonNull(snapshot.catalog().findView(id)).definition())
            .map(view -> view.name() + " v" + view.version())
            .collect(Collectors.joining(", "));
    if (stream == null) {
      return (query.kind() == ScanQuery.Kind.EXPLANATION ? "explaining " : "comparing ") + views;
    }
    return views.isEmpty()
        ? "reading the events of " + stream.name()
        : "computing " + views + " for " + stream.name();
  }

  /** Returns the heap that one key with many groups takes beyond the limits. */
  public long estimateExcessBytes() {
    return Math.max(0, rowBytes + keyRows.getHeapBytes() - 2 * limits.bufferBytes());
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
    if (!query.isLookup() && snapshot.catalog().findStream(query.events().streamId()) == null) {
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
          long maxTime = range.getMaxEventTime(input.schema().id(), query.entityId());
          maxPurgedSequence =
              Math.max(maxPurgedSequence, pass.selectSequence(maxTime, range.getLastOffset()));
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
    rowsByKey.clear();
    rowBytes = 0;
    chunk =
        new Chunk(
            Objects.requireNonNullElse(startKey, ScanPosition.LOWEST_KEY),
            null,
            Rank.START,
            limits.bufferBytes());
    reader = isFinished ? null : createReader();
  }

  private ChunkReader createReader() {
    return new ChunkReader(pass, sources, snapshot, selectedKeys.navigableKeySet(), chunk);
  }

  private void foldSlice() {
    int work = 0;
    while (work < SLICE_WORK
        && reader == null
        && !isFinished
        && output.getSize() < limits.pageBytes()) {
      if (entries.isEmpty()) {
        work += ANSWER_WORK;
        startNextKey();
        continue;
      }
      Chunk.Entry entry = entries.removeFirst();
      work += entry.isSelected() ? 1 + ANSWER_WORK * programs.size() : 1;
      foldEntry(entry);
      if (entries.isEmpty()) {
        finishKey();
      }
    }
  }

  private void startNextKey() {
    Map.Entry<byte[], List<Chunk.Entry>> next = chunk.pollKey();
    if (next != null) {
      selectKey(next.getKey());
      entries = new ArrayDeque<>(next.getValue());
      foldEndRank = computeFoldEndRank();
    } else if (chunk.getEndRank().isBefore(Rank.END)) {
      recordProgress(chunk.getEndKey());
      chunk =
          new Chunk(
              chunk.getStartKey(), chunk.getEndKey(), chunk.getEndRank(), limits.bufferBytes());
      reader = createReader();
    } else if (!query.isLookup() || !tryLookUpNextKey()) {
      position.raiseRanks(chunk.getStartKey(), chunk.getEndKey(), Rank.END);
      startKeyRange();
    }
  }

  private Rank computeFoldEndRank() {
    if (query.isLookup() || chunk.getEndRank().isBefore(Rank.END)) {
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
    keyRows = Objects.requireNonNullElseGet(rowsByKey.remove(key), KeyRows::new);
    rowBytes -= keyRows.getHeapBytes();
    fold.selectRows(keyRows);
  }

  private void foldEntry(Chunk.Entry entry) {
    record.resetToStoredEvent(entry.bytes(), entry.logAppendTime(), entry.orderCap());
    long time = pass.isByEventTime() ? record.getTimeMillis() : entry.logAppendTime();
    // Release 0.2.0 stored the log append times of future-dated events that much too low.
    long evictionTime =
        query.isLookup()
            ? query.evaluatedAt()
            : Math.max(pass.getMinAnswerTime(), time - RecordTimes.MAX_ORDER_LEAD_MILLIS);
    Rank rank = entry.rank();
    if (entry.isSelected() && !rank.isBefore(yieldedRank)) {
      if (isDeferred(entry)) {
        position.deferImportedEvent(record.getTimeMillis());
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
    if (keyRows.getHeapBytes() > limits.computeMaxKeyBytes()) {
      throw new MalformedDataException(
          "the rows of key '%s' exceed %d bytes; give the nodes a larger heap"
              .formatted(new String(key, StandardCharsets.UTF_8), limits.computeMaxKeyBytes()));
    }
  }

  private byte[] appendOrigin(Chunk.Entry entry) {
    ByteWriter writer = new ByteWriter(entry.bytes().length + 2 * Long.BYTES);
    writer.writeRaw(entry.bytes(), 0, entry.bytes().length);
    long orderCap = record.isCapped() ? entry.orderCap() : RecordTimes.NO_ORDER_CAP;
    new RecordOrigin(entry.kind(), entry.isBackfill(), entry.logAppendTime(), orderCap)
        .writeTo(writer);
    writer.writeList(
        pass.listErasedEntityIds(record, record.getStreamId()), id -> writer.writeVarLong(id));
    return writer.toByteArray();
  }

  private void finishKey() {
    if (chunk.getEndRank().isBefore(Rank.END) || query.isLookup()) {
      fold.storeRows();
      if (keyRows.getHeapBytes() > 0) {
        rowsByKey.put(key, keyRows);
        rowBytes += keyRows.getHeapBytes();
      }
    }
    keyRows = new KeyRows();
    boolean isOverLimit = rowBytes > limits.bufferBytes();
    if (isOverLimit || output.getSize() >= limits.pageBytes()) {
      recordProgress(ScanPosition.computeSuccessor(key));
    }
    // A later range folds the removed keys again, and yields only the rows after their position.
    while (isOverLimit && rowBytes > limits.bufferBytes() * 3 / 4 && rowsByKey.size() > 1) {
      chunk.lowerEndKey(rowsByKey.lastKey());
      removeRowsBeyondChunk();
    }
  }

  private void removeRowsBeyondChunk() {
    while (!rowsByKey.isEmpty() && !chunk.overlapsKeys(rowsByKey.lastKey(), rowsByKey.lastKey())) {
      rowBytes -= Objects.requireNonNull(rowsByKey.pollLastEntry()).getValue().getHeapBytes();
    }
  }

  /** Records that the chunk is folded for the keys below {@code endKey}. */
  private void recordProgress(byte @Nullable [] endKey) {
    if (!query.isLookup()) {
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
