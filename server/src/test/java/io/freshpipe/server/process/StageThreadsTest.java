package io.freshpipe.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class StageThreadsTest {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final StageThreads threads = new StageThreads(2, failures::add);

  @Test
  void runsEveryTaskOnceBeforeItReturns() {
    int[] runCounts = new int[7];
    List<Runnable> tasks =
        IntStream.range(0, runCounts.length).<Runnable>mapToObj(i -> () -> runCounts[i]++).toList();

    for (int round = 1; round <= 5000; round++) {
      threads.runTasks(tasks);
      assertThat(runCounts).containsOnly(round);
    }
  }

  @Test
  void runsTasksAtTheSameTimeAndReportsEachFailure() {
    Phaser allStarted = new Phaser(3);
    Runnable task =
        () -> {
          allStarted.arriveAndAwaitAdvance();
          throw new IllegalStateException("the task failed");
        };

    threads.runTasks(List.of(task, task, task));

    assertThat(failures).hasSize(3).allMatch(IllegalStateException.class::isInstance);
  }
}
