package io.freshpipe.core.node;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Work of the event loop that runs in time slices, between which the loop polls its sockets. */
final class StepQueue {

  private final LongSupplier monotonicClock;
  private final Queue<LongConsumer> steps = new ArrayDeque<>();

  StepQueue(LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
  }

  /** Adds a step, which receives the monotonic time at which it starts. */
  void addStep(LongConsumer step) {
    steps.add(step);
  }

  boolean hasSteps() {
    return !steps.isEmpty();
  }

  /** Runs steps in order until {@code sliceNanos} have passed. */
  void runSteps(long sliceNanos) {
    if (steps.isEmpty()) {
      return;
    }
    long startNanos = monotonicClock.getAsLong();
    for (long nowNanos = startNanos;
        !steps.isEmpty() && nowNanos - startNanos < sliceNanos;
        nowNanos = monotonicClock.getAsLong()) {
      steps.remove().accept(nowNanos);
    }
  }
}
