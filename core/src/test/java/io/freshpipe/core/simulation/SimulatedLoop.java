package io.freshpipe.core.simulation;

import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.node.Shard;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * The event loop of one shard. Beside other loops, it takes its work after a random delay, so the
 * seed interleaves them.
 */
final class SimulatedLoop implements Executor {
  private static final long MAX_WAKEUP_NANOS = 200_000;

  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final Timeline timeline;
  private final ShardId shard;
  private final ArrayDeque<Runnable> queuedActions = new ArrayDeque<>();
  private long timerDueNanos = Long.MAX_VALUE;
  private long stallEndNanos;
  private boolean isWakeupScheduled;

  SimulatedLoop(SimulatedCluster cluster, SimulatedProcess process, ShardId shard) {
    this.cluster = cluster;
    this.process = process;
    this.shard = shard;
    timeline = cluster.getTimeline();
  }

  @Override
  public void execute(Runnable action) {
    if (process.isRunningInline()) {
      action.run();
    } else {
      timeline.schedule(0, () -> submitAction(action));
    }
  }

  /** Keeps this loop from running, while the rest of the process goes on. */
  void stallFor(long durationNanos) {
    stallEndNanos = timeline.getNowNanos() + durationNanos;
  }

  /** Runs {@code action} after the earlier ones, and then a duty cycle. */
  void submitAction(Runnable action) {
    if (shard.getLoopCount() == 1) {
      process.runInProcess(() -> runStep(action));
      return;
    }
    queuedActions.addLast(action);
    if (!isWakeupScheduled && process.isAlive()) {
      isWakeupScheduled = true;
      timeline.schedule(
          Math.max(
              stallEndNanos - timeline.getNowNanos(),
              cluster.getRandom().nextLong(MAX_WAKEUP_NANOS)),
          () -> process.runInProcess(this::runQueuedActions));
    }
  }

  void runDutyCycle() {
    long dueNanos =
        process
                .getClock()
                .convertToTrueNanos(process.getNode().getShards().get(shard.index()).runDutyCycle())
            + 1000;
    cluster.getObserver().observeNode(process);
    process.getClock().countLoopStep();
    process.chargeQuota(CpuQuota.LOOP_STEP_NANOS);
    if (dueNanos < timerDueNanos) {
      timerDueNanos = dueNanos;
      timeline.schedule(
          dueNanos - timeline.getNowNanos(),
          () -> {
            if (timerDueNanos == dueNanos) {
              submitAction(() -> timerDueNanos = Long.MAX_VALUE);
            }
          });
    }
  }

  private void runQueuedActions() {
    isWakeupScheduled = false;
    for (int count = queuedActions.size(); count > 0; count--) {
      Runnable action = queuedActions.removeFirst();
      process.runInProcess(() -> runStep(action));
    }
  }

  private void runStep(Runnable action) {
    action.run();
    // A loop that is behind runs this work before the whole cycle.
    Shard ownShard = process.getNode().getShards().get(shard.index());
    if (!queuedActions.isEmpty()
        && ownShard.getUrgentDeadlineNanos() <= process.getClock().getMonotonicNanos()) {
      ownShard.runUrgentWork();
    }
    cluster.getObserver().observeNode(process);
    runDutyCycle();
  }
}
