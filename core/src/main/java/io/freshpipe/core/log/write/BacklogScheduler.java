package io.freshpipe.core.log.write;

import io.freshpipe.core.base.admission.BackgroundScheduler;
import io.freshpipe.core.base.admission.BacklogLimit;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.Request.Write;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Divides a shard's {@link BacklogLimit} among the writes of backlogs, in turns. A turn takes a
 * prefix of one write, and the client resends the rest. It refuses nothing.
 */
public final class BacklogScheduler {
  /** A smaller turn would cost more for its round trip than for its records. */
  private static final int MIN_TURN_RECORDS = 32;

  private final BacklogLimit limit = new BacklogLimit();
  private final ArrayDeque<WaitingWrite> writes = new ArrayDeque<>();
  private final BackgroundScheduler scheduler;

  private record WaitingWrite(
      Write request,
      Consumer<Response> reply,
      BiConsumer<Write, Consumer<Response>> nextStage,
      long arrivalNanos) {}

  public BacklogScheduler(BackgroundScheduler scheduler) {
    this.scheduler = scheduler;
  }

  void submitWrite(
      Write request,
      Consumer<Response> reply,
      BiConsumer<Write, Consumer<Response>> nextStage,
      long nowNanos) {
    writes.addLast(new WaitingWrite(request, reply, nextStage, nowNanos));
    admitWrites(nowNanos);
  }

  void countCurrentRecords(int recordCount) {
    limit.countCurrentRecords(recordCount);
  }

  public void onTick(long latenessNanos, long pacingIntervalNanos, long nowNanos) {
    limit.setPacingInterval(pacingIntervalNanos);
    limit.updateRate(latenessNanos, scheduler.computeLiveTaskAgeNanos(nowNanos), nowNanos);
    admitWrites(nowNanos);
  }

  private void admitWrites(long nowNanos) {
    while (!writes.isEmpty()) {
      WaitingWrite write = writes.getFirst();
      int allowedCount = limit.computeAllowedCount(nowNanos);
      if (allowedCount <= 0 && nowNanos - write.arrivalNanos() < Write.MAX_BACKLOG_WAIT_NANOS) {
        return;
      }
      int turnCount =
          allowedCount <= 0 ? 0 : Math.max(MIN_TURN_RECORDS, allowedCount / writes.size());
      writes.removeFirst();
      limit.chargeRecords(
          admitPrefix(write, Math.max(turnCount, write.request().minBacklogCount())), nowNanos);
    }
  }

  /** Passes on up to {@code maxRecordCount} records, and returns their number. */
  private static int admitPrefix(WaitingWrite write, int maxRecordCount) {
    byte[] records = write.request().records();
    RecordCursor cursor = new RecordCursor();
    cursor.reset(records, 0, records.length);
    int recordCount = 0;
    int prefixBytes = records.length;
    try {
      for (; cursor.next(); recordCount++) {
        prefixBytes = recordCount == maxRecordCount ? cursor.getRecordStart() : prefixBytes;
      }
    } catch (MalformedDataException _) {
      // The validation of the whole write reports the record.
      prefixBytes = records.length;
    }
    if (prefixBytes == records.length) {
      write.nextStage().accept(write.request(), write.reply());
      return recordCount;
    }
    int endIndex = recordCount;
    write
        .nextStage()
        .accept(
            write.request().withRecords(Arrays.copyOf(records, prefixBytes)),
            response -> {
              if (response instanceof Response.Written written) {
                written.deferred().set(maxRecordCount, endIndex);
              }
              write.reply().accept(response);
            });
    return maxRecordCount;
  }
}
