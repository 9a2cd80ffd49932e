package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.Response;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Reports a {@link SourceTracker}'s watermark at a fixed interval. */
public final class SourceReporter {
  private static final long INTERVAL_NANOS = 50 * Scheduler.MILLISECOND;
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  /** Nodes do not store watermarks, so an unchanged one is repeated after this many intervals. */
  private static final int REPEAT_INTERVAL_COUNT = 10;

  private final RoutingCore core;
  private final int streamId;
  private final String source;
  private final SourceTracker tracker;
  private final Scheduler.Timer timer;
  private @Nullable PartitionedWatermark<Long> sentWatermark;
  private long intervalCount;
  private volatile @Nullable String lastError;
  private volatile boolean isStopped;

  SourceReporter(
      RoutingCore core, Scheduler scheduler, int streamId, String source, SourceTracker tracker) {
    this.core = core;
    this.streamId = streamId;
    this.source = source;
    this.tracker = tracker;
    timer = scheduler.createTimer(this::reportWatermark);
    timer.scheduleAfter(0);
  }

  /** Returns why the last finished report failed, or null if it succeeded. Thread-safe. */
  public @Nullable String getLastError() {
    return lastError;
  }

  /** Ends the reports after one more. Thread-safe. */
  public void stop() {
    isStopped = true;
  }

  private void reportWatermark() {
    if (!isStopped) {
      timer.scheduleAfter(INTERVAL_NANOS);
    }
    PartitionedWatermark<Long> watermark = tracker.publishWatermark();
    boolean isRepeatDue = ++intervalCount % REPEAT_INTERVAL_COUNT == 0;
    if (watermark != null && (isRepeatDue || !watermark.equals(sentWatermark))) {
      sentWatermark = watermark;
      core.reportSource(
          streamId,
          source,
          watermark,
          TIMEOUT,
          response ->
              lastError = response instanceof Response.Failure failure ? failure.message() : null);
    }
  }
}
