package io.freshpipe.client;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.MetadataVersions;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.SourceTimeGaps;
import io.freshpipe.protocol.message.VersionGap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The highest offset that a reader has observed in each partition. Within a session, a key's offset
 * never decreases, unless the cluster is restored ({@link ReadCause#CLUSTER_RESTORED}). A session
 * belongs to no client, and moves between processes as a token. Thread-safe.
 */
public final class Session {
  /** A token is shorter than this many characters. */
  public static final int TOKEN_LENGTH_LIMIT = 2048;

  // Version 2 adds the restore epoch and hasUnreportedReset. Only a restored cluster needs it.
  private static final int TOKEN_VERSION = 1;
  private static final int RESTORED_TOKEN_VERSION = 2;
  // Leaves room for the header and one more entry in the 1,535 bytes that 2,047 characters encode.
  private static final int MAX_TOKEN_ENTRY_BYTES = 1500;

  // A token has the metadata sequence as this partition's offset, which earlier releases pass on.
  private static final int SEQUENCE_PARTITION = Integer.MAX_VALUE;
  // Likewise, it has partition p's source time as the offset of this partition plus p.
  private static final int FIRST_TIME_PARTITION = 1 << 17;

  // In order of update, so that a token omits the least recently used partitions.
  private final Map<Integer, Long> offsets = new LinkedHashMap<>();
  // The highest committed source time in each partition, in order of update. See SourceTimeGaps.
  private final Map<Integer, Long> sourceTimes = new LinkedHashMap<>();
  // The writes to omitted partitions, which a read that was already in flight may lack.
  private final Map<Integer, Long> omittedWriteOffsets = new HashMap<>();
  private final Map<PartitionKey, KeyFloor> floors = new HashMap<>();
  private boolean hasOmittedPartitions;
  private int restoreEpoch;
  private long metadataSequence;
  private boolean hasUnreportedReset;
  private int resetCount;

  private record PartitionKey(int partition, String key) {}

  /**
   * The lowest offset that the in-flight reads of one key may deliver. It is per key, so that
   * replies for different keys of a partition can cross without a second read. Guarded by the
   * session's monitor.
   */
  public final class KeyFloor {
    private final PartitionKey id;
    private long offset;
    private int readCount;

    private KeyFloor(PartitionKey id) {
      this.id = id;
    }

    public long getOffset() {
      synchronized (Session.this) {
        return offset;
      }
    }

    /** Records that a read delivers {@code deliveredOffset}, which covers the session's offset. */
    public void recordDelivery(long deliveredOffset) {
      synchronized (Session.this) {
        offset = Math.max(offset, deliveredOffset);
        Long writeOffset = omittedWriteOffsets.remove(id.partition());
        raiseOffset(
            id.partition(), Math.max(deliveredOffset, writeOffset == null ? 0 : writeOffset));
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
   * Continues the session that {@link #toToken} encoded.
   *
   * @throws IllegalArgumentException if the token is malformed
   */
  public static Session fromToken(String token) {
    try {
      if (token.length() >= TOKEN_LENGTH_LIMIT) {
        throw new MalformedDataException(
            "it has " + token.length() + " characters; expected fewer than " + TOKEN_LENGTH_LIMIT);
      }
      return readToken(new ByteReader(Base64.getUrlDecoder().decode(token)));
    } catch (MalformedDataException | IllegalArgumentException e) {
      throw new IllegalArgumentException("malformed session token: " + e.getMessage(), e);
    }
  }

  /** Returns an opaque, URL-safe token. A read of a partition that it omits uses {@code latest}. */
  public synchronized String toToken() {
    ByteWriter body = new ByteWriter();
    if (metadataSequence != 0) {
      body.writeVarLong(SEQUENCE_PARTITION);
      body.writeVarLong(metadataSequence);
    }
    boolean hasAllOffsets = writeNewestEntries(offsets, 0, body);
    writeNewestEntries(sourceTimes, FIRST_TIME_PARTITION, body);
    boolean isRestored = restoreEpoch != 0 || hasUnreportedReset;
    ByteWriter token = new ByteWriter();
    token.writeByte(isRestored ? RESTORED_TOKEN_VERSION : TOKEN_VERSION);
    token.writeBoolean(hasOmittedPartitions || !hasAllOffsets);
    token.writeBytes(body.getArray(), 0, body.getSize());
    if (isRestored) {
      token.writeVarLong(restoreEpoch);
      token.writeBoolean(hasUnreportedReset);
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(token.toByteArray());
  }

  /** Writes entries until {@code body} is full, and returns whether it has all of them. */
  private static boolean writeNewestEntries(
      Map<Integer, Long> valuesByPartition, int firstPartition, ByteWriter body) {
    List<Map.Entry<Integer, Long>> entries = new ArrayList<>(valuesByPartition.entrySet());
    int entryCount = 0;
    while (entryCount < entries.size() && body.getSize() < MAX_TOKEN_ENTRY_BYTES) {
      Map.Entry<Integer, Long> entry = entries.get(entries.size() - ++entryCount);
      body.writeVarLong(firstPartition + entry.getKey());
      body.writeVarLong(entry.getValue());
    }
    return entryCount == entries.size();
  }

  /** Returns the offset that a read must reach, or empty if a token omitted the partition. */
  public synchronized OptionalLong getOffset(int partition) {
    Long offset = offsets.get(partition);
    if (offset == null) {
      return hasOmittedPartitions ? OptionalLong.empty() : OptionalLong.of(0);
    }
    return OptionalLong.of(offset);
  }

  /** Makes later reads include a write. An omitted partition's offset stays unknown. */
  public synchronized void recordWrite(int partition, long offset) {
    if (getOffset(partition).isPresent()) {
      raiseOffset(partition, offset);
    } else {
      omittedWriteOffsets.merge(partition, offset, Math::max);
    }
  }

  /** Returns whether the offsets are of the restore epoch of {@code metadataVersion}. */
  public synchronized boolean matchesEpoch(long metadataVersion) {
    return restoreEpoch == MetadataVersions.getRestoreEpoch(metadataVersion);
  }

  /**
   * Discards the offsets if {@code metadataVersion} is from after a restore and they are not, since
   * their events may be lost. For the routing core.
   */
  public synchronized void observeVersion(long metadataVersion) {
    int epoch = MetadataVersions.getRestoreEpoch(metadataVersion);
    if (epoch > restoreEpoch) {
      restoreEpoch = epoch;
      discardOffsets();
    }
  }

  /**
   * Like {@link #observeVersion}, and also detects a restore that was not marked. For the routing
   * core.
   */
  public synchronized void observeTable(RoutingTable table) {
    observeVersion(table.metadataVersion());
    if (VersionGap.isSkipped(table.versionGaps(), metadataSequence)) {
      restoreEpoch = MetadataVersions.getRestoreEpoch(table.metadataVersion());
      discardOffsets();
    }
    recordVersion(table.metadataVersion());
  }

  /** Notes a metadata version of the history that the offsets belong to. For the routing core. */
  public synchronized void recordVersion(long metadataVersion) {
    long sequence = MetadataVersions.getSequence(metadataVersion);
    if (matchesEpoch(metadataVersion) && sequence >= VersionGap.MIN_TIME_SEQUENCE) {
      metadataSequence = Math.max(metadataSequence, sequence);
    }
  }

  /** Returns the highest recorded metadata sequence, or 0. For the routing core. */
  public synchronized long getMetadataSequence() {
    return metadataSequence;
  }

  /** Returns the partition's highest recorded source time, or 0. For the routing core. */
  public synchronized long getSourceTime(int partition) {
    return sourceTimes.getOrDefault(partition, SourceTimeGaps.NO_TIME);
  }

  /**
   * Notes the source time of a committed entry. It first discards the offsets if the previous time
   * is in one of the partition's {@code gaps}. For the routing core.
   */
  public synchronized void recordSourceTime(int partition, long sourceTime, SourceTimeGaps gaps) {
    if (!gaps.isEmpty() && gaps.containsTime(getSourceTime(partition))) {
      discardOffsets();
    }
    if (sourceTime != SourceTimeGaps.NO_TIME) {
      raiseValue(sourceTimes, partition, sourceTime);
    }
  }

  /** Returns how often the offsets were discarded. For the routing core. */
  public synchronized int getResetCount() {
    return resetCount;
  }

  /**
   * Discards the offsets, unless that has happened since {@link #getResetCount} returned {@code
   * expectedResetCount}. For the routing core.
   */
  public synchronized void discardOffsetsOnce(int expectedResetCount) {
    if (resetCount == expectedResetCount) {
      discardOffsets();
    }
  }

  private void discardOffsets() {
    resetCount++;
    metadataSequence = 0;
    hasUnreportedReset |=
        !offsets.isEmpty() || !omittedWriteOffsets.isEmpty() || !sourceTimes.isEmpty();
    hasOmittedPartitions |= hasUnreportedReset;
    offsets.clear();
    sourceTimes.clear();
    omittedWriteOffsets.clear();
    floors.values().forEach(floor -> floor.offset = 0);
  }

  /** Returns true once after each restore that discarded offsets. For the routing core. */
  public synchronized boolean takeUnreportedReset() {
    boolean wasReset = hasUnreportedReset;
    hasUnreportedReset = false;
    return wasReset;
  }

  /** Registers an in-flight read. For the routing core. */
  public synchronized KeyFloor beginRead(int partition, String key) {
    KeyFloor floor = floors.computeIfAbsent(new PartitionKey(partition, key), KeyFloor::new);
    floor.readCount++;
    return floor;
  }

  private void raiseOffset(int partition, long offset) {
    raiseValue(offsets, partition, offset);
  }

  private static void raiseValue(Map<Integer, Long> valuesByPartition, int partition, long value) {
    Long previousValue = valuesByPartition.remove(partition);
    valuesByPartition.put(
        partition, previousValue == null ? value : Math.max(previousValue, value));
  }

  private static Session readToken(ByteReader reader) {
    int version = reader.readByte();
    if (version != TOKEN_VERSION && version != RESTORED_TOKEN_VERSION) {
      throw new MalformedDataException(
          "its version is "
              + version
              + "; expected "
              + TOKEN_VERSION
              + " or "
              + RESTORED_TOKEN_VERSION);
    }
    Session session = new Session(reader.readBoolean());
    ByteReader body = new ByteReader(reader.readBytes());
    if (version == RESTORED_TOKEN_VERSION) {
      session.restoreEpoch = reader.readVarInt();
      session.hasUnreportedReset = reader.readBoolean();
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
      if (entry.getKey() == SEQUENCE_PARTITION) {
        session.metadataSequence = entry.getValue();
      } else if (entry.getKey() >= FIRST_TIME_PARTITION) {
        raiseValue(session.sourceTimes, entry.getKey() - FIRST_TIME_PARTITION, entry.getValue());
      } else {
        session.raiseOffset(entry.getKey(), entry.getValue());
      }
    }
    return session;
  }
}
