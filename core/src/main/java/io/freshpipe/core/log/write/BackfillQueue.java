package io.freshpipe.core.log.write;

import io.freshpipe.core.compute.feature.RecordCostMeter;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.log.write.DuplicateLookups.Lookup;
import io.freshpipe.protocol.message.ErrorCode;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Admits backfill writes on slack, and charges their measured cost before they are appended. */
final class BackfillQueue {
  private static final long MAX_BACKFILL_UNCOMMITTED_BYTES = 256 << 10;

  /**
   * One replica's CPU time to store and seal a record (journal/http-and-backfill-input.md). The
   * cost of its features is measured.
   */
  private static final long BACKFILL_RECORD_COST_NANOS = 1000;

  /** A replica's event loop cannot interrupt an entry, so this limits the delay that one adds. */
  private static final long MAX_BACKFILL_WRITE_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final WritableLog log;
  private final WriteHost host;
  private final WriteGuard guard;
  private final DuplicateLookups lookups;
  private final WriteAppender appender;
  private final WriteDeque waiting = new WriteDeque();

  BackfillQueue(
      WritableLog log,
      WriteHost host,
      WriteGuard guard,
      DuplicateLookups lookups,
      WriteAppender appender) {
    this.log = log;
    this.host = host;
    this.guard = guard;
    this.lookups = lookups;
    this.appender = appender;
  }

  WriteDeque getWaitingWrites() {
    return waiting;
  }

  /**
   * Starts the next backfill write if there is slack, and fails those that have waited too long.
   */
  void admitWrites() {
    while (!waiting.isEmpty()) {
      PendingWrite write = waiting.getFirst();
      String exceededLimit = findExceededBackfillLimit();
      if (exceededLimit == null) {
        if (!lookups.tryStartLookup(waiting.removeFirst(), this::scheduleAppend)) {
          appendWrite(write);
        }
      } else if (write.hasTimedOut(host.getNowNanos())) {
        throttleWrite(waiting.removeFirst(), exceededLimit);
      } else {
        return;
      }
    }
  }

  private @Nullable String findExceededBackfillLimit() {
    String exceededLimit = host.getLimits().findExceededBackfillLimit();
    if (exceededLimit != null) {
      return exceededLimit;
    }
    if (!log.getGroup().doFollowersAcceptBackfill()) {
      return "a follower has no slack, memory or disk space to spare";
    }
    if (log.awaitsIdIndex()) {
      return "the leader is still indexing recent event ids";
    }
    if (guard.getUncommittedBytes() > MAX_BACKFILL_UNCOMMITTED_BYTES || !log.acceptsBackfill()) {
      return "the partition is still storing earlier records";
    }
    return null;
  }

  private void throttleWrite(PendingWrite write, String reason) {
    host.getLimits().recordBackfillThrottle(reason, host.getNowNanos());
    guard.failWrite(write, ErrorCode.THROTTLED, reason);
  }

  private void scheduleAppend(Lookup lookup) {
    host.getBackfillScheduler().scheduleAppend(() -> tryAppendBackfill(lookup));
  }

  /**
   * Appends a backfill write whose lookup has ended, or fails it after the timeout. Returns false
   * if it must wait. Lookups end in bursts, so an earlier permit would not spread the appends.
   */
  private boolean tryAppendBackfill(Lookup lookup) {
    if (!lookups.isPending(lookup)) {
      return true;
    }
    PendingWrite write = lookup.write;
    String exceededLimit = findExceededBackfillLimit();
    if (exceededLimit == null && host.getScheduler().hasBackfillPermit()) {
      if (!tryMeasureAndAppend(write)) {
        return false;
      }
    } else if (write.hasTimedOut(host.getNowNanos())) {
      throttleWrite(write, Objects.requireNonNullElse(exceededLimit, "waiting for a permit"));
    } else {
      return false;
    }
    lookups.endLookup(lookup);
    return true;
  }

  /** Returns false while a worker measures the write's cost. */
  private boolean tryMeasureAndAppend(PendingWrite write) {
    if (!write.isMeasuring) {
      List<ViewProgram> programs = log.findActivePrograms();
      if (programs == null) {
        throttleWrite(write, "the leader is still compiling an active view");
        return true;
      }
      write.isMeasuring = true;
      new RecordCostMeter(
              programs,
              host.getRuntime().clock()::getThreadCpuNanos,
              host.getClusterClock().getTimeMillis())
          .startMeasurement(
              write.request.records(),
              MAX_BACKFILL_WRITE_COST_NANOS,
              host.getScheduler(),
              cost -> write.cost = cost);
    }
    if (write.cost != null) {
      chargeAndAppend(write, write.cost);
    }
    return write.cost != null;
  }

  /** Charges a backfill write's cost and appends it, unless it is too costly for one step. */
  private void chargeAndAppend(PendingWrite write, RecordCostMeter.Cost cost) {
    host.getScheduler().chargeBackfill(cost.nanos(), 0);
    if (!cost.isComplete()) {
      // The client halves the batch.
      guard.failWrite(
          write,
          ErrorCode.OVERLOADED,
          "the features of "
              + write.recordCount
              + " backfill records need too much CPU time for one batch");
      return;
    }
    // A node follows in proportion to what it leads, and takes no permit as a follower.
    long replicaCount = log.getGroup().getMembership().voters().size();
    host.getScheduler()
        .chargeBackfill(
            replicaCount * (cost.nanos() + write.recordCount * BACKFILL_RECORD_COST_NANOS),
            replicaCount * write.getByteCount());
    appendWrite(write);
  }

  private void appendWrite(PendingWrite write) {
    if (!host.getLimits().hasRoomForBackfillIds(write.recordCount)) {
      // Unlike THROTTLED, this makes the client halve the batch, which might otherwise never fit.
      guard.failWrite(
          write,
          ErrorCode.OVERLOADED,
          "the ids of "
              + write.recordCount
              + " backfill records would take the memory reserved for live writes");
    } else {
      appender.appendWrite(write);
    }
  }
}
