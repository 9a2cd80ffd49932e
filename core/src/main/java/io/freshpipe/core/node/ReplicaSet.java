package io.freshpipe.core.node;

import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.base.split.SplitPoint;
import io.freshpipe.core.consensus.raft.GroupStorage;
import io.freshpipe.core.consensus.raft.LogSnapshot;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.raft.RaftListener;
import io.freshpipe.core.consensus.raft.TransferReason;
import io.freshpipe.core.consensus.raft.ZoneLayout;
import io.freshpipe.core.controller.MetadataGuard;
import io.freshpipe.core.log.state.SnapshotStateCodec;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.serving.indexnode.FeedService;
import io.freshpipe.core.serving.view.ViewManager;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The groups that a shard hosts. It creates and deletes them as the placement changes. */
final class ReplicaSet {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSet.class);
  private static final long DELETION_RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ShardContext context;
  private final ViewManager views;
  private final FeedService feeds;
  private final LoopScheduler scheduler;
  private final MetadataGuard.Step placementStep;
  private final MetadataGuard.Step childStep;
  private final ReplicaTimers timers = new ReplicaTimers();
  private final Map<Integer, RaftGroup> groups = new HashMap<>();
  private final PartitionTable<Replica> replicasByPartition = new PartitionTable<>();
  private final List<Replica> replicas = new ArrayList<>();
  // Partitions whose files are still being deleted, and which cannot be created again until then.
  private final Set<Integer> deletingPartitions = new HashSet<>();

  // Partitions that may have files but no group.
  private final Set<Integer> orphanPartitions = new TreeSet<>();
  private final Queue<Integer> deferredChildren = new ArrayDeque<>();
  private long nextDeletionNanos;

  private boolean isMetadataCurrent;
  private long deletionCount;
  private long lastDeletionBatchId;

  ReplicaSet(ShardContext context, ViewManager views, FeedService feeds, LoopScheduler scheduler) {
    this.feeds = feeds;
    this.context = context;
    this.views = views;
    this.scheduler = scheduler;
    placementStep = context.createMetadataStep("replicas");
    childStep = context.createMetadataStep("new partitions");
  }

  List<Replica> getReplicas() {
    return replicas;
  }

  /** Returns how many replicas of partitions this process has deleted. */
  long getDeletionCount() {
    return deletionCount;
  }

  /** Returns the last batch of erasures that had started at the last of those deletions. */
  long getLastDeletionBatchId() {
    return lastDeletionBatchId;
  }

  /** Returns whether a partition without a replica here may still have files. */
  boolean mayHaveUnusedFiles() {
    return !isMetadataCurrent || !deletingPartitions.isEmpty() || !orphanPartitions.isEmpty();
  }

  ReplicaTimers getTimers() {
    return timers;
  }

  @Nullable Replica findReplica(int partition) {
    return replicasByPartition.findValue(partition);
  }

  @Nullable RaftGroup findGroup(int groupId) {
    return groups.get(groupId);
  }

  Collection<RaftGroup> getGroups() {
    return groups.values();
  }

  /** Returns the nodes that share a group with this one. */
  List<Integer> findPeerIds() {
    return Stream.concat(
            groups.values().stream().flatMap(group -> group.getHostPeerIds().stream()),
            deferredChildren.stream()
                .flatMap(
                    child ->
                        Objects.requireNonNull(context.getMetadata())
                            .getPlacement(child)
                            .hosts()
                            .stream())
                .filter(nodeId -> nodeId != context.getNodeId()))
        .distinct()
        .sorted()
        .toList();
  }

  void openGroup(GroupStorage storage) {
    int groupId = storage.getGroupId();
    if (groupId == ClusterMetadata.METADATA_GROUP) {
      groups.put(
          groupId,
          new RaftGroup(
              context.getReplication(),
              storage,
              new RaftListener() {
                @Override
                public @Nullable TransferReason findTransferReason() {
                  return acceptsWrites() ? context.findTransferReason() : TransferReason.SLOW_WAL;
                }

                @Override
                public boolean acceptsWrites() {
                  return !context.getReplication().getWal().isLowOnSpace();
                }
              }));
    } else {
      Replica replica = new Replica(context, storage, views, feeds, scheduler, timers);
      groups.put(groupId, replica.getGroup());
      replicasByPartition.setValue(groupId, replica);
      replicas.add(replica);
      timers.addPartition(groupId);
    }
  }

  /** Opening all unlisted children of a split in one step would stall the loop. */
  void openNextChild() {
    childStep.runAction(
        () -> {
          Integer child = deferredChildren.peek();
          if (child != null && !deletingPartitions.contains(child)) {
            openChild(child);
          }
          deferredChildren.poll();
        });
  }

  private void openChild(int child) {
    Placement placement = Objects.requireNonNull(context.getMetadata()).getPlacement(child);
    if (!groups.containsKey(child)) {
      openGroup(
          context
              .getReplication()
              .getWal()
              .createGroup(child, createChildSnapshot(placement, context.getSplit())));
    }
    RaftGroup group = Objects.requireNonNull(groups.get(child));
    setPlacement(group, placement);
    context.getWeight().setPartitionCount(replicas.size());
  }

  /** Allows replicas to be deleted, now that a metadata leader has confirmed the node's version. */
  void confirmMetadata() {
    if (!isMetadataCurrent) {
      isMetadataCurrent = true;
      applyPlacement();
      // The children of a discarded split may have left files too.
      IntStream.range(
              0,
              context.getSplit().id() == 0
                  ? context.getPartitionCount()
                  : context.getSplit().getTargetCount())
          .filter(context.getShardId()::ownsGroup)
          .forEach(orphanPartitions::add);
    }
    if (!orphanPartitions.isEmpty() && context.getNowNanos() >= nextDeletionNanos) {
      deleteOrphanFiles();
    }
  }

  void applyPlacement() {
    placementStep.runAction(this::reconcileGroups);
  }

  void retryFailedPlacement() {
    placementStep.retryIfDue();
  }

  private void reconcileGroups() {
    ClusterMetadata metadata = Objects.requireNonNull(context.getMetadata());
    int nodeId = context.getNodeId();
    PartitionSplit split = metadata.getSplit();
    deleteDiscardedChildren(split);
    deferredChildren.clear();
    for (int groupId = ClusterMetadata.METADATA_GROUP; groupId < split.getLogCount(); groupId++) {
      if (!context.getShardId().ownsGroup(groupId)) {
        continue;
      }
      Placement placement = metadata.getPlacement(groupId);
      boolean isHost = placement.hosts().contains(nodeId);
      if (isHost && !groups.containsKey(groupId) && !deletingPartitions.contains(groupId)) {
        if (groupId >= metadata.getPartitionCount()) {
          deferredChildren.add(groupId);
          continue;
        }
        openGroup(context.getReplication().getWal().createGroup(groupId, LogSnapshot.EMPTY));
      }
      RaftGroup group = groups.get(groupId);
      if (group == null) {
        continue;
      }
      // A log that is ahead of the metadata may hold a membership that the node has yet to learn
      // of.
      // Cached metadata may be older than the log, and so may lack a placement on this node.
      if (!isHost && isMetadataCurrent && group.getMembership().epoch() <= placement.epoch()) {
        deleteGroup(group);
        continue;
      }
      setPlacement(group, placement);
    }
    if (context.getServices().getSettings().self().role() == NodeRole.REPLICA) {
      context.getWeight().setPartitionCount(replicas.size());
    }
    timers.wakeAll();
    NodeEntry self = metadata.findNode(nodeId);
    if (context.getShardId().hasPartitions()
        && (!metadata.hasIndexNodes()
            || (self != null && self.info().role() == NodeRole.REPLICA))) {
      views.applyCatalog();
    }
  }

  /**
   * An unlisted child has nothing but copies, so an empty disk may found it with its first voters.
   */
  private static LogSnapshot createChildSnapshot(Placement placement, PartitionSplit split) {
    if (placement.epoch() >= split.id()) {
      return LogSnapshot.EMPTY;
    }
    List<Integer> voters = placement.target().stream().filter(id -> !split.omitsNode(id)).toList();
    return LogSnapshot.createFounding(
            voters, placement.epoch(), SnapshotStateCodec.encodeChildState(split))
        .withTerm(split.getFirstTerm())
        .withRemovedVoter(
            placement.target().stream()
                .filter(split::omitsNode)
                .findFirst()
                .orElse(NodeAddress.NO_NODE));
  }

  /** Never deletes a child that has switched, since it may have the only copy of a write. */
  private void deleteDiscardedChildren(PartitionSplit split) {
    for (Replica replica : List.copyOf(replicas)) {
      SplitPoint point = replica.getLog().getSplits().getLastPoint();
      boolean isUnused =
          isMetadataCurrent && replica.getGroup().getGroupId() >= split.getLogCount();
      if (point.isCopying()
          ? isUnused || split.isSuperseded(point.splitId())
          : isUnused && split.id() > 0 && point.equals(SplitPoint.NONE)) {
        deleteGroup(replica.getGroup());
      }
    }
  }

  /**
   * Deletes the files of replicas that a crash, an I/O error or a damaged WAL has left without a
   * group.
   */
  private void deleteOrphanFiles() {
    List<Integer> partitions =
        orphanPartitions.stream()
            .filter(
                partition ->
                    !groups.containsKey(partition) && !deletingPartitions.contains(partition))
            .toList();
    orphanPartitions.clear();
    deletingPartitions.addAll(partitions);
    Runnable onEnded =
        () -> {
          partitions.forEach(deletingPartitions::remove);
          applyPlacement();
        };
    context
        .getScheduler()
        .submitTask(
            WorkClass.SEALING,
            0,
            new DeletePartitionsTask(context.getRuntime().files(), partitions),
            _ -> onEnded.run(),
            failure -> {
              LOGGER.warn("deleting the files of moved replicas failed: {}", failure.toString());
              orphanPartitions.addAll(partitions);
              nextDeletionNanos = context.getNowNanos() + DELETION_RETRY_NANOS;
              onEnded.run();
            });
  }

  /**
   * A placement repeats around the ring of nodes, so the successors swap in every other round. All
   * leaderships of a failed node would otherwise go to one peer.
   */
  private void setPlacement(RaftGroup group, Placement placement) {
    int round = group.getGroupId() / Objects.requireNonNull(context.getMetadata()).nodes().size();
    ZoneLayout zones = context.getZones();
    List<Integer> voters = zones.sortNodes(placement.target());
    group.setTarget(round % 2 == 1 ? zones.swapSuccessors(voters) : voters, placement.epoch());
    group.setHosts(placement.hosts());
  }

  private void deleteGroup(RaftGroup group) {
    int groupId = group.getGroupId();
    LOGGER.info("deleting the replica of group {}, which this node no longer hosts", groupId);
    groups.remove(groupId);
    Replica replica = findReplica(groupId);
    if (replica == null) {
      group.delete();
      return;
    }
    deletionCount++;
    lastDeletionBatchId = context.getCatalog().getErasureProgress().batchId();
    replicasByPartition.setValue(groupId, null);
    replicas.remove(replica);
    timers.removePartition(groupId);
    deletingPartitions.add(groupId);
    replica.delete(
        () -> {
          deletingPartitions.remove(groupId);
          // The deletion may have failed.
          orphanPartitions.add(groupId);
          applyPlacement();
        });
  }
}
