package io.freshpipe.client.routing;

import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.Response;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reports a {@link SourceTracker}'s watermark at a fixed interval. */
public final class SourceReporter {
  private static final long INTERVAL_NANOS = 50 * Scheduler.MILLISECOND;
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  /** Nodes do not store watermarks, so an unchanged one is repeated after this many intervals. */
  private static final int REPEAT_INTERVAL_COUNT = 10;

  /** The drift of the client's estimate of cluster time between its samples. */
  private static final long CLOCK_TOLERANCE_MILLIS = 20;

  private final RoutingCore core;
  private final String stream;
  private final String source;
  private final SourceTracker tracker;
  private final LongSupplier wallClockMillis;
  private final Scheduler.Timer timer;
  private @Nullable PartitionedWatermark<Long> sentWatermark;
  private PartitionedWatermark<Long> correctedWatermark = PartitionedWatermark.of(0L);
  private long intervalCount;
  private long previousLeadMillis;
  private volatile @Nullable String lastError;
  private volatile boolean isStopped;

  SourceReporter(
      RoutingCore core,
      Scheduler scheduler,
      String stream,
      String source,
      SourceTracker tracker,
      LongSupplier wallClockMillis) {
    this.wallClockMillis = wallClockMillis;
    this.core = core;
    this.stream = stream;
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
    if (watermark != null && !watermark.equals(sentWatermark)) {
      sentWatermark = watermark;
      // This machine's clock may have set the event times, and its lead would hide as much lag.
      long leadMillis =
          Math.max(
              0,
              wallClockMillis.getAsLong() - core.getClusterTimeMillis() - CLOCK_TOLERANCE_MILLIS);
      if (leadMillis > previousLeadMillis + FutureEventFilter.LEAD_TOLERANCE_MILLIS) {
        // After a suspension, it is the estimate of cluster time that is behind.
        core.refreshRouting(TIMEOUT, table -> {}, error -> previousLeadMillis = 0);
      }
      previousLeadMillis = leadMillis;
      correctedWatermark = watermark.mapValues(time -> time - leadMillis);
      sendReport();
    } else if (watermark != null && isRepeatDue) {
      sendReport();
    }
  }

  private void sendReport() {
    // A stream that is created again has another id.
    StreamSchema schema = core.getRoutingTable().catalog().findStream(stream);
    if (schema == null) {
      lastError = "unknown stream '" + stream + "'";
      return;
    }
    // Each report starts at a random node, since a node may be unable to pass it on.
    core.reportSource(
        schema.id(),
        source,
        correctedWatermark,
        TIMEOUT,
        NodeAddress.NO_NODE,
        response ->
            lastError = response instanceof Response.Failure failure ? failure.message() : null);
  }
}
