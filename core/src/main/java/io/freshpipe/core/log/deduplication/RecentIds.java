package io.freshpipe.core.log.deduplication;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.core.storage.history.DuplicateMatch;
import io.freshpipe.core.storage.history.FieldHasher;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.StoredEvent;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordTimes;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The identities of a partition's recent records, for finding duplicates without reading history.
 *
 * <p>A record stays until it is sealed and, if live, until its log append time is older than the
 * resend window. So live and backfill records have separate {@link IdSlots}, each of which expires
 * in order. The horizon rises before a record is evicted, so an absent record's event time is at or
 * below it, or else is in {@link FutureEventTimes}.
 *
 * <p>An identity is a 76-bit hash of stream, entity, key and event id. A backfill record's hash
 * also covers a bucket of event times, since any number of them can share an id, and would
 * otherwise share one probe sequence. So can aliases that start no resend window. See
 * journal/recent-ids.md.
 */
public final class RecentIds {
  /** The promised 2 minutes, and a margin for rounding and for clock error between leaders. */
  public static final long RESEND_WINDOW_MILLIS = RecordTimes.RESEND_WINDOW_MILLIS;

  /** A slot of 28 bytes, and a leader's index entry of 8 bytes at the lowest load. */
  public static final long BYTES_PER_ID = 48;

  /** Without the margin, so that a topic's short delays need no history lookups. */
  private static final long PROMISED_WINDOW_MILLIS = 120_000;

  /** Bounds the probe sequence of an id's rows or retry aliases. A whole second takes 50 probes. */
  private static final int TIME_BUCKET_MILLIS = 20;

  /** The bits of a backfill slot's hash that hold the event time's position in its bucket. */
  private static final long BUCKET_POSITION_MASK = 31;

  private static final Hasher64 BUCKET_HASHER = Hashing.xxh3_64();

  // A slot's times have 7 bits of the low hash. Above them, a live slot has its batch tag and 44
  // bits of event time. A backfill slot has its batch id, since its hash covers the event time.
  private static final int TIMES_HASH_BITS = 7;
  private static final int TIMES_HASH_MASK = (1 << TIMES_HASH_BITS) - 1;
  private static final int EVENT_TIME_SHIFT = TIMES_HASH_BITS + RecordBatch.BATCH_TAG_BITS;
  private static final int TAG_MASK = (1 << RecordBatch.BATCH_TAG_BITS) - 1;

  /** Marks the alias of a conflict. */
  private static final int CONFLICT_TAG = RecordBatch.RESERVED_BATCH_TAG;

  // A slot's flags have 5 bits of the low hash, these flags, and the low 22 bits of the log append
  // time in seconds.
  private static final int FLAGS_HASH_MASK = 0xF800_0000;
  private static final int LIVE_FLAG = 1 << 24;
  private static final int RETRY_FLAG = 1 << 23;

  /** Marks the backfill slot of a live record. */
  private static final int LAGGED_FLAG = 1 << 22;

  private static final int SECONDS_MASK = LAGGED_FLAG - 1;

  // A slot's details have the offset's low 28 bits, 10 bits for the log append time's millisecond,
  // 25 bits of the fields' hash, and a flag. No id stays for 2^28 offsets.
  private static final int ALIAS_FLAG = 1;
  private static final int MILLISECOND_SHIFT = 26;
  private static final int OFFSET_SHIFT = 36;
  private static final int FIELDS_HASH_MASK = (1 << MILLISECOND_SHIFT) - 1 - ALIAS_FLAG;
  private static final int UNKNOWN_MILLISECOND = (1 << (OFFSET_SHIFT - MILLISECOND_SHIFT)) - 1;

  private final IdSlots liveSlots = new IdSlots();
  private final IdIndex liveIndex = new IdIndex(liveSlots);
  private final IdSlots backfillSlots = new IdSlots();
  private final IdIndex backfillIndex = new IdIndex(backfillSlots);
  private final HashedIds hashedRecord = new HashedIds(1);
  private final ByteWriter hashBuffer = new ByteWriter();
  private final FutureEventTimes futureTimes = new FutureEventTimes();

  // The selected identity.
  private long hashHigh;
  private int hashLow;
  private int fieldsHash;
  private long sendTime;
  private long offset;
  private boolean hasExactTime;

  // The hash of the selected identity's live slots, or of its slots of one event time.
  private IdSlots slots = liveSlots;
  private IdIndex index = liveIndex;
  private long slotHashHigh;
  private int slotHashLow;
  private long ignoredHashBits;
  private long backfillSlotTime;

  private boolean readsLaggedFlag;
  private long minCopyLogAppendTime;
  private long maxOffset;
  private long maxWholeSecondRowTime = Long.MIN_VALUE;
  // The range of the backfill rows that are not on a whole second.
  private long minFractionalRowTime = Long.MAX_VALUE;
  private long maxFractionalRowTime = Long.MIN_VALUE;
  private long minRetryTime = Long.MAX_VALUE;
  private long maxRetryTime = Long.MIN_VALUE;
  private @Nullable LiveCounts liveCounts;
  private long newestSeconds;
  private long horizonMillis = Long.MIN_VALUE;
  private boolean mayHaveMaskedAliases;

  /** Records with a log append time before {@code sealedBeforeMillis} are in history. */
  public record EvictionLimit(long sealedBeforeMillis, long logTimeMillis) {
    public EvictionLimit lowerTo(long logAppendTime) {
      return new EvictionLimit(Math.min(sealedBeforeMillis, logAppendTime), logTimeMillis);
    }
  }

  private record LiveCounts(long afterTime, long throughTime, Map<Long, Long> countsBySecond) {}

  /** Counts the live records that are added from now on, within a range of log append times. */
  public void startCounting(long afterTime, long throughTime) {
    liveCounts = new LiveCounts(afterTime, throughTime, new HashMap<>());
  }

  /** Returns the counts by log append time in seconds. */
  public Map<Long, Long> finishCounting() {
    Map<Long, Long> countsBySecond = Objects.requireNonNull(liveCounts).countsBySecond();
    liveCounts = null;
    return countsBySecond;
  }

  /** Selects the identity that the next calls refer to. */
  void selectIdentity(HashedIds ids, int recordIndex) {
    hashHigh = ids.getHighHash(recordIndex);
    hashLow = ids.getLowHash(recordIndex);
    fieldsHash = ids.getFieldsHash(recordIndex);
    mayHaveMaskedAliases |= ids.hasMaskedKey();
  }

  public void selectIdentity(RecordCursor record, Catalog catalog) {
    hashedRecord.setRecord(0, record, catalog, hashBuffer);
    selectIdentity(hashedRecord, 0);
  }

  public void selectIdentity(
      int streamId,
      int entityId,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      byte[] idArray,
      int idStart,
      int idLength,
      int recordFieldsHash) {
    hashedRecord.setIdentity(
        0,
        streamId,
        entityId,
        keyArray,
        keyStart,
        keyLength,
        idArray,
        idStart,
        idLength,
        recordFieldsHash,
        hashBuffer);
    selectIdentity(hashedRecord, 0);
  }

  /**
   * Sets when the producer sent the next records to a topic, or 0 if they have just been sent. A
   * resend window covers the same sends, however late a topic is read. Only the leader that
   * appended a record has its send time.
   */
  void selectSendTime(long timeMillis) {
    sendTime = timeMillis;
  }

  /** Sets the offset of the next added event, and whether its slots get its own log append time. */
  public void selectOffset(long eventOffset, boolean hasExactTime) {
    offset = eventOffset;
    this.hasExactTime = hasExactTime;
    maxOffset = Math.max(maxOffset, eventOffset);
  }

  /**
   * Loads the index entries of some records, whose cache misses overlap. It changes the selected
   * identity.
   */
  void prefetchIds(HashedIds ids, int startIndex, int endIndex, boolean isBackfill) {
    for (int i = startIndex; i < endIndex; i++) {
      liveIndex.prefetchEntries(ids.getHighHash(i));
    }
    for (int i = startIndex; isBackfill && i < endIndex; i++) {
      selectIdentity(ids, i);
      selectSlotHash(ids.getEventTime(i), /* isLive= */ false);
      backfillIndex.prefetchEntries(slotHashHigh);
      long secondStart = RecordTimes.computeMinCopyTime(ids.getEventTime(i));
      if (secondStart <= maxWholeSecondRowTime) {
        selectSlotHash(secondStart, /* isLive= */ false);
        backfillIndex.prefetchEntries(slotHashHigh);
      }
    }
  }

  /**
   * Returns the closest copy of the selected record, which arrives at {@code nowMillis}, or null.
   * The backfill slot of a lagged record is no exact live copy here, since a rekey also stores an
   * erased backfill row as a lagged record.
   */
  @Nullable DuplicateMatch findMatch(long eventTime, boolean isLive, long nowMillis) {
    readsLaggedFlag = false;
    return findMatchSince(Long.MIN_VALUE, eventTime, isLive, nowMillis);
  }

  /**
   * Returns the closest copy of the selected {@code record}, which is not erased. It skips the
   * copies that have expired by {@code catalog}, and takes a former encoding of the record for no
   * conflict.
   */
  @Nullable DuplicateMatch findMatch(
      RecordCursor record, boolean isLive, long nowMillis, Catalog catalog) {
    long eventTime = record.getTimeMillis();
    readsLaggedFlag = true;
    DuplicateMatch copy = findMatchSince(Long.MIN_VALUE, eventTime, isLive, nowMillis);
    StreamSchema stream = copy == null ? null : catalog.findStream(record.getStreamId());
    if (stream == null) {
      return copy;
    }
    long minLogAppendTime = stream.getExpiredRecords().findMinLogAppendTime(eventTime);
    if (minLogAppendTime != Long.MIN_VALUE) {
      copy = findMatchSince(minLogAppendTime, eventTime, isLive, nowMillis);
    }
    if (copy != null && copy.isConflict()) {
      int ownHash = fieldsHash;
      for (int formerHash : FieldHasher.hashFormerEncodings(record, stream)) {
        fieldsHash = formerHash;
        copy =
            DuplicateMatch.mergeMatches(
                copy, findMatchSince(minLogAppendTime, eventTime, isLive, nowMillis));
      }
      fieldsHash = ownHash;
    }
    return copy;
  }

  /** Returns whether the selected identity has a live record whose resend window has not ended. */
  boolean isInResendWindow(long nowMillis) {
    selectSlotHash(/* eventTime= */ 0, /* isLive= */ true);
    for (index.startSearch(slotHashHigh); findNextSlot(); ) {
      int slot = index.getFoundSlot();
      if (hasOpenWindow(slots.getFlags(slot), nowMillis) && hasNearSendTime(slot, nowMillis)) {
        return true;
      }
    }
    return false;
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

  public void addLiveRecord(long eventTime, long logAppendTime, RecordKind kind) {
    addStoredRecord(eventTime, /* isLive= */ true, logAppendTime, RecordBatch.NO_BATCH_ID, kind);
  }

  void addRecord(long eventTime, boolean isLive, long logAppendTime) {
    addRecord(eventTime, isLive, logAppendTime, RecordBatch.NO_BATCH_ID);
  }

  void addRecord(long eventTime, boolean isLive, long logAppendTime, int batchId) {
    addSlot(eventTime, isLive, logAppendTime, batchId, /* flags= */ 0, /* isAlias= */ false);
  }

  /** Adds a record of any {@code kind}, whose fields' hash already covers that kind. */
  void addStoredRecord(
      long eventTime, boolean isLive, long logAppendTime, int batchId, RecordKind kind) {
    int flags = kind.matchesOnlyItsTime() ? RETRY_FLAG : 0;
    addSlot(eventTime, isLive, logAppendTime, selectTag(kind, batchId), flags, kind.isAlias());
  }

  /**
   * Adds a live record of an entry with a later log append time. A backfill slot lasts until that
   * entry is sealed, and a live slot has a recent record's resend window.
   */
  void addLaggedRecord(long eventTime, long logAppendTime, long entryTime, RecordKind kind) {
    long previousHorizonMillis = horizonMillis;
    int tag = selectTag(kind, RecordBatch.NO_BATCH_ID);
    addSlot(eventTime, /* isLive= */ false, entryTime, tag, LAGGED_FLAG, kind.isAlias());
    if (hasTwoSlots(eventTime, logAppendTime, entryTime)) {
      // The live slot covers the record until the horizon passes it, so current events need no
      // history lookups.
      horizonMillis = previousHorizonMillis;
      addLiveRecord(eventTime, logAppendTime, kind);
    }
  }

  /** Returns whether {@link #addLaggedRecord} fills two slots. */
  public static boolean hasTwoSlots(long eventTime, long logAppendTime, long entryTime) {
    return logAppendTime < entryTime
        && Math.max(eventTime, logAppendTime) + RESEND_WINDOW_MILLIS >= entryTime;
  }

  /** Accounts for a sealed live record whose resend window has ended, without storing its id. */
  public void addExpiredRecord(long eventTime, long logAppendTime) {
    raiseHorizon(logAppendTime);
    futureTimes.addRecord(eventTime, logAppendTime);
  }

  /**
   * Removes the selected record, whose entry has left the log. An event and its alias can have
   * slots with the same hash and event time.
   */
  public void discardRecord(long eventTime, boolean isAlias) {
    selectSlotHash(eventTime, /* isLive= */ true);
    if (tryDiscardSlot(eventTime, isAlias)) {
      return;
    }
    selectRetrySlotHash(eventTime);
    if (!tryDiscardSlot(eventTime, isAlias)) {
      selectSlotHash(eventTime, /* isLive= */ false);
      tryDiscardSlot(eventTime, isAlias);
    }
  }

  /** Returns whether a copy of a live record with this event time could be in history only. */
  public boolean needsHistoryLookup(long eventTime) {
    return RecordTimes.computeMinCopyTime(eventTime) <= horizonMillis
        || futureTimes.mayContain(eventTime, horizonMillis);
  }

  /** Returns whether a resend window that has {@code recordSendTime} could be in history only. */
  public boolean mayLackResendWindow(long recordSendTime) {
    return recordSendTime != 0 && recordSendTime - PROMISED_WINDOW_MILLIS <= horizonMillis;
  }

  boolean mayHaveMaskedAliases() {
    return mayHaveMaskedAliases;
  }

  public void raiseHorizon(long eventTime) {
    horizonMillis = Math.max(horizonMillis, eventTime);
  }

  /** Evicts the records that {@code limit} allows, and shrinks the indexes by one step. */
  public void evictIds(EvictionLimit limit) {
    long windowStartTime = limit.logTimeMillis() - RESEND_WINDOW_MILLIS;
    raiseHorizon(windowStartTime);
    futureTimes.removeBefore(horizonMillis);
    evictSlots(liveSlots, Math.min(limit.sealedBeforeMillis(), windowStartTime));
    evictSlots(backfillSlots, limit.sealedBeforeMillis());
    liveIndex.shrinkNextShard();
    backfillIndex.shrinkNextShard();
  }

  public int getSlotCount() {
    return liveSlots.getSlotCount() + backfillSlots.getSlotCount();
  }

  /** Returns the number of records that the next search must first index. */
  public int getUnindexedCount() {
    return liveIndex.getUnindexedCount() + backfillIndex.getUnindexedCount();
  }

  /** Indexes up to {@code maxCount} live records, and as many backfill records. */
  void indexRecords(int maxCount) {
    liveIndex.addSlots(maxCount);
    backfillIndex.addSlots(maxCount);
  }

  /** Frees the memory that only searches need. */
  public void dropIndexes() {
    liveIndex.clear();
    backfillIndex.clear();
  }

  /** While a worker fills the table, the event loop may get an earlier value. */
  public long getMemoryBytes() {
    return liveSlots.getMemoryBytes()
        + liveIndex.getMemoryBytes()
        + backfillSlots.getMemoryBytes()
        + backfillIndex.getMemoryBytes();
  }

  /** Like {@link #getMemoryBytes}, but with the indexes that an election would add. */
  public long getReservedBytes() {
    return liveSlots.getMemoryBytes()
        + liveIndex.getReservedBytes()
        + backfillSlots.getMemoryBytes()
        + backfillIndex.getReservedBytes();
  }

  private @Nullable DuplicateMatch findMatchSince(
      long minLogAppendTime, long eventTime, boolean isLive, long nowMillis) {
    minCopyLogAppendTime = minLogAppendTime;
    selectSlotHash(eventTime, /* isLive= */ true);
    DuplicateMatch copy = probeSlots(null, eventTime, isLive, nowMillis);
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
    if (secondStart <= maxWholeSecondRowTime) {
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
    } else {
      selectBucketHash(eventTime / TIME_BUCKET_MILLIS);
      slotHashHigh ^= Math.floorMod(eventTime, TIME_BUCKET_MILLIS);
      backfillSlotTime = eventTime;
    }
    selectSlots(isLive);
  }

  /** A hash of 0 marks a removed slot, and a live slot's tag must not reach its event time. */
  private boolean fitsSlot(long eventTime, boolean isLive, int batchId) {
    return slotHashHigh != 0
        && (!isLive
            || ((batchId & ~TAG_MASK) == 0 && eventTime >>> (Long.SIZE - EVENT_TIME_SHIFT) == 0));
  }

  private void selectRetrySlotHash(long eventTime) {
    // No backfill record has a negative event time.
    selectBucketHash(-1 - eventTime / TIME_BUCKET_MILLIS);
    selectSlots(/* isLive= */ true);
  }

  private void selectBucketHash(long bucket) {
    // A position clears only some of the mask's bits, so the hash is never 0.
    slotHashHigh = BUCKET_HASHER.hashLongLongToLong(hashHigh, bucket) | BUCKET_POSITION_MASK;
    slotHashLow = (int) BUCKET_HASHER.hashLongLongToLong(hashLow, bucket);
  }

  private void selectSlots(boolean isLive) {
    slots = isLive ? liveSlots : backfillSlots;
    index = isLive ? liveIndex : backfillIndex;
    ignoredHashBits = 0;
  }

  /** Advances the index's search to the next slot with the selected hash, or returns false. */
  private boolean findNextSlot() {
    while (index.findNextSlot()) {
      int slot = index.getFoundSlot();
      if (((slots.getHash(slot) ^ slotHashHigh) & ~ignoredHashBits) == 0
          && ((slots.getTimes(slot) ^ slotHashLow) & TIMES_HASH_MASK) == 0
          && ((slots.getFlags(slot) ^ slotHashLow) & FLAGS_HASH_MASK) == 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns the closest of {@code knownMatch} and the copies with the selected slot hash. */
  private @Nullable DuplicateMatch probeSlots(
      @Nullable DuplicateMatch knownMatch, long eventTime, boolean isLive, long nowMillis) {
    DuplicateMatch copy = knownMatch;
    for (index.startSearch(slotHashHigh); findNextSlot(); ) {
      int slot = index.getFoundSlot();
      int flags = slots.getFlags(slot);
      boolean matchesTime =
          !isLive(flags) || RecordTimes.areCopyTimes(getEventTime(slot, eventTime), eventTime);
      if (matchesTime
          ? getTimeMillis(flags) >= minCopyLogAppendTime
          : isLive && mayBeResend(slot, eventTime, nowMillis)) {
        copy = DuplicateMatch.mergeMatches(copy, createMatch(slot, eventTime));
      }
    }
    return copy;
  }

  private DuplicateMatch createMatch(int slot, long eventTime) {
    int flags = slots.getFlags(slot);
    long details = slots.getDetails(slot);
    boolean isEvent = (details & ALIAS_FLAG) == 0;
    int batchId =
        (int) (slots.getTimes(slot) >>> TIMES_HASH_BITS) & (isLive(flags) ? TAG_MASK : -1);
    StoredEvent event = isEvent ? decodeEvent(details, flags) : StoredEvent.UNKNOWN;
    // A copy that was loaded from history has no batch id, so it gets a history lookup's age.
    boolean needsExactAge = batchId == RecordBatch.NO_BATCH_ID && event.logAppendTime() != 0;
    return new DuplicateMatch(
        ((details ^ fieldsHash) & FIELDS_HASH_MASK) != 0,
        needsExactAge ? event.logAppendTime() : getTimeMillis(flags),
        isExactLiveCopy(slot, eventTime),
        batchId,
        isEvent,
        /* isInResendWindow= */ false,
        event,
        DuplicateMatch.computeMinTime(
            isEvent
                ? RecordKind.EVENT
                : RecordKind.selectAliasKind(batchId == CONFLICT_TAG, (flags & RETRY_FLAG) != 0),
            isLive(flags) ? getEventTime(slot, eventTime) : backfillSlotTime,
            Math.max(getTimeMillis(flags) - 999, event.logAppendTime())));
  }

  /** Returns whether a slot with the selected hash is of a live record at {@code eventTime}. */
  private boolean isExactLiveCopy(int slot, long eventTime) {
    int flags = slots.getFlags(slot);
    return isLive(flags)
        ? getEventTime(slot, eventTime) == eventTime
        : readsLaggedFlag
            && (flags & LAGGED_FLAG) != 0
            && ignoredHashBits == 0
            && backfillSlotTime == eventTime;
  }

  private StoredEvent decodeEvent(long details, int flags) {
    long distance = ((maxOffset - (details >>> OFFSET_SHIFT)) << OFFSET_SHIFT) >>> OFFSET_SHIFT;
    long millisecond = (details >>> MILLISECOND_SHIFT) & UNKNOWN_MILLISECOND;
    return new StoredEvent(
        maxOffset - distance,
        millisecond == UNKNOWN_MILLISECOND ? 0 : getTimeMillis(flags) - 999 + millisecond);
  }

  private boolean mayBeResend(int slot, long eventTime, long nowMillis) {
    int flags = slots.getFlags(slot);
    // If another leader had the slot's send time, the event times stand for the send times.
    return hasOpenWindow(flags, nowMillis)
        && (hasNearSendTime(slot, nowMillis)
            || (slots.getSendSecond(slot) == 0
                && Math.abs(getEventTime(slot, eventTime) - eventTime) <= RESEND_WINDOW_MILLIS));
  }

  private boolean hasNearSendTime(int slot, long nowMillis) {
    long storedTime = 1000 * Integer.toUnsignedLong(slots.getSendSecond(slot));
    long firstTime = storedTime == 0 ? getTimeMillis(slots.getFlags(slot)) : storedTime;
    return (storedTime == 0 && sendTime == 0)
        || Math.abs((sendTime == 0 ? nowMillis : sendTime) - firstTime) <= RESEND_WINDOW_MILLIS;
  }

  /** A window that has ended by the log's time stays open for a topic's earlier sends. */
  private boolean hasOpenWindow(int flags, long nowMillis) {
    return (flags & (LIVE_FLAG | RETRY_FLAG)) == LIVE_FLAG
        && (sendTime == 0 ? nowMillis : Math.min(nowMillis, sendTime)) - getTimeMillis(flags)
            <= RESEND_WINDOW_MILLIS;
  }

  private static int selectTag(RecordKind kind, int batchId) {
    return kind.isConflict() ? CONFLICT_TAG : batchId;
  }

  private void addSlot(
      long eventTime, boolean isLive, long logAppendTime, int batchId, int flags, boolean isAlias) {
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
    assert fitsSlot(eventTime, isLive, batchId)
        : "event time " + eventTime + " or batch id " + batchId + " does not fit a slot";
    long seconds = logAppendTime / 1000;
    newestSeconds = Math.max(newestSeconds, seconds);
    slots.addSlot(
        slotHashHigh,
        (isLive ? eventTime << EVENT_TIME_SHIFT : 0)
            | (Integer.toUnsignedLong(batchId) << TIMES_HASH_BITS)
            | (slotHashLow & TIMES_HASH_MASK),
        (offset << OFFSET_SHIFT)
            | ((hasExactTime ? logAppendTime % 1000 : UNKNOWN_MILLISECOND) << MILLISECOND_SHIFT)
            | (fieldsHash & FIELDS_HASH_MASK)
            | (isAlias ? ALIAS_FLAG : 0),
        (slotHashLow & FLAGS_HASH_MASK)
            | (isLive ? LIVE_FLAG : 0)
            | flags
            | ((int) seconds & SECONDS_MASK),
        (int) (sendTime / 1000));
    if (!isLive) {
      if (eventTime == RecordTimes.computeMinCopyTime(eventTime)) {
        maxWholeSecondRowTime = Math.max(maxWholeSecondRowTime, eventTime);
      } else {
        minFractionalRowTime = Math.min(minFractionalRowTime, eventTime);
        maxFractionalRowTime = Math.max(maxFractionalRowTime, eventTime);
      }
      raiseHorizon(eventTime);
    } else if (eventTime / 1000 > seconds) {
      futureTimes.addRecord(eventTime, logAppendTime);
    }
  }

  private boolean tryDiscardSlot(long eventTime, boolean isAlias) {
    for (index.startSearch(slotHashHigh); findNextSlot(); ) {
      int slot = index.getFoundSlot();
      if (((slots.getDetails(slot) & ALIAS_FLAG) != 0) == isAlias
          && (!isLive(slots.getFlags(slot)) || getEventTime(slot, eventTime) == eventTime)) {
        slots.clearHash(slot);
        return true;
      }
    }
    return false;
  }

  /** Evicts the leading slots with a log append time before {@code endTime}. */
  private void evictSlots(IdSlots queue, long endTime) {
    int slot = queue.getFirstSlot();
    while (slot != queue.getEndSlot()
        && (getTimeMillis(queue.getFlags(slot)) < endTime || queue.getHash(slot) == 0)) {
      assert queue.getHash(slot) == 0
              || (queue.getFlags(slot) & LIVE_FLAG) == 0
              || needsHistoryLookup(queue.getTimes(slot) >>> EVENT_TIME_SHIFT)
          : "no lookup would find the evicted record of log append time "
              + getTimeMillis(queue.getFlags(slot));
      slot++;
    }
    queue.removeSlotsBefore(slot);
  }

  /**
   * Returns the log append time, rounded up to the last millisecond of its second. An age above 48
   * days wraps, which can only delay the eviction.
   */
  private long getTimeMillis(int flags) {
    return (newestSeconds - ((newestSeconds - flags) & SECONDS_MASK)) * 1000 + 999;
  }

  /** Returns the time closest to {@code nearTime} with a live slot's bits, which span 557 years. */
  private long getEventTime(int slot, long nearTime) {
    return nearTime + ((slots.getTimes(slot) - (nearTime << EVENT_TIME_SHIFT)) >> EVENT_TIME_SHIFT);
  }

  private static boolean isLive(int flags) {
    return (flags & LIVE_FLAG) != 0;
  }
}
