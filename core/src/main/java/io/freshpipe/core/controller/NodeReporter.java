package io.freshpipe.core.controller;

import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.controller.ControlMessage.Heartbeat;
import io.freshpipe.core.controller.ControlMessage.LeaderHint;
import io.freshpipe.core.controller.ControlMessage.PeriodicRequest;
import io.freshpipe.core.controller.ControlMessage.Registration;
import io.freshpipe.core.controller.ControlMessage.Report;
import io.freshpipe.core.controller.ControlMessage.VersionAck;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.metadata.restore.LocalHistory;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Regrouping;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Finds the metadata leader, keeps this node registered with it, and sends it reports. */
final class NodeReporter {
  private static final long MIN_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long REPORT_INTERVAL_PER_NODE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Keeps the leader at 250 unchanged reports a second or fewer; keepalives fill the gaps. */
  private static final long FULL_REPORT_INTERVAL_PER_NODE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Keeps unchanged reports below 1% of a core. */
  private static final long FULL_REPORT_INTERVAL_PER_REPLICA_NANOS =
      TimeUnit.MILLISECONDS.toNanos(2);

  private static final long REPLAY_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long POLL_INTERVAL_PER_REPLICA_NANOS = TimeUnit.MICROSECONDS.toNanos(125);
  private static final long POLL_INTERVAL_PER_GROUP_NANOS = TimeUnit.MICROSECONDS.toNanos(4);
  private static final long IDLE_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_REGISTRATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long NOT_STARTED = Long.MIN_VALUE;
  private static final int MISSED_HEARTBEAT_LIMIT = 3;

  private final NodeInfo self;
  private final List<Integer> seedIds;
  private final ControlChannel channel;
  private final ControlRelay relay;
  private final ControlHost host;
  private final LongSupplier storedVersionSupplier;
  private int leaderId = NodeAddress.NO_NODE;
  private int hintedLeaderId = NodeAddress.NO_NODE;
  private long term;
  private long round;
  private long leaderDeadlineNanos = NOT_STARTED;
  private long registrationDeadlineNanos;
  private long registrationIntervalNanos = MIN_REGISTRATION_INTERVAL_NANOS;
  private int nextSeedIndex;
  private long reportDeadlineNanos;
  private long keepaliveDeadlineNanos;
  private long pollDeadlineNanos;
  private long historyDeadlineNanos;
  private long polledStateHash;
  private boolean isRefreshingReport;
  private int replicaCount;
  private long reportedDigest;
  private long reportedVersion;
  private long reportedStoredVersion;

  NodeReporter(
      NodeInfo self,
      List<Integer> seedIds,
      ControlChannel channel,
      ControlRelay relay,
      ControlHost host,
      LongSupplier storedVersionSupplier) {
    this.relay = relay;
    this.self = self;
    this.seedIds = seedIds.stream().filter(seedId -> seedId != self.id()).toList();
    this.channel = channel;
    this.host = host;
    this.storedVersionSupplier = storedVersionSupplier;
  }

  /** Returns an interval that keeps the leader at 1,000 periodic messages a second or fewer. */
  static long computeReportIntervalNanos(@Nullable ClusterMetadata metadata) {
    int nodeCount = metadata == null ? 0 : metadata.nodes().size();
    return Math.max(MIN_REPORT_INTERVAL_NANOS, nodeCount * REPORT_INTERVAL_PER_NODE_NANOS);
  }

  /** Returns the node whose heartbeats are arriving, or {@link NodeAddress#NO_NODE}. */
  int getLeaderId() {
    return leaderId;
  }

  /**
   * Returns the leader that a peer has named, unless heartbeats arrive; or {@link
   * NodeAddress#NO_NODE}.
   */
  int getUnreachedLeaderId() {
    return leaderId == NodeAddress.NO_NODE ? hintedLeaderId : NodeAddress.NO_NODE;
  }

  void onHeartbeat(
      int senderId, Heartbeat heartbeat, @Nullable ClusterMetadata metadata, long nowNanos) {
    boolean hasLeader = leaderId != NodeAddress.NO_NODE;
    if (hasLeader && heartbeat.term() < term) {
      return;
    }
    boolean isReportRequested = !hasLeader || heartbeat.term() > term || heartbeat.round() > round;
    leaderId = senderId;
    term = heartbeat.term();
    round = heartbeat.round();
    extendLeaderDeadline(metadata, nowNanos);
    registrationIntervalNanos = MIN_REGISTRATION_INTERVAL_NANOS;
    if (isReportRequested) {
      if (round > Controller.FIRST_ROUND) {
        host.onConfirmationRound();
      }
      requestReport();
      onTick(metadata, nowNanos);
    }
  }

  /** Makes the next tick send a report. */
  void requestReport() {
    reportDeadlineNanos = 0;
    pollDeadlineNanos = 0;
  }

  void onLeaderHint(int senderId, LeaderHint hint) {
    if (senderId == leaderId) {
      leaderId = NodeAddress.NO_NODE;
    }
    // A hint is followed at the next registration, so that stale hints cannot form a message loop.
    hintedLeaderId = hint.leaderId() == NodeAddress.NO_NODE ? hintedLeaderId : hint.leaderId();
  }

  void onTick(@Nullable ClusterMetadata metadata, long nowNanos) {
    if (leaderDeadlineNanos == NOT_STARTED) {
      extendLeaderDeadline(metadata, nowNanos);
    } else if (nowNanos > leaderDeadlineNanos) {
      leaderId = NodeAddress.NO_NODE;
      relay.getRoutes().switchRelay(nowNanos);
      extendLeaderDeadline(metadata, nowNanos);
    }
    if (nowNanos >= registrationDeadlineNanos) {
      sendRegistrationIfNeeded(metadata, nowNanos);
    }
    if (leaderId == NodeAddress.NO_NODE || metadata == null) {
      return;
    }
    if (nowNanos >= pollDeadlineNanos && !isRefreshingReport) {
      sendReportIfNeeded(metadata, nowNanos);
    }
    if (nowNanos >= historyDeadlineNanos) {
      sendHistoryReport(metadata, nowNanos);
    }
    long storedVersion = storedVersionSupplier.getAsLong();
    if (reportedVersion != metadata.version()
        || reportedStoredVersion != storedVersion
        || (nowNanos >= keepaliveDeadlineNanos && keepaliveDeadlineNanos < reportDeadlineNanos)) {
      sendToLeader(new VersionAck(storedVersion), metadata, nowNanos);
    }
  }

  private void sendHistoryReport(ClusterMetadata metadata, long nowNanos) {
    LocalHistory.Report report = host.getLocalHistory().takeReport();
    if (report != null) {
      historyDeadlineNanos = nowNanos + metadata.nodes().size() * REPORT_INTERVAL_PER_NODE_NANOS;
      relay.sendUpstream(List.of(leaderId), new ControlMessage.HistoryReport(report), nowNanos);
    }
  }

  private void extendLeaderDeadline(@Nullable ClusterMetadata metadata, long nowNanos) {
    leaderDeadlineNanos = nowNanos + MISSED_HEARTBEAT_LIMIT * computeReportIntervalNanos(metadata);
  }

  private void sendToLeader(PeriodicRequest request, ClusterMetadata metadata, long nowNanos) {
    reportedVersion = metadata.version();
    reportedStoredVersion = storedVersionSupplier.getAsLong();
    keepaliveDeadlineNanos = nowNanos + computeReportIntervalNanos(metadata);
    relay.sendUpstream(List.of(leaderId), request, nowNanos);
  }

  private void sendRegistrationIfNeeded(@Nullable ClusterMetadata metadata, long nowNanos) {
    NodeEntry entry = metadata == null ? null : metadata.findNode(self.id());
    boolean isRegistered = entry != null && entry.info().equals(self);
    Set<Integer> recipientIds = new TreeSet<>();
    if (leaderId == NodeAddress.NO_NODE) {
      if (metadata != null) {
        recipientIds.addAll(metadata.metadataPlacement().hosts());
      }
      // A relay tells this node of newer metadata, and would need a connection to each seed.
      if (!seedIds.isEmpty() && !(isRegistered && relay.getRoutes().hasRelay())) {
        nextSeedIndex = (nextSeedIndex + 1) % seedIds.size();
        recipientIds.add(seedIds.get(nextSeedIndex));
      }
      if (metadata != null && metadata.findNode(hintedLeaderId) != null) {
        recipientIds.add(hintedLeaderId);
      }
    } else if (!isRegistered) {
      recipientIds.add(leaderId);
    }
    if (isRegistered) {
      relay.sendUpstream(recipientIds, new Registration(self), nowNanos);
    } else {
      // A relay would not know the address for the answer.
      channel.broadcastMessage(recipientIds, new Registration(self));
    }
    registrationDeadlineNanos = nowNanos + registrationIntervalNanos;
    registrationIntervalNanos =
        Math.min(2 * registrationIntervalNanos, computeReportIntervalNanos(metadata));
  }

  private void sendReportIfNeeded(ClusterMetadata metadata, long nowNanos) {
    boolean isReplaying =
        metadata.catalog().views().stream().anyMatch(view -> view.state() != ViewState.READY);
    pollDeadlineNanos =
        nowNanos
            + Math.max(
                isReplaying ? REPLAY_POLL_INTERVAL_NANOS : IDLE_POLL_INTERVAL_NANOS,
                Math.min(
                    MIN_REPORT_INTERVAL_NANOS / 2,
                    replicaCount
                        * (POLL_INTERVAL_PER_REPLICA_NANOS
                            + metadata.catalog().groups().size() * POLL_INTERVAL_PER_GROUP_NANOS)));
    long stateHash = host.computeStateHash();
    if (nowNanos < reportDeadlineNanos && stateHash == polledStateHash) {
      return;
    }
    polledStateHash = stateHash;
    isRefreshingReport = true;
    long requestedTerm = term;
    long requestedRound = round;
    host.refreshReport(
        () -> {
          isRefreshingReport = false;
          if (leaderId != NodeAddress.NO_NODE
              && term == requestedTerm
              && round == requestedRound
              && channel.getOwnVersion() == metadata.version()) {
            sendReport(metadata, nowNanos);
          } else {
            // The parts are older than the round or the version that the report would name.
            requestReport();
          }
        });
  }

  private void sendReport(ClusterMetadata metadata, long nowNanos) {
    NodeReport report = removeReadyViews(host.collectReport(), metadata.catalog());
    replicaCount = report.replicas().size();
    long digest = computeDigest(report);
    if (nowNanos >= reportDeadlineNanos || digest != reportedDigest) {
      reportedDigest = digest;
      reportDeadlineNanos =
          nowNanos
              + Math.max(
                  MIN_REPORT_INTERVAL_NANOS,
                  Math.max(
                      metadata.nodes().size() * FULL_REPORT_INTERVAL_PER_NODE_NANOS,
                      Math.min(
                          RaftGroup.IDLE_TICK_NANOS,
                          replicaCount * FULL_REPORT_INTERVAL_PER_REPLICA_NANOS)));
      sendToLeader(
          new Report(term, round, storedVersionSupplier.getAsLong(), self.featureLevels(), report),
          metadata,
          nowNanos);
    }
  }

  /** Removes the views whose progress the leader no longer needs. */
  private static NodeReport removeReadyViews(NodeReport report, Catalog catalog) {
    List<NodeReport.View> views = new ArrayList<>();
    for (NodeReport.View view : report.views()) {
      ViewEntry entry = catalog.findView(view.viewId());
      Regrouping regrouping = catalog.regrouping();
      // A READY group has a throttle reason only while the node repairs it.
      if ((entry != null && entry.state() != ViewState.READY)
          || view.throttleReason() != null
          || (regrouping != null && regrouping.group().id() == view.viewId())) {
        views.add(view);
      }
    }
    return new NodeReport(
        report.replicas(),
        views,
        report.usedMemoryBytes(),
        report.memoryLimitBytes(),
        report.freeDiskBytes(),
        report.health());
  }

  /** Hashes the facts whose change is reported without waiting for the interval. */
  private static long computeDigest(NodeReport report) {
    var stream = Hashing.komihash5_0().hashStream();
    stream.putBoolean(report.health().startingReason() == null);
    BitSet servingPartitions = new BitSet();
    for (NodeReport.Replica replica : report.replicas()) {
      stream.putInt(replica.partition()).putBoolean(replica.isLeader());
      stream.putLong(replica.isLeader() ? replica.settledEpoch() : 0).putBoolean(replica.serving());
      stream.putBoolean(replica.watermarkAgeMillis() > FreshnessBudget.MILLIS);
      if (replica.serving() && replica.partition() >= 0) {
        servingPartitions.set(replica.partition());
      }
    }
    for (NodeReport.View view : report.views()) {
      BitSet unfinishedPartitions = (BitSet) servingPartitions.clone();
      boolean isFinishedEverywhere = true;
      for (NodeReport.ViewPartition partition : view.partitions()) {
        isFinishedEverywhere &= partition.serving();
        if (partition.serving()) {
          unfinishedPartitions.clear(partition.partition());
        }
      }
      stream.putInt(view.viewId()).putBoolean(view.failure() != null);
      stream.putBoolean(unfinishedPartitions.isEmpty()).putBoolean(isFinishedEverywhere);
    }
    return stream.getAsLong();
  }
}
