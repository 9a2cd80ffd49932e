package io.freshpipe.server.topic;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Runs tasks in the order of a virtual clock. */
final class VirtualTime {
  private record Task(long dueMillis, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueMillis).thenComparingLong(Task::sequence));
  private long nowMillis = 1;
  private long sequence;

  long getMillis() {
    return nowMillis;
  }

  long getNanos() {
    return TimeUnit.MILLISECONDS.toNanos(nowMillis);
  }

  void scheduleTask(long delayMillis, Runnable action) {
    tasks.add(new Task(nowMillis + delayMillis, sequence++, action));
  }

  void repeatTask(LongSupplier delayMillis, Runnable action) {
    scheduleTask(
        delayMillis.getAsLong(),
        () -> {
          action.run();
          repeatTask(delayMillis, action);
        });
  }

  <T> CompletableFuture<T> supplyAfter(long delayMillis, Supplier<T> supplier) {
    return CompletableFuture.supplyAsync(supplier, task -> scheduleTask(delayMillis, task));
  }

  void runFor(long millis) {
    long endMillis = nowMillis + millis;
    while (!tasks.isEmpty() && tasks.element().dueMillis() <= endMillis) {
      Task task = tasks.remove();
      nowMillis = task.dueMillis();
      task.action().run();
    }
    nowMillis = endMillis;
  }
}
