package io.freshpipe.bench.run;

import io.freshpipe.bench.cluster.ServerUsage;
import io.freshpipe.bench.cluster.ViewStatus;
import io.freshpipe.bench.report.Measurements;
import io.freshpipe.bench.report.Schedule;
import io.freshpipe.bench.report.Timeline;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.ReplicaInspection;
import io.freshpipe.protocol.message.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Samples what no request reports: resource usage, stage watermarks and progress. */
final class RunMonitor {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int INSPECTED_PARTITION_COUNT = 16;

  private final RunContext context;
  private final Schedule schedule;
  private final Measurements measurements;

  RunMonitor(RunContext context, Schedule schedule, Measurements measurements) {
    this.context = context;
    this.schedule = schedule;
    this.measurements = measurements;
  }

  /** Samples usage each second, and returns the figures at the end of the run. */
  Map<String, Double> measureUsage(@Nullable ServerUsage servers)
      throws IOException, InterruptedException {
    RunClock clock = context.clock();
    clock.sleepUntil(schedule.startNanos());
    Duration serverStart = servers == null ? Duration.ZERO : servers.sampleUsage();
    Duration generatorStart = getOwnCpuTime();
    Duration serverEnd = serverStart;
    while (clock.getNanos() < schedule.endNanos()) {
      clock.sleepUntil(Math.min(schedule.endNanos(), clock.getNanos() + SECOND_NANOS));
      serverEnd = servers == null ? Duration.ZERO : servers.sampleUsage();
    }
    double elapsedNanos = (double) (clock.getNanos() - schedule.startNanos());
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put(
        "generator_cpu_cores", getOwnCpuTime().minus(generatorStart).toNanos() / elapsedNanos);
    if (servers != null) {
      figures.put("server_cpu_cores", serverEnd.minus(serverStart).toNanos() / elapsedNanos);
      figures.put("server_peak_rss_mib", servers.getPeakResidentBytes() / (double) (1 << 20));
    }
    return figures;
  }

  private static Duration getOwnCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  /** Reports each second once its decisions have had time to complete. */
  void reportProgress(Supplier<List<ViewStatus>> views)
      throws InterruptedException, ExecutionException {
    for (int index = 0; index < (int) schedule.getDurationSeconds(); index++) {
      int second = index;
      context
          .clock()
          .sleepUntil(
              schedule.startNanos()
                  + (second + 1) * SECOND_NANOS
                  + 2 * Measurements.DECISION_DEADLINE_NANOS);
      context
          .listener()
          .onProgress(
              context.recorder().queryState(() -> measurements.takeSnapshot(second)), views.get());
    }
  }

  /** Inspects a rotating set of partitions in each interval of the timeline. */
  void sampleWatermarks(FreshpipeClient client) throws InterruptedException {
    int partitionCount = context.admin().getPartitionCount();
    int partition = 0;
    for (long nanos = schedule.warmUpStartNanos();
        nanos < schedule.endNanos();
        nanos += Timeline.INTERVAL_NANOS) {
      long dueNanos = nanos;
      context.clock().sleepUntil(dueNanos);
      for (int count = 0; count < Math.min(INSPECTED_PARTITION_COUNT, partitionCount); count++) {
        partition = (partition + 1) % partitionCount;
        context
            .tasks()
            .handleResult(
                client.inspectPartition(partition),
                replicas ->
                    context.recorder().submitTask(() -> recordWatermarks(replicas, dueNanos)));
      }
    }
  }

  private void recordWatermarks(List<ReplicaInspection> replicas, long nanos) {
    for (ReplicaInspection replica : replicas) {
      Response.ReplicaStatus status = replica.status();
      if (status != null
          && !status.watermarks().isEmpty()
          && status.watermarks().getLast().ageMillis() >= 0) {
        Timeline timeline = measurements.getTimeline();
        timeline.recordValue(
            Timeline.Column.LOG_WATERMARK_AGE_MS,
            nanos,
            (double) status.watermarks().getFirst().ageMillis());
        timeline.recordValue(
            Timeline.Column.INDEX_WATERMARK_AGE_MS,
            nanos,
            (double) status.watermarks().getLast().ageMillis());
      }
    }
  }
}
