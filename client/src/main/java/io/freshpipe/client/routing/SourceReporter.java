package io.freshpipe.client.routing;

import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Response;
import org.jspecify.annotations.Nullable;

/**
 * Reports a {@link SourceTracker}'s progress at a fixed interval, and gives it the new barriers.
 */
public final class SourceReporter {
  static final long INTERVAL_MILLIS = 50;

  private final RoutingCore core;
  private final Scheduler scheduler;
  private final String stream;
  private final String source;
  private final SourceTracker tracker;
  private final Scheduler.Timer timer;
  private @Nullable Runnable firstResultListener;
  private volatile @Nullable String lastError;
  private volatile boolean isStopped;

  SourceReporter(
      RoutingCore core, Scheduler scheduler, String stream, String source, SourceTracker tracker) {
    this.core = core;
    this.scheduler = scheduler;
    this.stream = stream;
    this.source = source;
    this.tracker = tracker;
    timer = scheduler.createTimeout(this::sendReport);
    timer.scheduleAfter(0);
  }

  /** Runs {@code listener} once a report has ended, and inherits the watermark in its answer. */
  public void awaitFirstResult(Runnable listener) {
    firstResultListener = listener;
  }

  /** Returns why the last finished report failed, or null if it succeeded. Thread-safe. */
  public @Nullable String getLastError() {
    return lastError;
  }

  /** Ends the reports after one more. Thread-safe. */
  public void stop() {
    isStopped = true;
  }

  private void sendReport() {
    if (scheduler.isClosed()) {
      recordResult("the client is closed");
      return;
    }
    if (!isStopped) {
      timer.scheduleAfter(INTERVAL_MILLIS * Scheduler.MILLISECOND);
    }
    // A stream that is created again has another id.
    StreamSchema schema = core.getRoutingTable().catalog().findStream(stream);
    if (schema == null) {
      recordResult("unknown stream '" + stream + "'");
      return;
    }
    if (isStopped && schema.id() != tracker.getStreamId()) {
      // A closed source's progress applies only to the dropped stream.
      return;
    }
    tracker.setStreamId(schema.id());
    long reportNumber = tracker.startReport();
    core.reportSource(
        schema.id(),
        source,
        tracker.publishProgress(),
        tracker.getNewestBarrier().nodeId(),
        response -> onResponse(reportNumber, response));
  }

  private void onResponse(long reportNumber, Response response) {
    if (response instanceof Response.SourceWatermark answer) {
      tracker.recordAcceptedReport(reportNumber);
      tracker.addBarrier(answer.barrier(), scheduler.getNow());
      if (firstResultListener != null) {
        tracker.inheritWatermark(answer.watermark());
      }
    }
    recordResult(response instanceof Response.Failure failure ? failure.message() : null);
  }

  private void recordResult(@Nullable String error) {
    lastError = error;
    Runnable listener = firstResultListener;
    firstResultListener = null;
    if (listener != null) {
      listener.run();
    }
  }
}
