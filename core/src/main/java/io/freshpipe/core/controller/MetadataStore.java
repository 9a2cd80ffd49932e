package io.freshpipe.core.controller;

import io.freshpipe.core.consensus.raft.LogEntry;
import io.freshpipe.core.consensus.raft.LogSnapshot;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.controller.ControlMessage.Deltas;
import io.freshpipe.core.controller.ControlMessage.Snapshot;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.MetadataVersions;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest committed metadata that this node knows, with the deltas that led to it. Updates come
 * from the metadata group's log and from peers, in any order and any number of times.
 */
final class MetadataStore {
  private static final int MAX_RETAINED_DELTA_COUNT = 64;
  private static final int COMPACTION_ENTRY_COUNT = 128;

  private final ArrayDeque<MetadataDelta> recentDeltas = new ArrayDeque<>();
  // The version to which each of those was applied. They share all unchanged objects.
  private final ArrayDeque<ClusterMetadata> recentBases = new ArrayDeque<>();
  private @Nullable ClusterMetadata metadata;
  private @Nullable RaftGroup appliedGroup;
  private long appliedIndex;
  private int storedEpoch;
  // Such a base is replaced at once, so that the epoch survives damage to the metadata cache.
  private boolean isBaseFromBeforeRestore;

  MetadataStore(@Nullable ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  /** Sets the restore epoch of the node's disk, which applies while there is no metadata. */
  void setStoredEpoch(int epoch) {
    storedEpoch = epoch;
  }

  @Nullable ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Returns the metadata's version, or 0 if there is none. */
  long getVersion() {
    return metadata == null ? 0 : metadata.version();
  }

  /** Returns false if this node's metadata is of another history than a peer's update. */
  boolean belongsTo(ClusterHistory history) {
    return metadata != null
        && history.containsVersion(metadata.version(), metadata.history().getCurrentId());
  }

  /** Applies a committed delta if it has the next version. */
  void applyDelta(MetadataDelta delta) {
    if (metadata != null && delta.followsVersion(metadata.version())) {
      recentBases.addLast(metadata);
      metadata = delta.applyTo(metadata);
      recentDeltas.addLast(delta);
      if (recentDeltas.size() > MAX_RETAINED_DELTA_COUNT) {
        recentDeltas.removeFirst();
        recentBases.removeFirst();
      }
    }
  }

  /** Installs committed metadata if it is newer. One from before a restore gets the new epoch. */
  void installSnapshot(ClusterMetadata snapshot) {
    if (MetadataVersions.getSequence(snapshot.version())
        > MetadataVersions.getSequence(getVersion())) {
      int ownEpoch =
          metadata == null ? storedEpoch : MetadataVersions.getRestoreEpoch(getVersion());
      metadata =
          snapshot.withRestoreEpoch(
              Math.max(ownEpoch, MetadataVersions.getRestoreEpoch(snapshot.version())));
      recentDeltas.clear();
      recentBases.clear();
    }
  }

  /** Returns the recent versions before the current one. */
  List<ClusterMetadata> listEarlierVersions() {
    return List.copyOf(recentBases);
  }

  /** Returns what a node at {@code peerVersion} lacks, or null if it lacks nothing. */
  @Nullable ControlMessage createUpdate(long peerVersion) {
    if (metadata == null || peerVersion >= metadata.version()) {
      return null;
    }
    List<MetadataDelta> deltas =
        recentDeltas.stream().dropWhile(delta -> !delta.followsVersion(peerVersion)).toList();
    return deltas.isEmpty() ? new Snapshot(metadata) : new Deltas(deltas, metadata.history());
  }

  /** Applies the group's newly committed entries, and compacts its log. */
  @SuppressWarnings("ReferenceEquality") // A replica that is hosted again is a new instance.
  void applyLog(RaftGroup group, RejectedStoreService rejectedRecords, TopicStoreService topics) {
    if (group != appliedGroup) {
      appliedGroup = group;
      appliedIndex = 0;
    }
    LogSnapshot base = group.getSnapshot();
    if (appliedIndex < base.index()) {
      byte[] encodedMetadata =
          rejectedRecords.installSnapshot(topics.installSnapshot(base.state()));
      if (encodedMetadata.length > 0) {
        ClusterMetadata snapshot = MetadataCodec.decodeMetadata(encodedMetadata);
        installSnapshot(snapshot);
        isBaseFromBeforeRestore =
            MetadataVersions.getRestoreEpoch(snapshot.version())
                < MetadataVersions.getRestoreEpoch(getVersion());
      }
      appliedIndex = base.index();
    }
    if (metadata == null) {
      // A founding base is empty, so version 1 must come from a peer.
      return;
    }
    while (appliedIndex < group.getCommitIndex()) {
      LogEntry entry = group.getEntry(++appliedIndex);
      if (entry.kind() == LogEntry.Kind.DATA
          && !topics.tryApplyEntry(group, entry)
          && !rejectedRecords.tryApplyEntry(group, entry)) {
        applyDelta(MetadataCodec.decodeDelta(entry.payload()));
      }
    }
    long logBytes = group.getBytesBetween(base.index(), appliedIndex);
    boolean isLogLong =
        appliedIndex - base.index() >= COMPACTION_ENTRY_COUNT
            || logBytes >= RejectedStore.MAX_TOTAL_BYTES;
    // A snapshot rewrites all rejected records, so it must save as many bytes of log.
    boolean savesSpace =
        isLogLong
            && logBytes
                >= rejectedRecords.listUsages().stream()
                    .mapToLong(RejectedStore.Usage::sizeBytes)
                    .sum();
    InvalidRecordPurger purger = rejectedRecords.getPurger();
    if (savesSpace
        || ((isBaseFromBeforeRestore || purger.isCompactionDue()) && appliedIndex > base.index())) {
      isBaseFromBeforeRestore = false;
      purger.recordCompaction();
      // The state may be newer than appliedIndex; the deltas that it includes are then skipped.
      group.compact(
          appliedIndex,
          topics.encodeSnapshot(
              rejectedRecords.encodeSnapshot(MetadataCodec.encodeMetadata(metadata)),
              metadata.catalog()));
    }
  }
}
