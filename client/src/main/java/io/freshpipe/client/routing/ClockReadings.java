package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.ClockLimits;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads the clocks of the other replicas, in parallel with the attempts that a decision sends at
 * one instant. No later attempt may use these readings, since a suspension can come in between.
 */
final class ClockReadings {
  /** What the readings show about an answer's {@link ClockLimits}. */
  enum Result {
    VERIFIED,
    PENDING,
    FAILED
  }

  private record Reading(Response.Clock clock, long receivedAt) {}

  private final CoreContext context;
  private final long sentAt;
  private final Set<Integer> pendingNodeIds = new HashSet<>();
  private final Map<Integer, Reading> readingsByNode = new HashMap<>();
  private List<Runnable> listeners = new ArrayList<>();

  ClockReadings(CoreContext context, long sentAt) {
    this.context = context;
    this.sentAt = sentAt;
  }

  /** Asks the responsive replicas other than {@code nodeId}, and returns whether there is one. */
  boolean requestPeerClocks(int partition, int nodeId) {
    boolean hasPeer = false;
    for (int peerId : context.routing().getTable().replicas().get(partition)) {
      Endpoint endpoint = context.pool().getEndpoint(peerId);
      if (peerId != nodeId && endpoint.assessPenalty(sentAt) == 0) {
        hasPeer = true;
        if (pendingNodeIds.add(peerId)) {
          endpoint.send(Request.ReadClock::new, response -> onResponse(peerId, response));
        }
      }
    }
    return hasPeer;
  }

  Result checkLimits(ClockLimits limits) {
    int verifiedCount = 0;
    int pendingCount = 0;
    for (ClockLimits.Peer peer : limits.peers()) {
      verifiedCount += isWithinLimit(peer) ? 1 : 0;
      pendingCount += pendingNodeIds.contains(peer.nodeId()) ? 1 : 0;
    }
    if (verifiedCount >= limits.requiredCount()) {
      return Result.VERIFIED;
    }
    return verifiedCount + pendingCount >= limits.requiredCount() ? Result.PENDING : Result.FAILED;
  }

  /** Runs {@code listener} once, after the next response. */
  void awaitResponse(Runnable listener) {
    listeners.add(listener);
  }

  private boolean isWithinLimit(ClockLimits.Peer peer) {
    Reading reading = readingsByNode.get(peer.nodeId());
    if (reading == null || reading.clock().incarnation() != peer.incarnation()) {
      return false;
    }
    // The reading followed the answer by at most this, so transit never looks like a loss.
    long elapsedNanos = reading.receivedAt() - sentAt;
    return reading.clock().clockNanos() - peer.maxClockNanos()
        <= elapsedNanos + elapsedNanos / Answer.DRIFT_DIVISOR;
  }

  private void onResponse(int nodeId, Response response) {
    pendingNodeIds.remove(nodeId);
    if (response instanceof Response.Clock clock) {
      readingsByNode.put(nodeId, new Reading(clock, context.scheduler().getNow()));
    }
    List<Runnable> dueListeners = listeners;
    listeners = new ArrayList<>();
    dueListeners.forEach(Runnable::run);
  }
}
