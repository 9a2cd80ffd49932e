package io.freshpipe.core.controller;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.metadata.restore.LocalHistory;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.core.storage.objects.IdentifiedStore;
import io.freshpipe.protocol.message.ClusterHistory;
import java.io.IOException;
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

  LocalHistory getLocalHistory();

  MetadataGuard getMetadataGuard();

  default @Nullable IdentifiedStore findObjectStore() {
    return null;
  }

  /**
   * Replaces the object store's copy of {@code records}, if there is a store. A worker calls it.
   */
  default void uploadInvalidRecords(ClusterHistory history, RejectedStore records, long timeMillis)
      throws IOException {}

  /** Returns this node's replica of the metadata group, or null if it hosts none. */
  @Nullable RaftGroup getMetadataGroup();

  /**
   * Hashes whether the node has started, what its replicas lead and serve, and which builds have
   * failed. It is polled as often as every 30 ms; a report is collected early only if it changes.
   */
  long computeStateHash();

  /**
   * Asks the other event loops for their parts of {@link #collectReport}, and then runs {@code
   * onRefreshed}.
   */
  default void refreshReport(Runnable onRefreshed) {
    onRefreshed.run();
  }

  /** Describes the node's replicas and views. */
  NodeReport collectReport();
}
