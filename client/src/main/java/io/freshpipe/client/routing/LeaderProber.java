package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.routing.NodeQueues.NodeQueue;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import org.jspecify.annotations.Nullable;

/**
 * Asks the replicas for the leader while a {@link PartitionWriter}'s batch is unacknowledged. It
 * never waits for a silent node to fail. If only the client's link to the leader has failed, a
 * follower forwards the batch.
 */
final class LeaderProber {
  // Longer than an election takes to begin, so that a failed leader causes no forwarding.
  private static final long FORWARDING_DELAY_NANOS = 500 * MILLISECOND;
  // Lets a new connection over a repaired link open before a follower gets a copy.
  private static final long RECONNECT_WAIT_NANOS = 5 * MILLISECOND;
  // Shorter than an election timeout, so that a new leader is found no later.
  private static final long MAX_ACKNOWLEDGMENT_GAP_NANOS = 200 * MILLISECOND;
  private static final long MAX_UNPROBED_NANOS = 2000 * MILLISECOND;

  private final CoreContext context;
  private final WriteRouter router;
  private final WriteRouter.Profile profile;
  private final PartitionRoute route;
  private final PartitionWriter writer;
  private final NodeIdSet probedNodes = new NodeIdSet();
  private final Scheduler.Timer probeTimer;
  private final Scheduler.Timer forwardingTimer;

  LeaderProber(
      CoreContext context,
      WriteRouter router,
      WriteRouter.Profile profile,
      PartitionRoute route,
      PartitionWriter writer) {
    this.context = context;
    this.router = router;
    this.profile = profile;
    this.route = route;
    this.writer = writer;
    probeTimer = context.scheduler().createTimer(this::probeUnlessLeaderIsBusy);
    forwardingTimer = context.scheduler().createTimer(this::reuseForwarder);
  }

  /** Watches an attempt that may wait {@code pacingDelayNanos} for its leader's round. */
  void watchAttempt(long pacingDelayNanos) {
    if (route.forwarderId != NodeAddress.NO_NODE) {
      forwardingTimer.scheduleAfter(
          Math.max(0, RECONNECT_WAIT_NANOS - writer.getLeaderEndpoint().getUnansweredNanos()));
    }
    scheduleProbe(
        (router.usesRelays() ? 5 : 2) + (int) (pacingDelayNanos / profile.probeInterval()));
  }

  /**
   * A batch with a short timeout must find a new leader or a forwarder before the next interval.
   */
  void probeIfLeaderIsSilent() {
    if (route.forwarderId == NodeAddress.NO_NODE
        && writer.getLeaderEndpoint().assessPenalty(context.scheduler().getNow()) > 0) {
      scheduleProbeAfter(0);
    }
  }

  void scheduleProbeAfter(long delayNanos) {
    probeTimer.scheduleAfter(delayNanos);
  }

  void cancelProbe() {
    probeTimer.cancel();
  }

  /** Aligns probes to multiples of the interval, so that all partitions' probes share frames. */
  private void scheduleProbe(int intervalCount) {
    long interval = profile.probeInterval();
    probeTimer.scheduleNoLaterThan(
        (context.scheduler().getNow() / interval + intervalCount) * interval);
  }

  /**
   * A leader that commits other writes would refuse this one if it had lost the partition. Probes
   * for each of its slow partitions would only add to an overload.
   */
  void probeUnlessLeaderIsBusy() {
    long now = context.scheduler().getNow();
    int leaderId = writer.getLeaderId();
    WriteBatch batch = writer.findBatch();
    NodeQueue leaderQueue = router.getNodeQueues().getQueue(leaderId);
    boolean awaitsLeader =
        batch == null
            ? leaderQueue.equals(writer.nodeQueue)
            : batch.pendingNodes.contains(leaderId);
    if (awaitsLeader
        && leaderQueue.acknowledgedAt > now - MAX_ACKNOWLEDGMENT_GAP_NANOS
        && now - writer.getWaitingSince() < MAX_UNPROBED_NANOS) {
      scheduleProbe(1);
    } else {
      probeReplicas();
    }
  }

  private void probeReplicas() {
    WriteBatch batch = writer.findBatch();
    int leaderId = writer.getLeaderId();
    long probedAt = context.scheduler().getNow();
    if (batch != null && batch.pendingRelayId != NodeAddress.NO_NODE) {
      router.recordRelayFailure(batch.pendingRelayId, leaderId);
      batch.pendingRelayId = NodeAddress.NO_NODE;
    }
    for (int nodeId : context.routing().getReplicas(route.partition)) {
      boolean awaitsWrite =
          batch == null ? nodeId == leaderId : batch.pendingNodes.contains(nodeId);
      if (!awaitsWrite && !probedNodes.contains(nodeId)) {
        probedNodes.add(nodeId);
        context
            .pool()
            .getEndpoint(nodeId)
            .send(
                id -> new Request.Inspect(id, route.partition),
                response -> onProbeResponse(batch, probedAt, nodeId, response));
      }
    }
    scheduleProbe(1);
  }

  private void onProbeResponse(
      @Nullable WriteBatch probedBatch, long probedAt, int nodeId, Response response) {
    probedNodes.remove(nodeId);
    if (probedBatch != null) {
      probedBatch.forgetTerm(nodeId);
    }
    if (response instanceof Response.Failure failure) {
      context.routing().observeVersion(nodeId, failure.metadataVersion());
    }
    // An isolated candidate's term can exceed the working leader's.
    if (!(response instanceof Response.ReplicaStatus status)
        || !context.pool().hasNode(status.leaderId())) {
      return;
    }
    WriteBatch batch = writer.findBatch();
    if (probedBatch == null ? !writer.isActive() : probedBatch.isKnownAbandoned()) {
      route.leaderId = status.leaderId();
    } else if (writer.isActive()
        && (probedBatch == null || probedBatch.equals(batch))
        && (batch == null || batch.recordTerm(nodeId, status.term()))) {
      writer.queueFor(status.leaderId());
      forwardIfUnreachable(nodeId, probedAt);
    }
  }

  private void reuseForwarder() {
    if (writer.isActive()
        && context.routing().getReplicas(route.partition).contains(route.forwarderId)) {
      forwardIfUnreachable(route.forwarderId, Scheduler.DISTANT_PAST);
    }
  }

  /**
   * Sends the batch through {@code followerId} if its leader is unreachable. A leader that is only
   * slow gets no second copy. There may be no batch yet, if the attempts that wait for the
   * connection fill the leader's queue.
   */
  private void forwardIfUnreachable(int followerId, long probedAt) {
    long now = context.scheduler().getNow();
    int targetId = writer.getLeaderId();
    Endpoint leader = writer.getLeaderEndpoint();
    long unreachableNanos = leader.measureUnreachableNanos(probedAt);
    WriteBatch batch = writer.findBatch();
    NodeIdSet pendingForwarders = batch == null ? new NodeIdSet() : batch.pendingForwarders;
    // A follower may not reach the leader either, so the next one gets a copy after another delay.
    int delayCount = pendingForwarders.size() + (route.forwarderId == NodeAddress.NO_NODE ? 1 : 0);
    boolean isDue =
        now - writer.getWaitingSince() >= delayCount * FORWARDING_DELAY_NANOS
            || (pendingForwarders.isEmpty() && unreachableNanos >= FORWARDING_DELAY_NANOS);
    if (followerId == targetId
        || pendingForwarders.contains(followerId)
        || !isDue
        || unreachableNanos < 0) {
      return;
    }
    WriteBatch sentBatch = writer.prepareBatch();
    if (sentBatch == null) {
      return;
    }
    sentBatch.pendingForwarders.add(followerId);
    writer.sendAttempt(
        sentBatch,
        followerId,
        targetId,
        response -> {
          sentBatch.pendingForwarders.remove(followerId);
          if (response instanceof Response.Written && sentBatch.equals(writer.findBatch())) {
            route.forwarderId = followerId;
          }
          writer.onResponse(sentBatch, targetId, response);
          if (response instanceof Response.Written
              && leader.isConnected()
              && leader.measureUnreachableNanos(now) >= 0) {
            leader.disconnect("the node answers only through node " + followerId);
          }
        });
  }
}
