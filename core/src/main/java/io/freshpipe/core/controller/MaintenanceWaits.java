package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MaintenanceJob;
import io.freshpipe.core.metadata.cluster.MaintenanceJob.Kind;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.report.RekeyReport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells what each {@link MaintenanceJob} waits for. {@code reports} are sorted by node id. */
record MaintenanceWaits(ClusterMetadata metadata, Map<Integer, IndexedReport> reports) {
  /** {@code split} is the result of {@link SplitPlanner#describeSplit}. */
  List<MaintenanceJob> listJobs(ClusterStatus.@Nullable Split split) {
    return MaintenanceJob.listJobs(metadata).stream()
        .map(
            job ->
                job.withWaitReason(
                    switch (job.kind()) {
                      case ERASURE_BATCH ->
                          new ErasureWaits(metadata, reports).findWaitReason(job.phase());
                      case REKEY -> findRekeyReason(job);
                      case SPLIT -> Objects.requireNonNull(split).waitReason();
                    }))
        .toList();
  }

  /** Returns why a worker's copies are slow, or null. */
  static @Nullable String describeDelay(RekeyReport report) {
    if (report.failure() != null) {
      return "retrying after: " + report.failure();
    }
    return report.throttleReason() == null ? null : "throttled: " + report.throttleReason();
  }

  private @Nullable String findRekeyReason(MaintenanceJob job) {
    return switch (job.phase()) {
      case PENDING -> MaintenanceJob.findConflict(Kind.REKEY, metadata);
      case COPYING -> findCopyDelay(job, "the leaders have yet to copy their history");
      case CATCHING_UP ->
          findCopyDelay(job, "the copies have yet to catch up, or an earlier key to switch");
      default -> findCopyDelay(job, "the leaders have yet to confirm their last copies");
    };
  }

  private String findCopyDelay(MaintenanceJob job, String defaultReason) {
    return reports.entrySet().stream()
        .flatMap(
            entry ->
                entry.getValue().getReport().health().rekeys().stream()
                    .filter(report -> describesJob(report, job))
                    .flatMap(report -> Stream.ofNullable(describeDelay(report)))
                    .map(delay -> "node " + entry.getKey() + " is " + delay))
        .findFirst()
        .orElse(defaultReason);
  }

  private boolean describesJob(RekeyReport report, MaintenanceJob job) {
    return metadata.catalog().streams().stream()
        .anyMatch(
            stream ->
                stream.keys().stream()
                    .anyMatch(
                        key ->
                            report.describesKey(stream, key)
                                && MaintenanceJob.nameKey(stream, key).equals(job.subject())));
  }
}
