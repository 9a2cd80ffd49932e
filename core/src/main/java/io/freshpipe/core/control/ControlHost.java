package io.freshpipe.core.control;

import io.freshpipe.core.raft.RaftGroup;
import org.jspecify.annotations.Nullable;

/** What a node provides to its {@link ControlPlane}, on the event loop. */
public interface ControlHost {
  /** Sends a message to another node. Messages arrive in order, but any of them may be lost. */
  void sendControlMessage(int nodeId, byte[] payload);

  /** Reports a newer version. Versions between it and the previous one may be skipped. */
  void onMetadataChanged(ClusterMetadata metadata);

  /** Reports the leader's request for the report that may make a view version {@code READY}. */
  default void onConfirmationRound() {}

  /** Returns cluster time, or 0 while the node does not know it. */
  default long getTrustedTimeMillis() {
    return 0;
  }

  /** Returns this node's replica of the metadata group, or null if it hosts none. */
  @Nullable RaftGroup getMetadataGroup();

  /** Describes the node's replicas and views. Called as often as every 30 ms. */
  NodeReport collectReport();
}
