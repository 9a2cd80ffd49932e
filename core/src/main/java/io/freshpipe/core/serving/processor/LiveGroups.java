package io.freshpipe.core.serving.processor;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.serving.index.Index;
import io.freshpipe.core.serving.index.UpdateBatchPool;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The feature groups on one replica's live path. The {@link Processor} projects the active ones,
 * and inactive ones up to a small, bounded cost. Any other is deferred: it follows the index at its
 * own watermark, in steps as small as one record, so that its cost delays no active group. An
 * active group is deferred too until it has caught up, while its updates are too large for a batch,
 * and while a worker evaluates a costly record. See journal/feature-groups.md.
 */
public final class LiveGroups {
  /** Leaves the other half of the budget for the index's own age. */
  public static final long MAX_LAG_NANOS = FreshnessBudget.MAX_PROOF_AGE_NANOS / 2;

  /**
   * The sum of {@link ViewProgram#getMaxRecordCost} over the inactive groups that the processor
   * takes. Deferring them would cost more than projecting them does.
   */
  private static final long MAX_INACTIVE_COST = 128;

  private final PartitionLog log;
  private final Processor processor;
  private final Index index;
  private final UpdateBatchPool pool;
  private final ProjectionWorkers workers;
  private final Runnable onWorkAdded;
  private final Map<Integer, Group> groups = new LinkedHashMap<>();
  // Only these need work of their own, so no tick visits the others.
  private final List<Group> deferredGroups = new ArrayList<>();
  private final List<ViewProjection> failedProjections = new ArrayList<>();
  private boolean hasDeactivation;
  private long inactiveCost;

  private final class Group {
    final ViewProjection projection;
    final BooleanSupplier isActive;
    final Runnable onStalled;
    boolean isDeferred;
    // Its part of inactiveCost, or 0.
    long reservedCost;
    // While deferred: the last entry that is applied whole. The offset may be in the next one.
    IndexedWatermark mark;
    // The index's mark at targetNanos. Its proof applies only on arrival.
    IndexedWatermark target;
    long targetNanos;

    Group(
        ViewProjection projection,
        BooleanSupplier isActive,
        Runnable onStalled,
        IndexedWatermark mark) {
      this.projection = projection;
      this.isActive = isActive;
      this.onStalled = onStalled;
      this.mark = mark;
      target = mark;
    }

    void deferFrom(IndexedWatermark startMark, long nowNanos) {
      deferredGroups.add(this);
      isDeferred = true;
      mark = startMark;
      target = startMark;
      targetNanos = nowNanos;
    }
  }

  public LiveGroups(
      PartitionLog log,
      Processor processor,
      Index index,
      UpdateBatchPool pool,
      ProjectionWorkers workers,
      Runnable onWorkAdded) {
    this.onWorkAdded = onWorkAdded;
    this.workers = workers;
    this.log = log;
    this.processor = processor;
    this.index = index;
    this.pool = pool;
    processor.setOverflowHandler(
        (groupId, mark, nowNanos) ->
            Objects.requireNonNull(findGroup(groupId)).deferFrom(mark, nowNanos));
  }

  /**
   * Adds a group whose rows the index holds.
   *
   * @param offset that of the rows, from the log's snapshot to the index's offset
   * @param onStalled must detach the group and let it catch up in the background. The log no longer
   *     has its next record.
   */
  public void attachGroup(
      ViewProjection projection,
      long offset,
      BooleanSupplier isActive,
      Runnable onStalled,
      long nowNanos) {
    IndexedWatermark mark =
        offset == index.getMark().getOffset()
            ? index.getMark()
            : new IndexedWatermark(
                log.getGroup().getSnapshot().index(), new Watermark(offset, 0, Watermark.NO_PROOF));
    Group group = new Group(projection, isActive, onStalled, mark);
    group.deferFrom(mark, nowNanos);
    groups.put(projection.getViewId(), group);
    reserveCostIfInactive(group);
    projection.setFailureListener(() -> failedProjections.add(projection));
    updateGroup(group, nowNanos);
    onWorkAdded.run();
  }

  public void detachGroup(int groupId) {
    Group group = groups.remove(groupId);
    if (group != null) {
      deferredGroups.remove(group);
      group.projection.cancelWorker();
      releaseCost(group);
    }
    failedProjections.removeIf(projection -> projection.getViewId() == groupId);
    processor.detachView(groupId);
  }

  /** Returns the watermark of an attached group's rows. */
  public Watermark getWatermark(int groupId) {
    Group group = deferredGroups.isEmpty() ? null : findGroup(groupId);
    return (group != null && isBehindIndex(group) ? group.mark : index.getMark()).watermark();
  }

  /** Returns whether a group is too far behind the index to give fresh answers. */
  public boolean isLagging(int groupId, long nowNanos) {
    Group group = findGroup(groupId);
    return group != null
        && isBehindIndex(group)
        && (!group.mark.watermark().hasProof() || nowNanos - group.targetNanos > MAX_LAG_NANOS);
  }

  /**
   * Returns the log index after which entries should stay in memory. An inactive group that lags
   * does not count, since live writes need that memory.
   */
  public long getProcessedIndex(long nowNanos) {
    long processedIndex = index.getMark().index();
    for (Group group : deferredGroups) {
      if (group.isActive.getAsBoolean() || nowNanos - group.targetNanos <= MAX_LAG_NANOS) {
        processedIndex = Math.min(processedIndex, group.mark.index());
      }
    }
    return processedIndex;
  }

  /**
   * Returns whether an active group has yet to reach the index for the first time. It answers no
   * read until then, and is detached again if the log is compacted first.
   */
  public boolean hasJoiningActiveGroup() {
    for (Group group : deferredGroups) {
      if (!group.mark.watermark().hasProof()
          && isBehindIndex(group)
          && group.isActive.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  /** Returns each nonzero {@link ViewProjection#getFailedEventCount}, by group id. */
  public Map<Integer, Long> collectFailedEventCounts() {
    return failedProjections.stream()
        .collect(Collectors.toMap(ViewProjection::getViewId, ViewProjection::getFailedEventCount));
  }

  /** Must be called when a group ceases to be active. */
  public void recordDeactivation() {
    hasDeactivation = true;
  }

  /** Defers or resumes each group as it now requires, and returns whether any has work. */
  public boolean updateGroups(long nowNanos) {
    if (hasDeactivation) {
      groups.values().stream()
          .filter(group -> group.isActive.getAsBoolean())
          .forEach(this::releaseCost);
      groups.values().forEach(this::reserveCostIfInactive);
    } else if (deferredGroups.isEmpty()) {
      return false;
    }
    boolean hasWork = false;
    for (Group group : List.copyOf(hasDeactivation ? groups.values() : deferredGroups)) {
      updateGroup(group, nowNanos);
      hasWork |= hasWork(group);
    }
    hasDeactivation = false;
    return hasWork;
  }

  public boolean hasActiveWork() {
    return deferredGroups.stream()
        .anyMatch(group -> hasWork(group) && group.isActive.getAsBoolean());
  }

  /**
   * Advances the deferred groups that are active, or else the others, for as long as {@code
   * canContinue} allows, and by at least one record.
   */
  public void advanceGroups(boolean selectsActive, BooleanSupplier canContinue, long nowNanos) {
    for (Group group : List.copyOf(deferredGroups)) {
      while (group.isActive.getAsBoolean() == selectsActive
          && hasWork(group)
          && tryAdvance(group, canContinue)) {
        updateGroup(group, nowNanos);
        if (!canContinue.getAsBoolean()) {
          // The others run first in the next call, so that a costly group cannot starve them.
          if (deferredGroups.remove(group)) {
            deferredGroups.add(group);
          }
          return;
        }
      }
    }
  }

  /** Applies at most one entry. Returns false if the group was detached, or awaits a worker. */
  private boolean tryAdvance(Group group, BooleanSupplier canContinue) {
    long snapshotIndex = log.getGroup().getSnapshot().index();
    if (group.mark.index() < snapshotIndex) {
      if (group.mark.getOffset() < log.getSnapshotWatermark().getOffset()) {
        group.onStalled.run();
        return false;
      }
      group.mark = new IndexedWatermark(snapshotIndex, group.mark.watermark());
      return true;
    }
    RecordBatch batch = log.getBatch(group.mark.index() + 1);
    Watermark watermark = group.mark.watermark();
    if (batch != null && watermark.offset() < batch.getLastOffset()) {
      UpdateBatch updates = pool.takeBatch();
      long offset =
          group.projection.projectLiveRecords(
              batch,
              watermark.offset(),
              updates,
              new ViewProjection.WorkerOptions(
                  workers, group.isActive.getAsBoolean(), () -> applyWorkerResult(group)),
              canContinue);
      if (offset == watermark.offset()) {
        pool.returnBatch(updates);
        return false;
      }
      Objects.requireNonNull(index.findRows(group.projection.getViewId()))
          .applyUpdates(updates, Index.computeEvictionTime(batch.logAppendTime()));
      pool.returnBatch(updates);
      watermark = new Watermark(offset, batch.logAppendTime(), watermark.proofNanos());
    }
    boolean isEntryApplied = batch == null || watermark.offset() >= batch.getLastOffset();
    group.mark = new IndexedWatermark(group.mark.index() + (isEntryApplied ? 1 : 0), watermark);
    return true;
  }

  private void applyWorkerResult(Group group) {
    if (hasWork(group)) {
      tryAdvance(group, () -> false);
    }
    onWorkAdded.run();
  }

  private void updateGroup(Group group, long nowNanos) {
    boolean isProcessed = group.isActive.getAsBoolean() || group.reservedCost > 0;
    if (!group.isDeferred) {
      if (!isProcessed) {
        // The index applies the batches that are queued up to the processor's mark.
        processor.detachView(group.projection.getViewId());
        group.deferFrom(processor.getMark(), nowNanos);
      }
    } else if (isProcessed && group.mark.index() == processor.getMark().index()) {
      group.isDeferred = false;
      deferredGroups.remove(group);
      processor.attachView(group.projection);
    } else if (group.mark.index() >= group.target.index()) {
      group.mark =
          group.mark.withProof(
              Math.max(group.mark.watermark().proofNanos(), group.target.watermark().proofNanos()));
      group.target = index.getMark();
      group.targetNanos = nowNanos;
    }
  }

  private void reserveCostIfInactive(Group group) {
    long cost = group.projection.getProgram().getMaxRecordCost();
    if (group.reservedCost == 0
        && !group.isActive.getAsBoolean()
        && cost <= MAX_INACTIVE_COST - inactiveCost) {
      group.reservedCost = cost;
      inactiveCost += cost;
    }
  }

  private void releaseCost(Group group) {
    inactiveCost -= group.reservedCost;
    group.reservedCost = 0;
  }

  private boolean hasWork(Group group) {
    return group.isDeferred
        && (!group.projection.isAwaitingWorker(group.isActive.getAsBoolean())
            || log.getSnapshotWatermark().getOffset() > group.mark.getOffset())
        && group.mark.index() < index.getMark().index();
  }

  private boolean isBehindIndex(Group group) {
    return group.isDeferred && group.mark.getOffset() < index.getMark().getOffset();
  }

  private @Nullable Group findGroup(int groupId) {
    return groups.get(groupId);
  }
}
