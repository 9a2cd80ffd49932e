package io.freshpipe.core.node;

import io.freshpipe.core.admission.AdmissionController;
import io.freshpipe.core.admission.BackgroundScheduler;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.runtime.NodeClock;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Orders the processor and index work of a node's replicas, earliest deadline first. A replica's
 * deadline is its index watermark plus the budget. Replicas that have missed theirs take turns with
 * a capped share, or they would make the others late too.
 */
final class LiveScheduler {
  private static final int CYCLE_RECORDS = 1024;
  private static final int LATE_CYCLE_RECORDS = 256;

  /** Every tick gives each replica work, so a fixed cycle would fall behind with many replicas. */
  private static final int RECORDS_PER_WAITING_REPLICA = 4;

  private final PriorityQueue<Entry> onTimeReplicas =
      new PriorityQueue<>(Comparator.comparingLong(Entry::proofNanos));
  private final ArrayDeque<Replica> lateReplicas = new ArrayDeque<>();
  private final NodeClock clock;
  private final @Nullable BackgroundScheduler sharedQueue;
  // The newest background task when the waiting live work arrived.
  private long arrivalSequence;

  private record Entry(Replica replica, long proofNanos) {}

  /** Creates a scheduler. With {@code sharedQueue}, live work waits for earlier replay tasks. */
  LiveScheduler(NodeClock clock, @Nullable BackgroundScheduler sharedQueue) {
    this.sharedQueue = sharedQueue;
    this.clock = clock;
  }

  void scheduleReplica(Replica replica) {
    if (sharedQueue != null && !hasWork()) {
      arrivalSequence = sharedQueue.getLastSequence();
    }
    enqueueReplica(replica);
  }

  private void enqueueReplica(Replica replica) {
    Watermark watermark = replica.getIndexWatermark();
    if (watermark.computeBoundNanos(clock.getMonotonicNanos()) > AdmissionController.BUDGET_NANOS) {
      lateReplicas.addLast(replica);
    } else {
      onTimeReplicas.add(new Entry(replica, watermark.proofNanos()));
    }
  }

  /** Does a bounded amount of work, and returns whether more is left. */
  boolean runCycle() {
    if (sharedQueue != null && hasWork() && sharedQueue.hasReplayTaskThrough(arrivalSequence)) {
      return false;
    }
    long nowNanos = clock.getMonotonicNanos();
    int remainingRecords = CYCLE_RECORDS + RECORDS_PER_WAITING_REPLICA * onTimeReplicas.size();
    while (remainingRecords > 0 && !onTimeReplicas.isEmpty()) {
      remainingRecords -= runReplica(onTimeReplicas.remove().replica(), nowNanos);
    }
    remainingRecords = LATE_CYCLE_RECORDS + RECORDS_PER_WAITING_REPLICA * lateReplicas.size();
    while (remainingRecords > 0 && !lateReplicas.isEmpty()) {
      remainingRecords -= runReplica(lateReplicas.removeFirst(), nowNanos);
    }
    return hasWork();
  }

  private boolean hasWork() {
    return !onTimeReplicas.isEmpty() || !lateReplicas.isEmpty();
  }

  private int runReplica(Replica replica, long nowNanos) {
    int recordCount = replica.runStages(nowNanos);
    if (recordCount > 0) {
      enqueueReplica(replica);
    }
    return recordCount;
  }
}
