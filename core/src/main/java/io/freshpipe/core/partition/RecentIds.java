package io.freshpipe.core.partition;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.core.history.FieldHasher;
import io.freshpipe.core.history.StoredCopy;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MaskedKeys;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.StoredEvent;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordTimes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The identities of a partition's recent records, for finding duplicates without reading history.
 *
 * <p>A record stays until it is sealed and, if live, until its log append time is older than the
 * resend window. The horizon rises before a record becomes evictable, so an absent record's event
 * time is at or below it, or else is in {@link FutureEventTimes}. An identity is a 76-bit hash of
 * stream, entity, key and event id. A backfill record's hash also covers a bucket of event times,
 * since any number of them can share an id, and would otherwise share one probe sequence. So can
 * aliases that start no resend window. The table is sharded so that no rebuild pauses the event
 * loop for long. See journal/live-path.md.
 */
final class RecentIds {
  /** The promised 2 minutes, and a margin for rounding and for clock error between leaders. */
  static final long RESEND_WINDOW_MILLIS = RecordTimes.RESEND_WINDOW_MILLIS;

  /** Without the margin, so that a topic's short delays need no history lookups. */
  private static final long PROMISED_WINDOW_MILLIS = 120_000;

  /** A slot of 24 bytes at a load of one half. A steady stream's mean load is higher. */
  static final long BYTES_PER_ID = 48;

  /** The number of records whose cache misses overlap. */
  static final int PREFETCH_COUNT = 32;

  /** Bounds the probe sequence of an id's rows or retry aliases. A whole second takes 50 probes. */
  private static final int TIME_BUCKET_MILLIS = 20;

  /** The bits of a backfill slot's hash that hold the event time's position in its bucket. */
  private static final long BUCKET_POSITION_MASK = 31;

  private static final Hasher128 HASHER = Hashing.xxh3_128();
  private static final int SHARD_COUNT = 32;
  private static final int MIN_SLOT_COUNT = 16;
  private static final byte[] NO_RECORDS = new byte[0];
  private static final long[] NO_SLOTS = new long[0];
  private static final int[] NO_SEND_SECONDS = new int[0];
  private static final char[] NO_TAGS = new char[0];

  // A shard evicts at FULL_LOAD, and is resized if the rest is outside MIN_LOAD to MAX_LOAD.
  private static final double FULL_LOAD = 0.85;
  private static final double MIN_LOAD = 0.48;
  private static final double MAX_LOAD = 0.72;
  // Each shard has its own load after a resize, or a steady stream would resize all at once.
  private static final double MIN_RESIZED_LOAD = 0.5;
  private static final double RESIZED_LOAD_STEP = 0.15 / SHARD_COUNT;

  // A slot is two longs. The first has 64 hash bits, or 0 if the slot is free. The second has the
  // event time's low 32 bits, 7 hash bits, three flags, and the low 22 bits of the
  // record's time in seconds. The shard's index is 5 more hash bits. details has a long for
  // each slot. A backfill slot has its batch id instead of the event time, which its hash covers.
  // A packed live slot has 19 bits of event time, relative to those seconds, and its batch tag.
  // A late event's time does not fit, so its tag is in batchTags, which a shard allocates on
  // demand.
  private static final int SLOT_LONGS = 2;

  private static final long HASH_MASK = 0xFE00_0000L;
  private static final long LIVE_FLAG = 1L << 24;
  private static final long RETRY_FLAG = 1L << 23;
  private static final long PACKED_FLAG = 1L << 22;

  /** Marks the backfill slot of a live record. Only a live slot can be packed. */
  private static final long LAGGED_FLAG = PACKED_FLAG;

  private static final long SECONDS_MASK = PACKED_FLAG - 1;
  private static final int TAG_BITS = RecordBatch.BATCH_TAG_BITS;

  /** Marks the alias of a conflict. */
  private static final int CONFLICT_TAG = RecordBatch.RESERVED_BATCH_TAG;

  // A slot's value in details has the offset's low 28 bits, 10 bits for the log append time's
  // millisecond, 25 bits of the fields' hash, and a flag. No id stays for 2^28 offsets.
  private static final int ALIAS_FLAG = 1;
  private static final int MILLISECOND_SHIFT = 26;
  private static final int OFFSET_SHIFT = 36;
  private static final int FIELDS_HASH_MASK = (1 << MILLISECOND_SHIFT) - 1 - ALIAS_FLAG;
  private static final int UNKNOWN_MILLISECOND = (1 << (OFFSET_SHIFT - MILLISECOND_SHIFT)) - 1;

  /** Leaves 5 minutes of a packed time's range for future-dated events. */
  private static final long MAX_PACKED_DELAY_MILLIS = 220_000;

  private final long[][] shards = new long[SHARD_COUNT][];
  private final long[][] details = new long[SHARD_COUNT][];
  private final char[][] batchTags = new char[SHARD_COUNT][];
  // By slot, the unsigned epoch second of a send time, or 0. A shard allocates it on demand, and
  // only the leader that appended the record has it.
  private final int[][] sendSeconds = new int[SHARD_COUNT][];
  private final int[] usedSlotCounts = new int[SHARD_COUNT];
  private final ByteWriter identity = new ByteWriter();
  private final FutureEventTimes futureTimes = new FutureEventTimes();
  private final RecordCursor lookAhead = new RecordCursor();
  // For each hashed record, the two halves of its hash and its event time.
  private final long[] bufferedValues = new long[3 * PREFETCH_COUNT];
  private final int[] bufferedFieldsHashes = new int[PREFETCH_COUNT];
  private final boolean[] bufferedLiveFlags = new boolean[PREFETCH_COUNT];
  private final RecordKind[] bufferedKinds = new RecordKind[PREFETCH_COUNT];
  private final long[] bufferedLogAppendTimes = new long[PREFETCH_COUNT];
  private final int[] bufferedBatchIds = new int[PREFETCH_COUNT];
  private final long[] bufferedOffsets = new long[PREFETCH_COUNT];
  private int bufferedCount;

  // Slot hashes whose lowest bits are replaced by the shard's index.
  private final long[] prefetchHashes = new long[3 * PREFETCH_COUNT];
  private int prefetchCount;
  private long hashHigh;
  private long hashLow;
  // The hash of the selected identity's live slots, or of its backfill slots of one event time.
  private long slotHashHigh;
  private long slotHashLow;
  private long ignoredHashBits;
  private long backfillSlotTime;
  private boolean readsLaggedFlag;
  private int fieldsHash;
  private long sendTime;
  private long offset;
  private boolean hasExactTime;
  private long maxOffset;
  private long minCopyLogAppendTime;
  // A late event's slot has only the low bits of its time, which is taken to be at least this.
  private long minLateEventTime;
  private long maxBackfillTime = Long.MIN_VALUE;
  // The range of the backfill rows that are not on a whole second.
  private long minFractionalRowTime = Long.MAX_VALUE;
  private long maxFractionalRowTime = Long.MIN_VALUE;
  private long minRetryTime = Long.MAX_VALUE;
  private long maxRetryTime = Long.MIN_VALUE;
  private @Nullable LiveCounts liveCounts;
  private long newestSeconds;
  private long horizonMillis = Long.MIN_VALUE;
  private EvictionLimit evictionLimit = new EvictionLimit(0, 0);
  // The event loop reads it while a worker loads the table.
  private final AtomicLong memoryBytes = new AtomicLong();
  private int nextSweptShard;
  private boolean mayHaveMaskedAliases;

  // Keeps the compiler from removing the loads of prefetchSlots.
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  /** Records with a log append time before {@code sealedBeforeMillis} are in history. */
  record EvictionLimit(long sealedBeforeMillis, long logTimeMillis) {
    EvictionLimit lowerTo(long logAppendTime) {
      return new EvictionLimit(Math.min(sealedBeforeMillis, logAppendTime), logTimeMillis);
    }
  }

  private record LiveCounts(long afterTime, long throughTime, Map<Long, Long> countsBySecond) {}

  RecentIds() {
    Arrays.fill(shards, NO_SLOTS);
    Arrays.fill(batchTags, NO_TAGS);
    Arrays.fill(sendSeconds, NO_SEND_SECONDS);
  }

  /** Counts the live records that are added from now on, within a range of log append times. */
  void startCounting(long afterTime, long throughTime) {
    liveCounts = new LiveCounts(afterTime, throughTime, new HashMap<>());
  }

  /** Returns the counts by log append time in seconds. */
  Map<Long, Long> finishCounting() {
    Map<Long, Long> countsBySecond = Objects.requireNonNull(liveCounts).countsBySecond();
    liveCounts = null;
    return countsBySecond;
  }

  /** Sets the {@code records} of a leader's write, for {@link #hashNextRecords}. */
  void startRecords(byte[] records) {
    lookAhead.reset(records, 0, records.length);
  }

  /** Releases the write's records, and clears its send time. */
  void finishRecords() {
    startRecords(NO_RECORDS);
    sendTime = 0;
  }

  /** Hashes up to {@link #PREFETCH_COUNT} records, and prefetches their slots. */
  void hashNextRecords(boolean isBackfill) {
    for (int i = 0; i < PREFETCH_COUNT && lookAhead.next(); i++) {
      hashRecord(lookAhead, i);
      long eventTime = lookAhead.getTimeMillis();
      queuePrefetch(eventTime, /* isLive= */ true);
      if (isBackfill) {
        queuePrefetch(eventTime, /* isLive= */ false);
        queuePrefetch(RecordTimes.computeMinCopyTime(eventTime), /* isLive= */ false);
      }
    }
    prefetchSlots();
  }

  private void hashRecord(RecordCursor record, int bufferIndex) {
    selectIdentity(record);
    bufferedValues[3 * bufferIndex] = hashHigh;
    bufferedValues[3 * bufferIndex + 1] = hashLow;
    bufferedValues[3 * bufferIndex + 2] = record.getTimeMillis();
    bufferedFieldsHashes[bufferIndex] = fieldsHash;
  }

  void selectHashedRecord(int bufferIndex) {
    hashHigh = bufferedValues[3 * bufferIndex];
    hashLow = bufferedValues[3 * bufferIndex + 1];
    fieldsHash = bufferedFieldsHashes[bufferIndex];
  }

  /** Selects the identity that the next calls refer to. */
  void selectIdentity(RecordCursor record) {
    selectIdentity(
        record.getStreamId(),
        record.getEntityId(),
        record.getArray(),
        record.getKeyStart(),
        record.getKeyLength(),
        record.getArray(),
        record.getEventIdStart(),
        record.getEventIdLength(),
        FieldHasher.hashFields(record));
  }

  void selectIdentity(
      int streamId,
      int entityId,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      byte[] idArray,
      int idStart,
      int idLength,
      int recordFieldsHash) {
    fieldsHash = recordFieldsHash;
    mayHaveMaskedAliases |= MaskedKeys.isMasked(keyArray, keyStart, keyLength);
    identity.truncate(0);
    identity.writeVarLong(streamId);
    identity.writeVarLong(entityId);
    identity.writeBytes(keyArray, keyStart, keyLength);
    identity.writeRaw(idArray, idStart, idLength);
    HashValue128 hash = HASHER.hashBytesTo128Bits(identity.getArray(), 0, identity.getSize());
    hashHigh = hash.getMostSignificantBits() == 0 ? 1 : hash.getMostSignificantBits();
    hashLow = hash.getLeastSignificantBits();
  }

  /**
   * Sets when the producer sent the next records to a topic, or 0 if they have just been sent. A
   * resend window covers the same sends, however late a topic is read.
   */
  void selectSendTime(long timeMillis) {
    sendTime = timeMillis;
  }

  /** Sets the offset of the next added event, and whether its slots get its own log append time. */
  void selectOffset(long eventOffset, boolean hasExactTime) {
    offset = eventOffset;
    this.hasExactTime = hasExactTime;
    maxOffset = Math.max(maxOffset, eventOffset);
  }

  /**
   * Returns the closest copy of the selected record, which arrives at {@code nowMillis}, or null.
   * The backfill slot of a lagged record is no exact live copy here, since a rekey also stores an
   * erased backfill row as a lagged record.
   */
  @Nullable StoredCopy findCopy(long eventTime, boolean isLive, long nowMillis) {
    readsLaggedFlag = false;
    minLateEventTime = 0;
    return findCopySince(Long.MIN_VALUE, eventTime, isLive, nowMillis);
  }

  /**
   * Returns the closest copy of the selected {@code record}, which is not erased. It skips the
   * copies that have expired by {@code catalog}, and takes a former encoding of the record for no
   * conflict.
   */
  @Nullable StoredCopy findCopy(
      RecordCursor record, boolean isLive, long nowMillis, Catalog catalog) {
    long eventTime = record.getTimeMillis();
    readsLaggedFlag = true;
    minLateEventTime = 0;
    StoredCopy copy = findCopySince(Long.MIN_VALUE, eventTime, isLive, nowMillis);
    StreamSchema stream = copy == null ? null : catalog.findStream(record.getStreamId());
    if (stream == null) {
      return copy;
    }
    long minLogAppendTime = stream.getExpiredRecords().findMinLogAppendTime(eventTime);
    if (minLogAppendTime != Long.MIN_VALUE || catalog.getErasures().lastId() != 0) {
      // Clients reject an expired event, each by its own clock.
      minLateEventTime = stream.computeExpiryTime(nowMillis) - TimeUnit.DAYS.toMillis(1);
      copy = findCopySince(minLogAppendTime, eventTime, isLive, nowMillis);
    }
    if (copy != null && copy.isConflict()) {
      int ownHash = fieldsHash;
      for (int formerHash : FieldHasher.hashFormerEncodings(record, stream)) {
        fieldsHash = formerHash;
        copy =
            StoredCopy.selectClosest(
                copy, findCopySince(minLogAppendTime, eventTime, isLive, nowMillis));
      }
      fieldsHash = ownHash;
    }
    return copy;
  }

  private @Nullable StoredCopy findCopySince(
      long minLogAppendTime, long eventTime, boolean isLive, long nowMillis) {
    minCopyLogAppendTime = minLogAppendTime;
    selectSlotHash(eventTime, /* isLive= */ true);
    StoredCopy copy = probeSlots(null, eventTime, isLive, nowMillis);
    long secondStart = RecordTimes.computeMinCopyTime(eventTime);
    long maxTime = RecordTimes.computeMaxCopyTime(eventTime);
    if (secondStart != eventTime && secondStart >= minRetryTime && secondStart <= maxRetryTime) {
      selectRetrySlotHash(secondStart);
      copy = probeSlots(copy, eventTime, isLive, nowMillis);
    }
    for (long time = Math.max(minRetryTime, eventTime);
        time <= Math.min(maxRetryTime, maxTime);
        time = computeNextBucketStart(time)) {
      selectRetrySlotHash(time);
      copy = probeSlots(copy, eventTime, isLive, nowMillis);
    }
    if (secondStart <= maxBackfillTime) {
      selectSlotHash(secondStart, /* isLive= */ false);
      copy = probeSlots(copy, eventTime, isLive, nowMillis);
    }
    for (long time = Math.max(minFractionalRowTime, eventTime);
        time <= Math.min(maxFractionalRowTime, maxTime);
        time = computeNextBucketStart(time)) {
      selectSlotHash(time, /* isLive= */ false);
      ignoredHashBits = eventTime == secondStart ? BUCKET_POSITION_MASK : 0;
      copy = probeSlots(copy, eventTime, isLive, nowMillis);
    }
    return copy;
  }

  private static long computeNextBucketStart(long eventTime) {
    return eventTime + TIME_BUCKET_MILLIS - Math.floorMod(eventTime, TIME_BUCKET_MILLIS);
  }

  private void selectSlotHash(long eventTime, boolean isLive) {
    if (isLive) {
      slotHashHigh = hashHigh;
      slotHashLow = hashLow;
      ignoredHashBits = 0;
    } else {
      selectBucketHash(eventTime / TIME_BUCKET_MILLIS);
      slotHashHigh ^= Math.floorMod(eventTime, TIME_BUCKET_MILLIS);
      backfillSlotTime = eventTime;
    }
  }

  private void selectRetrySlotHash(long eventTime) {
    // No backfill record has a negative event time.
    selectBucketHash(-1 - eventTime / TIME_BUCKET_MILLIS);
  }

  private void selectBucketHash(long bucket) {
    // A position clears only some of the mask's bits, so the hash is never 0.
    slotHashHigh = HASHER.hashLongLongToLong(hashHigh, bucket) | BUCKET_POSITION_MASK;
    slotHashLow = HASHER.hashLongLongToLong(hashLow, bucket);
    ignoredHashBits = 0;
  }

  /** Returns the closest of {@code knownCopy} and the copies with the selected slot hash. */
  private @Nullable StoredCopy probeSlots(
      @Nullable StoredCopy knownCopy, long eventTime, boolean isLive, long nowMillis) {
    int shardIndex = getShardIndex(slotHashLow);
    long[] slots = shards[shardIndex];
    if (slots.length == 0) {
      return knownCopy;
    }
    StoredCopy copy = knownCopy;
    for (int slot = getHomeSlot(slotHashHigh, slots);
        slots[slot] != 0;
        slot = getNextSlot(slot, slots)) {
      if (matchesIdentity(slots, slot)
          && (matchesTime(slots[slot + 1], eventTime)
              ? getTimeMillis(slots[slot + 1]) >= minCopyLogAppendTime
              : isLive && mayBeResend(shardIndex, slot, eventTime, nowMillis))) {
        long detail = details[shardIndex][slot / SLOT_LONGS];
        boolean isConflict = ((detail ^ fieldsHash) & FIELDS_HASH_MASK) != 0;
        boolean isEvent = (detail & ALIAS_FLAG) == 0;
        int batchId = getBatchIdOrTag(shardIndex, slot);
        StoredEvent event = isEvent ? decodeEvent(detail, slots[slot + 1]) : StoredEvent.UNKNOWN;
        // A copy that was loaded from history has no batch id, so it gets a history lookup's age.
        boolean needsExactAge = batchId == RecordBatch.NO_BATCH_ID && event.logAppendTime() != 0;
        copy =
            StoredCopy.selectClosest(
                copy,
                new StoredCopy(
                    isConflict,
                    needsExactAge ? event.logAppendTime() : getTimeMillis(slots[slot + 1]),
                    isExactLiveCopy(slots[slot + 1], eventTime),
                    batchId,
                    isEvent,
                    /* isInResendWindow= */ false,
                    event,
                    computeMinTime(slots[slot + 1], isEvent, batchId, event)));
      }
    }
    return copy;
  }

  /** Returns the {@link StoredCopy#minTime} of a slot with the selected hash. */
  private long computeMinTime(long fields, boolean isEvent, int tag, StoredEvent event) {
    long secondStart = getTimeMillis(fields) - 999;
    long minEventTime =
        (fields & PACKED_FLAG) != 0 ? secondStart - MAX_PACKED_DELAY_MILLIS : minLateEventTime;
    return StoredCopy.computeMinTime(
        isEvent
            ? RecordKind.EVENT
            : RecordKind.selectAliasKind(tag == CONFLICT_TAG, (fields & RETRY_FLAG) != 0),
        isLive(fields) ? decodeEventTime(fields, minEventTime) : backfillSlotTime,
        Math.max(secondStart, event.logAppendTime()));
  }

  /** Returns whether a slot with the selected hash is of a live record at {@code eventTime}. */
  private boolean isExactLiveCopy(long fields, long eventTime) {
    return isLive(fields)
        ? hasEventTime(fields, eventTime)
        : readsLaggedFlag
            && (fields & LAGGED_FLAG) != 0
            && ignoredHashBits == 0
            && backfillSlotTime == eventTime;
  }

  private StoredEvent decodeEvent(long detail, long fields) {
    long distance = ((maxOffset - (detail >>> OFFSET_SHIFT)) << OFFSET_SHIFT) >>> OFFSET_SHIFT;
    long millisecond = (detail >>> MILLISECOND_SHIFT) & UNKNOWN_MILLISECOND;
    return new StoredEvent(
        maxOffset - distance,
        millisecond == UNKNOWN_MILLISECOND ? 0 : getTimeMillis(fields) - 999 + millisecond);
  }

  private int getBatchIdOrTag(int shardIndex, int slot) {
    long fields = shards[shardIndex][slot + 1];
    int highBits = (int) (fields >>> Integer.SIZE);
    if (!isLive(fields)) {
      return highBits;
    }
    if ((fields & PACKED_FLAG) != 0) {
      return highBits & ((1 << TAG_BITS) - 1);
    }
    char[] tags = batchTags[shardIndex];
    return tags.length == 0 ? RecordBatch.NO_BATCH_ID : tags[slot / SLOT_LONGS];
  }

  private void storeLateTag(int shardIndex, int slot, int tag) {
    if (batchTags[shardIndex].length == 0) {
      if (tag == RecordBatch.NO_BATCH_ID) {
        return;
      }
      batchTags[shardIndex] = new char[shards[shardIndex].length / SLOT_LONGS];
      memoryBytes.addAndGet((long) batchTags[shardIndex].length * Character.BYTES);
    }
    batchTags[shardIndex][slot / SLOT_LONGS] = (char) tag;
  }

  /** Returns whether the selected identity has a live record whose resend window has not ended. */
  boolean isInResendWindow(long nowMillis) {

    selectSlotHash(/* eventTime= */ 0, /* isLive= */ true);
    long[] slots = shards[getShardIndex(slotHashLow)];
    if (slots.length == 0) {
      return false;
    }
    for (int slot = getHomeSlot(slotHashHigh, slots);
        slots[slot] != 0;
        slot = getNextSlot(slot, slots)) {
      if (matchesIdentity(slots, slot)
          && hasOpenWindow(slots[slot + 1], nowMillis)
          && hasNearSendTime(getShardIndex(slotHashLow), slot, nowMillis)) {
        return true;
      }
    }
    return false;
  }

  private boolean mayBeResend(int shardIndex, int slot, long eventTime, long nowMillis) {
    long fields = shards[shardIndex][slot + 1];
    // If another leader had the slot's send time, the event times stand for the send times.
    return hasOpenWindow(fields, nowMillis)
        && (hasNearSendTime(shardIndex, slot, nowMillis)
            || (getSendTime(shardIndex, slot) == 0
                && decodeEventTime(fields, eventTime - RESEND_WINDOW_MILLIS)
                    <= eventTime + RESEND_WINDOW_MILLIS));
  }

  private boolean hasNearSendTime(int shardIndex, int slot, long nowMillis) {
    long storedTime = getSendTime(shardIndex, slot);
    long firstTime = storedTime == 0 ? getTimeMillis(shards[shardIndex][slot + 1]) : storedTime;
    return (storedTime == 0 && sendTime == 0)
        || Math.abs((sendTime == 0 ? nowMillis : sendTime) - firstTime) <= RESEND_WINDOW_MILLIS;
  }

  private long getSendTime(int shardIndex, int slot) {
    int[] seconds = sendSeconds[shardIndex];
    return seconds.length == 0 ? 0 : 1000 * Integer.toUnsignedLong(seconds[slot / SLOT_LONGS]);
  }

  private void storeSendSecond(int shardIndex, int slot, int second) {
    if (sendSeconds[shardIndex].length == 0) {
      if (second == 0) {
        return;
      }
      sendSeconds[shardIndex] = new int[shards[shardIndex].length / SLOT_LONGS];
      memoryBytes.addAndGet((long) sendSeconds[shardIndex].length * Integer.BYTES);
    }
    sendSeconds[shardIndex][slot / SLOT_LONGS] = second;
  }

  /** A window that has ended by the log's time stays open for a topic's earlier sends. */
  private boolean hasOpenWindow(long fields, long nowMillis) {
    return (fields & (LIVE_FLAG | RETRY_FLAG)) == LIVE_FLAG
        && (sendTime == 0 ? nowMillis : Math.min(nowMillis, sendTime)) - getTimeMillis(fields)
            <= RESEND_WINDOW_MILLIS;
  }

  void addAlias(long eventTime, long logAppendTime, RecordKind kind) {
    addAlias(eventTime, logAppendTime, logAppendTime, kind);
  }

  void addAlias(long eventTime, long logAppendTime, long entryTime, RecordKind kind) {
    fieldsHash = FieldHasher.applyKind(fieldsHash, kind);
    if (logAppendTime < entryTime) {
      addLaggedRecord(eventTime, logAppendTime, entryTime, kind);
    } else {
      addLiveRecord(eventTime, logAppendTime, kind);
    }
  }

  void addLiveRecord(long eventTime, long logAppendTime, RecordKind kind) {
    addSlot(
        eventTime,
        /* isLive= */ true,
        logAppendTime,
        selectTag(kind),
        selectFlags(kind),
        kind.isAlias());
  }

  private static int selectTag(RecordKind kind) {
    return kind.isConflict() ? CONFLICT_TAG : RecordBatch.NO_BATCH_ID;
  }

  private static long selectFlags(RecordKind kind) {
    return kind.matchesOnlyItsTime() ? RETRY_FLAG : 0;
  }

  void addRecord(long eventTime, boolean isLive, long logAppendTime) {
    addRecord(eventTime, isLive, logAppendTime, RecordBatch.NO_BATCH_ID);
  }

  void addRecord(long eventTime, boolean isLive, long logAppendTime, int batchId) {
    addSlot(eventTime, isLive, logAppendTime, batchId, /* flags= */ 0, /* isAlias= */ false);
  }

  /**
   * Adds a live record of an entry with a later log append time. A backfill slot lasts until that
   * entry is sealed, and a live slot has a recent record's resend window.
   */
  void addLaggedRecord(long eventTime, long logAppendTime, long entryTime, RecordKind kind) {
    long previousHorizonMillis = horizonMillis;
    addSlot(
        eventTime, /* isLive= */ false, entryTime, selectTag(kind), LAGGED_FLAG, kind.isAlias());
    if (hasTwoSlots(eventTime, logAppendTime, entryTime)) {
      // The live slot covers the record until the horizon passes it, so current events need no
      // history lookups.
      horizonMillis = previousHorizonMillis;
      addLiveRecord(eventTime, logAppendTime, kind);
    }
  }

  /** Returns whether {@link #addLaggedRecord} fills two slots. */
  static boolean hasTwoSlots(long eventTime, long logAppendTime, long entryTime) {
    return logAppendTime < entryTime
        && Math.max(eventTime, logAppendTime) + RESEND_WINDOW_MILLIS >= entryTime;
  }

  private void addSlot(
      long eventTime,
      boolean isLive,
      long logAppendTime,
      int batchId,
      long flags,
      boolean isAlias) {
    if (logAppendTime < evictionLimit.sealedBeforeMillis()) {
      // The limit was an idle log's, and this record is not sealed.
      evictionLimit = evictionLimit.lowerTo(logAppendTime);
    }
    if (liveCounts != null
        && isLive
        && logAppendTime > liveCounts.afterTime()
        && logAppendTime <= liveCounts.throughTime()) {
      liveCounts.countsBySecond().merge(logAppendTime / 1000, 1L, Long::sum);
    }
    if (flags == RETRY_FLAG) {
      selectRetrySlotHash(eventTime);
      minRetryTime = Math.min(minRetryTime, eventTime);
      maxRetryTime = Math.max(maxRetryTime, eventTime);
    } else {
      selectSlotHash(eventTime, isLive);
    }
    int shardIndex = getShardIndex(slotHashLow);
    if (usedSlotCounts[shardIndex] + 1 > shards[shardIndex].length * (FULL_LOAD / SLOT_LONGS)) {
      rebuildShard(shardIndex, Integer.MAX_VALUE);
    }
    long seconds = logAppendTime / 1000;
    newestSeconds = Math.max(newestSeconds, seconds);
    long[] slots = shards[shardIndex];
    int slot = getHomeSlot(slotHashHigh, slots);
    // Reusing an expired slot shortens the search, and postpones the next rebuild.
    while (slots[slot] != 0 && !isEvictable(slots[slot + 1])) {
      slot = getNextSlot(slot, slots);
    }
    usedSlotCounts[shardIndex] += slots[slot] == 0 ? 1 : 0;
    slots[slot] = slotHashHigh;
    long relativeTime = eventTime - seconds * 1000 + MAX_PACKED_DELAY_MILLIS;
    boolean isPacked = isLive && relativeTime >>> (Integer.SIZE - TAG_BITS) == 0;
    long liveBits = isPacked ? (relativeTime << TAG_BITS) | batchId : eventTime;
    slots[slot + 1] =
        ((isLive ? liveBits : batchId) << Integer.SIZE)
            | (isPacked ? PACKED_FLAG : 0)
            | (slotHashLow & HASH_MASK)
            | (isLive ? LIVE_FLAG : 0)
            | flags
            | (seconds & SECONDS_MASK);
    details[shardIndex][slot / SLOT_LONGS] =
        (offset << OFFSET_SHIFT)
            | ((hasExactTime ? logAppendTime % 1000 : UNKNOWN_MILLISECOND) << MILLISECOND_SHIFT)
            | (fieldsHash & FIELDS_HASH_MASK)
            | (isAlias ? ALIAS_FLAG : 0);
    storeSendSecond(shardIndex, slot, (int) (sendTime / 1000));
    storeLateTag(shardIndex, slot, isLive && !isPacked ? batchId : RecordBatch.NO_BATCH_ID);
    if (!isLive) {
      maxBackfillTime = Math.max(maxBackfillTime, eventTime);
      if (eventTime != RecordTimes.computeMinCopyTime(eventTime)) {
        minFractionalRowTime = Math.min(minFractionalRowTime, eventTime);
        maxFractionalRowTime = Math.max(maxFractionalRowTime, eventTime);
      }
      raiseHorizon(eventTime);
    } else if (eventTime / 1000 > seconds) {
      futureTimes.addRecord(eventTime, logAppendTime);
    }
  }

  /**
   * Adds a follower's record, which {@link #flushBuffer} makes visible. Entries are small, so only
   * a buffer across entries lets the cache misses of their records overlap.
   */
  void bufferRecord(
      RecordCursor record, boolean isLive, long logAppendTime, int batchId, long recordOffset) {
    bufferedOffsets[bufferedCount] = recordOffset;
    bufferedBatchIds[bufferedCount] = record.getKind().isConflict() ? CONFLICT_TAG : batchId;
    hashRecord(record, bufferedCount);
    bufferedLiveFlags[bufferedCount] = isLive;
    bufferedKinds[bufferedCount] = record.getKind();
    bufferedLogAppendTimes[bufferedCount] = logAppendTime;
    if (++bufferedCount == PREFETCH_COUNT) {
      flushBuffer();
    }
  }

  /**
   * Must precede every search, removal and change of the eviction limit. It changes the selected
   * identity.
   */
  void flushBuffer() {
    for (int i = 0; i < bufferedCount; i++) {
      selectHashedRecord(i);
      queuePrefetch(bufferedValues[3 * i + 2], bufferedLiveFlags[i]);
    }
    prefetchSlots();
    for (int i = 0; i < bufferedCount; i++) {
      selectHashedRecord(i);
      selectOffset(bufferedOffsets[i], /* hasExactTime= */ true);
      addSlot(
          bufferedValues[3 * i + 2],
          bufferedLiveFlags[i],
          bufferedLogAppendTimes[i],
          bufferedBatchIds[i],
          selectFlags(bufferedKinds[i]),
          bufferedKinds[i].isAlias());
    }
    bufferedCount = 0;
  }

  /** Accounts for a sealed live record whose resend window has ended, without storing its id. */
  void addExpiredRecord(long eventTime, long logAppendTime) {
    raiseHorizon(logAppendTime);
    futureTimes.addRecord(eventTime, logAppendTime);
  }

  /**
   * Removes the selected record, whose entry has left the log. An event and its alias can have
   * slots with the same hash and event time.
   */
  void discardRecord(long eventTime, boolean isAlias) {
    selectSlotHash(eventTime, /* isLive= */ true);
    if (tryDiscardSlot(eventTime, /* isLive= */ true, isAlias)) {
      return;
    }
    selectRetrySlotHash(eventTime);
    if (!tryDiscardSlot(eventTime, /* isLive= */ true, isAlias)) {
      selectSlotHash(eventTime, /* isLive= */ false);
      tryDiscardSlot(eventTime, /* isLive= */ false, isAlias);
    }
  }

  private boolean tryDiscardSlot(long eventTime, boolean isLive, boolean isAlias) {
    int shardIndex = getShardIndex(slotHashLow);
    long[] slots = shards[shardIndex];
    if (slots.length == 0) {
      return false;
    }
    for (int slot = getHomeSlot(slotHashHigh, slots);
        slots[slot] != 0;
        slot = getNextSlot(slot, slots)) {
      if (matchesIdentity(slots, slot)
          && ((details[shardIndex][slot / SLOT_LONGS] & ALIAS_FLAG) != 0) == isAlias
          && (!isLive || hasEventTime(slots[slot + 1], eventTime))) {
        slots[slot] = 0;
        usedSlotCounts[shardIndex]--;
        for (slot = getNextSlot(slot, slots); slots[slot] != 0; slot = getNextSlot(slot, slots)) {
          reinsertSlot(
              slots,
              details[shardIndex],
              batchTags[shardIndex],
              sendSeconds[shardIndex],
              slot,
              shardIndex);
        }
        return true;
      }
    }
    return false;
  }

  /** Returns whether a copy of a live record with this event time could be in history only. */
  boolean needsHistoryLookup(long eventTime) {
    return RecordTimes.computeMinCopyTime(eventTime) <= horizonMillis
        || futureTimes.mayContain(eventTime, horizonMillis);
  }

  /** Returns whether a resend window that has {@code recordSendTime} could be in history only. */
  boolean mayLackResendWindow(long recordSendTime) {
    return recordSendTime != 0 && recordSendTime - PROMISED_WINDOW_MILLIS <= horizonMillis;
  }

  boolean mayHaveMaskedAliases() {
    return mayHaveMaskedAliases;
  }

  void raiseHorizon(long eventTime) {
    horizonMillis = Math.max(horizonMillis, eventTime);
  }

  void setEvictionLimit(EvictionLimit limit) {
    evictionLimit = limit;
    raiseHorizon(limit.logTimeMillis() - RESEND_WINDOW_MILLIS);
    futureTimes.removeBefore(horizonMillis);
  }

  /**
   * Evicts from one shard, so that the table shrinks after its traffic has stopped. It never grows.
   */
  void sweepNextShard() {
    if (shards[nextSweptShard].length > 0) {
      rebuildShard(nextSweptShard, shards[nextSweptShard].length / SLOT_LONGS);
    }
    nextSweptShard = (nextSweptShard + 1) % SHARD_COUNT;
  }

  long getMemoryBytes() {
    return memoryBytes.get();
  }

  private void queuePrefetch(long eventTime, boolean isLive) {
    selectSlotHash(eventTime, isLive);
    prefetchHashes[prefetchCount++] = (slotHashHigh & -SHARD_COUNT) | getShardIndex(slotHashLow);
  }

  /** Loads the queued slots in a short loop, whose cache misses overlap. */
  private void prefetchSlots() {
    long checksum = 0;
    for (int i = 0; i < prefetchCount; i++) {
      int shardIndex = getShardIndex(prefetchHashes[i]);
      long[] slots = shards[shardIndex];
      if (slots.length > 0) {
        int slot = getHomeSlot(prefetchHashes[i], slots);
        // A probe sequence often reaches the next cache line.
        checksum += slots[slot] + slots[Math.min(slot + 4 * SLOT_LONGS, slots.length - 1)];
        checksum += details[shardIndex][slot / SLOT_LONGS];
      }
    }
    prefetchChecksum = checksum;
    prefetchCount = 0;
  }

  /** Evicts from a shard. A steady stream's shards keep their arrays, and make no garbage. */
  private void rebuildShard(int shardIndex, int maxSlotCount) {
    long[] oldSlots = shards[shardIndex];
    int freeSlot = 0;
    while (freeSlot < oldSlots.length && oldSlots[freeSlot] != 0) {
      freeSlot += SLOT_LONGS;
    }
    int keptCount = clearEvictableSlots(oldSlots);
    int slotCount = oldSlots.length / SLOT_LONGS;
    if (keptCount <= slotCount * MIN_LOAD || keptCount > slotCount * MAX_LOAD) {
      double load = MIN_RESIZED_LOAD + RESIZED_LOAD_STEP * shardIndex;
      slotCount = Math.clamp((long) (keptCount / load), MIN_SLOT_COUNT, maxSlotCount);
    }
    int length = slotCount * SLOT_LONGS;
    if (length == oldSlots.length && keptCount == usedSlotCounts[shardIndex]) {
      return;
    }
    long[] oldDetails = details[shardIndex];
    char[] oldTags = batchTags[shardIndex];
    int[] oldSeconds = sendSeconds[shardIndex];
    if (length != oldSlots.length) {
      shards[shardIndex] = new long[length];
      details[shardIndex] = new long[slotCount];
      batchTags[shardIndex] = NO_TAGS;
      sendSeconds[shardIndex] = NO_SEND_SECONDS;
      memoryBytes.addAndGet(
          -((long) oldTags.length * Character.BYTES + (long) oldSeconds.length * Integer.BYTES));
    }
    // No probe sequence crosses freeSlot, so from there each entry moves only into visited slots.
    for (int i = 0, slot = freeSlot; i < oldSlots.length; i += SLOT_LONGS) {
      if (oldSlots[slot] != 0) {
        reinsertSlot(oldSlots, oldDetails, oldTags, oldSeconds, slot, shardIndex);
      }
      slot = getNextSlot(slot, oldSlots);
    }
    memoryBytes.addAndGet(
        (long) (length - oldSlots.length) * (Long.BYTES + Long.BYTES / SLOT_LONGS));
    usedSlotCounts[shardIndex] = keptCount;
  }

  /** Returns the number of entries that remain. Their probe sequences are left broken. */
  private int clearEvictableSlots(long[] slots) {
    int keptCount = 0;
    for (int slot = 0; slot < slots.length; slot += SLOT_LONGS) {
      slots[slot] = isEvictable(slots[slot + 1]) ? 0 : slots[slot];
      keptCount += slots[slot] == 0 ? 0 : 1;
    }
    return keptCount;
  }

  private boolean isEvictable(long fields) {
    long sealedLimit = evictionLimit.sealedBeforeMillis();
    long liveLimit = Math.min(sealedLimit, evictionLimit.logTimeMillis() - RESEND_WINDOW_MILLIS);
    return getTimeMillis(fields) < (isLive(fields) ? liveLimit : sealedLimit);
  }

  private boolean matchesIdentity(long[] slots, int slot) {
    return ((slots[slot] ^ slotHashHigh) & ~ignoredHashBits) == 0
        && ((slots[slot + 1] ^ slotHashLow) & HASH_MASK) == 0;
  }

  /**
   * Returns the log append time, rounded up to the last millisecond of its second. An age above 48
   * days wraps, which can only delay the eviction.
   */
  private long getTimeMillis(long fields) {
    return (newestSeconds - ((newestSeconds - fields) & SECONDS_MASK)) * 1000 + 999;
  }

  private boolean matchesTime(long fields, long eventTime) {
    return !isLive(fields)
        || decodeEventTime(fields, eventTime) <= RecordTimes.computeMaxCopyTime(eventTime)
        || hasEventTime(fields, RecordTimes.computeMinCopyTime(eventTime));
  }

  private void reinsertSlot(
      long[] source,
      long[] sourceDetails,
      char[] sourceTags,
      int[] sourceSeconds,
      int slot,
      int shardIndex) {
    long hash = source[slot];
    source[slot] = 0;
    int targetSlot = insertSlot(shards[shardIndex], hash, source[slot + 1]);
    details[shardIndex][targetSlot / SLOT_LONGS] = sourceDetails[slot / SLOT_LONGS];
    if (sourceSeconds.length > 0) {
      storeSendSecond(shardIndex, targetSlot, sourceSeconds[slot / SLOT_LONGS]);
    }
    if (sourceTags.length > 0) {
      storeLateTag(shardIndex, targetSlot, sourceTags[slot / SLOT_LONGS]);
    }
  }

  /** Returns the slot that it has filled. */
  private static int insertSlot(long[] slots, long hash, long fields) {
    int slot = getHomeSlot(hash, slots);
    while (slots[slot] != 0) {
      slot = getNextSlot(slot, slots);
    }
    slots[slot] = hash;
    slots[slot + 1] = fields;
    return slot;
  }

  /**
   * Returns the lowest time from {@code minTime} on that has the slot's bits, which span 48 days.
   */
  private static long decodeEventTime(long fields, long minTime) {
    if ((fields & PACKED_FLAG) != 0) {
      long time =
          (fields & SECONDS_MASK) * 1000
              + (fields >>> (Integer.SIZE + TAG_BITS))
              - MAX_PACKED_DELAY_MILLIS;
      return minTime + Math.floorMod(time - minTime, (SECONDS_MASK + 1) * 1000);
    }
    return minTime + Integer.toUnsignedLong((int) (fields >>> Integer.SIZE) - (int) minTime);
  }

  private static boolean hasEventTime(long fields, long eventTime) {
    return decodeEventTime(fields, eventTime) == eventTime;
  }

  private static boolean isLive(long fields) {
    return (fields & LIVE_FLAG) != 0;
  }

  private static int getShardIndex(long lowHash) {
    return (int) lowHash & (SHARD_COUNT - 1);
  }

  private static int getHomeSlot(long hash, long[] slots) {
    return (int) Math.unsignedMultiplyHigh(hash, slots.length / SLOT_LONGS) * SLOT_LONGS;
  }

  private static int getNextSlot(int slot, long[] slots) {
    return slot + SLOT_LONGS == slots.length ? 0 : slot + SLOT_LONGS;
  }
}
