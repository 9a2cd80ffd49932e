package io.freshpipe.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StepQueueTest {
  @Test
  void sliceEndsAfterItsTimeAndTheNextContinuesInOrder() {
    AtomicLong nowNanos = new AtomicLong();
    StepQueue queue = new StepQueue(nowNanos::get);
    List<Long> startTimes = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      queue.addStep(
          startNanos -> {
            startTimes.add(startNanos);
            nowNanos.addAndGet(100);
          });
    }

    queue.runSteps(150);
    assertThat(startTimes).containsExactly(0L, 100L);

    nowNanos.set(1000);
    queue.runSteps(Long.MAX_VALUE);
    assertThat(startTimes).containsExactly(0L, 100L, 1000L, 1100L);
    assertThat(queue.hasSteps()).isFalse();
  }
}
