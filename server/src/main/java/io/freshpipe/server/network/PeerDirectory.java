package io.freshpipe.server.network;

import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.NodeAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** This node's identity and the addresses of its peers. Thread-safe. */
public final class PeerDirectory {
  private final String clusterId;
  private final NodeAddress self;
  private final Map<Integer, String> peerAddresses = new ConcurrentHashMap<>();

  public PeerDirectory(String clusterId, NodeAddress self, List<NodeAddress> seeds) {
    this.clusterId = clusterId;
    this.self = self;
    seeds.forEach(this::updateAddress);
  }

  int getNodeId() {
    return self.id();
  }

  void updateAddress(NodeAddress node) {
    peerAddresses.put(node.id(), node.peerAddress());
  }

  /** Returns a peer's address. Resolving its host name can block. */
  InetSocketAddress resolveAddress(int nodeId) throws IOException {
    String hostAndPort = peerAddresses.get(nodeId);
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
    return new PeerHello(clusterId, self, targetId, fileTransfer, connectMillis);
  }

  /** Decodes a hello, or throws {@link MalformedDataException} with the reason to refuse it. */
  PeerHello acceptHello(byte[] payload) {
    PeerHello hello = PeerHello.decodeHello(payload);
    if (!hello.clusterId().equals(clusterId)) {
      throw new MalformedDataException(
          "cluster_id '"
              + hello.clusterId()
              + "' differs from that of the node at "
              + self.peerAddress());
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
