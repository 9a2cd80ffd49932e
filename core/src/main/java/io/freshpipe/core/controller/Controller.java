package io.freshpipe.core.controller;

import static io.freshpipe.core.controller.PlannerSequence.SCAN_INTERVAL_NANOS;
import static io.freshpipe.core.controller.PlannerSequence.SCAN_INTERVAL_PER_NODE_NANOS;

import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.controller.ControlMessage.AdminRequest;
import io.freshpipe.core.controller.ControlMessage.Heartbeat;
import io.freshpipe.core.controller.ControlMessage.LeaderRequest;
import io.freshpipe.core.controller.ControlMessage.PeriodicRequest;
import io.freshpipe.core.controller.ControlMessage.Registration;
import io.freshpipe.core.controller.ControlMessage.Report;
import io.freshpipe.core.controller.ControlMessage.StatusRequest;
import io.freshpipe.core.controller.ControlMessage.VersionAck;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.restore.LocalHistory;
import io.freshpipe.core.storage.objects.IdentifiedStore;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The metadata leader's role for one term. It turns reports and commands into deltas, proposes one
 * at a time, and pushes the committed ones to the nodes.
 */
final class Controller {
  private static final long PROPOSAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MEASUREMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long STALL_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long FIRST_REPORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  static final long FIRST_ROUND = 1;

  private final long term;
  private final long startNanos;
  private final ControlChannel channel;
  private final ControlRelay relay;
  private final StatusService statuses;
  private final MetadataStore store;
  private final PeerGate peerGate;
  private final HistoryRecorder history;
  private final ReplayProgress progress;
  private final NodeTracker tracker;
  private final CommandQueue commands;
  private final ErasureImporter erasureImporter;
  private final TopologyManager topology;
  private final PlannerSequence planners;
  private final PlannerGuard guard = new PlannerGuard();
  private long round = FIRST_ROUND;
  private long announcedRound;
  private long announcementNanos;
  private long pushedVersion;
  private long proposedVersion;
  private long proposalDeadlineNanos;
  private long measurementDeadlineNanos;
  private long hintDeadlineNanos;
  private long lastTickNanos;
  private long passDeadlineNanos;

  Controller(
      long term,
      ControlChannel channel,
      ControlRelay relay,
      MetadataStore store,
      LocalHistory localHistory,
      ReplayProgress progress,
      PeerGate peerGate,
      ErasureCheck erasureCheck,
      DowntimeTracker downtimes,
      ZoneOutageTracker zoneOutages,
      AddressPublisher addresses,
      TaskExecutor executor,
      @Nullable IdentifiedStore objectStore,
      long replacementDelayNanos,
      long nowNanos) {
    this.term = term;
    this.channel = channel;
    this.relay = relay;
    this.store = store;
    this.peerGate = peerGate;
    history = new HistoryRecorder(localHistory);
    this.progress = progress;
    startNanos = nowNanos;
    lastTickNanos = nowNanos;
    pushedVersion = store.getVersion();
    tracker =
        new NodeTracker(
            Objects.requireNonNull(store.getMetadata()),
            downtimes.computeDowntimeNanos(nowNanos),
            nowNanos);
    commands = new CommandQueue(channel, executor, tracker, () -> ++round);
    erasureImporter = new ErasureImporter(executor, objectStore);
    topology =
        new TopologyManager(
            tracker, zoneOutages, addresses, executor, guard, replacementDelayNanos);
    planners =
        new PlannerSequence(
            tracker,
            guard,
            history,
            erasureCheck,
            erasureImporter,
            new StoreAdopter(executor, objectStore),
            topology,
            commands,
            progress,
            () -> ++round);
    statuses = new StatusService(channel, executor, tracker, progress, this::findProblem, topology);
    progress.clearSamples();
  }

  long getTerm() {
    return term;
  }

  void onRequest(int senderId, long senderVersion, LeaderRequest request, long nowNanos) {
    ClusterMetadata metadata = Objects.requireNonNull(store.getMetadata());
    if (request instanceof Registration) {
      tracker.recordRegistration(senderId, metadata, nowNanos);
    }
    tracker.recordMessage(senderId, senderVersion, nowNanos);
    switch (request) {
      case Registration registration -> topology.recordRegistration(registration.node(), metadata);
      case Report report -> {
        tracker.recordStoredVersion(senderId, report.storedVersion());
        tracker.recordRelease(senderId, report.featureLevels(), nowNanos);
        tracker.recordReport(senderId, report.term() == term ? report.round() : 0, report.report());
        tracker.recordClusterTime(senderId, report.report().health().clusterTimeMillis(), nowNanos);
        topology.recordReport(report.report(), metadata);
      }
      case VersionAck ack -> tracker.recordStoredVersion(senderId, ack.storedVersion());
      case ControlMessage.HistoryReport report -> history.addReport(report.report());
      case AdminRequest admin -> commands.addCommand(senderId, admin, nowNanos);
      case StatusRequest statusRequest -> {
        // A new leader stays silent until it has the reports; the sender then asks again.
        if (nowNanos - startNanos > FIRST_REPORT_TIMEOUT_NANOS
            || tracker.hasAllReports(metadata, nowNanos)) {
          statuses.answerRequest(senderId, statusRequest, metadata, nowNanos);
        }
      }
    }
    if (request instanceof PeriodicRequest) {
      passDeadlineNanos = nowNanos;
      relay.sendDownstream(
          List.of(senderId),
          createHeartbeat(
              StalledPartitions.listPartitions(senderId, metadata, tracker.getReports())));
    }
  }

  void onTick(RaftGroup group, long timeMillis, long nowNanos) {
    ClusterMetadata metadata = Objects.requireNonNull(store.getMetadata());
    if (nowNanos - lastTickNanos > STALL_THRESHOLD_NANOS) {
      tracker.skipPeriod(nowNanos - lastTickNanos, nowNanos);
    }
    lastTickNanos = nowNanos;
    if (nowNanos < passDeadlineNanos && pushedVersion == metadata.version() && commands.isEmpty()) {
      return;
    }
    passDeadlineNanos = nowNanos + SCAN_INTERVAL_NANOS;
    ControlMessage update = store.createUpdate(pushedVersion);
    if (update != null) {
      pushedVersion = metadata.version();
      relay.sendDownstream(
          tracker.findNodesBelowVersion(metadata, pushedVersion, nowNanos), update);
    }
    commands.sendReplies(metadata, nowNanos);
    if (nowNanos >= measurementDeadlineNanos) {
      measurementDeadlineNanos =
          nowNanos
              + Math.max(
                  MEASUREMENT_INTERVAL_NANOS,
                  metadata.nodes().size() * SCAN_INTERVAL_PER_NODE_NANOS);
      tracker.removeExpiredReports(metadata, nowNanos);
      progress.measureViews(metadata, tracker.getReports().values(), nowNanos);
    }
    boolean isProposalPending =
        proposedVersion > metadata.version() && nowNanos < proposalDeadlineNanos;
    MetadataDelta delta =
        isProposalPending || !group.canPropose()
            ? null
            : planners.createDelta(metadata, group, timeMillis, nowNanos);
    if (delta != null) {
      group.propose(MetadataCodec.encodeDelta(delta));
      proposedVersion = delta.version();
      proposalDeadlineNanos = nowNanos + PROPOSAL_TIMEOUT_NANOS;
    }
    announceRound(metadata, nowNanos);
    sendHintsToDownNodes(metadata, nowNanos);
  }

  /**
   * A node that returns with an empty disk knows only its seeds, which may all have been removed.
   */
  private void sendHintsToDownNodes(ClusterMetadata metadata, long nowNanos) {
    if (nowNanos >= hintDeadlineNanos) {
      hintDeadlineNanos = nowNanos + ControlPlane.computeSilenceTimeoutNanos(metadata);
      channel.broadcastMessage(
          metadata.nodes().stream()
              .filter(node -> node.state() == NodeState.DOWN)
              .map(NodeEntry::id)
              .toList(),
          new ControlMessage.LeaderHint(channel.getNodeId(), List.of()));
    }
  }

  /** Returns why the metadata does not change as it should, or null. */
  @Nullable String findProblem(ClusterMetadata metadata) {
    String problems =
        Stream.of(
                guard.findFailure(),
                erasureImporter.findWaitReason(metadata),
                peerGate.findDownNodeRefusal(metadata))
            .filter(Objects::nonNull)
            .collect(Collectors.joining("; "));
    return problems.isEmpty() ? null : problems;
  }

  /** Asks the nodes that have not answered the current round for a report. */
  private void announceRound(ClusterMetadata metadata, long nowNanos) {
    if (announcedRound < round || nowNanos - announcementNanos >= SCAN_INTERVAL_NANOS) {
      announcedRound = round;
      announcementNanos = nowNanos;
      relay.sendDownstream(
          tracker.findNodesBelowRound(metadata, round, nowNanos), createHeartbeat(null));
    }
  }

  private Heartbeat createHeartbeat(@Nullable List<Integer> stalledPartitions) {
    return new Heartbeat(
        term,
        round,
        progress.collectUnstoredCounts(Objects.requireNonNull(store.getMetadata())),
        progress.collectCompleteTotals(),
        stalledPartitions);
  }
}
