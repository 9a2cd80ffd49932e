package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static io.freshpipe.client.routing.Scheduler.SECOND;

import io.freshpipe.client.routing.WriteOperation.PendingRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Holds the records of shed decisions while their leader is overloaded, and then sends them in one
 * frame at a time for each leader. A later decision takes the held records of its keys along, so a
 * key's events keep their order. See journal/client-overload.md.
 */
final class ShedRecords {
  /** After this time, a record is sent although that takes capacity from decisions. */
  static final long MAX_HOLD_NANOS = 10 * SECOND;

  private static final long ROUND_INTERVAL_NANOS = 5 * MILLISECOND;

  /**
   * A round visits every partition with held records, so one that sends nothing is repeated later.
   */
  private static final long BLOCKED_INTERVAL_NANOS = 20 * MILLISECOND;

  private static final int BATCH_RECORD_COUNT = 64;
  private static final int URGENT_BATCH_RECORD_COUNT = 1024;

  /** A partition's batch counts as at least this many records. */
  private static final int MIN_BATCH_COST = 4;

  /**
   * Each admitted record lets one held record be sent for this much of its leader's spare load. A
   * batched record costs about half as much as a decision's.
   */
  private static final double SPARE_PERCENT_PER_RECORD = 20;

  /** A batch that takes longer no longer holds back its leader's other partitions. */
  private static final long MAX_BATCH_NANOS = 100 * MILLISECOND;

  /** A retry follows its first attempt at once, so it is among the last records of its key. */
  private static final int RETRY_SEARCH_COUNT = 16;

  private final CoreContext context;
  private final IntUnaryOperator leaderFinder;
  private final Consumer<List<PendingRecord>> batchSink;
  private final Scheduler.Timer roundTimer;
  // Partitions are in the order of their last batches, and keys in that of their first records.
  private final Map<Integer, Map<RecordKey, KeyRecords>> keysByPartition = new LinkedHashMap<>();
  private final Map<Integer, Leader> leadersById = new HashMap<>();
  private BooleanSupplier needsSpace = () -> false;

  /** {@code retry} is an admitted copy of the first record. */
  private record KeyRecords(
      long heldAt, List<PendingRecord> records, @Nullable PendingRecord retry) {
    /** Drops the first record if its retry has stored it. */
    List<PendingRecord> takeRecords() {
      if (retry != null && retry.isAcknowledged() && !records.get(0).isSettled()) {
        records.remove(0).fail("a retry has stored the record", true);
      }
      return records;
    }
  }

  private static final class Leader {
    // The records that may be sent while the node is neither idle nor overloaded.
    double credit;
    // The start of the last round. Its batches share a frame.
    long sentAt = Scheduler.DISTANT_PAST;
    int freeRecordCount;
    @Nullable PendingRecord lastSentRecord;

    void startRound(int maxRecordCount, long now) {
      sentAt = now;
      freeRecordCount = maxRecordCount;
    }

    void recordBatch(List<PendingRecord> batch) {
      int cost = Math.max(MIN_BATCH_COST, batch.size());
      credit = Math.max(0, credit - cost);
      freeRecordCount -= cost;
      lastSentRecord = batch.get(batch.size() - 1);
    }

    boolean awaitsBatch(long now) {
      return lastSentRecord != null
          && !lastSentRecord.isSettled()
          && now - sentAt < MAX_BATCH_NANOS;
    }
  }

  /** {@code batchSink} sends records of one partition through one writer, in their order. */
  ShedRecords(
      CoreContext context, IntUnaryOperator leaderFinder, Consumer<List<PendingRecord>> batchSink) {
    this.context = context;
    this.leaderFinder = leaderFinder;
    this.batchSink = batchSink;
    roundTimer = context.scheduler().createTimer(this::sendBatches);
  }

  void setBufferMonitor(BooleanSupplier newNeedsSpace) {
    needsSpace = newNeedsSpace;
  }

  void holdRecord(PendingRecord record) {
    long now = context.scheduler().getNow();
    List<PendingRecord> records =
        keysByPartition
            .computeIfAbsent(record.getPartition(), partition -> new LinkedHashMap<>())
            .computeIfAbsent(
                RecordKey.readFrom(record.getBytes()),
                key -> new KeyRecords(now, new ArrayList<>(1), null))
            .records();
    if (hasCopy(records, record)) {
      record.fail("an earlier attempt's record waits to be sent", true);
    } else {
      records.add(record);
    }
    roundTimer.scheduleNoLaterThan(now + BLOCKED_INTERVAL_NANOS);
  }

  /** Removes and returns the held records that must precede {@code record}. */
  List<PendingRecord> takeEarlierRecords(PendingRecord record) {
    if (keysByPartition.isEmpty()) {
      return List.of();
    }
    int leaderId = leaderFinder.applyAsInt(record.getPartition());
    int sparePercent =
        context.pool().getEndpoint(leaderId).getSparePercent(context.scheduler().getNow());
    Leader leader = getLeader(leaderId);
    leader.credit =
        Math.min(BATCH_RECORD_COUNT, leader.credit + sparePercent / SPARE_PERCENT_PER_RECORD);
    Map<RecordKey, KeyRecords> keys = keysByPartition.get(record.getPartition());
    RecordKey key = RecordKey.readFrom(record.getBytes());
    KeyRecords held = keys == null ? null : keys.get(key);
    if (keys == null || held == null) {
      return List.of();
    }
    List<PendingRecord> records = held.takeRecords();
    if (records.isEmpty() || !isCopy(records.get(records.size() - 1), record)) {
      keys.remove(key);
    } else {
      // After its held copy, a retry would be a duplicate, whose position needs a search.
      PendingRecord copy = records.remove(records.size() - 1);
      keys.put(key, new KeyRecords(held.heldAt(), new ArrayList<>(List.of(copy)), record));
    }
    return records;
  }

  /** Moves the held records to {@code records}, in each key's order. */
  void drainRecords(List<PendingRecord> records) {
    for (Map<RecordKey, KeyRecords> keys : keysByPartition.values()) {
      keys.values().forEach(held -> records.addAll(held.takeRecords()));
    }
    keysByPartition.clear();
  }

  private static boolean hasCopy(List<PendingRecord> records, PendingRecord record) {
    for (int i = Math.max(0, records.size() - RETRY_SEARCH_COUNT); i < records.size(); i++) {
      if (isCopy(records.get(i), record)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isCopy(PendingRecord held, PendingRecord record) {
    return !held.isSettled() && Arrays.equals(held.getBytes(), record.getBytes());
  }

  private void sendBatches() {
    long now = context.scheduler().getNow();
    boolean isBufferShort = needsSpace.getAsBoolean();
    keysByPartition.values().removeIf(Map::isEmpty);
    long delayNanos = BLOCKED_INTERVAL_NANOS;
    for (int partition : List.copyOf(keysByPartition.keySet())) {
      Map<RecordKey, KeyRecords> keys = keysByPartition.get(partition);
      if (keys == null || keys.isEmpty()) {
        continue;
      }
      int leaderId = leaderFinder.applyAsInt(partition);
      Leader leader = getLeader(leaderId);
      long heldNanos = now - keys.values().iterator().next().heldAt();
      boolean isUrgent = isBufferShort || heldNanos >= MAX_HOLD_NANOS * 3 / 2;
      if (leader.sentAt != now) {
        if (leader.awaitsBatch(now)
            || !(isUrgent || heldNanos >= MAX_HOLD_NANOS || hasSpareCapacity(leaderId, now))) {
          continue;
        }
        leader.startRound(isUrgent ? URGENT_BATCH_RECORD_COUNT : BATCH_RECORD_COUNT, now);
      }
      if (leader.freeRecordCount > 0) {
        List<PendingRecord> batch = takeBatch(keys, leader.freeRecordCount);
        keysByPartition.put(partition, keysByPartition.remove(partition));
        if (!batch.isEmpty()) {
          leader.recordBatch(batch);
          batchSink.accept(batch);
        }
        delayNanos = ROUND_INTERVAL_NANOS;
      }
    }
    if (keysByPartition.isEmpty()) {
      leadersById.clear();
    } else {
      roundTimer.scheduleNoLaterThan(now + delayNanos);
    }
  }

  /** A client's share of a busy node follows its decisions, however many clients there are. */
  private boolean hasSpareCapacity(int leaderId, long now) {
    Endpoint endpoint = context.pool().getEndpoint(leaderId);
    return !context.admission().isLimited(leaderId, now)
        && (endpoint.isIdle(now)
            || (!endpoint.isSaturated(now) && getLeader(leaderId).credit >= BATCH_RECORD_COUNT));
  }

  private Leader getLeader(int nodeId) {
    return leadersById.computeIfAbsent(nodeId, id -> new Leader());
  }

  /** Takes whole keys, until the batch has {@code recordCount} records. */
  private static List<PendingRecord> takeBatch(Map<RecordKey, KeyRecords> keys, int recordCount) {
    List<PendingRecord> batch = new ArrayList<>();
    for (Iterator<KeyRecords> next = keys.values().iterator();
        next.hasNext() && batch.size() < recordCount; ) {
      batch.addAll(next.next().takeRecords());
      next.remove();
    }
    return batch;
  }
}
