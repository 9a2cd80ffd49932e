package io.freshpipe.core.controller;

import io.freshpipe.core.controller.ControlMessage.Envelope;
import io.freshpipe.core.controller.ControlMessage.PeriodicRequest;
import io.freshpipe.core.controller.ControlMessage.RelayRequest;
import io.freshpipe.core.controller.ControlMessage.Relayed;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;

/** Sends the periodic messages of the metadata leader and the nodes along {@link RelayRoutes}. */
final class ControlRelay {
  /** Keeps all relays together at about 160 frames a second to the leader, at any cluster size. */
  private static final long BATCH_INTERVAL_PER_NODE_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  private final ControlChannel channel;
  private final RelayRoutes routes;
  private final List<Runnable> batchedSends = new ArrayList<>();
  private long batchIntervalNanos;
  private long batchDeadlineNanos;

  ControlRelay(ControlChannel channel) {
    this.channel = channel;
    routes = new RelayRoutes(channel.getNodeId());
  }

  RelayRoutes getRoutes() {
    return routes;
  }

  void updateNodes(List<NodeEntry> nodes) {
    routes.assignRelays(nodes);
    batchIntervalNanos = nodes.size() * BATCH_INTERVAL_PER_NODE_NANOS;
  }

  void sendUpstream(Collection<Integer> leaderIds, PeriodicRequest request, long nowNanos) {
    sendByHop(leaderIds, request, leaderId -> routes.findUpstreamHop(leaderId, nowNanos));
  }

  void sendDownstream(Collection<Integer> recipientIds, ControlMessage message) {
    sendByHop(recipientIds, message, routes::findDownstreamHop);
  }

  /** Passes on the leader's message at once, and a node's with the next batch. */
  void forwardMessage(int senderId, Envelope envelope, RelayRequest request) {
    Relayed relayed = new Relayed(senderId, envelope.senderVersion(), request.message());
    if (request.message() instanceof PeriodicRequest) {
      batchedSends.add(() -> channel.broadcastMessage(request.recipientIds(), relayed));
    } else {
      channel.broadcastMessage(request.recipientIds(), relayed);
    }
  }

  void onTick(long nowNanos) {
    if (!batchedSends.isEmpty() && nowNanos >= batchDeadlineNanos) {
      batchDeadlineNanos = nowNanos + batchIntervalNanos;
      batchedSends.forEach(Runnable::run);
      batchedSends.clear();
    }
  }

  private void sendByHop(
      Collection<Integer> recipientIds, ControlMessage message, IntUnaryOperator hopFinder) {
    List<Integer> directIds = new ArrayList<>();
    Map<Integer, List<Integer>> relayedIds = new TreeMap<>();
    for (int recipientId : recipientIds) {
      int hopId =
          recipientId == channel.getNodeId() ? recipientId : hopFinder.applyAsInt(recipientId);
      (hopId == recipientId ? directIds : relayedIds.computeIfAbsent(hopId, _ -> new ArrayList<>()))
          .add(recipientId);
    }
    channel.broadcastMessage(directIds, message);
    relayedIds.forEach((hopId, ids) -> channel.sendMessage(hopId, new RelayRequest(ids, message)));
  }
}
