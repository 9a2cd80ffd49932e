package io.freshpipe.core.partition;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.Arrays;

/**
 * The identities of a partition's recent records, for finding duplicates without reading history.
 *
 * <p>A record stays until it is sealed and, if live, until both its source time and its event time
 * are older than the resend window. The horizon rises before a record becomes evictable, so an
 * absent record's event time is at or below it. An identity is a 96-bit hash of stream, entity, key
 * and event id. The table is sharded so that no rebuild pauses the event loop for long.
 */
final class RecentIds {
  /** The promised 2 minutes, and a margin for rounding and for clock error between leaders. */
  static final long RESEND_WINDOW_MILLIS = 125_000;

  static final long TIME_RESOLUTION_MILLIS = 1000;

  private static final Hasher128 HASHER = Hashing.xxh3_128();
  private static final int SHARD_COUNT = 32;
  private static final int MIN_SLOT_COUNT = 16;
  private static final long[] NO_SLOTS = new long[0];

  // A slot is three longs: 64 hash bits (0 if free); 32 hash bits, the live flag and the source
  // time in seconds since SOURCE_EPOCH_SECONDS; and the event time (DISCARDED for a tombstone).
  private static final int SLOT_LONGS = 3;
  private static final long HASH_MASK = 0xFFFF_FFFF_0000_0000L;
  private static final long LIVE_FLAG = 1L << 31;
  private static final long SOURCE_EPOCH_SECONDS = 1_600_000_000;
  private static final long DISCARDED = Long.MIN_VALUE;

  private final long[][] shards = new long[SHARD_COUNT][];
  private final int[] usedSlotCounts = new int[SHARD_COUNT];
  private final ByteWriter identity = new ByteWriter();
  private long hashHigh;
  private long hashLow;
  private long horizonMillis = Long.MIN_VALUE;
  private EvictionLimit evictionLimit = new EvictionLimit(0, 0);
  private long memoryBytes;
  private int nextSweptShard;

  /** Records with a source time before {@code sealedBeforeMillis} are in history. */
  record EvictionLimit(long sealedBeforeMillis, long logTimeMillis) {}

  RecentIds() {
    Arrays.fill(shards, NO_SLOTS);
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
        record.getEventIdLength());
  }

  void selectIdentity(
      int streamId,
      int entityId,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      byte[] idArray,
      int idStart,
      int idLength) {
    identity.truncate(0);
    identity.writeVarLong(streamId);
    identity.writeVarLong(entityId);
    identity.writeBytes(keyArray, keyStart, keyLength);
    identity.writeRaw(idArray, idStart, idLength);
    HashValue128 hash = HASHER.hashBytesTo128Bits(identity.getArray(), 0, identity.getSize());
    hashHigh = hash.getMostSignificantBits() == 0 ? 1 : hash.getMostSignificantBits();
    hashLow = hash.getLeastSignificantBits() & HASH_MASK;
  }

  /**
   * Returns whether the table holds a copy of the selected record, which arrives at {@code
   * nowMillis}.
   */
  boolean containsCopy(long eventTime, boolean isLive, long nowMillis) {
    long[] slots = shards[getShardIndex(hashHigh)];
    if (slots.length == 0) {
      return false;
    }
    for (int slot = getHomeSlot(hashHigh, slots);
        slots[slot] != 0;
        slot = getNextSlot(slot, slots)) {
      if (matchesIdentity(slots, slot)) {
        boolean isRecentLive =
            isLive(slots, slot) && nowMillis - getSourceMillis(slots, slot) <= RESEND_WINDOW_MILLIS;
        if (slots[slot + 2] == eventTime || (isLive && isRecentLive)) {
          return true;
        }
      }
    }
    return false;
  }

  void addRecord(long eventTime, boolean isLive, long sourceTime) {
    int shardIndex = getShardIndex(hashHigh);
    if (usedSlotCounts[shardIndex] * 5L * SLOT_LONGS >= shards[shardIndex].length * 4L) {
      rebuildShard(shardIndex, Integer.MAX_VALUE);
    }
    long sourceSeconds = Math.clamp(sourceTime / 1000 - SOURCE_EPOCH_SECONDS, 0, LIVE_FLAG - 1);
    insertSlot(
        shards[shardIndex],
        hashHigh,
        hashLow | (isLive ? LIVE_FLAG : 0) | sourceSeconds,
        eventTime);
    usedSlotCounts[shardIndex]++;
    if (!isLive) {
      raiseHorizon(eventTime);
    }
  }

  /** Removes the selected record, whose entry has left the log. */
  void discardRecord(long eventTime) {
    long[] slots = shards[getShardIndex(hashHigh)];
    if (slots.length == 0) {
      return;
    }
    for (int slot = getHomeSlot(hashHigh, slots);
        slots[slot] != 0;
        slot = getNextSlot(slot, slots)) {
      if (matchesIdentity(slots, slot) && slots[slot + 2] == eventTime) {
        slots[slot + 2] = DISCARDED;
        return;
      }
    }
  }

  /** Returns whether a copy of a record with this event time could be in history only. */
  boolean needsHistoryLookup(long eventTime) {
    return eventTime <= horizonMillis;
  }

  void raiseHorizon(long eventTime) {
    horizonMillis = Math.max(horizonMillis, eventTime);
  }

  void setEvictionLimit(EvictionLimit limit) {
    evictionLimit = limit;
    raiseHorizon(limit.logTimeMillis() - RESEND_WINDOW_MILLIS);
  }

  /**
   * Evicts from one shard, so that the table shrinks after its traffic has stopped. It never grows.
   */
  void sweepNextShard() {
    if (usedSlotCounts[nextSweptShard] > 0) {
      rebuildShard(nextSweptShard, shards[nextSweptShard].length / SLOT_LONGS);
    }
    nextSweptShard = (nextSweptShard + 1) % SHARD_COUNT;
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  private void rebuildShard(int shardIndex, int maxSlotCount) {
    long[] oldSlots = shards[shardIndex];
    int keptCount = 0;
    for (int slot = 0; slot < oldSlots.length; slot += SLOT_LONGS) {
      if (oldSlots[slot] != 0 && isEvictable(oldSlots, slot)) {
        oldSlots[slot] = 0;
      }
      keptCount += oldSlots[slot] == 0 ? 0 : 1;
    }
    long[] slots = new long[Math.clamp(keptCount * 2L, MIN_SLOT_COUNT, maxSlotCount) * SLOT_LONGS];
    for (int slot = 0; slot < oldSlots.length; slot += SLOT_LONGS) {
      if (oldSlots[slot] != 0) {
        insertSlot(slots, oldSlots[slot], oldSlots[slot + 1], oldSlots[slot + 2]);
      }
    }
    memoryBytes += (long) (slots.length - oldSlots.length) * Long.BYTES;
    shards[shardIndex] = slots;
    usedSlotCounts[shardIndex] = keptCount;
  }

  private boolean isEvictable(long[] slots, int slot) {
    long eventTime = slots[slot + 2];
    long sourceMillis = getSourceMillis(slots, slot);
    boolean isExpired =
        !isLive(slots, slot)
            || Math.max(sourceMillis, eventTime)
                < evictionLimit.logTimeMillis() - RESEND_WINDOW_MILLIS;
    return eventTime == DISCARDED
        || (isExpired && sourceMillis < evictionLimit.sealedBeforeMillis());
  }

  private boolean matchesIdentity(long[] slots, int slot) {
    return slots[slot] == hashHigh
        && (slots[slot + 1] & HASH_MASK) == hashLow
        && slots[slot + 2] != DISCARDED;
  }

  private static void insertSlot(long[] slots, long first, long second, long eventTime) {
    int slot = getHomeSlot(first, slots);
    while (slots[slot] != 0) {
      slot = getNextSlot(slot, slots);
    }
    slots[slot] = first;
    slots[slot + 1] = second;
    slots[slot + 2] = eventTime;
  }

  private static boolean isLive(long[] slots, int slot) {
    return (slots[slot + 1] & LIVE_FLAG) != 0;
  }

  /** Returns the source time, rounded up to the last millisecond of its second. */
  private static long getSourceMillis(long[] slots, int slot) {
    return ((slots[slot + 1] & (LIVE_FLAG - 1)) + SOURCE_EPOCH_SECONDS) * 1000 + 999;
  }

  private static int getShardIndex(long hash) {
    return (int) hash & (SHARD_COUNT - 1);
  }

  private static int getHomeSlot(long hash, long[] slots) {
    return (int) Math.unsignedMultiplyHigh(hash, slots.length / SLOT_LONGS) * SLOT_LONGS;
  }

  private static int getNextSlot(int slot, long[] slots) {
    return slot + SLOT_LONGS == slots.length ? 0 : slot + SLOT_LONGS;
  }
}
