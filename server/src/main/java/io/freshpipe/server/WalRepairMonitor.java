package io.freshpipe.server;

import io.freshpipe.core.node.Node;
import io.freshpipe.server.disk.WalDamageMarker;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the {@link WalDamageMarker} once the node has stored what its peers have. */
record WalRepairMonitor(
    WalDamageMarker marker, Node node, Executor loop, ScheduledExecutorService fileExecutor) {
  private static final Logger LOGGER = LoggerFactory.getLogger(WalRepairMonitor.class);
  private static final long POLL_INTERVAL_MILLIS = 500;

  /** Schedules a check on the event loop, if the marker exists. */
  void startPolling() {
    if (marker.describeDamage().isPresent()) {
      scheduleCheck();
    }
  }

  private void scheduleCheck() {
    var _ =
        fileExecutor.schedule(
            () -> loop.execute(() -> node.areLogsRecovered(this::finishCheck)),
            POLL_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  private void finishCheck(boolean areLogsRecovered) {
    if (areLogsRecovered) {
      node.runWhenDurable(() -> fileExecutor.execute(this::deleteMarker));
    } else {
      scheduleCheck();
    }
  }

  private void deleteMarker() {
    try {
      marker.deleteFile();
      LOGGER.info("Peers have restored the entries of the damaged WAL");
    } catch (IOException e) {
      LOGGER.warn("Deleting the WAL's damage marker failed: {}", e.toString());
      scheduleCheck();
    }
  }
}
