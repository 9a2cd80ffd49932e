package io.freshpipe.core.log.write;

import io.freshpipe.core.log.deduplication.RecentIdPacer;
import io.freshpipe.core.log.state.ResourceLimits;
import io.freshpipe.protocol.message.ErrorCode;
import java.util.Collections;
import java.util.Comparator;
import java.util.function.Consumer;

/**
 * One partition's share of the node's memory for recent ids.
 *
 * <p>A write passes if the node's {@link RecentIdPacer} has an allowance for it, or else on the
 * partition's guaranteed rate. Only small writes wait for that rate, in a fair queue. A client has
 * one write in flight and halves one that is refused, so producers get equal rates, whatever their
 * batch sizes. The write of a decision always passes.
 */
final class LiveAdmission {
  private static final double BURST_SECONDS = 1;
  private static final double MAX_TURN_SECONDS = 0.1;

  /** Clients halve their batches down to 1 KiB, which holds fewer records than this. */
  private static final int MIN_TURN_RECORDS = 100;

  private static final Comparator<PendingWrite> BY_VIRTUAL_FINISH =
      Comparator.comparingDouble(write -> write.virtualFinishCount);

  private final WriteHost host;
  private final ResourceLimits limits;
  private final WriteGuard guard;
  private final Consumer<PendingWrite> nextStage;
  private final WriteDeque waiting = new WriteDeque();

  // The records that each waiting producer would have had under exactly equal rates.
  private double virtualCount;
  private double allowedCount;
  private long refilledNanos;

  private enum Outcome {
    ADMIT,
    WAIT,
    TOO_LARGE
  }

  LiveAdmission(WriteHost host, WriteGuard guard, Consumer<PendingWrite> nextStage) {
    this.host = host;
    this.guard = guard;
    this.nextStage = nextStage;
    limits = host.getLimits();
    refilledNanos = host.getNowNanos();
  }

  WriteDeque getWaitingWrites() {
    return waiting;
  }

  void submitWrite(PendingWrite write) {
    write.maxPlausibleTime = OrderCaps.findMaxPlausibleTime(write.getIds(), host.getClusterClock());
    if (write.request.isDecision()) {
      limits.getIdPacer().tryReserveIds(write.recordCount, host.getNowNanos());
      nextStage.accept(write);
    } else if (waiting.isEmpty()
        && limits.getIdPacer().tryReserveIds(write.recordCount, host.getNowNanos())) {
      nextStage.accept(write);
    } else {
      write.virtualFinishCount = virtualCount + write.recordCount;
      waiting.addLast(write);
      admitWrites();
    }
  }

  /** Passes on the writes that are admitted, and fails those that have waited too long. */
  void admitWrites() {
    while (!waiting.isEmpty()) {
      PendingWrite write = Collections.min(waiting.getWrites(), BY_VIRTUAL_FINISH);
      long nowNanos = host.getNowNanos();
      Outcome outcome = checkWrite(write, nowNanos);
      if (outcome == Outcome.ADMIT) {
        virtualCount += (double) write.recordCount / waiting.getWriteCount();
        waiting.removeWrite(write);
        nextStage.accept(write);
      } else if (outcome == Outcome.TOO_LARGE) {
        refuseWrite(write);
      } else if (waiting.getFirst().hasTimedOut(nowNanos)) {
        refuseWrite(waiting.getFirst());
      } else {
        return;
      }
    }
  }

  private void refuseWrite(PendingWrite write) {
    waiting.removeWrite(write);
    guard.failWrite(write, ErrorCode.OVERLOADED, RecentIdPacer.REASON);
  }

  /** Checks the next write, and charges it if it is admitted. */
  private Outcome checkWrite(PendingWrite write, long nowNanos) {
    if (limits.getIdPacer().tryReserveIds(write.recordCount, nowNanos)) {
      return Outcome.ADMIT;
    }
    double rate = limits.getGuaranteedRecordRate();
    if (write.recordCount > Math.max(MIN_TURN_RECORDS, rate * MAX_TURN_SECONDS)) {
      return Outcome.TOO_LARGE;
    }
    allowedCount =
        Math.min(rate * BURST_SECONDS, allowedCount + rate * (nowNanos - refilledNanos) / 1e9);
    refilledNanos = nowNanos;
    if (allowedCount <= 0) {
      return Outcome.WAIT;
    }
    allowedCount -= write.recordCount;
    return Outcome.ADMIT;
  }
}
