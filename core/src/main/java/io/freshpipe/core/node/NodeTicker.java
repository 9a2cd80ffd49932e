package io.freshpipe.core.node;

import io.freshpipe.core.base.admission.AdmissionController;
import io.freshpipe.core.base.admission.WatermarkAggregator;
import io.freshpipe.core.consensus.raft.Heartbeats;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.node.LoopScheduler.Priority;
import io.freshpipe.core.serving.indexnode.FeedService;
import io.freshpipe.core.serving.indexnode.IndexService;
import io.freshpipe.core.serving.scan.ScanService;
import io.freshpipe.core.serving.view.ViewManager;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.function.LongConsumer;

/**
 * A node's periodic work: timers, admission, housekeeping and the control plane. A tick is a series
 * of short steps, so requests and frames may be handled between any two.
 */
final class NodeTicker {

  private static final int TICKS_PER_HOUSEKEEPING = 10;

  private final Components node;
  private final ShardContext context;
  private final CyclePacer pacer;
  private final LoopScheduler scheduler;
  private long housekeepingDeadlineNanos;

  /** The parts of a node that have periodic work. */
  record Components(
      ReplicaSet replicaSet,
      ViewManager views,
      FeedService feeds,
      IndexService indexes,
      AdmissionController admission,
      ControlLink control,
      RoutingService routing,
      ScanService scans,
      SourceGossip sources,
      ObservedOffsetCheck observedOffsets,
      CommitPoller commitPoller) {}

  NodeTicker(ShardContext context, CyclePacer pacer, LoopScheduler scheduler, Components node) {
    this.context = context;
    this.pacer = pacer;
    this.node = node;
    this.scheduler = scheduler;
  }

  /** Schedules the steps of a tick, if one is due and the previous one has ended. */
  void startDueTick(long nowNanos) {
    if (pacer.isTickDue(nowNanos) && !scheduler.hasTimerSteps()) {
      startTick(nowNanos);
    }
  }

  private void startTick(long nowNanos) {
    context
        .getReplication()
        .updatePacing(
            new PacingInterval.RecordRates(
                context.getLimits().getLiveRecordRate(nowNanos),
                context.getLimits().getNodeRecordRate(nowNanos)),
            nowNanos);
    ReplicaTimers timers = node.replicaSet().getTimers();
    CyclePacer.Tick tick =
        pacer.startTick(
            timers.countAwakePartitions(),
            node.replicaSet().getReplicas().size(),
            context.getReplication().getPacer(),
            nowNanos);
    context.getReplication().getPacer().setBacklog(tick.latenessNanos());
    Heartbeats heartbeats = context.getReplication().getHeartbeats();
    heartbeats.startTick(nowNanos, tick.latenessNanos());
    long cpuNanos = context.getRuntime().clock().getThreadCpuNanos();
    heartbeats.recordStall(tick.latenessNanos(), cpuNanos, nowNanos);
    context.getReplication().getLoopLoad().updateRunningShare(cpuNanos, nowNanos);
    heartbeats.compareWalLatency(context.getReplication().getWal(), nowNanos);
    WatermarkAggregator watermarks = new WatermarkAggregator();
    wakeReplicasOnFault(timers, nowNanos);
    int dueCount =
        timers.takeDuePartitions(
            tick.intervalNanos() + tick.latenessNanos(),
            context.getReplication().getPacingIntervalNanos(),
            partition -> addTimerStep(stepNanos -> tickReplica(partition, watermarks, stepNanos)),
            partition ->
                addHousekeepingStep(stepNanos -> runReplicaHousekeeping(partition, stepNanos)));
    watermarks.addQuiescentReplicas(node.replicaSet().getReplicas().size() - dueCount);
    addTimerStep(stepNanos -> updateAdmission(tick, watermarks, stepNanos));
    if (nowNanos >= housekeepingDeadlineNanos) {
      housekeepingDeadlineNanos = nowNanos + TICKS_PER_HOUSEKEEPING * tick.intervalNanos();
      addHousekeepingSteps();
    }
    addTimerStep(stepNanos -> tickLinks(tick, stepNanos));
    addTimerStep(this::tickControlPlane);
  }

  /** Checks once for all idle replicas what each would find in its own tick. */
  private void wakeReplicasOnFault(ReplicaTimers timers, long nowNanos) {
    Heartbeats heartbeats = context.getReplication().getHeartbeats();
    if (heartbeats.takeLossFlag()) {
      timers.requestAllTicks();
    } else if (heartbeats.hasLateLink(nowNanos)
        || context.findTransferReason() != null
        || context.getReplication().getWal().isLowOnSpace()
        || context.getLimits().findExceededLiveLimit() != null) {
      timers.wakeAll();
    }
  }

  private void addTimerStep(LongConsumer step) {
    scheduler.scheduleAction(Priority.TIMER, step);
  }

  private void addHousekeepingStep(LongConsumer step) {
    scheduler.scheduleAction(Priority.HOUSEKEEPING, step);
  }

  private void runReplicaHousekeeping(int partition, long nowNanos) {
    Replica replica = node.replicaSet().findReplica(partition);
    if (replica != null) {
      replica.runHousekeeping(nowNanos);
    }
  }

  private void tickReplica(int partition, WatermarkAggregator watermarks, long nowNanos) {
    Replica replica = node.replicaSet().findReplica(partition);
    if (replica == null) {
      return;
    }
    replica.onTick(nowNanos);
    node.commitPoller().requestPollIfLeaderIsSilent(replica, nowNanos);
    // A new learner has no watermark yet, and serves nobody.
    if (replica.getGroup().getMembership().isVoter(context.getNodeId()) && replica.isListed()) {
      watermarks.addReplica(
          replica.getLog().getMark().watermark().computeBoundNanos(nowNanos),
          replica.getServedWatermark().computeBoundNanos(nowNanos),
          replica.getBacklogNanos(nowNanos));
    }
    if (context.getLimits().getLiveRecordRate(nowNanos) > 0 || !replica.isServing()) {
      pacer.recordActivity();
    }
  }

  private void updateAdmission(
      CyclePacer.Tick tick, WatermarkAggregator watermarks, long nowNanos) {
    long indexNodeDelayNanos =
        Math.max(
            node.indexes().onTick(nowNanos, tick.intervalNanos(), tick.latenessNanos()),
            node.feeds().computeWorstDelayNanos(nowNanos));
    AdmissionController admission = node.admission();
    admission.updateAllowance(
        new AdmissionController.Sample(
            Math.max(watermarks.getWorstAgeNanos(), indexNodeDelayNanos),
            watermarks.getWorstBacklogNanos(),
            context.getReplication().getLoopLoad().computeForeignDelayNanos(tick.latenessNanos()),
            context.getReplication().getWal().getLatency().takeMaxNanos(nowNanos)),
        context.getReplication().computePacingAgeNanos(nowNanos),
        nowNanos);
    scheduler.setAllowedWorkers(admission.getAllowedWorkers(), nowNanos);
    context.getLimits().setHasSlack(admission.getAllowedWorkers() > 0);
    context
        .getBacklogScheduler()
        .onTick(tick.latenessNanos(), context.getReplication().getPacingIntervalNanos(), nowNanos);
  }

  private void addHousekeepingSteps() {
    addHousekeepingStep(_ -> context.getNetwork().updateClusterClock());
    addHousekeepingStep(
        _ ->
            context
                .getReplication()
                .getWal()
                .releaseOldFiles(context.getRuntime().files().getFreeBytes()));
    addHousekeepingStep(
        _ -> {
          node.views().divideRateCaps(node.control().getReplayTotals());
          node.views().runHousekeeping(node.admission().getAllowedWorkers() > 0);
        });
    addHousekeepingStep(node.scans()::closeIdleScans);
    addHousekeepingStep(node.feeds()::runHousekeeping);
    addHousekeepingStep(_ -> context.getRowStores().runHousekeeping());
  }

  private void tickLinks(CyclePacer.Tick tick, long nowNanos) {
    context.getNetwork().refreshClockReadings(nowNanos);
    RaftGroup metadataGroup = node.replicaSet().findGroup(ClusterMetadata.METADATA_GROUP);
    if (metadataGroup != null) {
      metadataGroup.onTick(nowNanos);
    }
    context.getReplication().getHeartbeats().onTick(nowNanos, tick.latenessNanos());
    boolean isOnReplayPath =
        context.getShardId().hasPartitions() || (metadataGroup != null && metadataGroup.isLeader());
    if (isOnReplayPath
        && (context.hasIndexNodes()
            || context.getCatalog().views().stream()
                .anyMatch(view -> view.state() == ViewState.REPLAYING))) {
      pacer.recordActivity();
    }
    node.sources().onTick(nowNanos);
  }

  private void tickControlPlane(long nowNanos) {
    node.control().onTick();
    node.routing().onTick(nowNanos);
    node.observedOffsets().checkTailsIfDue(nowNanos);
    node.replicaSet().openNextChild();
    node.views().onTick();
    if (node.control().isSynchronized()) {
      node.replicaSet().confirmMetadata();
    }
  }
}
