package io.freshpipe.core.node;

import io.freshpipe.core.admission.PermitBucket;
import io.freshpipe.core.runtime.NodeClock;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Gives the replicas' deferred groups time slices of the event loop, in turn. Inactive groups get a
 * share of its time that follows the allowance of background work.
 */
final class DeferredScheduler {
  /** Keeps ordinary inactive versions readable while an election takes all slack. */
  private static final double MIN_LOOP_SHARE = 0.2;

  private static final double MAX_LOOP_SHARE = 0.5;
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final NodeClock clock;
  private final SequencedSet<Replica> activeReplicas = new LinkedHashSet<>();
  private final SequencedSet<Replica> inactiveReplicas = new LinkedHashSet<>();
  private final PermitBucket permits = new PermitBucket(BURST_NANOS);

  DeferredScheduler(NodeClock clock) {
    this.clock = clock;
  }

  /** Returns the inactive groups' permits, in nanoseconds. */
  PermitBucket getPermits() {
    return permits;
  }

  void setAllowedWorkers(double workers, long nowNanos) {
    permits.setRate(Math.clamp(workers, MIN_LOOP_SHARE, MAX_LOOP_SHARE) * 1e9, nowNanos);
  }

  /** Queues {@code replica} if it has a deferred group that is behind its index. */
  void scheduleReplica(Replica replica, long nowNanos) {
    if (replica.getLiveGroups().updateGroups(nowNanos)) {
      (replica.getLiveGroups().hasActiveWork() ? activeReplicas : inactiveReplicas).add(replica);
    }
  }

  /** Works for about {@code sliceNanos}, and returns whether another slice could run now. */
  boolean runSlice(long sliceNanos, long nowNanos) {
    BooleanSupplier hasTime = () -> clock.getMonotonicNanos() - nowNanos < sliceNanos;
    if (!activeReplicas.isEmpty()) {
      advanceReplicas(/* selectsActive= */ true, hasTime, nowNanos);
    } else if (canRunInactive(nowNanos)) {
      advanceReplicas(/* selectsActive= */ false, hasTime, nowNanos);
      permits.charge((double) Math.min(clock.getMonotonicNanos() - nowNanos, BURST_NANOS));
    }
    return !activeReplicas.isEmpty() || canRunInactive(nowNanos);
  }

  private boolean canRunInactive(long nowNanos) {
    return !inactiveReplicas.isEmpty() && permits.computeWaitNanos(nowNanos) == 0;
  }

  private void advanceReplicas(boolean selectsActive, BooleanSupplier hasTime, long nowNanos) {
    SequencedSet<Replica> queue = selectsActive ? activeReplicas : inactiveReplicas;
    do {
      Replica replica = queue.removeFirst();
      replica.getLiveGroups().advanceGroups(selectsActive, hasTime, nowNanos);
      replica.getReads().answerWaitingReads(nowNanos);
      scheduleReplica(replica, nowNanos);
    } while (!queue.isEmpty() && hasTime.getAsBoolean());
  }
}
