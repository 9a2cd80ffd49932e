package io.freshpipe.core.log.write;

import io.freshpipe.core.base.runtime.DecisionMetrics.Wait;
import io.freshpipe.core.compute.feature.RecordCostMeter;
import io.freshpipe.core.log.deduplication.Deduplicator;
import io.freshpipe.core.log.deduplication.DuplicateSet;
import io.freshpipe.core.log.deduplication.HashedIds;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.Request.Write;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A write at its partition's leader, until it is answered. */
final class PendingWrite {
  static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  final Write request;
  final Consumer<Response> reply;
  final long arrivalNanos;
  final DuplicateSet duplicates = new DuplicateSet();
  final BitSet deferred = new BitSet();

  private long waitStartNanos;
  int recordCount;
  private @Nullable HashedIds ids;
  // The highest event time that is not future-dated, or 0 for a backfill.
  long maxPlausibleTime;
  // The metadata version and the log's last index when the write arrived.
  long validatedVersion;
  int validatedPartitionCount = Integer.MAX_VALUE;
  long arrivalIndex;
  // The write's rank in the fair queue of LiveAdmission.
  double virtualFinishCount;

  // The log's end after the append.
  long index;
  long lastOffset;
  long logAppendTime;

  // The cost of a backfill write's features.
  boolean isMeasuring;
  RecordCostMeter.@Nullable Cost cost;

  PendingWrite(Write request, Consumer<Response> reply, long arrivalNanos) {
    this.request = request;
    this.reply = reply;
    this.arrivalNanos = arrivalNanos;
    waitStartNanos = arrivalNanos;
  }

  int getByteCount() {
    return request.records().length;
  }

  boolean hasTimedOut(long nowNanos) {
    return nowNanos - arrivalNanos > MAX_WAIT_NANOS;
  }

  void resetCursor(RecordCursor cursor) {
    cursor.reset(request.records(), 0, getByteCount());
  }

  /** Hashes the valid records. */
  void hashIds(Catalog catalog) {
    WriteBuffers buffers = WriteBuffers.getForThread();
    RecordCursor cursor = buffers.arrivalCursor;
    ids = new HashedIds(recordCount);
    resetCursor(cursor);
    for (int i = 0; cursor.next(); i++) {
      ids.setRecord(i, cursor, catalog, buffers.identity);
    }
  }

  /** Must follow {@link #hashIds}. */
  HashedIds getIds() {
    return Objects.requireNonNull(ids);
  }

  /** Must follow {@link #hashIds}, on a log that has its recent ids. */
  Deduplicator createDeduplicator(WritableLog log, Catalog catalog, long entryAppendTime) {
    return new Deduplicator(
        request,
        getIds(),
        duplicates,
        Objects.requireNonNull(log.getRecentIds()),
        catalog,
        entryAppendTime);
  }

  /** Leaves out each record in {@code lateIndexes}, and every later record with the same key. */
  void deferKeys(BitSet lateIndexes) {
    Set<ByteBuffer> keys = new HashSet<>();
    RecordCursor cursor = new RecordCursor();
    resetCursor(cursor);
    for (int i = 0; cursor.next(); i++) {
      ByteBuffer key =
          ByteBuffer.wrap(cursor.getArray(), cursor.getKeyStart(), cursor.getKeyLength());
      if (lateIndexes.get(i)) {
        keys.add(key);
      }
      deferred.set(i, keys.contains(key));
    }
  }

  /** Records the time since the arrival or the previous call, if a decision waits for the write. */
  void recordWait(Wait wait, WriteHost host) {
    if (request.isDecision()) {
      long nowNanos = host.getNowNanos();
      host.getDecisionMetrics().recordWait(wait, nowNanos - waitStartNanos);
      waitStartNanos = nowNanos;
    }
  }

  void sendAcknowledgment(WriteHost host) {
    recordWait(Wait.COMMIT, host);
    boolean awaitsRounds =
        !request.backfill() && !request.needsUrgentFlush() && request.minBacklogCount() == 0;
    reply.accept(
        new Response.Written(
            request.requestId(),
            lastOffset,
            logAppendTime,
            duplicates.getIndexes(),
            duplicates.getDetails(),
            deferred,
            awaitsRounds ? host.findAppendRound(arrivalNanos) : null));
  }
}
