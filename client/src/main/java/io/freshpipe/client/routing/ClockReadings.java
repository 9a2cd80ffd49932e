package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.ClockBaselines;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.Arrays;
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
  static final long UNKNOWN_NANOS = Response.Context.UNPROVEN_BOUND_NANOS;

  private final CoreContext context;
  private final long sentAt;
  private final Set<Integer> pendingNodeIds = new HashSet<>();
  private final Map<Integer, Response.Clock> readingsByNode = new HashMap<>();
  private List<Runnable> listeners = new ArrayList<>();

  ClockReadings(CoreContext context, long sentAt) {
    this.context = context;
    this.sentAt = sentAt;
  }

  /** Asks the responsive replicas other than {@code nodeId}. */
  void requestPeerClocks(int partition, int nodeId) {
    for (int peerId : context.routing().getTable().replicas().get(partition)) {
      Endpoint endpoint = context.pool().getEndpoint(peerId);
      if (peerId != nodeId && endpoint.assessPenalty(sentAt) == 0 && pendingNodeIds.add(peerId)) {
        endpoint.send(Request.ReadClock::new, response -> onResponse(peerId, response));
      }
    }
  }

  boolean hasAskedPeerOf(int partition, int nodeId) {
    for (int peerId : context.routing().getTable().replicas().get(partition)) {
      if (peerId != nodeId
          && (pendingNodeIds.contains(peerId) || readingsByNode.containsKey(peerId))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the time to add to an answer's bound, or {@link #UNKNOWN_NANOS}. */
  long computeElapsedNanos(ClockBaselines baselines) {
    if (baselines.requiredCount() == 0) {
      return 0;
    }
    long[] elapsedNanos = new long[baselines.peers().size()];
    int readingCount = 0;
    for (ClockBaselines.Peer peer : baselines.peers()) {
      Response.Clock reading = readingsByNode.get(peer.nodeId());
      if (reading != null && reading.incarnation() == peer.incarnation()) {
        // If the baseline is the later reading, the proof instant is after the start of the read.
        elapsedNanos[readingCount++] = Math.max(0, reading.clockNanos() - peer.clockNanos());
      }
    }
    if (readingCount < baselines.requiredCount()) {
      return UNKNOWN_NANOS;
    }
    Arrays.sort(elapsedNanos, 0, readingCount);
    long nanos = elapsedNanos[baselines.requiredCount() - 1];
    return nanos + nanos / Answer.DRIFT_DIVISOR;
  }

  /** Runs {@code listener} once, after the next response. */
  void awaitResponse(Runnable listener) {
    listeners.add(listener);
  }

  boolean hasPendingReading(ClockBaselines baselines) {
    return baselines.peers().stream().anyMatch(peer -> pendingNodeIds.contains(peer.nodeId()));
  }

  private void onResponse(int nodeId, Response response) {
    pendingNodeIds.remove(nodeId);
    if (response instanceof Response.Clock clock) {
      readingsByNode.put(nodeId, clock);
    }
    List<Runnable> dueListeners = listeners;
    listeners = new ArrayList<>();
    dueListeners.forEach(Runnable::run);
  }
}
