package io.freshpipe.core.controller;

import static io.freshpipe.protocol.message.MetadataVersions.getRestoreEpoch;
import static io.freshpipe.protocol.message.MetadataVersions.getSequence;

import io.freshpipe.core.consensus.transport.MetadataStamp;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose metadata a node with none adopts. The first peer to answer may have missed a
 * restore, or may have been formatted again with other settings, so its word alone is not enough.
 * It may also belong to a copy of the cluster, so metadata that lacks most of the node's seed
 * addresses is adopted only if no other is offered.
 */
final class FirstMetadataRule {
  private static final long FOUNDING_SEQUENCE = 1;

  private final int nodeId;
  private final Set<Integer> seedIds;
  private final Predicate<NodeAddress> isSeedAddress;
  private final Map<Integer, MetadataStamp> stampsByPeer = new HashMap<>();

  private final Map<Integer, ClusterMetadata> offersByPeer = new HashMap<>();

  private final Map<Integer, List<Integer>> voterIdsByPeer = new HashMap<>();
  private final Set<Integer> peerIdsWithLeader = new HashSet<>();
  // The peers whose offers list at most half of the seed addresses.
  private final Set<Integer> foreignPeerIds = new HashSet<>();

  private long seedDeadlineNanos = Long.MAX_VALUE;
  private boolean isOverridden;

  FirstMetadataRule(int nodeId, List<Integer> seedIds, Predicate<NodeAddress> isSeedAddress) {
    this.nodeId = nodeId;
    this.seedIds = new HashSet<>(seedIds);
    this.seedIds.remove(nodeId);
    this.isSeedAddress = isSeedAddress;
  }

  void recordStamp(int peerId, MetadataStamp stamp) {
    stampsByPeer.put(peerId, stamp);
  }

  /** Notes that a peer is the metadata leader, or is in contact with one. */
  void recordLeaderContact(int peerId) {
    peerIdsWithLeader.add(peerId);
  }

  /** Stops waiting for a second peer, at an operator's command. */
  void trustOffers() {
    isOverridden = hasOffers();
  }

  boolean hasOffers() {
    return !offersByPeer.isEmpty();
  }

  void recordOffer(int senderId, ControlMessage.Snapshot snapshot, long nowNanos) {
    ClusterMetadata offer = snapshot.metadata();
    voterIdsByPeer.put(
        senderId,
        snapshot.voterIds().isEmpty() ? offer.metadataPlacement().hosts() : snapshot.voterIds());
    recordStamp(senderId, offer.createStamp(NodeRole.REPLICA, false));
    offersByPeer.put(senderId, offer);
    if (listsMostSeeds(offer)) {
      foreignPeerIds.remove(senderId);
    } else {
      foreignPeerIds.add(senderId);
      seedDeadlineNanos =
          Math.min(seedDeadlineNanos, nowNanos + ControlPlane.computeSilenceTimeoutNanos(offer));
    }
  }

  /** Returns the metadata to adopt, and forgets all offers; or returns null. */
  @Nullable ClusterMetadata takeConfirmedOffer(long nowNanos) {
    boolean acceptsForeignOffers =
        nowNanos >= seedDeadlineNanos && foreignPeerIds.containsAll(offersByPeer.keySet());
    for (Map.Entry<Integer, ClusterMetadata> entry : offersByPeer.entrySet()) {
      ClusterMetadata offer = entry.getValue();
      if ((acceptsForeignOffers || !foreignPeerIds.contains(entry.getKey()))
          && isConfirmed(entry.getKey(), offer)) {
        offersByPeer.clear();
        return offer;
      }
    }
    return null;
  }

  private boolean listsMostSeeds(ClusterMetadata offer) {
    long listedCount =
        offer.nodes().stream()
            .filter(
                node -> seedIds.contains(node.id()) && isSeedAddress.test(node.info().address()))
            .count();
    return 2 * listedCount > seedIds.size();
  }

  private boolean isConfirmed(int senderId, ClusterMetadata offer) {
    // A cluster that runs at the seed addresses has not been replaced by a copy with a later epoch.
    boolean overridesCopies =
        peerIdsWithLeader.contains(senderId) && !foreignPeerIds.contains(senderId);
    if (stampsByPeer.entrySet().stream()
        .filter(peer -> !(overridesCopies && foreignPeerIds.contains(peer.getKey())))
        .anyMatch(
            peer ->
                getRestoreEpoch(peer.getValue().version()) > getRestoreEpoch(offer.version()))) {
      return false;
    }
    return isOverridden
        || peerIdsWithLeader.contains(senderId)
        || isConfirmedByPeers(senderId, offer);
  }

  private boolean isConfirmedByPeers(int senderId, ClusterMetadata offer) {
    long supporterCount =
        stampsByPeer.entrySet().stream()
            .filter(peer -> supportsOffer(peer.getKey(), peer.getValue(), offer))
            .count();
    if (isFounding(offer)
        && supporterCount
            < stampsByPeer.values().stream().filter(stamp -> stamp.version() != 0).count()) {
      return false;
    }
    if (supporterCount >= 2) {
      return true;
    }
    boolean isDisputed =
        stampsByPeer.values().stream()
            .anyMatch(stamp -> hasSameEpoch(stamp, offer) && !sharesHistory(stamp, offer));
    return !isDisputed
        && Objects.requireNonNull(voterIdsByPeer.get(senderId)).stream()
            .allMatch(
                hostId ->
                    hostId == nodeId || stampsByPeer.containsKey(hostId) || !isUp(hostId, offer));
  }

  private boolean supportsOffer(int peerId, MetadataStamp stamp, ClusterMetadata offer) {
    // No quorum has committed version 1, so only its contents show that two peers agree.
    return isFounding(offer)
        ? stamp.version() == offer.version() && offer.equals(offersByPeer.get(peerId))
        : hasSameEpoch(stamp, offer) && sharesHistory(stamp, offer);
  }

  private static boolean hasSameEpoch(MetadataStamp stamp, ClusterMetadata offer) {
    return stamp.version() != 0
        && getRestoreEpoch(stamp.version()) == getRestoreEpoch(offer.version());
  }

  private static boolean sharesHistory(MetadataStamp stamp, ClusterMetadata offer) {
    return offer.history().containsVersion(stamp.version(), stamp.historyId());
  }

  private static boolean isFounding(ClusterMetadata metadata) {
    return getSequence(metadata.version()) == FOUNDING_SEQUENCE;
  }

  private static boolean isUp(int hostId, ClusterMetadata metadata) {
    NodeEntry entry = metadata.findNode(hostId);
    return entry != null && entry.state() == NodeState.UP;
  }
}
