package io.freshpipe.core.node;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.ReadEvent;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Finds the log position just before the event of a decision's read, and passes the read to the
 * {@link ReadQueue}. A position is a {@link Watermark} with the event's log append time. It is
 * known only once the event is committed. See journal/deciding-on-an-event.md.
 */
final class PositionFinder {
  private final ShardContext context;
  private final PartitionLog log;
  private final ReadQueue reads;
  private final Runnable onPositionFound;
  private final RecordCursor cursor = new RecordCursor();
  // The reads whose write has yet to arrive.
  private final Map<RecordId, List<WaitingRead>> readsByRecord = new LinkedHashMap<>();
  // The reads of stored copies.
  private final List<WaitingRead> searches = new ArrayList<>();
  private int waitingCount;

  private record RecordId(int streamId, int entityId, ByteBuffer key, ByteBuffer eventId) {
    static RecordId of(RecordCursor record) {
      return new RecordId(
          record.getStreamId(),
          record.getEntityId(),
          ByteBuffer.wrap(record.getArray(), record.getKeyStart(), record.getKeyLength()),
          ByteBuffer.wrap(record.getArray(), record.getEventIdStart(), record.getEventIdLength()));
    }
  }

  private record WaitingRead(
      Request.Read request,
      Consumer<Response> reply,
      RecordId recordId,
      long eventTime,
      long arrivalNanos) {}

  /** The reads of one id, and the event times of the aliases that follow its stored copy. */
  private record Search(List<WaitingRead> reads, List<Long> aliasTimes) {}

  PositionFinder(
      ShardContext context, PartitionLog log, ReadQueue reads, Runnable onPositionFound) {
    this.onPositionFound = onPositionFound;
    this.context = context;
    this.log = log;
    this.reads = reads;
  }

  void submitRead(Request.Read request, Consumer<Response> reply) {
    ReadEvent event = Objects.requireNonNull(request.event());
    RecordCursor record = event.openRecord();
    WaitingRead read =
        new WaitingRead(
            request, reply, RecordId.of(record), record.getTimeMillis(), context.getNowNanos());
    if (++waitingCount > ReadQueue.MAX_WAITING_READS) {
      fail(
          read,
          ErrorCode.OVERLOADED,
          ReadQueue.MAX_WAITING_READS + " reads already wait for their events");
    } else if (event.position() == ReadEvent.Position.BEFORE_NEXT_WRITE) {
      readsByRecord.computeIfAbsent(read.recordId(), _ -> new ArrayList<>(2)).add(read);
    } else if (!failIfShed(read, read.arrivalNanos())) {
      searches.add(read);
    }
  }

  /**
   * Returns the reply for {@code write}, which also ends the wait of its records' reads. The write
   * goes on even if those are shed.
   */
  Consumer<Response> observeWrite(Request.Write write, Consumer<Response> reply) {
    if (!write.isDecision() || readsByRecord.isEmpty()) {
      return reply;
    }
    List<List<WaitingRead>> claimedReads = claimReads(write);
    long arrivalNanos = context.getNowNanos();
    for (List<WaitingRead> recordReads : claimedReads) {
      if (!recordReads.isEmpty()) {
        recordReads.removeIf(read -> failIfShed(read, arrivalNanos));
      }
    }
    return response -> {
      resolveReads(claimedReads, response, arrivalNanos);
      reply.accept(response);
    };
  }

  boolean hasSearches() {
    return !searches.isEmpty();
  }

  boolean needsTicks() {
    return hasSearches() || !readsByRecord.isEmpty();
  }

  /** Looks for the stored copies that the log has reached, in one pass over its recent entries. */
  void searchStoredCopies(long nowNanos) {
    if (searches.isEmpty()) {
      return;
    }
    Map<RecordId, Search> dueReads = new LinkedHashMap<>();
    searches.removeIf(
        read ->
            read.request().minOffset() <= log.getMark().getOffset()
                && dueReads
                    .computeIfAbsent(
                        read.recordId(), _ -> new Search(new ArrayList<>(), new ArrayList<>()))
                    .reads()
                    .add(read));
    log.getRecentEntries()
        .visitBatches(
            log.getMark().index(),
            (batch, proofNanos) -> {
              if (batch.kind().isAlias()) {
                collectAliasTimes(batch, dueReads);
              } else if (!batch.backfill()) {
                searchBatch(batch, proofNanos, dueReads, nowNanos);
              }
              return !dueReads.isEmpty();
            });
    dueReads.values().forEach(missing -> missing.reads().forEach(this::failExpiredRead));
  }

  void failOverdueReads(long nowNanos) {
    searches.removeIf(
        read -> failIfOverdue(read, nowNanos, "the log has not reached the event's offset"));
    readsByRecord
        .values()
        .removeIf(
            unclaimed -> {
              unclaimed.removeIf(
                  read -> failIfOverdue(read, nowNanos, "the event's write has not arrived"));
              return unclaimed.isEmpty();
            });
  }

  /** Fails the reads that no write has claimed. The others end with their writes. */
  void failAll() {
    failOverdueReads(Long.MAX_VALUE);
  }

  /** Returns the reads of each record. */
  private List<List<WaitingRead>> claimReads(Request.Write write) {
    List<List<WaitingRead>> claimedReads = new ArrayList<>(1);
    cursor.reset(write.records(), 0, write.records().length);
    try {
      while (cursor.next()) {
        claimedReads.add(
            Objects.requireNonNullElse(readsByRecord.remove(RecordId.of(cursor)), List.of()));
      }
    } catch (MalformedDataException _) {
      // The log refuses the write, which fails the claimed reads.
    }
    return claimedReads;
  }

  /**
   * A record that the write appended was accepted after {@code arrivalNanos}, and so was every
   * later one. That makes the arrival a proof instant for the offset before it.
   */
  private void resolveReads(
      List<List<WaitingRead>> claimedReads, Response response, long arrivalNanos) {
    long offset =
        response instanceof Response.Written written
            ? written.computePreviousOffset(claimedReads.size())
            : 0;
    for (int i = 0; i < claimedReads.size(); i++) {
      if (response instanceof Response.Written written && written.isAppended(i)) {
        Watermark position = new Watermark(offset++, written.logAppendTime(), arrivalNanos);
        claimedReads.get(i).forEach(read -> passRead(read, read.request(), position));
      } else {
        claimedReads
            .get(i)
            .forEach(
                read ->
                    fail(
                        read,
                        ErrorCode.POSITION_UNAVAILABLE,
                        "the write did not append the event"));
      }
    }
  }

  private void collectAliasTimes(RecordBatch batch, Map<RecordId, Search> dueReads) {
    batch.resetCursor(cursor);
    while (cursor.next()) {
      Search search = dueReads.get(RecordId.of(cursor));
      if (search != null) {
        search.aliasTimes().add(cursor.getTimeMillis());
      }
    }
  }

  /**
   * A resend with another time than its copy has left an alias. An event that has neither is an
   * older one, whose id was reused after the resend window.
   */
  private void searchBatch(
      RecordBatch batch, long proofNanos, Map<RecordId, Search> dueReads, long nowNanos) {
    batch.resetCursor(cursor);
    for (long offset = batch.firstOffset(); cursor.next(); offset++) {
      Search search = dueReads.remove(RecordId.of(cursor));
      if (search == null) {
        continue;
      }
      Watermark position = new Watermark(offset - 1, batch.logAppendTime(), proofNanos);
      for (WaitingRead read : search.reads()) {
        if (position.computeBoundNanos(nowNanos) > FreshnessBudget.NANOS) {
          failExpiredRead(read);
        } else if (read.eventTime() == cursor.getTimeMillis()
            || search.aliasTimes().contains(read.eventTime())) {
          passRead(read, read.request().withEvent(copyStoredEvent()), position);
        } else if (log.getMark().watermark().proofNanos() > read.arrivalNanos()) {
          failExpiredRead(read);
        } else {
          // The alias follows the acknowledged offset, so the log may not have reached it.
          searches.add(read);
          log.getGroup().requestProof();
        }
      }
    }
  }

  /** A retry's fields may differ from the stored copy's, which the rows and training sets have. */
  private ReadEvent copyStoredEvent() {
    int start = cursor.getRecordStart();
    return new ReadEvent(
        Arrays.copyOfRange(cursor.getArray(), start, start + cursor.getRecordLength()),
        ReadEvent.Position.BEFORE_STORED_COPY);
  }

  private void passRead(WaitingRead read, Request.Read request, Watermark position) {
    waitingCount--;
    reads.addPositionRead(request, read.reply(), position, read.arrivalNanos());
    onPositionFound.run();
  }

  private boolean failIfShed(WaitingRead read, long nowNanos) {
    boolean isShed =
        !context
            .getReadAdmission()
            .tryAdmitPosition(read.request(), context.getLoadPercent(), nowNanos);
    if (isShed) {
      fail(read, ErrorCode.THROTTLED, ReadAdmission.SHED_MESSAGE);
    }
    return isShed;
  }

  private boolean failIfOverdue(WaitingRead read, long nowNanos, String message) {
    boolean isOverdue = nowNanos >= ReadQueue.computeDeadline(read.request(), read.arrivalNanos());
    if (isOverdue) {
      fail(read, ErrorCode.BEHIND, message);
    }
    return isOverdue;
  }

  private void failExpiredRead(WaitingRead read) {
    fail(
        read,
        ErrorCode.POSITION_UNAVAILABLE,
        "the replica has no position for the event within the freshness budget");
  }

  private void fail(WaitingRead read, ErrorCode code, String message) {
    waitingCount--;
    read.reply()
        .accept(
            context.createReadFailure(read.request(), code, log.getGroup().getLeaderId(), message));
  }
}
