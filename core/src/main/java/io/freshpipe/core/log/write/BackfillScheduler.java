package io.freshpipe.core.log.write;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** Runs the backfill appends of a shard's partitions, one in each cycle of its event loop. */
public final class BackfillScheduler {
  private final Queue<BooleanSupplier> appends = new ArrayDeque<>();

  /** Queues {@code tryAppend}. Once it is the first, it is called until it returns true. */
  void scheduleAppend(BooleanSupplier tryAppend) {
    appends.add(tryAppend);
  }

  /** Ends at most one backfill write, and returns whether another can be tried at once. */
  public boolean runNextAppend() {
    if (appends.isEmpty() || !appends.element().getAsBoolean()) {
      return false;
    }
    appends.remove();
    return !appends.isEmpty();
  }
}
