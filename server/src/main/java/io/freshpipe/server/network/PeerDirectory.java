package io.freshpipe.server.network;

import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.server.security.TransportSecurity;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** This node's identity and the addresses of its peers. Thread-safe. */
public final class PeerDirectory {
  private final String clusterId;
  private final String foundingDescription;
  private final TransportSecurity security;
  private final NodeAddress self;
  private final Map<Integer, String> peerAddresses = new ConcurrentHashMap<>();
  private final Map<Integer, String> seedAddresses;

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

  TransportSecurity getSecurity() {
    return security;
  }

  int getNodeId() {
    return self.id();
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
    if (hostAndPort == null) {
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
        clusterId, foundingDescription, self, targetId, fileTransfer, connectMillis);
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
          "node %d was formatted for %s, but node %d for %s; format every founding node with the same partitions and founding_nodes"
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
    updateAddress(hello.sender());
    return hello;
  }
}
