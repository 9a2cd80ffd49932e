package io.freshpipe.core.simulation;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.base.split.SplitPoint;
import io.freshpipe.core.consensus.raft.LogEntry;
import io.freshpipe.core.consensus.raft.LogPosition;
import io.freshpipe.core.consensus.raft.Membership;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.node.ReplicaInspector;
import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.core.operations.backup.StoredLog;
import io.freshpipe.core.serving.indexnode.IndexCopy;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * Watches every replica after every step. It checks Raft's invariants, and builds the true log of
 * each partition, with the true instant at which each record was accepted.
 */
final class LogObserver {
  private static final long CLOCK_ROUNDING_NANOS = 10;

  private final Timeline timeline;
  private final Map<Integer, GroupTruth> groups = new TreeMap<>();
  private final Map<Object, Progress> progressByReplica = new HashMap<>();
  private final Map<Milestone, IntConsumer> triggers = new EnumMap<>(Milestone.class);
  private final Map<Integer, Long> foundingIds = new HashMap<>();
  private final ViewHistory views = new ViewHistory();
  private boolean allowsMetadataFailures;
  private ClusterMetadata newestMetadata;
  private int partitionStride = 1;
  private boolean mayHaveLostEntries;
  private int recordedLossCount;

  /** A step of the protocol just after which a fault is most likely to expose a bug. */
  enum Milestone {
    ELECTION,
    MEMBERSHIP_CHANGE,
    PARTITION_MEMBERSHIP_CHANGE,
    COMMIT,
    BASE_CHANGE
  }

  private static final class GroupTruth {
    final Map<Long, Integer> leaderByTerm = new HashMap<>();
    final Map<LogPosition, Long> acceptedNanos = new HashMap<>();
    final Map<Long, LogEntry> committedEntries = new HashMap<>();
    final List<TrueRecord> records = new ArrayList<>();
    ObjectManifest manifest = ObjectManifest.EMPTY;
    SplitPoint splitPoint = SplitPoint.NONE;

    /** The nodes whose log has held each membership. */
    final Map<Membership, Set<Integer>> holderIdsByMembership = new HashMap<>();

    /** The latest true instant that any replica has claimed for each offset. */
    final Map<Long, Long> proofByOffset = new TreeMap<>();
  }

  private static final class Progress {
    long commitIndex;
    long baseIndex;
    long leaderTerm;
    long leaderLastIndex;
    long proofNanos;
    long logProofNanos;
    Membership membership;
  }

  LogObserver(Timeline timeline) {
    this.timeline = timeline;
  }

  /** Restricts the checks to the metadata group and the multiples of {@code stride}. */
  void setPartitionStride(int stride) {
    partitionStride = stride;
  }

  boolean isChecked(int groupId) {
    return groupId == ClusterMetadata.METADATA_GROUP || groupId % partitionStride == 0;
  }

  /** Returns whether a rollback or {@link #trustDisk} has run. */
  boolean mayHaveLostEntries() {
    return mayHaveLostEntries;
  }

  /** Returns how often the metadata's history has invalidated all sessions. */
  int getRecordedLossCount() {
    return recordedLossCount;
  }

  /** Runs an operator's {@code recover}, after which sessions are refused once. */
  void trustDisk(SimulatedProcess process) {
    mayHaveLostEntries = true;
    process.runOnLoop(() -> process.getNode().trustDisk(_ -> true));
  }

  ViewHistory getViews() {
    return views;
  }

  ClusterMetadata getNewestMetadata() {
    return newestMetadata;
  }

  /** Returns a partition's committed records; the index of each is its offset minus 1. */
  List<TrueRecord> getRecords(int partition) {
    return getTruth(partition).records;
  }

  /** Returns the partition whose log has all committed records of the key of {@code record}. */
  int findAcceptingPartition(EncodedEvent.KeyRecord record) {
    return findAcceptingPartition(record.computePartition(newestMetadata.getPartitionCount()));
  }

  int findAcceptingPartition(int partition) {
    return getTruth(partition).splitPoint.isCopying()
        ? partition - newestMetadata.getSplit().parentCount()
        : partition;
  }

  void loadManifests(RestorePoint point) {
    try {
      for (StoredLog log : point.logs()) {
        getTruth(log.manifestKey().partition()).manifest =
            ObjectManifest.readObject(point.store(), log.manifestKey());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  ObjectManifest getManifest(int partition) {
    return getTruth(partition).manifest;
  }

  long getCommitIndex(int groupId) {
    return getTruth(groupId).committedEntries.size() + 1L;
  }

  /** Returns an action that forgets what a partition commits from now on, as all its WALs do. */
  Runnable prepareRollback(int partition) {
    GroupTruth truth = getTruth(partition);
    long commitIndex = getCommitIndex(partition);
    int recordCount = truth.records.size();
    ClusterMetadata metadata = newestMetadata;
    Set<Long> terms = Set.copyOf(truth.leaderByTerm.keySet());
    Map<Long, Long> proofByOffset = Map.copyOf(truth.proofByOffset);
    ObjectManifest manifest = truth.manifest;
    return () -> {
      mayHaveLostEntries = true;
      truth.manifest = manifest;
      if (partition == ClusterMetadata.METADATA_GROUP) {
        recordedLossCount += metadata.history().equals(newestMetadata.history()) ? 0 : 1;
        newestMetadata = metadata;
      }
      truth.leaderByTerm.keySet().retainAll(terms);
      truth.acceptedNanos.keySet().removeIf(position -> !terms.contains(position.term()));
      truth.committedEntries.keySet().removeIf(index -> index > commitIndex);
      truth.records.subList(recordCount, truth.records.size()).clear();
      truth.proofByOffset.clear();
      truth.proofByOffset.putAll(proofByOffset);
    };
  }

  /** Calls {@code trigger} once, with the id of the next node that reaches {@code milestone}. */
  void setTrigger(Milestone milestone, IntConsumer trigger) {
    triggers.put(milestone, trigger);
  }

  void allowMetadataFailures() {
    allowsMetadataFailures = true;
  }

  /** Unlike {@link #observeNode}, this may run inside a duty cycle. */
  void observeMetadata(SimulatedProcess process) {
    ClusterMetadata metadata = process.getNode().getMetadata();
    if (metadata != null
        && (newestMetadata == null || metadata.version() > newestMetadata.version())) {
      foundChildren(metadata.getSplit());
      if (newestMetadata != null
          && !metadata.history().isValid(newestMetadata.history().getCurrentId())) {
        recordedLossCount++;
      }
      newestMetadata = metadata;
      views.observeCatalog(metadata.catalog(), timeline.getWallMillis());
    }
  }

  void observeNode(SimulatedProcess process) {
    String metadataFailure = process.getNode().getMetadataGuard().findFailure();
    if (metadataFailure != null && !allowsMetadataFailures) {
      throw new AssertionError("node " + process.getNodeId() + ": " + metadataFailure);
    }
    observeMetadata(process);
    for (IndexCopy copy : NodeInspector.getIndexCopies(process.getNode())) {
      if (isDiscardedChild(process, copy.partition())) {
        continue;
      }
      observeWatermark(
          process,
          getTruth(copy.partition()),
          progressByReplica.computeIfAbsent(copy, _ -> new Progress()),
          copy.index().getMark().watermark());
    }
    for (RaftGroup group : NodeInspector.getGroups(process.getNode())) {
      if (!isChecked(group.getGroupId()) || isDiscardedChild(process, group.getGroupId())) {
        continue;
      }
      GroupTruth truth = getTruth(group.getGroupId());
      Progress progress = progressByReplica.computeIfAbsent(group, _ -> new Progress());
      if (!group.getMembership().equals(progress.membership)) {
        observeMembership(process.getNodeId(), group, truth, progress);
      }
      if (group.isLeader()) {
        observeLeader(process.getNodeId(), group, truth, progress);
      }
      for (long index = Math.max(progress.commitIndex, group.getSnapshot().index()) + 1;
          index <= group.getCommitIndex();
          index++) {
        observeCommit(process.getNodeId(), group, truth, group.getEntry(index));
        fireTrigger(Milestone.COMMIT, process.getNodeId());
      }
      progress.commitIndex = group.getCommitIndex();
      if (progress.baseIndex != group.getSnapshot().index()) {
        progress.baseIndex = group.getSnapshot().index();
        fireTrigger(Milestone.BASE_CHANGE, process.getNodeId());
      }
      Watermark watermark = NodeInspector.findIndexWatermark(process.getNode(), group.getGroupId());
      observeWatermark(process, truth, progress, watermark);
      // The index takes the log's watermark only on demand, but a read could come at any time.
      Watermark logWatermark =
          ReplicaInspector.findLogWatermark(process.getNode(), group.getGroupId());
      if (logWatermark != null && logWatermark.proofNanos() > progress.logProofNanos) {
        progress.logProofNanos = logWatermark.proofNanos();
        recordClaim(process, truth, logWatermark);
      }
    }
  }

  /** Checks that no record was accepted before an instant that a lower offset claimed. */
  void checkWatermarks() {
    groups.forEach(
        (partition, truth) ->
            truth.proofByOffset.forEach(
                (offset, proofNanos) -> {
                  if (offset < truth.records.size()) {
                    TrueRecord next = truth.records.get(offset.intValue());
                    if (next.acceptedNanos() + CLOCK_ROUNDING_NANOS < proofNanos) {
                      throw new InvariantViolation(
                          "true watermark",
                          "partition "
                              + partition
                              + " claimed offset "
                              + offset
                              + " at "
                              + proofNanos
                              + ", but then committed "
                              + next);
                    }
                  }
                }));
  }

  private void observeMembership(int nodeId, RaftGroup group, GroupTruth truth, Progress progress) {
    Membership previous = progress.membership;
    progress.membership = group.getMembership();
    truth
        .holderIdsByMembership
        .computeIfAbsent(progress.membership, _ -> new HashSet<>())
        .add(nodeId);
    if (!group.isLeader() || previous == null) {
      return;
    }
    fireTrigger(Milestone.MEMBERSHIP_CHANGE, nodeId);
    if (group.getGroupId() != ClusterMetadata.METADATA_GROUP) {
      fireTrigger(Milestone.PARTITION_MEMBERSHIP_CHANGE, nodeId);
    }

    for (int voterId : previous.voters()) {
      if (progress.membership.isVoter(voterId)
          && progress.leaderTerm == group.getTerm()
          && !truth.holderIdsByMembership.get(previous).contains(voterId)) {
        throw new InvariantViolation(
            "kept voters store each membership",
            "group "
                + group.getGroupId()
                + " left "
                + previous
                + " before node "
                + voterId
                + " had it");
      }
    }
  }

  private void observeLeader(int nodeId, RaftGroup group, GroupTruth truth, Progress progress) {
    if (progress.leaderTerm != group.getTerm()) {
      Integer otherId = truth.leaderByTerm.put(group.getTerm(), nodeId);
      if (otherId != null) {
        throw new InvariantViolation(
            "one leader in a term",
            "group "
                + group.getGroupId()
                + " elected nodes "
                + otherId
                + " and "
                + nodeId
                + " in term "
                + group.getTerm());
      }
      progress.leaderTerm = group.getTerm();
      fireTrigger(Milestone.ELECTION, nodeId);
      progress.leaderLastIndex = group.getSnapshot().index();
    }
    while (progress.leaderLastIndex < group.getLastIndex()) {
      LogEntry entry = group.getEntry(++progress.leaderLastIndex);
      truth.acceptedNanos.putIfAbsent(
          new LogPosition(entry.term(), entry.index()), timeline.getNowNanos());
    }
  }

  private void observeCommit(int nodeId, RaftGroup group, GroupTruth truth, LogEntry entry) {
    LogEntry first = truth.committedEntries.putIfAbsent(entry.index(), entry);
    if (first != null
        && (first.term() != entry.term() || !Arrays.equals(first.payload(), entry.payload()))) {
      throw new InvariantViolation(
          "committed entries agree",
          "group "
              + group.getGroupId()
              + " index "
              + entry.index()
              + " has term "
              + entry.term()
              + " on node "
              + nodeId
              + ", but was committed with term "
              + first.term());
    }
    if (first == null && entry.kind() == LogEntry.Kind.OBJECT) {
      truth.manifest =
          truth.manifest.withObject(StoredObject.readFrom(new ByteReader(entry.payload())));
    }
    if (first == null && entry.kind() == LogEntry.Kind.SPLIT) {
      observeSplitPoint(
          group.getGroupId(), truth, SplitPoint.readFrom(new ByteReader(entry.payload())));
    }
    if (first == null && entry.kind() == LogEntry.Kind.DATA && group.getGroupId() >= 0) {
      RecordBatch batch = RecordBatch.decode(entry.payload());
      long acceptedNanos = truth.acceptedNanos.get(new LogPosition(entry.term(), entry.index()));
      if (truth.splitPoint.isCopying()) {
        copyParentRecords(group.getGroupId(), truth, batch.getLastOffset());
        return;
      }
      for (TrueRecord record :
          TrueRecord.decodeBatch(batch, truth.records.size() + 1L, acceptedNanos)) {
        int partitionCount = truth.splitPoint.partitionCount();
        // The marker after a release of staged records belongs to its log, and has no key.
        boolean isReleaseMarker = record.streamId() == 0 && record.eventId().isEmpty();
        if (partitionCount > 0
            && !isReleaseMarker
            && record.computePartition(partitionCount) != group.getGroupId()) {
          throw new InvariantViolation(
              "a split partition takes only its own keys",
              "partition " + group.getGroupId() + " committed " + record);
        }
        truth.records.add(record);
      }
    }
  }

  private void foundChildren(PartitionSplit split) {
    if (split.phase() == PartitionSplit.Phase.COPYING
        && split.id() != newestMetadata.getSplit().id()) {
      for (int child = split.parentCount(); child < split.getLogCount(); child++) {
        groups.remove(child);
        foundingIds.put(child, split.id());
        getTruth(child).splitPoint = SplitPoint.createFirst(split);
      }
    }
  }

  /** Returns whether a node has yet to learn of the split that founded a partition. */
  private boolean isDiscardedChild(SimulatedProcess process, int groupId) {
    return foundingIds.containsKey(groupId)
        && foundingIds.get(groupId) > NodeInspector.getSplit(process.getNode(), groupId).id();
  }

  private void observeSplitPoint(int partition, GroupTruth truth, SplitPoint point) {
    if (point.isCopying()) {
      copyParentRecords(partition, truth, point.offset());
    } else if (truth.splitPoint.isCopying()) {
      SplitPoint parentPoint = getParentTruth(partition, truth).splitPoint;
      if (parentPoint.splitId() != point.splitId()
          || parentPoint.offset() != truth.records.size()) {
        throw new InvariantViolation(
            "a child takes over where its parent has stopped", point + " follows " + parentPoint);
      }
    }
    truth.splitPoint = point;
  }

  /** A copied record was accepted when the parent appended it. */
  private void copyParentRecords(int child, GroupTruth truth, long throughOffset) {
    truth.records.addAll(
        getParentTruth(child, truth).records.subList(truth.records.size(), (int) throughOffset));
  }

  private GroupTruth getParentTruth(int child, GroupTruth truth) {
    return getTruth(child - truth.splitPoint.partitionCount() / 2);
  }

  private void fireTrigger(Milestone milestone, int nodeId) {
    IntConsumer trigger = triggers.remove(milestone);
    if (trigger != null) {
      trigger.accept(nodeId);
    }
  }

  private GroupTruth getTruth(int groupId) {
    return groups.computeIfAbsent(groupId, _ -> new GroupTruth());
  }

  private static void observeWatermark(
      SimulatedProcess process, GroupTruth truth, Progress progress, Watermark watermark) {
    if (watermark != null && watermark.proofNanos() > progress.proofNanos) {
      progress.proofNanos = watermark.proofNanos();
      recordClaim(process, truth, watermark);
    }
  }

  private static void recordClaim(SimulatedProcess process, GroupTruth truth, Watermark watermark) {
    truth.proofByOffset.merge(
        watermark.offset(),
        process.getClock().convertToTrueNanos(watermark.proofNanos()),
        Math::max);
  }
}
