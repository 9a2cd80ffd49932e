package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.protocol.catalog.Erasure;
import java.util.function.LongSupplier;

/**
 * Orders one erasure's time between the log append times of the writes before its request and those
 * of the writes after its reply, although the nodes' cluster times differ.
 */
final class ErasureTiming {
  private final NodeTracker tracker;
  private final long surrogate;
  private long round;
  private boolean hasRoundEnded;
  private long maxLogAppendTime;
  private long erasureTimeMillis;

  ErasureTiming(NodeTracker tracker, AdminCommand.Erase command) {
    this.tracker = tracker;
    surrogate = command.surrogate();
  }

  /**
   * Returns whether every running node has reported since the first call. Until then, each call
   * updates {@link #getMaxLogAppendTime}.
   */
  boolean pollReports(ClusterMetadata metadata, LongSupplier startRound, long nowNanos) {
    if (round == 0) {
      round = startRound.getAsLong();
    }
    if (!hasRoundEnded) {
      maxLogAppendTime =
          tracker.getReports().values().stream()
              .mapToLong(report -> report.getReport().health().maxLogAppendTime())
              .max()
              .orElse(0);
      hasRoundEnded = tracker.findNodesBelowRound(metadata, round, nowNanos).isEmpty();
    }
    return hasRoundEnded;
  }

  long getMaxLogAppendTime() {
    return maxLogAppendTime;
  }

  /**
   * Returns whether every running node's cluster time is at most {@link Erasure#TIME_MARGIN_MILLIS}
   * before the erasure in {@code metadata}, if it has one.
   */
  boolean haveNodesReachedErasure(ClusterMetadata metadata, long nowNanos) {
    if (erasureTimeMillis == 0) {
      erasureTimeMillis =
          metadata.catalog().getErasures().entries().stream()
              .filter(erasure -> erasure.surrogate() == surrogate)
              .mapToLong(Erasure::timeMillis)
              .max()
              .orElse(0);
    }
    return erasureTimeMillis == 0
        || tracker
            .findNodesBeforeTime(metadata, erasureTimeMillis - Erasure.TIME_MARGIN_MILLIS, nowNanos)
            .isEmpty();
  }
}
