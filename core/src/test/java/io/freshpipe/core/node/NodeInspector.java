package io.freshpipe.core.node;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.core.consensus.raft.LeaderEligibility;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.ResourceLimits;
import io.freshpipe.core.serving.indexnode.FeedMessage;
import io.freshpipe.core.serving.indexnode.IndexCopy;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.core.storage.rowstore.RowStoreManager;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/**
 * Shows the simulator's invariants what a node keeps to itself. State that each shard has is that
 * of the owner of partition 0.
 */
public final class NodeInspector {
  private NodeInspector() {}

  public static boolean hasSeenNewerMetadata(Node node) {
    return node.getShards().stream().anyMatch(shard -> shard.getContext().hasNewerMetadataSince(0));
  }

  public static long getClusterTimeMillis(Node node) {
    return getOwner(node, 0).getContext().getClusterClock().getTimeMillis();
  }

  public static Collection<RaftGroup> getGroups(Node node) {
    return collectFromShards(node, shard -> shard.getReplicaSet().getGroups());
  }

  public static Collection<IndexCopy> getIndexCopies(Node node) {
    return collectFromShards(node, shard -> shard.getIndexService().getCopies());
  }

  /** Returns the watermark of a partition's index, or null if the node has no such replica. */
  public static Watermark findIndexWatermark(Node node, int partition) {
    Replica replica = getOwner(node, partition).getReplicaSet().findReplica(partition);
    return replica == null ? null : replica.getIndexWatermark();
  }

  public static String describeNode(Node node, String unreadyReason, NodeMetrics metrics) {
    StringBuilder text =
        new StringBuilder(
            "readiness "
                + unreadyReason
                + ", metadata "
                + (node.getMetadata() == null ? 0 : node.getMetadata().version()));
    for (RaftGroup group : getGroups(node)) {
      Replica replica =
          getOwner(node, group.getGroupId()).getReplicaSet().findReplica(group.getGroupId());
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
    return text + "\n  " + metrics.report().views();
  }

  public static String findControlProblem(Node node) {
    return node.getControlService().getPlane().findControlProblem();
  }

  public static void reportLoss(Node node, int partition) {
    node.getControlService().getLocalHistory().reportLoss(partition);
  }

  public static boolean holdsAllData(Node node) {
    return collectFromShards(node, shard -> shard.getReplicaSet().getReplicas()).stream()
        .allMatch(replica -> replica.getLog().getEligibility() == LeaderEligibility.SERVING);
  }

  public static long countHistoryRecords(Node node) {
    return collectFromShards(node, shard -> shard.getReplicaSet().getReplicas()).stream()
        .mapToLong(replica -> replica.getLog().getHistory().getRecordCount())
        .sum();
  }

  public static RaftGroup findGroup(Node node, int groupId) {
    return getOwner(node, groupId).getReplicaSet().findGroup(groupId);
  }

  public static long getLocallyFoldedCount(Node node, int viewId) {
    return node.getShards().stream()
        .mapToLong(shard -> shard.getViews().getFoldedCount(viewId))
        .sum();
  }

  public static RowMemory getRowMemory(Node node) {
    return getRowStores(node).getMemory();
  }

  public static RowStoreManager getRowStores(Node node) {
    return getOwner(node, 0).getContext().getRowStores();
  }

  public static long getPendingWalBytes(Node node) {
    return getOwner(node, 0).getContext().getReplication().getWal().getPendingBytes();
  }

  public static ResourceLimits getLimits(Node node) {
    return getOwner(node, 0).getContext().getLimits();
  }

  /** Charges the inactive groups for {@code nanos} of event loop time, as costly expressions do. */
  public static void chargeInactiveGroups(Node node, long nanos) {
    node.getShards()
        .forEach(shard -> shard.getScheduler().getInactivePermits().charge((double) nanos));
    chargeInactiveFeeds(node, nanos);
  }

  public static void chargeInactiveFeeds(Node node, long nanos) {
    node.getShards()
        .forEach(shard -> shard.getFeedService().getInactivePermits().charge((double) nanos));
  }

  static Shard getOwner(Node node, int groupId) {
    return node.getShards()
        .get(ShardId.selectOwnerIndex(groupId, node.getShards().getFirst().getId().shardCount()));
  }

  private static <T> Collection<T> collectFromShards(
      Node node, Function<Shard, Collection<T>> getItems) {
    List<T> items = new ArrayList<>();
    node.getShards().forEach(shard -> items.addAll(getItems.apply(shard)));
    return items;
  }

  /** Delivers one progress report from the shard of an index node that would own partition 0. */
  public static void reportIndexShardProgress(Node node, int indexNodeId) {
    for (Shard shard : node.getShards()) {
      long nowNanos = shard.getContext().getNowNanos();
      shard
          .getFeedService()
          .onMessage(
              new FeedMessage.Progress(0, List.of()),
              new FrameStamp(indexNodeId, new ShardId(1, ShardId.MAX_SHARD_COUNT), 0, 0, nowNanos),
              null);
    }
  }

  /** Acts as if peers kept naming the next metadata version, until one really does. */
  public static void announceNewerMetadata(Node node) {
    long version = node.getMetadata().version();
    node.getShards()
        .forEach(
            shard ->
                shard
                    .getContext()
                    .getPeerVersions()
                    .recordFrame(new FrameStamp(0, 0, 0, Long.MAX_VALUE), version + 1, version));
  }

  /** Returns the state that the shard of {@code groupId} has applied. */
  public static PartitionSplit getSplit(Node node, int groupId) {
    return getOwner(node, groupId).getContext().getSplit();
  }
}
