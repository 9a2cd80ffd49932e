package io.freshpipe.core.compute.feature;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.protocol.catalog.FeatureFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordCostMeterTest {
  @ParameterizedTest
  @CsvSource({"10, 0", "200000, 1"})
  void onlyACostlyRecordIsMeasuredOnAWorker(int merchantLength, int expectedTaskCount) {
    String expression = "merchant LIKE '%x%' OR ".repeat(30) + "merchant = 'y'";
    ViewProgram program =
        TestView.compileView(
            List.of(TestView.createFeature(FeatureFunction.LAST, expression, TestView.HOUR)),
            List.of());
    byte[] record =
        TestEvent.createLive("k", TestView.NOW, 1, " ".repeat(merchantLength))
            .encodeRecord()
            .toByteArray();
    StalledExecutor workers = new StalledExecutor();
    List<RecordCostMeter.Cost> costs = new ArrayList<>();

    new RecordCostMeter(List.of(program), () -> 0, TestView.NOW)
        .startMeasurement(record, Long.MAX_VALUE, workers, costs::add);

    assertThat(workers.taskCount).isEqualTo(expectedTaskCount);
    assertThat(costs).hasSize(1 - expectedTaskCount);
  }

  /** Counts the submitted tasks, and runs none. */
  private static final class StalledExecutor implements TaskExecutor {
    int taskCount;

    @Override
    public <T> Handle submitTask(
        WorkClass workClass,
        int jobId,
        SlicedTask<T> task,
        Consumer<T> onSuccess,
        Consumer<Exception> onFailure) {
      taskCount++;
      return () -> {};
    }
  }
}
