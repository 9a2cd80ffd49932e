package io.freshpipe.core.node;

import io.freshpipe.core.admission.AdmissionController;
import io.freshpipe.core.admission.WatermarkAggregator;
import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.indexnode.FeedService;
import io.freshpipe.core.indexnode.IndexService;
import io.freshpipe.core.raft.RaftGroup;
import io.freshpipe.core.scan.ScanService;
import io.freshpipe.core.view.ViewManager;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A node's periodic work: timers, admission, housekeeping and the control plane. A tick is a series
 * of short steps, so requests and frames may be handled between any two.
 */
final class NodeTicker {

  private static final int TICKS_PER_HOUSEKEEPING = 10;
  private static final long SLICE_NANOS = 150_000;

  private final Components node;
  private final ShardContext context;
  private final CyclePacer pacer;
  private final StepQueue steps;
  private long housekeepingDeadlineNanos;
  private int nextHousekeepingIndex;

  /** The parts of a node that have periodic work. */
  record Components(
      ReplicaSet replicaSet,
      ViewManager views,
      FeedService feeds,
      IndexService indexes,
      DeferredScheduler deferredScheduler,
      AdmissionController admission,
      ControlLink control,
      RoutingService routing,
      ScanService scans,
      SourceGossip sources) {}

  NodeTicker(ShardContext context, CyclePacer pacer, Components node) {
    this.context = context;
    this.pacer = pacer;
    this.node = node;
    steps = new StepQueue(context::getNowNanos);
  }

  /** Starts a tick if one is due, runs a slice of its steps, and returns whether more are left. */
  boolean runSlice(long nowNanos) {
    if (pacer.isTickDue(nowNanos)) {
      // A busy loop has too few slices, and must not postpone the timers.
      steps.runSteps(Long.MAX_VALUE);
      startTick(context.getNowNanos());
    }
    steps.runSteps(SLICE_NANOS);
    return steps.hasSteps();
  }

  private void startTick(long nowNanos) {
    List<Replica> replicas = node.replicaSet().getReplicas();
    CyclePacer.Tick tick = pacer.startTick(replicas.size(), nowNanos);
    context.getReplication().getHeartbeats().startTick(nowNanos, tick.latenessNanos());
    context
        .getReplication()
        .getHeartbeats()
        .compareWalLatency(context.getReplication().getWal(), nowNanos);
    WatermarkAggregator watermarks = new WatermarkAggregator();
    List<Replica> tickReplicas =
        node.replicaSet().selectTickReplicas(tick.intervalNanos() + tick.latenessNanos());
    watermarks.addQuiescentReplicas(replicas.size() - tickReplicas.size());
    for (Replica replica : tickReplicas) {
      addReplicaStep(replica, stepNanos -> tickReplica(replica, watermarks, stepNanos));
    }
    steps.addStep(stepNanos -> updateAdmission(tick, watermarks, stepNanos));
    for (long count = Math.ceilDiv(replicas.size(), TICKS_PER_HOUSEKEEPING); count > 0; count--) {
      nextHousekeepingIndex = (nextHousekeepingIndex + 1) % replicas.size();
      Replica replica = replicas.get(nextHousekeepingIndex);
      addReplicaStep(replica, replica::runHousekeeping);
    }
    if (nowNanos >= housekeepingDeadlineNanos) {
      housekeepingDeadlineNanos = nowNanos + TICKS_PER_HOUSEKEEPING * tick.intervalNanos();
      addHousekeepingSteps();
    }
    steps.addStep(stepNanos -> tickLinks(tick, stepNanos));
    steps.addStep(this::tickControlPlane);
  }

  private void addStep(Runnable step) {
    steps.addStep(_ -> step.run());
  }

  private void addReplicaStep(Replica replica, LongConsumer step) {
    steps.addStep(
        nowNanos -> {
          if (!replica.isDeleted()) {
            step.accept(nowNanos);
          }
        });
  }

  private void tickReplica(Replica replica, WatermarkAggregator watermarks, long nowNanos) {
    replica.onTick(nowNanos);
    // A new learner has no watermark yet, and serves nobody.
    if (replica.getGroup().getMembership().isVoter(context.getNodeId())) {
      watermarks.addReplica(
          replica.getLog().getMark().watermark().computeBoundNanos(nowNanos),
          replica.getIndexWatermark().computeBoundNanos(nowNanos),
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
            tick.latenessNanos(),
            context.getReplication().getWal().getLatency().takeMaxNanos(nowNanos)),
        nowNanos);
    node.deferredScheduler().setAllowedWorkers(admission.getAllowedWorkers(), nowNanos);
    context.getLimits().setHasSlack(admission.getAllowedWorkers() > 0);
    context.getBacklogScheduler().onTick(tick.latenessNanos(), nowNanos);
  }

  private void addHousekeepingSteps() {
    steps.addStep(_ -> context.getNetwork().updateClusterClock());
    steps.addStep(_ -> context.getReplication().getWal().releaseOldFiles());
    steps.addStep(
        _ -> {
          node.views().divideRateCaps(node.control().getReplayTotals());
          node.views().runHousekeeping(node.admission().getAllowedWorkers() > 0, this::addStep);
        });
    steps.addStep(node.scans()::closeIdleScans);
    steps.addStep(node.feeds()::runHousekeeping);
    steps.addStep(_ -> context.getRowStores().runHousekeeping());
  }

  private void tickLinks(CyclePacer.Tick tick, long nowNanos) {
    context.getNetwork().refreshClockReadings(nowNanos);
    RaftGroup metadataGroup = node.replicaSet().findGroup(ClusterMetadata.METADATA_GROUP);
    if (metadataGroup != null) {
      metadataGroup.onTick(nowNanos);
    }
    context.getReplication().getHeartbeats().onTick(nowNanos, tick.latenessNanos());
    if (context.hasIndexNodes()
        || context.getCatalog().views().stream()
            .anyMatch(view -> view.state() == ViewState.REPLAYING)) {
      pacer.recordActivity();
    }
    node.sources().onTick(nowNanos);
  }

  private void tickControlPlane(long nowNanos) {
    node.control().onTick();
    node.routing().onTick(nowNanos);
    node.views().onTick(this::addStep);
    if (node.control().isSynchronized()) {
      node.replicaSet().confirmMetadata();
    }
  }
}
