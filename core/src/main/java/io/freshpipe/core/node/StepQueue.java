package io.freshpipe.core.node;

import io.freshpipe.core.runtime.NodeClock;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;

/** Work of the event loop that runs in time slices, between which the loop polls its sockets. */
final class StepQueue {

  private final NodeClock clock;
  private final Queue<LongConsumer> steps = new ArrayDeque<>();

  StepQueue(NodeClock clock) {
    this.clock = clock;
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
    long startNanos = clock.getMonotonicNanos();
    for (long nowNanos = startNanos;
        !steps.isEmpty() && nowNanos - startNanos < sliceNanos;
        nowNanos = clock.getMonotonicNanos()) {
      steps.remove().accept(nowNanos);
    }
  }
}
