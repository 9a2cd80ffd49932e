package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.NodeClock;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confines the exceptions of the steps that reconcile a node with committed metadata. Every node
 * runs those steps on the same metadata, also at each start, so halting would stop the cluster.
 * While a step has failed, the node refuses reads and writes but runs its control plane, so a
 * command can revert the change. Any thread may use the guard.
 */
public final class MetadataGuard {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataGuard.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeClock clock;
  private final ConcurrentNavigableMap<String, String> failuresByStepName =
      new ConcurrentSkipListMap<>();

  /** One step, which one event loop owns. Its actions must be idempotent. */
  public final class Step {
    private final String name;
    private @Nullable Runnable pendingAction;
    private long retryNanos;

    private Step(String name) {
      this.name = name;
    }

    /** Runs {@code action}. After a failure, it replaces the action of the next retry. */
    public void runAction(Runnable action) {
      if (pendingAction != null && clock.getMonotonicNanos() < retryNanos) {
        pendingAction = action;
        return;
      }
      try {
        action.run();
      } catch (RuntimeException | StackOverflowError e) {
        pendingAction = action;
        retryNanos = clock.getMonotonicNanos() + RETRY_DELAY_NANOS;
        String failure = "the node cannot apply the metadata to %s: %s".formatted(name, e);
        if (failuresByStepName.put(name, failure) == null) {
          LOG.error("Applying the metadata to {} failed; retrying", name, e);
        }
        return;
      }
      if (pendingAction != null) {
        pendingAction = null;
        failuresByStepName.remove(name);
        LOG.info("Applied the metadata to {} after earlier failures", name);
      }
    }

    /** Runs the last action again, if the step has failed and its retry delay has passed. */
    public void retryIfDue() {
      if (pendingAction != null) {
        runAction(pendingAction);
      }
    }
  }

  public MetadataGuard(NodeClock clock) {
    this.clock = clock;
  }

  /** {@code name} must be unique on the node. */
  public Step createStep(String name) {
    return new Step(name);
  }

  /** Returns the failure of one step, or null if the last action of each has succeeded. */
  public @Nullable String findFailure() {
    Map.Entry<String, String> failure = failuresByStepName.firstEntry();
    return failure == null ? null : failure.getValue();
  }
}
