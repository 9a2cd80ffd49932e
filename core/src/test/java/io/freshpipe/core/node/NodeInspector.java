package io.freshpipe.core.node;

import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.indexnode.IndexCopy;
import io.freshpipe.core.partition.ResourceLimits;
import io.freshpipe.core.raft.LeaderEligibility;
import io.freshpipe.core.raft.RaftGroup;
import io.freshpipe.core.rowstore.RowMemory;
import io.freshpipe.core.rowstore.RowStoreManager;
import java.util.Collection;

/** Shows the simulator's invariants what a node keeps to itself. */
public final class NodeInspector {
  private NodeInspector() {}

  public static boolean hasSeenNewerMetadata(Node node) {
    return node.getContext().hasNewerMetadataSince(0);
  }

  public static long getClusterTimeMillis(Node node) {
    return node.getContext().getClusterClock().getTimeMillis();
  }

  public static Collection<RaftGroup> getGroups(Node node) {
    return node.getReplicaSet().getGroups();
  }

  public static Collection<IndexCopy> getIndexCopies(Node node) {
    return node.getIndexService().getCopies();
  }

  /** Returns the watermark of a partition's index, or null if the node has no such replica. */
  public static Watermark findIndexWatermark(Node node, int partition) {
    Replica replica = node.getReplicaSet().findReplica(partition);
    return replica == null ? null : replica.getIndexWatermark();
  }

  public static String describeNode(Node node) {
    StringBuilder text =
        new StringBuilder(
            "readiness "
                + node.findUnreadyReason()
                + ", metadata "
                + (node.getMetadata() == null ? 0 : node.getMetadata().version()));
    for (RaftGroup group : getGroups(node)) {
      Replica replica = node.getReplicaSet().findReplica(group.getGroupId());
      text.append(
          "\n  group %d: term %d, leader %d, base %d, commit %d, last %d, %s, %s, blocked: %s"
              .formatted(
                  group.getGroupId(),
                  group.getTerm(),
                  group.getLeaderId(),
                  group.getSnapshot().index(),
                  group.getCommitIndex(),
                  group.getLastIndex(),
                  group.getMembership(),
                  replica == null
                      ? ""
                      : replica.getLog().getEligibility() + " " + replica.collectMetrics(),
                  group.getBlockedReason()));
    }
    return text + "\n  " + node.collectMetrics().report().views();
  }

  public static boolean holdsAllData(Node node) {
    return node.getReplicaSet().getReplicas().stream()
        .allMatch(replica -> replica.getLog().getEligibility() == LeaderEligibility.SERVING);
  }

  public static RaftGroup findGroup(Node node, int groupId) {
    return node.getReplicaSet().findGroup(groupId);
  }

  public static long getLocallyFoldedCount(Node node, int viewId) {
    return node.getViews().getFoldedCount(viewId);
  }

  public static RowMemory getRowMemory(Node node) {
    return getRowStores(node).getMemory();
  }

  public static RowStoreManager getRowStores(Node node) {
    return node.getContext().getRowStores();
  }

  public static long getPendingWalBytes(Node node) {
    return node.getContext().getReplication().getWal().getPendingBytes();
  }

  public static ResourceLimits getLimits(Node node) {
    return node.getContext().getLimits();
  }

  /** Charges the inactive groups for {@code nanos} of event loop time, as costly expressions do. */
  public static void chargeInactiveGroups(Node node, long nanos) {
    node.getLiveScheduler().getDeferredScheduler().getPermits().charge((double) nanos);
    chargeInactiveFeeds(node, nanos);
  }

  public static void chargeInactiveFeeds(Node node, long nanos) {
    node.getFeedService().getInactivePermits().charge((double) nanos);
  }
}
