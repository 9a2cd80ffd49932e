package io.freshpipe.core.log.write;

import static io.freshpipe.protocol.record.RecordTimes.MAX_ORDER_LEAD_MILLIS;

import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.consensus.transport.ClusterClock;
import io.freshpipe.core.log.deduplication.HashedIds;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.HashMap;
import java.util.Map;

/**
 * A leader's order times for future-dated records. Such a record is ordered at its log append time,
 * or at the highest order time of its key's earlier live records if that is later. No order time
 * exceeds its log append time by more than {@code MAX_ORDER_LEAD_MILLIS}. See
 * journal/bugs/clocks-and-sources/other-keys-clock-hides-events.md.
 */
final class OrderCaps {
  // The caps above minCap that a key needs. A collision can only raise one.
  private final Map<Long, Long> capsByKeyHash = new HashMap<>();
  private long minCap;
  private long prunedCap;
  private long term = -1;
  // The highest cap that the records which were sealed before this term can need.
  private long sealedCap;

  /** Returns the highest event time of an arriving live write that is not future-dated, or 0. */
  static long findMaxPlausibleTime(HashedIds records, ClusterClock clock) {
    // Cluster time is behind by a link's delay if this node's clock is wrong.
    long limit = clock.getMaxPlausibleTimeMillis() + MAX_ORDER_LEAD_MILLIS;
    long maxTime = 0;
    for (int i = 0; i < records.getRecordCount(); i++) {
      if (records.getEventTime(i) < limit) {
        maxTime = Math.max(maxTime, records.getEventTime(i));
      }
    }
    return maxTime;
  }

  /** Must precede each entry. */
  void startEntry(WritableLog log, long logAppendTime) {
    if (log.getGroup().getTerm() != term) {
      term = log.getGroup().getTerm();
      loadKeyCaps(log, logAppendTime);
    }
    advanceTo(logAppendTime);
  }

  void advanceTo(long logAppendTime) {
    minCap = Math.max(minCap, logAppendTime);
    if (minCap - prunedCap >= MAX_ORDER_LEAD_MILLIS) {
      capsByKeyHash.values().removeIf(cap -> cap <= minCap);
      prunedCap = minCap;
    }
  }

  /**
   * Returns whether caps at {@code timeMillis} depend on sealed records, whose keys are unknown,
   * and soon will not. The wait would be unlimited if cluster time were far behind the log's.
   */
  boolean awaitsSealedCap(long timeMillis) {
    return timeMillis < sealedCap && sealedCap - timeMillis <= 2 * MAX_ORDER_LEAD_MILLIS;
  }

  /** Orders the later future-dated records of its key after a live record with {@code orderCap}. */
  void addRecord(RecordCursor record, long orderCap) {
    raiseKeyCap(record, Math.min(record.getTimeMillis(), orderCap));
  }

  /** Orders the later future-dated records of {@code record}'s key at {@code cap} or above. */
  void raiseKeyCap(RecordCursor record, long cap) {
    if (cap > minCap) {
      capsByKeyHash.merge(hashKey(record), cap, Math::max);
    }
  }

  /** Returns the order cap of a future-dated {@code record}. For one key it never decreases. */
  long selectCap(RecordCursor record) {
    return Math.max(minCap, capsByKeyHash.getOrDefault(hashKey(record), 0L));
  }

  /** Reads the records of earlier terms whose order time can be above {@code logAppendTime}. */
  private void loadKeyCaps(WritableLog log, long logAppendTime) {
    IndexedWatermark sealed = log.getSealedMark();
    capsByKeyHash.clear();
    sealedCap = sealed.getLogAppendTime() + MAX_ORDER_LEAD_MILLIS;
    minCap = Math.max(logAppendTime, sealedCap);
    RecordCursor record = new RecordCursor();
    for (long index = log.getGroup().getLastIndex(); index > sealed.index(); index--) {
      RecordBatch batch = log.getBatch(index);
      if (batch == null || batch.backfill() || batch.kind().isAlias()) {
        continue;
      }
      if (batch.logAppendTime() + MAX_ORDER_LEAD_MILLIS <= minCap) {
        return;
      }
      for (batch.resetCursor(record); record.next(); ) {
        addRecord(record, batch.orderCap());
      }
    }
  }

  private static long hashKey(RecordCursor record) {
    return Hashing.xxh3_64()
        .hashBytesToLong(record.getArray(), record.getKeyStart(), record.getKeyLength());
  }
}
