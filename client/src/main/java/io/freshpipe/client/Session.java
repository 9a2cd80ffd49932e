package io.freshpipe.client;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The highest offset that a reader has observed in each partition. Within a session, a key's offset
 * never decreases, unless the cluster is restored ({@link ReadCause#CLUSTER_RESTORED}). A session
 * belongs to no client, and moves between processes as a token. Thread-safe.
 */
public final class Session {
  /** A token is shorter than this many characters. */
  public static final int TOKEN_LENGTH_LIMIT = 2048;

  // Version 3 has no partition count, and versions 1 and 2 have no history id.
  private static final int TOKEN_VERSION = 4;
  private static final int FIRST_HISTORY_VERSION = 3;
  // Leaves room for the header and one more entry in the 1,535 bytes that 2,047 characters encode.
  private static final int MAX_TOKEN_ENTRY_BYTES = 1496;

  // A token's entry from this partition number on is a first send. To a release that does not know
  // them, it is a partition that no read uses.
  private static final int FIRST_SEND_NUMBER = 1 << 30;
  private static final int MAX_TOKEN_FIRST_SENDS = 16;
  // The low bits of such a number are a hash of the event, and the others a hash of its key.
  private static final int EVENT_HASH_BITS = 14;

  private final Map<Integer, PartitionOffset> offsets = new HashMap<>();
  private long updateCount;
  // Lower limits for omitted partitions, such as writes that a read in flight may lack.
  private final Map<Integer, Long> omittedWriteOffsets = new HashMap<>();
  private final Map<EntityKey, KeyFloor> floors = new HashMap<>();
  // Ordered by their use. A later use of the same event supersedes an entry.
  private final Deque<FirstSend> firstSends = new ArrayDeque<>(0);
  // Those of the session's token, by their numbers there.
  private final Map<Integer, Long> importedFirstSends = new LinkedHashMap<>();
  private boolean hasOmittedPartitions;
  // Whether a split or a reset has made it omit offsets that it had delivered.
  private boolean hasDroppedOffsets;
  // The count under which the partitions are numbered, or 0.
  private int partitionCount;
  private HistoryId historyId = HistoryId.INITIAL;
  private boolean hasUnreportedReset;
  private volatile @Nullable EarlierOffsets uncheckedOffsets;

  private static final class PartitionOffset {
    final int partition;
    long offset;
    // A token omits the least recently updated partitions.
    long updateIndex;

    PartitionOffset(int partition) {
      this.partition = partition;
    }
  }

  private record EntityKey(int entityId, String key) {
    int computeTokenPrefix() {
      return (FIRST_SEND_NUMBER + computeHash(entityId + " " + key)) >> EVENT_HASH_BITS;
    }
  }

  /**
   * The offsets, by partition, with which a session left {@code historyId}. For the routing core.
   */
  public record EarlierOffsets(HistoryId historyId, Map<Integer, Long> offsets) {}

  /** Identifies a decision's event for one of its keys. For the routing core. */
  public record DecisionRecord(int streamId, int entityId, String key, String eventId) {
    private int computeTokenNumber() {
      return (new EntityKey(entityId, key).computeTokenPrefix() << EVENT_HASH_BITS)
          + computeHash(streamId + " " + eventId) % (1 << EVENT_HASH_BITS);
    }
  }

  /**
   * The offset that the session had observed when a decision's event was first sent. It keeps
   * {@code floor}, which has the key's results since then.
   */
  private static final class FirstSend {
    final DecisionRecord record;
    final long observedOffset;
    final KeyFloor floor;
    final long usedAtNanos;
    boolean isSuperseded;

    FirstSend(DecisionRecord record, long observedOffset, KeyFloor floor, long usedAtNanos) {
      this.record = record;
      this.observedOffset = observedOffset;
      this.floor = floor;
      this.usedAtNanos = usedAtNanos;
    }
  }

  /**
   * The lowest offset that the in-flight reads of one key may deliver. It is per key, so that
   * replies for different keys of a partition can cross without a second read. Guarded by the
   * session's monitor.
   */
  public final class KeyFloor {
    private final EntityKey id;
    private long offset;
    private int readCount;
    // Most keys have one event in the time for which first sends are kept, and so need no map.
    private @Nullable FirstSend newestSend;
    private Map<DecisionRecord, FirstSend> earlierSends = Map.of();

    private KeyFloor(EntityKey id) {
      this.id = id;
    }

    public boolean hasKey(int entityId, String key) {
      return id.entityId() == entityId && id.key().equals(key);
    }

    private @Nullable FirstSend findSend(DecisionRecord record) {
      if (newestSend != null && newestSend.record.equals(record)) {
        return newestSend;
      }
      return earlierSends.isEmpty() ? null : earlierSends.get(record);
    }

    private void addSend(FirstSend send) {
      FirstSend previous = findSend(send.record);
      if (previous == null) {
        readCount++;
      } else {
        previous.isSuperseded = true;
        removeSend(previous);
      }
      if (newestSend != null) {
        earlierSends = earlierSends.isEmpty() ? new HashMap<>() : earlierSends;
        earlierSends.put(newestSend.record, newestSend);
      }
      newestSend = send;
    }

    private void removeSend(FirstSend send) {
      if (send.equals(newestSend)) {
        newestSend = null;
      } else {
        earlierSends.remove(send.record);
      }
    }

    public long getOffset() {
      synchronized (Session.this) {
        return offset;
      }
    }

    /** Records that a read delivers {@code deliveredOffset}, which covers the session's offset. */
    public void recordDelivery(int partition, long deliveredOffset) {
      synchronized (Session.this) {
        raiseFloor(deliveredOffset);
        Long writeOffset = omittedWriteOffsets.remove(partition);
        raiseOffset(partition, Math.max(deliveredOffset, writeOffset == null ? 0 : writeOffset));
      }
    }

    /** Records the delivery of a read that began before its partition was split. */
    public void recordDeliveryAfterSplit(int partition, long deliveredOffset) {
      synchronized (Session.this) {
        raiseFloor(deliveredOffset);
        recordWrite(partition, deliveredOffset);
      }
    }

    private void raiseFloor(long deliveredOffset) {
      offset = Math.max(offset, deliveredOffset);
      if (!importedFirstSends.isEmpty()) {
        int prefix = id.computeTokenPrefix();
        importedFirstSends.replaceAll(
            (number, minPosition) ->
                number >> EVENT_HASH_BITS == prefix ? Math.max(minPosition, offset) : minPosition);
      }
    }

    /** Ends one read. Call it once for each {@link #beginRead}. */
    public void release() {
      synchronized (Session.this) {
        if (--readCount == 0) {
          floors.remove(id);
        }
      }
    }
  }

  /** Starts a session that has observed nothing. */
  public Session() {
    this(false);
  }

  private Session(boolean hasOmittedPartitions) {
    this.hasOmittedPartitions = hasOmittedPartitions;
  }

  /**
   * Continues the session that {@link #toToken} encoded. A token with the suffix {@code ~} omits
   * every partition.
   *
   * @throws IllegalArgumentException if the token is malformed
   */
  public static Session fromToken(String token) {
    try {
      if (token.length() >= TOKEN_LENGTH_LIMIT) {
        throw new MalformedDataException(
            "it has " + token.length() + " characters; expected fewer than " + TOKEN_LENGTH_LIMIT);
      }
      boolean omitsOffsets = token.endsWith("~");
      String encoded = omitsOffsets ? token.substring(0, token.length() - 1) : token;
      Session session = readToken(new ByteReader(Base64.getUrlDecoder().decode(encoded)));
      if (omitsOffsets) {
        session.offsets.forEach(
            (partition, entry) -> session.omittedWriteOffsets.put(partition, entry.offset));
        session.offsets.clear();
        session.hasOmittedPartitions = true;
      }
      return session;
    } catch (MalformedDataException | IllegalArgumentException e) {
      throw new IllegalArgumentException("malformed session token: " + e.getMessage(), e);
    }
  }

  /** Returns an opaque, URL-safe token. A read of a partition that it omits uses {@code latest}. */
  public synchronized String toToken() {
    ByteWriter body = new ByteWriter();
    writeFirstSends(body);
    List<PartitionOffset> entries = new ArrayList<>(offsets.values());
    entries.sort(Comparator.comparingLong(entry -> entry.updateIndex));
    int entryCount = 0;
    while (entryCount < entries.size() && body.getSize() < MAX_TOKEN_ENTRY_BYTES) {
      PartitionOffset entry = entries.get(entries.size() - ++entryCount);
      body.writeVarLong(entry.partition);
      body.writeVarLong(entry.offset);
    }
    ByteWriter token = new ByteWriter();
    token.writeByte(TOKEN_VERSION);
    token.writeBoolean(hasOmittedPartitions || entryCount < entries.size());
    token.writeBytes(body.getArray(), 0, body.getSize());
    historyId.writeTo(token);
    token.writeBoolean(hasUnreportedReset);
    token.writeVarLong(partitionCount);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(token.toByteArray());
  }

  /** Writes the most recent ones, newest first. */
  private void writeFirstSends(ByteWriter body) {
    Map<Integer, Long> offsetsByNumber = new LinkedHashMap<>(importedFirstSends);
    Deque<FirstSend> recentSends = new ArrayDeque<>(0);
    for (Iterator<FirstSend> sends = firstSends.descendingIterator();
        sends.hasNext() && recentSends.size() < MAX_TOKEN_FIRST_SENDS; ) {
      FirstSend send = sends.next();
      if (!send.isSuperseded) {
        recentSends.push(send);
      }
    }
    for (FirstSend send : recentSends) {
      int number = send.record.computeTokenNumber();
      offsetsByNumber.remove(number);
      offsetsByNumber.put(number, Math.max(send.observedOffset, send.floor.offset));
    }
    List<Map.Entry<Integer, Long>> entries = new ArrayList<>(offsetsByNumber.entrySet());
    for (int count = 1; count <= Math.min(entries.size(), MAX_TOKEN_FIRST_SENDS); count++) {
      body.writeVarLong(entries.get(entries.size() - count).getKey());
      body.writeVarLong(entries.get(entries.size() - count).getValue());
    }
  }

  /** Returns the offset that a read must reach, or empty if a token omitted the partition. */
  public synchronized OptionalLong getOffset(int partition) {
    PartitionOffset entry = offsets.get(partition);
    if (entry == null) {
      return hasOmittedPartitions ? OptionalLong.empty() : OptionalLong.of(0);
    }
    return OptionalLong.of(entry.offset);
  }

  /** Makes later reads include a write. An omitted partition's offset stays unknown. */
  public synchronized void recordWrite(int partition, long offset) {
    if (!hasOmittedPartitions || offsets.containsKey(partition)) {
      raiseOffset(partition, offset);
    } else {
      omittedWriteOffsets.merge(partition, offset, Math::max);
    }
  }

  /**
   * Returns the lowest offset of a {@code before_write} result for {@code record}: the highest one
   * that the session is known to have observed in {@code partition} before the event's first send.
   * A retry continues a call that began or ended within the staleness budget, or that the session's
   * token names. {@code floor} is that of a running read of the key. For the routing core.
   */
  public synchronized long beginDecision(
      KeyFloor floor, DecisionRecord record, int partition, boolean isRetry, long nowNanos) {
    while (!firstSends.isEmpty()
        && nowNanos - firstSends.element().usedAtNanos > Limits.STALENESS_BUDGET.toNanos()) {
      removeOldestSend();
    }
    long observedOffset =
        getOffset(partition).orElse(omittedWriteOffsets.getOrDefault(partition, 0L));
    if (isRetry) {
      if (hasDroppedOffsets && !offsets.containsKey(partition)) {
        // Any position may be below a result that the session has delivered.
        observedOffset = Long.MAX_VALUE;
      }
      FirstSend firstSend = floor.findSend(record);
      observedOffset =
          firstSend == null
              ? importedFirstSends.getOrDefault(record.computeTokenNumber(), observedOffset)
              : firstSend.observedOffset;
    }
    recordFirstSend(floor, record, observedOffset, nowNanos);
    return observedOffset;
  }

  /** Keeps the result of {@link #beginDecision} for a retry. For the routing core. */
  public synchronized void recordFirstSend(
      KeyFloor floor, DecisionRecord record, long observedOffset, long nowNanos) {
    FirstSend send = new FirstSend(record, observedOffset, floor, nowNanos);
    floor.addSend(send);
    firstSends.add(send);
  }

  private void removeOldestSend() {
    FirstSend send = firstSends.remove();
    if (!send.isSuperseded) {
      send.floor.removeSend(send);
      send.floor.release();
    }
  }

  /** Returns the newest id under which the offsets may have been written. For the routing core. */
  public synchronized HistoryId getHistoryId() {
    return historyId;
  }

  /**
   * Moves the session to the current id of {@code history}, and discards its offsets if their
   * events may be lost. Returns false if {@code history} lacks the session's id, and so may be
   * outdated. For the routing core.
   *
   * @param discardedId an id that a metadata leader is known to lack, or null
   */
  public synchronized boolean tryEnterHistory(
      ClusterHistory history, @Nullable HistoryId discardedId) {
    if (!history.isValid(historyId)) {
      boolean isNew = historyId.equals(HistoryId.INITIAL);
      if (!isNew && !history.containsId(historyId) && !historyId.equals(discardedId)) {
        return false;
      }
      discardOffsets();
    } else if (!historyId.equals(history.getCurrentId())
        && !historyId.equals(HistoryId.INITIAL)
        && uncheckedOffsets == null) {
      Map<Integer, Long> earlier = new HashMap<>(omittedWriteOffsets);
      offsets.forEach((partition, entry) -> earlier.merge(partition, entry.offset, Math::max));
      uncheckedOffsets = earlier.isEmpty() ? null : new EarlierOffsets(historyId, earlier);
    }
    historyId = history.getCurrentId();
    return true;
  }

  /**
   * Returns what no node has compared with the logs since a full stop, or null. For the routing
   * core.
   */
  public @Nullable EarlierOffsets findUncheckedOffsets() {
    return uncheckedOffsets;
  }

  /** Records a node's verdict on {@link #findUncheckedOffsets}. For the routing core. */
  public synchronized void completeOffsetCheck(EarlierOffsets checked, boolean hasLostEvents) {
    if (checked.equals(uncheckedOffsets)) {
      uncheckedOffsets = null;
      if (hasLostEvents) {
        discardOffsets();
      }
    }
  }

  /**
   * Returns the count under which the caller must number the session's partitions. It exceeds
   * {@code tableCount} if another client has seen a later split. A split's new partitions count as
   * omitted. For the routing core.
   */
  public synchronized int enterPartitionCount(int tableCount) {
    if (partitionCount == 0) {
      partitionCount = tableCount;
    } else if (partitionCount % tableCount != 0) {
      omitPartitions();
      partitionCount = tableCount;
    }
    return partitionCount;
  }

  private void omitPartitions() {
    hasDroppedOffsets |= !offsets.isEmpty();
    hasOmittedPartitions |= hasDroppedOffsets;
  }

  private void discardOffsets() {
    uncheckedOffsets = null;
    partitionCount = 0;
    omitPartitions();
    hasUnreportedReset |= hasOmittedPartitions;
    offsets.clear();
    omittedWriteOffsets.clear();
    while (!firstSends.isEmpty()) {
      removeOldestSend();
    }
    importedFirstSends.clear();
    floors.values().forEach(floor -> floor.offset = 0);
  }

  /** Returns true once after each restore that discarded offsets. For the routing core. */
  public synchronized boolean takeUnreportedReset() {
    boolean wasReset = hasUnreportedReset;
    hasUnreportedReset = false;
    return wasReset;
  }

  /** Registers an in-flight read. For the routing core. */
  public synchronized KeyFloor beginRead(int entityId, String key) {
    KeyFloor floor = floors.computeIfAbsent(new EntityKey(entityId, key), KeyFloor::new);
    floor.readCount++;
    return floor;
  }

  /** Returns a value below {@link #FIRST_SEND_NUMBER}. */
  private static int computeHash(String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(StandardCharsets.UTF_8));
    return (int) (checksum.getValue() % FIRST_SEND_NUMBER);
  }

  private void raiseOffset(int partition, long offset) {
    PartitionOffset entry = offsets.computeIfAbsent(partition, PartitionOffset::new);
    entry.offset = Math.max(entry.offset, offset);
    entry.updateIndex = updateCount++;
  }

  private static Session readToken(ByteReader reader) {
    int version = reader.readByte();
    if (version < 1 || version > TOKEN_VERSION) {
      throw new MalformedDataException("its version is " + version + "; expected " + TOKEN_VERSION);
    }
    Session session = new Session(reader.readBoolean());
    ByteReader body = new ByteReader(reader.readBytes());
    if (version < FIRST_HISTORY_VERSION) {
      // Nothing shows which history its offsets belong to.
      session.hasOmittedPartitions = true;
      session.discardOffsets();
      return session;
    }
    session.historyId = HistoryId.readFrom(reader);
    session.hasUnreportedReset = reader.readBoolean();
    if (version == TOKEN_VERSION) {
      session.partitionCount = reader.readVarInt();
    } else {
      session.hasOmittedPartitions = true;
    }
    if (reader.hasRemaining()) {
      throw new MalformedDataException("it has trailing bytes");
    }
    Deque<Map.Entry<Integer, Long>> entries = new ArrayDeque<>();
    while (body.hasRemaining()) {
      entries.push(Map.entry(body.readVarInt(), body.readVarLong()));
    }
    for (Map.Entry<Integer, Long> entry : entries) {
      if (entry.getValue() < 0) {
        throw new MalformedDataException("partition " + entry.getKey() + " has a negative offset");
      }
      if (entry.getKey() >= FIRST_SEND_NUMBER) {
        session.importedFirstSends.put(entry.getKey(), entry.getValue());
      } else {
        session.raiseOffset(entry.getKey(), entry.getValue());
      }
    }
    return session;
  }
}
