package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Schedules a partition's retention, merging, scrubbing and file deletion. Event loop only. */
final class SegmentMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentMaintenance.class);
  private static final long PLANNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long IDLE_PLANNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long PREFETCH_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Fewer segments are loaded and scrubbed quickly enough without a manifest. */
  private static final int MIN_MANIFEST_SEGMENT_COUNT = 64;

  /**
   * The manifest is rewritten once this fraction of it is outdated, at a constant cost a change.
   */
  private static final double MAX_OUTDATED_MANIFEST_FRACTION = 0.05;

  private final SegmentSet segments;
  private final NodeRuntime runtime;
  private final TaskGroup tasks;
  private final HistoryResources resources;
  private final RewriteSearch rewriteSearch;
  private final SegmentSharing sharing;
  private boolean rewriting;
  private boolean rechecking;
  private boolean writingManifest;
  private boolean deleting;
  private Coverage plannedCoverage = Coverage.EMPTY;
  private long nextPlanningNanos;
  private long nextIdlePlanningNanos;
  private long nextDeletionNanos;
  private long nextStubRewriteNanos;
  private boolean uploadsRewrites;
  private long nextRecheckNanos;
  private long nextPrefetchNanos;
  private long manifestChangeCount;
  private int recheckCount;

  SegmentMaintenance(
      SegmentSet segments,
      NodeRuntime runtime,
      TaskGroup tasks,
      HistoryResources resources,
      SegmentSharing sharing) {
    this.sharing = sharing;
    this.segments = segments;
    this.runtime = runtime;
    this.tasks = tasks;
    this.resources = resources;
    rewriteSearch = new RewriteSearch(resources::getMaxRewriteBytes);
  }

  void onTick(HistoryContext context) {
    long nowNanos = getNanos();
    if (nowNanos >= nextDeletionNanos) {
      startDeletion();
    }
    if (!rewriting) {
      rewriting = sharing.tryCopyMerge(context.sealedOffset(), () -> rewriting = false);
    }
    if (!rewriting
        && nowNanos >= nextPlanningNanos
        && (nowNanos >= nextIdlePlanningNanos
            || !segments.refreshCoverage().equals(plannedCoverage))) {
      plannedCoverage = segments.refreshCoverage();
      nextIdlePlanningNanos = nowNanos + IDLE_PLANNING_INTERVAL_NANOS;
      nextPlanningNanos = nowNanos + PLANNING_INTERVAL_NANOS;
      startRewrite(context);
    }
    if (!rechecking && nowNanos >= nextRecheckNanos) {
      nextRecheckNanos = nowNanos + RETRY_DELAY_NANOS;
      startRecheck();
    }
    resources.getCache().trimToCapacity();
    resources.getScrubber().startIfDue(nowNanos, context.logTimeMillis());
    writeManifestIfDue();
    if (nowNanos >= nextPrefetchNanos
        && segments.getSegmentCount() >= FilterPrefetchTask.MIN_SEGMENT_COUNT) {
      startPrefetch();
    }
  }

  /** Only a replica that uploads the result rewrites stubs. */
  void setUploadsRewrites(boolean uploads) {
    uploadsRewrites = uploads;
  }

  boolean hasFinishedRewrite() {
    return nextPlanningNanos == 0;
  }

  boolean isDeleting() {
    return deleting;
  }

  private boolean isDiskShort() {
    return runtime.files().getFreeBytes() < resources.getMinFreeBytes();
  }

  private void startDeletion() {
    Segment segment = deleting ? null : segments.pollDeletable(isDiskShort());
    SegmentDirectory directory = segments.getDirectory();
    if (deleting || (segment == null && !directory.hasAbandonedFiles())) {
      return;
    }
    deleting = true;
    tasks.submitTask(
        resources.getExecutor(),
        WorkClass.SEALING,
        () -> {
          if (segment == null) {
            directory.deleteAbandonedFiles();
          } else {
            resources.getCache().removeSparseFilters(segment);
            runtime.files().deletePath(segment.getPath());
          }
          return true;
        },
        _ -> {
          deleting = false;
          startDeletion();
        },
        cause -> {
          LOGGER.warn(
              "Cannot delete {}: {}",
              segment == null ? "a file of " + directory.getPath() : segment.getPath(),
              cause.toString());
          deleting = false;
          nextDeletionNanos = getNanos() + RETRY_DELAY_NANOS;
          if (segment != null) {
            segments.retryDeletion(segment);
          }
        });
  }

  private void startRewrite(HistoryContext context) {
    long logTimeMillis = context.logTimeMillis();
    RetentionRules rules = resources.getRetentionRules(context.catalog());
    boolean rewritesStubs = uploadsRewrites && getNanos() >= nextStubRewriteNanos;
    DamagedObjects damagedObjects = segments.getDirectory().getDamagedObjects();
    Predicate<Segment> isInput =
        segment ->
            (segments.isCatalogCurrent() || !rules.hasExpiredRecords(segment))
                && (uploadsRewrites || !segments.precedesAcceptedLoss(segment))
                && (!segment.isStub()
                    || (rewritesStubs
                        && (!damagedObjects.containsObject(segment.findObject())
                            || RewritePlanner.isOutputEmpty(segment, rules))));
    rewriteSearch.restrictInputs(isInput);
    Coverage coverage = segments.refreshCoverage();
    TableCompaction compaction = TableCompaction.create(context);
    rewriteSearch.selectCompactions(range -> compaction.isDue(range, coverage, isInput));
    List<SegmentRange> inputs =
        rewriteSearch.findInputs(
            coverage, rules, logTimeMillis, runtime.files().getReplacementBytes(), !isDiskShort());
    if (sharing.awaitsMerge(inputs) || inputs.isEmpty()) {
      return;
    }
    rewriting = true;
    tasks.submitTask(
        resources.getRewriteExecutor(),
        WorkClass.MAINTENANCE,
        new RewriteTask(
            segments.getDirectory(),
            inputs,
            rules,
            inputs.size() == 1
                ? compaction.addLaterRanges(inputs.getFirst(), coverage, isInput)
                : compaction,
            segments.allocateSequence()),
        segment -> {
          rewriting = false;
          nextPlanningNanos = 0;
          segment.setUploadDue(uploadsRewrites);
          segments.addSegment(segment);
          sharing.onRewritten(segment, inputs);
        },
        cause -> {
          // TailUploader and DamagedObjects report the faults of the store.
          if (inputs.stream().noneMatch(range -> range.getSegment().isStub())) {
            LOGGER.warn(
                "Cannot rewrite {}: {}", segments.getDirectory().getPath(), cause.toString());
          }
          rewriting = false;
          nextPlanningNanos = getNanos() + RETRY_DELAY_NANOS;
          // While the store fails, local segments get their turn.
          nextStubRewriteNanos = nextPlanningNanos + 2 * IDLE_PLANNING_INTERVAL_NANOS;
        });
  }

  /** Verifies a segment that had an I/O error, which may have been transient. */
  private void startRecheck() {
    List<Segment> unreadable =
        segments.getDamagedSegments().stream()
            .filter(segment -> segment.getHealth() == Segment.Health.UNREADABLE)
            .toList();
    if (!unreadable.isEmpty()) {
      rechecking = true;
      tasks.submitTask(
          resources.getScrubExecutor(),
          WorkClass.MAINTENANCE,
          new ScrubTask(unreadable.get(Math.floorMod(recheckCount++, unreadable.size()))),
          _ -> rechecking = false,
          _ -> rechecking = false);
    }
  }

  private void startPrefetch() {
    WorkClass workClass = nextPrefetchNanos == 0 ? WorkClass.RECOVERY : WorkClass.MAINTENANCE;
    nextPrefetchNanos = getNanos() + PREFETCH_INTERVAL_NANOS;
    for (int shardIndex = 0; shardIndex < FilterPrefetchTask.SHARD_COUNT; shardIndex++) {
      FilterPrefetchTask task =
          new FilterPrefetchTask(segments.pinSnapshot(), resources.getCache(), shardIndex);
      // A failed read marks its segment as damaged, which needs no further action here.
      tasks.submitTask(resources.getExecutor(), workClass, task, _ -> {}, _ -> {});
    }
  }

  private void writeManifestIfDue() {
    int segmentCount = segments.getSegmentCount();
    if (writingManifest
        || segmentCount < MIN_MANIFEST_SEGMENT_COUNT
        || segments.getChangeCount() - manifestChangeCount
            < segmentCount * MAX_OUTDATED_MANIFEST_FRACTION
        || isDiskShort()) {
      return;
    }
    writingManifest = true;
    manifestChangeCount = segments.getChangeCount();
    tasks.submitTask(
        resources.getExecutor(),
        WorkClass.MAINTENANCE,
        new SegmentManifest.WriteTask(segments.getDirectory(), segments.getCoverage()),
        _ -> writingManifest = false,
        cause -> {
          LOGGER.warn(
              "Cannot write {}: {}", segments.getDirectory().getManifestPath(), cause.toString());
          writingManifest = false;
        });
  }

  private long getNanos() {
    return runtime.clock().getMonotonicNanos();
  }
}
