package io.freshpipe.server.network;

import io.freshpipe.core.consensus.transport.PeerAdmission;
import io.freshpipe.core.consensus.transport.PeerIdentity;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.server.security.TransportSecurity;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's identity and the addresses of its peers. Thread-safe. */
public final class PeerDirectory {
  private final String clusterId;
  private final String foundingDescription;
  private final TransportSecurity security;
  private final NodeAddress self;
  private final Map<Integer, String> peerAddresses = new ConcurrentHashMap<>();
  private final Map<Integer, String> seedAddresses;
  private final Map<Integer, PeerIdentity> lastIdentities = new ConcurrentHashMap<>();
  private final Set<Long> duplicateIncarnations = ConcurrentHashMap.newKeySet();
  private volatile @Nullable PeerAdmission admission;
  private volatile Consumer<String> onRetired = _ -> {};

  public PeerDirectory(
      String clusterId,
      String foundingDescription,
      NodeAddress self,
      List<NodeAddress> seeds,
      TransportSecurity security) {
    this.foundingDescription = foundingDescription;
    this.security = security;
    this.clusterId = clusterId;
    this.self = self;
    seeds.forEach(this::updateAddress);
    seedAddresses = Map.copyOf(peerAddresses);
  }

  /**
   * Makes {@code admission} check all connections. Call it before the first one.
   *
   * @param onRetired receives the reason when a peer reports that this process was replaced
   */
  public void setAdmission(PeerAdmission admission, Consumer<String> onRetired) {
    this.admission = admission;
    this.onRetired = onRetired;
  }

  TransportSecurity getSecurity() {
    return security;
  }

  int getNodeId() {
    return self.id();
  }

  boolean isSeedAddress(NodeAddress node) {
    return node.peerAddress().equals(seedAddresses.get(node.id()));
  }

  /** Returns whether a peer is a seed, but was last known at another address. */
  boolean hasLeftSeedAddress(int nodeId) {
    String seedAddress = seedAddresses.get(nodeId);
    return seedAddress != null && !seedAddress.equals(peerAddresses.get(nodeId));
  }

  /**
   * Returns whether {@code peer} has a seed's id but another address, while this node has no
   * metadata by which to refuse a copy of the cluster.
   */
  boolean mayBelongToCopy(NodeAddress peer) {
    PeerIdentity identity = findIdentity();
    return identity != null
        && identity.metadataVersion() == 0
        && seedAddresses.containsKey(peer.id())
        && !isSeedAddress(peer);
  }

  /** Returns the process of a peer with which any shard has last connected. */
  @Nullable PeerIdentity findLastIdentity(int peerId) {
    return lastIdentities.get(peerId);
  }

  /** Notes a process that has run at the same time as the connected one with its node id. */
  void recordDuplicate(long incarnation) {
    duplicateIncarnations.add(incarnation);
  }

  boolean isDuplicate(long incarnation) {
    return duplicateIncarnations.contains(incarnation);
  }

  void recordIdentity(int peerId, @Nullable PeerIdentity identity) {
    lastIdentities.compute(peerId, (_, _) -> identity);
  }

  void updateAddress(NodeAddress node) {
    peerAddresses.put(node.id(), node.peerAddress());
  }

  /**
   * Returns a peer's last known address or, with {@code prefersSeed}, its configured one if it has
   * one. Resolving its host name can block.
   */
  InetSocketAddress resolveAddress(int nodeId, boolean prefersSeed) throws IOException {
    String hostAndPort =
        (prefersSeed && seedAddresses.containsKey(nodeId) ? seedAddresses : peerAddresses)
            .get(nodeId);
    if (hostAndPort == null || hostAndPort.isEmpty()) {
      throw new IOException("the address of node " + nodeId + " is not known");
    }
    InetSocketAddress address = Sockets.resolveAddress(hostAndPort);
    if (address.isUnresolved()) {
      throw new UnknownHostException(hostAndPort);
    }
    return address;
  }

  PeerHello createHello(int targetId, boolean fileTransfer, int connectMillis) {
    return new PeerHello(
        clusterId,
        foundingDescription,
        self,
        targetId,
        fileTransfer,
        connectMillis,
        0,
        findIdentity());
  }

  PeerHello.Reply createAcceptance() {
    return new PeerHello.Reply("", findIdentity(), false);
  }

  PeerHello.Reply createRefusal(PeerHello hello, String reason) {
    PeerAdmission current = admission;
    PeerIdentity identity = hello.identity();
    return new PeerHello.Reply(
        reason,
        null,
        current != null
            && identity != null
            && current.isRetired(hello.sender().id(), identity.incarnation()));
  }

  /** Returns why a peer's process is refused, or null. */
  @Nullable String findRefusal(int peerId, @Nullable PeerIdentity identity) {
    PeerAdmission current = admission;
    if (current == null) {
      return null;
    }
    return identity == null
        ? "node " + peerId + " sent no identity"
        : current.findRefusal(peerId, identity);
  }

  /** Returns why either end refuses a connection that this node dialed, or null. */
  @Nullable String checkReply(int peerId, PeerHello.Reply reply) {
    if (reply.isRetired()) {
      onRetired.accept("node " + peerId + " reports that " + reply.refusalReason());
    }
    return reply.refusalReason().isEmpty()
        ? findRefusal(peerId, reply.identity())
        : reply.refusalReason();
  }

  private @Nullable PeerIdentity findIdentity() {
    PeerAdmission current = admission;
    return current == null ? null : current.getIdentity();
  }

  /** Decodes a hello, or throws {@link MalformedDataException} with the reason to refuse it. */
  PeerHello acceptHello(Channel channel, byte[] payload) {
    PeerHello hello = PeerHello.decodeHello(payload);
    if (!hello.clusterId().equals(clusterId)) {
      throw new MalformedDataException(
          "cluster_id '"
              + hello.clusterId()
              + "' differs from that of the node at "
              + self.peerAddress());
    }
    String refusal = security.findPeerRefusal(channel, hello.sender().id());
    if (refusal != null) {
      throw new MalformedDataException(refusal);
    }
    if (!foundingDescription.isEmpty()
        && !hello.foundingDescription().isEmpty()
        && !foundingDescription.equals(hello.foundingDescription())) {
      throw new MalformedDataException(
          "node %d was formatted for %s, but node %d for %s; format every founding node with the same partitions and founding_nodes, or after a restore, empty the data_dir of the node that differs and restore it again"
              .formatted(
                  self.id(),
                  foundingDescription,
                  hello.sender().id(),
                  hello.foundingDescription()));
    }
    if (hello.targetId() != self.id()) {
      throw new MalformedDataException(
          self.peerAddress() + " is node " + self.id() + ", not node " + hello.targetId());
    }
    if (hello.sender().id() == self.id()) {
      throw new MalformedDataException("both ends have node_id " + self.id());
    }

    return hello;
  }
}
