package io.freshpipe.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A checker's verdict depends on getting every task once, in order. */
class TaskQueueTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final TaskQueue queue = new TaskQueue();
  @AutoClose private final TaskGroup tasks = new TaskGroup();

  @Test
  void takeoverByTheBacklogThreadKeepsEveryTaskInOrder() {
    CompletableFuture<Thread> firstThread =
        CompletableFuture.supplyAsync(Thread::currentThread, queue);
    List<Integer> expectedIndexes = IntStream.range(0, TaskQueue.CAPACITY - 2).boxed().toList();
    List<Integer> indexes = new ArrayList<>();
    for (int index : expectedIndexes) {
      queue.execute(
          () -> {
            if (Thread.currentThread().equals(firstThread.join())) {
              LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
            }
            indexes.add(index);
          });
    }
    CompletableFuture<Thread> lastThread =
        CompletableFuture.supplyAsync(Thread::currentThread, queue);

    var _ = tasks.startTask("checker", queue::processTasks);
    assertThat(firstThread).succeedsWithin(TIMEOUT);
    var _ = tasks.startTask("checker-backlog", queue::processBacklog);

    assertThat(lastThread).succeedsWithin(TIMEOUT).isNotEqualTo(firstThread.join());
    assertThat(indexes).isEqualTo(expectedIndexes);
  }
}
