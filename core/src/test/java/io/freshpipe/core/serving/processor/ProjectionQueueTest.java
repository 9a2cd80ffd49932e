package io.freshpipe.core.serving.processor;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ManualTaskExecutor;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProjectionQueueTest {
  private final ManualTaskExecutor executor = new ManualTaskExecutor();
  private final ProjectionQueue queue = new ProjectionQueue(executor, WorkClass.SEALING);
  private final List<TaskExecutor.Handle> handles = new ArrayList<>();
  private final List<Integer> deliveredIndexes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"100, 2", "1000000, 50"})
  void onlySmallResultsShareARoundTrip(long resultBytes, int expectedBatchCount) {
    for (int index = 0; index < 50; index++) {
      submitTask(resultBytes, () -> true, () -> {});
    }
    executor.runUntilIdle();

    assertThat(deliveredIndexes).hasSize(50).doesNotHaveDuplicates().isSorted();
    assertThat(executor.getSubmittedClasses()).hasSize(expectedBatchCount);
  }

  @Test
  void cancelledTaskHasNoCallbackEvenIfItHasFinished() {
    submitTask(1, () -> true, () -> {});
    submitTask(1, () -> true, () -> handles.subList(1, 3).forEach(TaskExecutor.Handle::cancel));
    submitTask(1, () -> true, () -> {});
    submitTask(1, () -> true, () -> {});
    handles.getFirst().cancel();
    executor.runUntilIdle();

    assertThat(deliveredIndexes).containsExactly(1, 3);
  }

  @Test
  void taskThatCannotStartBlocksNoOther() {
    AtomicBoolean canStart = new AtomicBoolean();
    submitTask(1, canStart::get, () -> {});
    submitTask(1, () -> true, () -> {});
    executor.runUntilIdle();
    assertThat(deliveredIndexes).containsExactly(1);

    canStart.set(true);
    queue.startBatch();
    executor.runUntilIdle();

    assertThat(deliveredIndexes).containsExactly(1, 0);
  }

  private void submitTask(long resultBytes, BooleanSupplier canStart, Runnable onDelivered) {
    int index = handles.size();
    ProjectionQueue.Result result = () -> resultBytes;
    handles.add(
        queue.submitTask(
            () -> result,
            canStart,
            _ -> {
              deliveredIndexes.add(index);
              onDelivered.run();
            }));
  }
}
