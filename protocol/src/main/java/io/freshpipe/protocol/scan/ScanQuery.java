package io.freshpipe.protocol.scan;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.CodedEnum;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ReadArguments;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * What to compute from one entity's records in a partition.
 *
 * @param viewIds the view versions that each {@link ScanRow} has an answer of
 * @param keys if not empty, the only keys to read
 * @param minOffset earlier records are ignored
 * @param maxOffset later records are ignored
 * @param evaluatedAt the time of a {@link Kind#LOOKUP}'s answers
 * @param erasureId the last erasure to apply, so that all scans of a command agree
 * @param filter only for a query without views. Earlier builds ignore it
 */
public record ScanQuery(
    Kind kind,
    int entityId,
    List<Integer> viewIds,
    EventSelection events,
    List<Key> keys,
    long minOffset,
    long maxOffset,
    long evaluatedAt,
    long erasureId,
    RecordFilter filter) {
  /** The {@code erasureId} that covers every erasure before the scan. */
  public static final long LATEST_ERASURE = Long.MAX_VALUE;

  /** The {@code maxOffset} that covers every record acknowledged before the scan. */
  public static final long LATEST_OFFSET = Long.MAX_VALUE;

  /** The limit on an encoded query. */
  public static final int MAX_BYTES = 2 << 20;

  /** What a scan's rows are. */
  public enum Kind implements CodedEnum {
    /** The selected events. */
    EVENTS(0),

    /** The selected events whose first key that is not null is of this entity. */
    FIRST_KEY_EVENTS(1),

    /** For each selected event, the answers before it: by offset if it is live, or else by time. */
    ARRIVAL_CONTEXTS(2),

    /** For each selected event, the answers from the events with a lower event time. */
    EVENT_TIME_CONTEXTS(3),

    /**
     * For each key, the answers after the last record. The keys are stably sorted by their bytes.
     */
    LOOKUP(4),

    /** A {@link #LOOKUP} of one key, after the events that update its row. Those can repeat. */
    EXPLANATION(5),
    /**
     * Like {@link #FIRST_KEY_EVENTS} with the {@link #ALIASES}. A {@code RecordOrigin} follows each
     * record, then the list of entities whose rekey must skip it, and then the list of those whose
     * rekey may get its event from another key too. A query with {@code keys} yields all of their
     * records.
     */
    REKEYED_EVENTS(6),
    /** The selected aliases that a rekey must copy. */
    ALIASES(7),
    /** One row, whose time is the id of the cluster's last erasure, or 0. */
    LAST_ERASURE(8),

    /**
     * For each of the lowest keys, a record with the values that the selected stream's reference
     * copies from its newest event, or the offset 0. A row's time is the lag of the referenced
     * stream's sources, in milliseconds.
     */
    REFERENCES(9),

    /**
     * One row whose record is the definition of a dropped version, or none. The only key is the
     * view's name, and {@code evaluatedAt} the version.
     */
    DROPPED_VIEW(10);

    private final int code;

    Kind(int code) {
      this.code = code;
    }

    @Override
    public int getCode() {
      return code;
    }
  }

  /** An entity's key. Only a {@link Kind#LOOKUP} uses {@code arguments}. */
  public record Key(String value, ReadArguments arguments) {
    public Key(String value) {
      this(value, ReadArguments.NONE);
    }

    public byte[] toBytes() {
      return value.getBytes(StandardCharsets.UTF_8);
    }
  }

  public ScanQuery(
      Kind kind,
      int entityId,
      List<Integer> viewIds,
      EventSelection events,
      List<Key> keys,
      long maxOffset,
      long evaluatedAt) {
    this(kind, entityId, viewIds, events, keys, 0, maxOffset, evaluatedAt);
  }

  public ScanQuery(
      Kind kind,
      int entityId,
      List<Integer> viewIds,
      EventSelection events,
      List<Key> keys,
      long minOffset,
      long maxOffset,
      long evaluatedAt) {
    this(
        kind,
        entityId,
        viewIds,
        events,
        keys,
        minOffset,
        maxOffset,
        evaluatedAt,
        LATEST_ERASURE,
        RecordFilter.ALL);
  }

  /** Creates a query of all records that have been acknowledged. */
  public ScanQuery(
      Kind kind, int entityId, List<Integer> viewIds, EventSelection events, List<Key> keys) {
    this(kind, entityId, viewIds, events, keys, LATEST_OFFSET, 0);
  }

  /** Creates a query of all keys' selected events from {@code minOffset} to {@code maxOffset}. */
  public static ScanQuery ofEvents(
      int entityId, EventSelection events, long minOffset, long maxOffset) {
    return new ScanQuery(
        Kind.EVENTS, entityId, List.of(), events, List.of(), minOffset, maxOffset, 0);
  }

  public ScanQuery withErasureId(long id) {
    return new ScanQuery(
        kind, entityId, viewIds, events, keys, minOffset, maxOffset, evaluatedAt, id, filter);
  }

  public ScanQuery withFilter(RecordFilter newFilter) {
    return new ScanQuery(
        kind,
        entityId,
        viewIds,
        events,
        keys,
        minOffset,
        maxOffset,
        evaluatedAt,
        erasureId,
        newFilter);
  }

  public boolean isLookup() {
    return kind == Kind.LOOKUP || kind == Kind.EXPLANATION;
  }

  public boolean selectsAllStreams() {
    return events.streamId() == EventSelection.ALL_STREAMS
        && kind == Kind.EVENTS
        && viewIds.isEmpty();
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeCode(kind);
    output.writeVarLong(entityId);
    output.writeList(viewIds, id -> output.writeVarLong(id));
    events.writeTo(output);
    output.writeList(
        keys,
        key -> {
          output.writeString(key.value());
          key.arguments().writeTo(output);
        });
    output.writeLong(maxOffset);
    output.writeLong(evaluatedAt);
    boolean hasFilter = !filter.selectsAllRecords();
    // Earlier builds ignore this, but refuse the kinds that use it.
    if (minOffset != 0 || erasureId != LATEST_ERASURE || hasFilter) {
      output.writeLong(minOffset);
    }
    if (erasureId != LATEST_ERASURE || hasFilter) {
      output.writeLong(erasureId);
    }
    if (hasFilter) {
      filter.writeTo(output);
    }
    return output.toByteArray();
  }

  /** Returns whether an encoded query is a {@link Kind#REFERENCES} one. */
  public static boolean selectsReferences(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == Kind.REFERENCES.getCode();
  }

  /** Throws {@link MalformedDataException} unless {@link #encode} wrote {@code bytes}. */
  public static ScanQuery decode(byte[] bytes) {
    if (bytes.length > MAX_BYTES) {
      throw new MalformedDataException(
          "the query has " + bytes.length + " bytes; the limit is " + MAX_BYTES);
    }
    ByteReader input = new ByteReader(bytes);
    Kind kind = input.readCode(Kind.values());
    int entityId = input.readVarInt();
    List<Integer> viewIds = input.readList(input::readVarInt);
    EventSelection events = EventSelection.readFrom(input);
    List<Key> keys =
        input.readList(() -> new Key(input.readString(), ReadArguments.readFrom(input)));
    long maxOffset = input.readLong();
    long evaluatedAt = input.readLong();
    long minOffset = input.hasRemaining() ? input.readLong() : 0;
    long erasureId = input.hasRemaining() ? input.readLong() : LATEST_ERASURE;
    RecordFilter filter = input.hasRemaining() ? RecordFilter.readFrom(input) : RecordFilter.ALL;
    return new ScanQuery(
        kind,
        entityId,
        viewIds,
        events,
        keys,
        minOffset,
        maxOffset,
        evaluatedAt,
        erasureId,
        filter);
  }
}
