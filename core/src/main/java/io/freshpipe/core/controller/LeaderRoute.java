package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Carries a store's requests to the metadata leader and its replies back, also around a cut link.
 */
final class LeaderRoute {
  private final ControlChannel channel;
  private final RandomGenerator random;
  // By origin, the node from which its latest request arrived.
  private final Map<Integer, Integer> returnHopIds = new HashMap<>();
  private List<Integer> peerHostIds = List.of();

  LeaderRoute(ControlChannel channel, RandomGenerator random) {
    this.channel = channel;
    this.random = random;
  }

  void updateRelays(@Nullable ClusterMetadata metadata, int leaderId) {
    if (metadata != null && leaderId == NodeAddress.NO_NODE) {
      peerHostIds =
          metadata.metadataPlacement().hosts().stream()
              .filter(id -> id != channel.getNodeId())
              .toList();
    }
  }

  /** A node that hears no leader may only have a cut link, so a replica of the group relays. */
  void sendRequest(int recipientId, ControlMessage request) {
    if (recipientId != NodeAddress.NO_NODE || peerHostIds.isEmpty()) {
      channel.sendMessage(recipientId, request);
      return;
    }
    int hopId = peerHostIds.get(random.nextInt(peerHostIds.size()));
    channel.sendMessage(
        hopId,
        new ControlMessage.RelayRequest(
            peerHostIds.stream().filter(id -> id != hopId).toList(), request));
  }

  void recordReturnHop(int originId, int hopId) {
    returnHopIds.put(originId, hopId);
  }

  void sendReply(int originId, ControlMessage reply) {
    int hopId = returnHopIds.getOrDefault(originId, originId);
    channel.sendMessage(
        hopId,
        hopId == originId ? reply : new ControlMessage.RelayRequest(List.of(originId), reply));
  }
}
