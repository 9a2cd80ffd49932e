package io.freshpipe.core.base.split;

import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.MetadataVersions;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The metadata's state of {@code split-partitions}. Each partition {@code p} below {@code
 * parentCount} is the <em>parent</em> of the <em>child</em> {@code p + parentCount}. See
 * journal/partition-splits.md.
 *
 * @param initialCount the partition count with which the cluster was created
 * @param parentCount while no split runs, the partition count
 * @param id the metadata version that last began to copy, or 0
 * @param historyId that version's history id
 * @param copiedCount that version's {@code parentCount}
 * @param switchedIds the ids of the completed splits
 * @param omittedNodeId a node that is no founding voter of the children, or null. It never changes
 *     while they exist. From feature level 4
 */
public record PartitionSplit(
    Phase phase,
    int initialCount,
    int parentCount,
    long id,
    HistoryId historyId,
    int copiedCount,
    List<Long> switchedIds,
    @Nullable Integer omittedNodeId) {
  private static final long TERMS_PER_ATTEMPT = 1 << 20;

  /** The steps of a split, in order. It ends in {@code IDLE}. */
  public enum Phase {
    IDLE,
    /** The split waits until no replica is moving or down. */
    PENDING,
    /** The children, which no routing table lists, copy their parents. They can be discarded. */
    COPYING,
    /** Routing tables list the children, and each takes over half of its parent's keys. */
    SWITCHING
  }

  /** Returns the state of a cluster that has never been split. */
  public static PartitionSplit createInitial(int partitionCount) {
    return new PartitionSplit(
        Phase.IDLE, partitionCount, partitionCount, 0, HistoryId.INITIAL, 0, List.of(), null);
  }

  public PartitionSplit withPhase(Phase newPhase) {
    return new PartitionSplit(
        newPhase,
        initialCount,
        parentCount,
        id,
        historyId,
        copiedCount,
        switchedIds,
        omittedNodeId);
  }

  /** Discards the children, and sets the node that the next ones omit. */
  public PartitionSplit restartWithout(@Nullable Integer nodeId) {
    return new PartitionSplit(
        Phase.PENDING, initialCount, parentCount, id, historyId, copiedCount, switchedIds, nodeId);
  }

  public boolean omitsNode(int nodeId) {
    return omittedNodeId != null && omittedNodeId == nodeId;
  }

  public PartitionSplit startCopying(long metadataVersion, HistoryId currentHistoryId) {
    return new PartitionSplit(
        Phase.COPYING,
        initialCount,
        parentCount,
        metadataVersion,
        currentHistoryId,
        parentCount,
        switchedIds,
        omittedNodeId);
  }

  /** Completes a split that is switching, and abandons any other. */
  public PartitionSplit endSplit() {
    return new PartitionSplit(
        Phase.IDLE,
        initialCount,
        getPartitionCount(),
        id,
        historyId,
        copiedCount,
        phase == Phase.SWITCHING
            ? Stream.concat(switchedIds.stream(), Stream.of(id)).toList()
            : switchedIds,
        null);
  }

  /** Returns whether a later attempt has replaced the children of {@code splitId}. */
  public boolean isSuperseded(long splitId) {
    return splitId < id && !switchedIds.contains(splitId);
  }

  public boolean hasChildren() {
    return phase == Phase.COPYING || phase == Phase.SWITCHING;
  }

  /** Returns whether the last children were discarded, and may have left objects in the store. */
  public boolean hasDiscardedChildren() {
    return !hasChildren() && id > 0 && copiedCount == parentCount;
  }

  /** Returns the children's first term. Their objects are thus newer than any discarded child's. */
  public long getFirstTerm() {
    return MetadataVersions.getSequence(id) * TERMS_PER_ATTEMPT;
  }

  /** Returns whether a child's {@code term} belongs to a later attempt than this one. */
  public boolean precedesTerm(long term) {
    return term >= getFirstTerm() + TERMS_PER_ATTEMPT;
  }

  public boolean isParent(int partition) {
    return hasChildren() && partition < parentCount;
  }

  public boolean isChild(int partition) {
    return partition >= parentCount && partition < getLogCount();
  }

  /** Returns the number of partitions in the routing table. */
  public int getPartitionCount() {
    return phase == Phase.SWITCHING ? getTargetCount() : parentCount;
  }

  public int getTargetCount() {
    return 2 * parentCount;
  }

  /** Returns the number of partitions that have replicas. */
  public int getLogCount() {
    return hasChildren() ? getTargetCount() : parentCount;
  }

  /** Returns the keys that a partition serves. Its files may have others too. */
  public PartitionKeys getServedKeys(int partition) {
    return selectKeys(partition, getPartitionCount());
  }

  /** Returns the keys that a partition's new files must keep. A parent keeps its child's too. */
  public PartitionKeys getStoredKeys(int partition) {
    return partition >= getLogCount()
        ? PartitionKeys.ALL
        : selectKeys(partition, isChild(partition) ? getTargetCount() : parentCount);
  }

  private PartitionKeys selectKeys(int partition, int partitionCount) {
    return partitionCount == initialCount && partition < partitionCount
        ? PartitionKeys.ALL
        : new PartitionKeys(partition, partitionCount);
  }
}
