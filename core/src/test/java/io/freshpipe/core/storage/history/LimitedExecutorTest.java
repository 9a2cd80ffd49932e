package io.freshpipe.core.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ManualTaskExecutor;
import io.freshpipe.core.base.runtime.ShardWeight;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LimitedExecutorTest {
  private final ManualTaskExecutor delegate = new ManualTaskExecutor();
  private final LimitedExecutor executor = new LimitedExecutor(delegate, 1, new ShardWeight());
  private final List<String> events = new ArrayList<>();

  @Test
  void runsOneTaskAtATimeAndClosesCancelledOnes() {
    TaskExecutor.Handle running = submitTask("a");
    TaskExecutor.Handle waiting = submitTask("b");
    submitTask("c");
    submitTask("d");
    assertThat(delegate.getSubmittedClasses()).hasSize(1);
    waiting.cancel();
    running.cancel();
    delegate.runUntilIdle();
    assertThat(events)
        .containsExactly("close a", "close b", "close c", "result c", "close d", "result d");
  }

  private TaskExecutor.Handle submitTask(String name) {
    SlicedTask<String> task =
        new SlicedTask<>() {
          @Override
          public String runSlice() {
            return name;
          }

          @Override
          public void close() {
            events.add("close " + name);
          }
        };
    return executor.submitTask(
        WorkClass.MAINTENANCE, 0, task, result -> events.add("result " + result), _ -> {});
  }
}
