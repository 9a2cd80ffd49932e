package io.freshpipe.core.base.runtime;

import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;

/**
 * Carries frames between nodes, on the event loop. Frames may be lost, delayed or duplicated, but
 * not altered. The receiver passes each to {@code Node.decodePeerFrame}. Connections open on
 * demand.
 */
public interface PeerTransport {
  /**
   * Returns false while frames to {@code nodeId} back up, so that the caller holds back entries.
   */
  boolean isWritable(int nodeId);

  /** Returns whether the peer's machine refused the latest connection, so its process has ended. */
  default boolean isRefusingConnections(int nodeId) {
    return false;
  }

  /** Returns whether many of the latest packets to the peer had to be retransmitted. */
  default boolean isLosingPackets(int nodeId) {
    return false;
  }

  /** Sends a frame, or drops it if the peer is unreachable or the bounded send queue is full. */
  void sendFrame(int nodeId, byte[] frame);

  /** Adds to the addresses that the node's configuration lists. */
  void updateAddresses(List<NodeAddress> nodes);

  /** Returns whether the node's configuration lists {@code node} with this peer address. */
  default boolean isSeedAddress(NodeAddress node) {
    return true;
  }
}
