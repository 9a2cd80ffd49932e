package io.freshpipe.core.base.admission;

import static io.freshpipe.core.base.admission.VirtualWorkers.SLICE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.admission.VirtualWorkers.EndlessTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UrgentJobTest {
  @Test
  void urgentJobGetsMostOfTheTimeAndStarvesNoOther() {
    VirtualWorkers workers = new VirtualWorkers();
    List<EndlessTask> builds =
        IntStream.range(0, 60)
            .mapToObj(jobId -> workers.startTask(WorkClass.RECOVERY, jobId, SLICE_NANOS, 0))
            .toList();
    EndlessTask copy =
        workers.startTask(WorkClass.RECOVERY, TaskExecutor.URGENT_JOB_ID, SLICE_NANOS, 0);

    workers.runForMillis(1000);

    assertThat(copy.usedNanos)
        .isGreaterThan(3 * builds.stream().mapToLong(task -> task.usedNanos).sum());
    assertThat(builds).allMatch(task -> task.usedNanos > SLICE_NANOS);
  }
}
