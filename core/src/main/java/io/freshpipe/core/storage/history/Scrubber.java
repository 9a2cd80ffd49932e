package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.ShardWeight;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a node's segments one at a time under one byte budget, least recently verified first.
 * Event loop only.
 */
final class Scrubber {
  private static final double MIN_BYTES_PER_SECOND = 4e6;
  private static final long MAX_PASS_SECONDS = TimeUnit.DAYS.toSeconds(7);
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_UNVERIFIED_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private final TaskExecutor executor;
  private final ShardWeight weight;
  private final Map<SegmentSet, TaskGroup> tasksByPartition = new LinkedHashMap<>();
  private @Nullable SegmentSet activePartition;
  private long nextStartNanos = Long.MIN_VALUE;

  Scrubber(TaskExecutor executor, ShardWeight weight) {
    this.weight = weight;
    this.executor = executor;
  }

  void addPartition(SegmentSet segments, TaskGroup tasks) {
    tasksByPartition.put(segments, tasks);
  }

  /** Removes a partition whose tasks have been cancelled. */
  void removePartition(SegmentSet segments) {
    tasksByPartition.remove(segments);
    if (segments.equals(activePartition)) {
      activePartition = null;
    }
  }

  void startIfDue(long nowNanos, long nowMillis) {
    if (activePartition != null || nowNanos < nextStartNanos) {
      return;
    }
    nextStartNanos = nowNanos + MIN_INTERVAL_NANOS;
    long totalBytes = 0;
    long oldestMillis = nowMillis - MIN_UNVERIFIED_MILLIS;
    for (SegmentSet segments : tasksByPartition.keySet()) {
      totalBytes += segments.getDiskBytes();
      Segment oldest = segments.findLeastRecentlyVerified();
      if (oldest != null && oldest.getVerifiedMillis() < oldestMillis) {
        oldestMillis = oldest.getVerifiedMillis();
        activePartition = segments;
      }
    }
    if (activePartition != null) {
      Segment segment = activePartition.rotateLeastRecentlyVerified(nowMillis);
      double bytesPerSecond =
          Math.max(
              MIN_BYTES_PER_SECOND * weight.getFraction(), (double) totalBytes / MAX_PASS_SECONDS);
      nextStartNanos =
          Math.max(
              nextStartNanos, nowNanos + (long) (1e9 * segment.getSizeBytes() / bytesPerSecond));
      Objects.requireNonNull(tasksByPartition.get(activePartition))
          .submitTask(
              executor,
              WorkClass.MAINTENANCE,
              new ScrubTask(segment),
              _ -> activePartition = null,
              _ -> activePartition = null);
    }
  }
}
