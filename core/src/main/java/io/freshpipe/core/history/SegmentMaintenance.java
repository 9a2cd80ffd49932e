package io.freshpipe.core.history;

import io.freshpipe.core.runtime.NodeRuntime;
import io.freshpipe.core.runtime.WorkClass;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Schedules a partition's retention, merging, scrubbing and file deletion. Event loop only. */
final class SegmentMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentMaintenance.class);
  private static final long PLANNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MIN_SCRUB_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Limits the scrubbing of all of a node's partitions to 4 MB/s. */
  private static final long SCRUB_NANOS_PER_BYTE = 250;

  private final SegmentSet segments;
  private final NodeRuntime runtime;
  private final TaskGroup tasks;
  private final HistoryResources resources;
  private boolean rewriting;
  private boolean scrubbing;
  private boolean deleting;
  private long nextPlanningNanos;
  private long nextDeletionNanos;
  private long nextRecheckNanos;
  private long nextScrubNanos;
  private long scrubbedOffset;
  private int recheckCount;

  SegmentMaintenance(
      SegmentSet segments, NodeRuntime runtime, TaskGroup tasks, HistoryResources resources) {
    this.segments = segments;
    this.runtime = runtime;
    this.tasks = tasks;
    this.resources = resources;
    nextScrubNanos = getNanos() + MIN_SCRUB_INTERVAL_NANOS;
  }

  void onTick(HistoryContext context) {
    long nowNanos = getNanos();
    if (nowNanos >= nextDeletionNanos) {
      startDeletion();
    }
    if (!rewriting && nowNanos >= nextPlanningNanos) {
      nextPlanningNanos = nowNanos + PLANNING_INTERVAL_NANOS;
      startRewrite(context);
    }
    if (!scrubbing && nowNanos >= nextRecheckNanos) {
      nextRecheckNanos = nowNanos + RETRY_DELAY_NANOS;
      startRecheck();
    }
    if (!scrubbing && nowNanos >= nextScrubNanos) {
      startPeriodicScrub(nowNanos);
    }
  }

  boolean isDiskShort() {
    return runtime.files().getFreeBytes() < resources.getMinFreeBytes();
  }

  private void startDeletion() {
    Segment segment = deleting ? null : segments.pollDeletable(isDiskShort());
    if (segment == null) {
      return;
    }
    deleting = true;
    tasks.submitTask(
        resources.getExecutor(),
        WorkClass.SEALING,
        () -> {
          runtime.files().deletePath(segment.getPath());
          return segment;
        },
        _ -> {
          deleting = false;
          startDeletion();
        },
        cause -> {
          LOGGER.warn("Cannot delete {}: {}", segment.getPath(), cause.toString());
          deleting = false;
          nextDeletionNanos = getNanos() + RETRY_DELAY_NANOS;
          segments.retryDeletion(segment);
        });
  }

  private void startRewrite(HistoryContext context) {
    long logTimeMillis = context.logTimeMillis();
    RetentionRules rules = resources.getRetentionRules(context.catalog());
    RewritePlanner planner =
        new RewritePlanner(segments.refreshCoverage().ranges(), rules, logTimeMillis);
    List<SegmentRange> inputs = planner.planRetention(runtime.files().getFreeBytes());
    if (inputs.isEmpty() && !isDiskShort()) {
      inputs = planner.planMerge();
    }
    if (inputs.isEmpty()) {
      return;
    }
    rewriting = true;
    tasks.submitTask(
        resources.getRewriteExecutor(),
        WorkClass.MAINTENANCE,
        new RewriteTask(segments.getDirectory(), inputs, rules, segments.allocateSequence()),
        segment -> {
          rewriting = false;
          nextPlanningNanos = 0;
          segments.addSegments(List.of(segment));
        },
        cause -> {
          LOGGER.warn("Cannot rewrite {}: {}", segments.getDirectory().getPath(), cause.toString());
          rewriting = false;
          nextPlanningNanos = getNanos() + RETRY_DELAY_NANOS;
        });
  }

  /** Verifies a segment that had an I/O error, which may have been transient. */
  private void startRecheck() {
    List<Segment> unreadable =
        segments.getSegments().stream()
            .filter(segment -> segment.getHealth() == Segment.Health.UNREADABLE)
            .toList();
    if (!unreadable.isEmpty()) {
      startScrub(unreadable.get(Math.floorMod(recheckCount++, unreadable.size())));
    }
  }

  private void startPeriodicScrub(long nowNanos) {
    List<SegmentRange> ranges = segments.refreshCoverage().ranges();
    nextScrubNanos = nowNanos + MIN_SCRUB_INTERVAL_NANOS;
    if (ranges.isEmpty()) {
      return;
    }
    if (scrubbedOffset == 0) {
      // A random start keeps frequent restarts from scrubbing only the oldest segments.
      scrubbedOffset = ranges.get(runtime.random().nextInt(ranges.size())).getFirstOffset() - 1;
    }
    SegmentRange next =
        ranges.stream()
            .filter(range -> range.getLastOffset() > scrubbedOffset)
            .findFirst()
            .orElse(ranges.getFirst());
    scrubbedOffset = next.getLastOffset();
    nextScrubNanos +=
        next.getSegment().getSizeBytes() * SCRUB_NANOS_PER_BYTE * resources.getPartitionCount();
    startScrub(next.getSegment());
  }

  private void startScrub(Segment segment) {
    scrubbing = true;
    tasks.submitTask(
        resources.getScrubExecutor(),
        WorkClass.MAINTENANCE,
        new ScrubTask(segment),
        _ -> scrubbing = false,
        _ -> scrubbing = false);
  }

  private long getNanos() {
    return runtime.clock().getMonotonicNanos();
  }
}
