package io.freshpipe.bench.run;

import io.freshpipe.bench.cluster.ViewStatus;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.WriteResult;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Applies the pipeline, and starts several generators together without a shared clock. */
final class ClusterSetup {
  private static final String BARRIER_NAME = "bench_barrier";
  private static final Duration TIMEOUT = Duration.ofHours(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private ClusterSetup() {}

  /**
   * Generator 0 adds the views that the cluster lacks. Every generator waits until they are served.
   */
  static void preparePipeline(RunContext context) throws IOException, InterruptedException {
    WorkloadFile.Pipeline pipeline = context.workload().getFile().pipeline();
    Map<String, WorkloadFile.StreamSpec> streams = new LinkedHashMap<>(pipeline.streams());
    Map<String, WorkloadFile.ViewSpec> views = new LinkedHashMap<>();
    pipeline.views().forEach((name, view) -> views.put(name, view.withVersion(1)));
    if (context.options().generator().count() > 1) {
      streams.put(
          BARRIER_NAME,
          new WorkloadFile.StreamSpec(
              "2d",
              Map.of("run_id", "string"),
              Map.of("generator_group", "run_id"),
              null,
              null,
              null,
              null));
      WorkloadFile.FeatureSpec count =
          new WorkloadFile.FeatureSpec(
              BARRIER_NAME, "count", null, null, "1d", null, null, null, null);
      views.put(
          BARRIER_NAME,
          new WorkloadFile.ViewSpec(
              1, "generator_group", Map.of("arrival_count", count), null, null, null));
    }
    Set<String> unreadyViews = new TreeSet<>(views.keySet());
    if (context.options().generator().index() == 0) {
      context.admin().fetchViews().forEach(status -> views.remove(status.name()));
      context
          .admin()
          .applyPipeline(new WorkloadFile.Pipeline(pipeline.tables(), streams, views), 0);
    }
    long startNanos = context.clock().getNanos();
    while (!unreadyViews.isEmpty()) {
      waitBeforePoll(context, startNanos, "the views " + unreadyViews + " to be READY");
      for (ViewStatus status : context.admin().fetchViews()) {
        if (status.active()
            && status.state().equals("FAILED")
            && unreadyViews.contains(status.name())) {
          throw new IOException("view " + status.name() + " failed: " + status.error());
        }
        if (status.active() && status.state().equals("READY")) {
          unreadyViews.remove(status.name());
        }
      }
    }
  }

  /** Writes one event for this generator, and waits until the run's key counts one for each. */
  static void awaitGenerators(RunContext context, FreshpipeClient client)
      throws IOException, InterruptedException {
    Generator generator = context.options().generator();
    String runId = context.options().runId();
    Map<String, Object> event =
        Map.of(
            "event_id",
            "generator-" + generator.index(),
            "event_time",
            client.getClusterTimeMillis(),
            "run_id",
            runId);
    WriteResult written = client.writeBlocking(BARRIER_NAME, event);
    if (!written.isAcknowledged()) {
      throw new IOException("the start barrier's write failed: " + written.error());
    }
    long startNanos = context.clock().getNanos();
    long arrivalCount = 0;
    while (arrivalCount < generator.count()) {
      waitBeforePoll(
          context,
          startNanos,
          generator.count() + " generators; " + arrivalCount + " have arrived");
      ReadResult result =
          client.readBlocking(List.of(new KeyRead(BARRIER_NAME, runId))).results().getFirst();
      arrivalCount =
          result.features().getValues().get("arrival_count") instanceof Long count ? count : 0;
    }
    if (arrivalCount > generator.count()) {
      throw new IOException("run id '" + runId + "' has been used on this cluster; choose another");
    }
  }

  private static void waitBeforePoll(RunContext context, long startNanos, String subject)
      throws IOException, InterruptedException {
    if (context.clock().getNanos() - startNanos > TIMEOUT.toNanos()) {
      throw new IOException(
          "timed out after " + TIMEOUT.toMinutes() + " minutes waiting for " + subject);
    }
    Thread.sleep(POLL_INTERVAL);
  }
}
