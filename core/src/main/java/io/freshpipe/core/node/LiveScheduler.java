package io.freshpipe.core.node;

import io.freshpipe.core.admission.AdmissionController;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.runtime.NodeClock;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;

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

  private record Entry(Replica replica, long proofNanos) {}

  LiveScheduler(NodeClock clock) {
    this.clock = clock;
  }

  void scheduleReplica(Replica replica) {
    Watermark watermark = replica.getIndexWatermark();
    if (watermark.computeBoundNanos(clock.getMonotonicNanos()) > AdmissionController.BUDGET_NANOS) {
      lateReplicas.addLast(replica);
    } else {
      onTimeReplicas.add(new Entry(replica, watermark.proofNanos()));
    }
  }

  /** Does a bounded amount of work, and returns whether more is left. */
  boolean runCycle() {
    long nowNanos = clock.getMonotonicNanos();
    int remainingRecords = CYCLE_RECORDS + RECORDS_PER_WAITING_REPLICA * onTimeReplicas.size();
    while (remainingRecords > 0 && !onTimeReplicas.isEmpty()) {
      remainingRecords -= runReplica(onTimeReplicas.remove().replica(), nowNanos);
    }
    remainingRecords = LATE_CYCLE_RECORDS + RECORDS_PER_WAITING_REPLICA * lateReplicas.size();
    while (remainingRecords > 0 && !lateReplicas.isEmpty()) {
      remainingRecords -= runReplica(lateReplicas.removeFirst(), nowNanos);
    }
    return !onTimeReplicas.isEmpty() || !lateReplicas.isEmpty();
  }

  private int runReplica(Replica replica, long nowNanos) {
    int recordCount = replica.runStages(nowNanos);
    if (recordCount > 0) {
      scheduleReplica(replica);
    }
    return recordCount;
  }
}
