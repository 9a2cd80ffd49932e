package io.freshpipe.core.node;

import io.freshpipe.core.admission.BackgroundScheduler;
import io.freshpipe.core.freshness.FreshnessBudget;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.runtime.NodeClock;
import io.freshpipe.core.runtime.ParallelRunner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Orders the processor and index work of a node's replicas, earliest deadline first. A replica's
 * deadline is its index watermark plus the budget. Replicas that have missed theirs take turns with
 * a capped share, or they would make the others late too.
 *
 * <p>A cycle also folds as many records as the logs have committed since the previous one. So an
 * overloaded event loop accepts writes more slowly, instead of letting its indexes fall behind.
 * With enough work, several replicas advance in parallel. See journal/live-path.md.
 */
final class LiveScheduler {
  /** A read applies up to this many pending records first, in about 100 µs. */
  private static final int MAX_INLINE_RECORDS = 64;

  private static final int CYCLE_RECORDS = 1024;
  private static final int LATE_CYCLE_RECORDS = 256;

  // These bound the records that new commits add to one cycle, and so the delay of reads.
  private static final int MAX_COMMITTED_CYCLE_RECORDS = 16_384;
  private static final int MAX_LATE_COMMITTED_CYCLE_RECORDS = 4096;

  /** Less work, about 0.5 ms, does not pay for waking another thread. */
  private static final int MIN_PARALLEL_RECORDS = 512;

  // Reads wait for a cycle, so one without a backlog is a short time slice.
  private static final long SLICE_NANOS = 200_000;
  private static final int SLICE_ROUND_RECORDS = 16;
  private static final long MAX_YIELDING_AGE_NANOS = 100_000_000;

  /** Every tick gives each replica work, so a fixed cycle would fall behind with many replicas. */
  private static final int RECORDS_PER_WAITING_REPLICA = 4;

  private final PriorityQueue<Entry> onTimeReplicas =
      new PriorityQueue<>(Comparator.comparingLong(Entry::proofNanos));
  private final ArrayDeque<Replica> lateReplicas = new ArrayDeque<>();
  private final List<Replica> round = new ArrayList<>();
  private final NodeClock clock;
  private final DeferredScheduler deferredScheduler;
  private final ParallelRunner runner;
  private final @Nullable BackgroundScheduler sharedQueue;
  // The newest background task when the waiting live work arrived.
  private long arrivalSequence;
  private long committedRecordCount;

  private record Entry(Replica replica, long proofNanos) {}

  /** Creates a scheduler. With {@code sharedQueue}, live work waits for earlier replay tasks. */
  LiveScheduler(NodeClock clock, ParallelRunner runner, @Nullable BackgroundScheduler sharedQueue) {
    this.runner = runner;
    this.sharedQueue = sharedQueue;
    this.clock = clock;
    deferredScheduler = new DeferredScheduler(clock);
  }

  DeferredScheduler getDeferredScheduler() {
    return deferredScheduler;
  }

  /** Returns whether a replica may apply {@code recordCount} records without being scheduled. */
  boolean allowsInlineBatch(long recordCount) {
    return recordCount <= (sharedQueue == null ? MAX_INLINE_RECORDS : 0);
  }

  void scheduleReplica(Replica replica) {
    if (sharedQueue != null && !hasWork()) {
      arrivalSequence = sharedQueue.getLastSequence();
    }
    enqueueReplica(replica);
  }

  void addCommittedRecords(long recordCount) {
    committedRecordCount += recordCount;
  }

  private void enqueueReplica(Replica replica) {
    Watermark watermark = replica.getIndexWatermark();
    if (watermark.computeBoundNanos(clock.getMonotonicNanos()) > FreshnessBudget.NANOS) {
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
    if (canYieldToReads(nowNanos)) {
      runSlice(nowNanos);
    } else {
      runBacklog(nowNanos);
    }
    long endNanos = clock.getMonotonicNanos();
    // Deferred groups have the same records to fold, so a long cycle gives them a long slice.
    return deferredScheduler.runSlice(Math.max(SLICE_NANOS, endNanos - nowNanos), endNanos)
        || hasWork();
  }

  private void runBacklog(long nowNanos) {
    int extraRecords = (int) Math.min(committedRecordCount, MAX_COMMITTED_CYCLE_RECORDS);
    committedRecordCount = 0;
    int remainingRecords =
        CYCLE_RECORDS + extraRecords + RECORDS_PER_WAITING_REPLICA * onTimeReplicas.size();
    while (remainingRecords > 0 && !onTimeReplicas.isEmpty()) {
      remainingRecords -=
          runRound(
              onTimeReplicas.size(),
              () -> onTimeReplicas.remove().replica(),
              remainingRecords,
              nowNanos);
    }
    remainingRecords =
        LATE_CYCLE_RECORDS
            + Math.clamp(remainingRecords - CYCLE_RECORDS, 0, MAX_LATE_COMMITTED_CYCLE_RECORDS)
            + RECORDS_PER_WAITING_REPLICA * lateReplicas.size();
    while (remainingRecords > 0 && !lateReplicas.isEmpty()) {
      remainingRecords -=
          runRound(lateReplicas.size(), lateReplicas::removeFirst, remainingRecords, nowNanos);
    }
  }

  /** Returns whether the waiting work is too small to share, and no watermark is getting old. */
  private boolean canYieldToReads(long nowNanos) {
    Entry next = onTimeReplicas.peek();
    return next != null
        && nowNanos - next.proofNanos() < MAX_YIELDING_AGE_NANOS
        && lateReplicas.isEmpty()
        && committedRecordCount < MIN_PARALLEL_RECORDS;
  }

  private void runSlice(long startNanos) {
    int maxRecordCount = CYCLE_RECORDS + RECORDS_PER_WAITING_REPLICA * onTimeReplicas.size();
    int recordCount = 0;
    do {
      recordCount +=
          runRound(
              onTimeReplicas.size(),
              () -> onTimeReplicas.remove().replica(),
              SLICE_ROUND_RECORDS,
              startNanos);
    } while (hasWork()
        && lateReplicas.isEmpty()
        && recordCount < maxRecordCount
        && clock.getMonotonicNanos() - startNanos < SLICE_NANOS);
    committedRecordCount = hasWork() ? Math.max(0, committedRecordCount - recordCount) : 0;
  }

  private boolean hasWork() {
    return !onTimeReplicas.isEmpty() || !lateReplicas.isEmpty();
  }

  /** Advances replicas of one queue by a batch each, and returns the work done, in records. */
  private int runRound(int queueSize, Supplier<Replica> queue, int maxRecordCount, long nowNanos) {
    int estimatedCount = 0;
    while (round.size() < queueSize && estimatedCount + round.size() < maxRecordCount) {
      Replica replica = queue.get();
      replica.prepareStages();
      estimatedCount += replica.estimateBatchRecordCount();
      round.add(replica);
    }
    List<Runnable> tasks = new ArrayList<>(round.size());
    round.forEach(replica -> tasks.add(() -> replica.advanceStages(nowNanos)));
    (estimatedCount < MIN_PARALLEL_RECORDS ? ParallelRunner.SEQUENTIAL : runner).runTasks(tasks);
    int totalCount = 0;
    for (Replica replica : round) {
      int recordCount = replica.finishStages(nowNanos);
      deferredScheduler.scheduleReplica(replica, nowNanos);
      if (recordCount > 0) {
        enqueueReplica(replica);
      }
      totalCount += recordCount;
    }
    round.clear();
    return totalCount;
  }
}
