package io.freshpipe.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.freshpipe.bench.check.Violation;
import io.freshpipe.bench.cluster.ViewStatus;
import io.freshpipe.bench.report.Measurements;
import io.freshpipe.bench.workload.Scale;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecorderTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Suspends each checker thread until {@code resumption}, as saturated CPUs do. */
  private record SuspendingListener(CompletableFuture<Void> resumption) implements RunListener {
    @Override
    public void onMessage(String message) {}

    @Override
    public void onHistoryProgress(long loadedCount, long totalCount) {}

    @Override
    public void onProgress(Measurements.Snapshot snapshot, List<ViewStatus> views) {}

    @Override
    public void onViolation(Violation violation) {}

    @Override
    public void onCheckerThreadStarted() {
      resumption.join();
    }
  }

  @Test
  void starvedCheckerThreadsBlockNoSubmitter() throws Exception {
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    Workload workload =
        new Workload(
            WorkloadFile.loadBundled("kestrel.yaml").divideKeys(100),
            new Scale(1, 1, 0, 1, "", 1, 1));
    Recorder recorder = new Recorder(workload, 1, new SuspendingListener(resumption));
    try (TaskGroup tasks = new TaskGroup()) {
      recorder.startThreads(tasks, new RunClock());
      CompletableFuture<Void> firstVisit = recorder.visitCheckers(_ -> {});

      assertTimeoutPreemptively(
          TIMEOUT,
          () -> {
            for (int i = 0; i < TaskQueue.CAPACITY; i++) {
              var _ = recorder.visitCheckers(_ -> {});
            }
          });

      assertThat(firstVisit).isCompleted();
      resumption.complete(null);
      assertThat(recorder.visitCheckers(_ -> {})).succeedsWithin(TIMEOUT);
    } finally {
      resumption.complete(null);
    }
  }
}
