package io.freshpipe.core.metadata.restore;

import io.freshpipe.protocol.message.HistoryId;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one process knows of the cluster's history id. The control plane keeps it, and each shard
 * has a copy.
 *
 * <p>The history is <em>open</em> once the process knows that its id was added after the last full
 * stop: it added the id, or heard from a running process whose history is open. Only then are
 * writes accepted, since a backup may have been taken under any other id.
 */
public final class LocalHistory {
  private final long nonce;
  private final Map<Integer, LogStart> unrecordedStarts = new TreeMap<>();
  private final Map<Integer, Long> unrecordedStartOffsets = new TreeMap<>();

  // The recorded loss count of each partition when this node reported a loss.
  private final Map<Integer, Integer> unrecordedLosses = new TreeMap<>();
  private Map<Integer, RecordedStart> recordedStarts = Map.of();
  private HistoryId id = HistoryId.INITIAL;
  private boolean isOpen;
  private boolean isStored;
  private boolean isSuperseded;
  private boolean isMarkedRestored;
  private @Nullable String erasureWaitReason;

  /** {@code nonce} must be random. */
  public LocalHistory(long nonce) {
    this.nonce = nonce;
  }

  public HistoryId getId() {
    return id;
  }

  /** Returns whether this process, as the metadata leader, has added the current id. */
  public boolean hasAddedId() {
    return id.nonce() == nonce;
  }

  public boolean isOpen() {
    return isOpen;
  }

  /** Returns whether {@code restore} has marked the node's data since its id was added. */
  public boolean isMarkedRestored() {
    return isMarkedRestored;
  }

  /** Returns an id that opens this process's history once the metadata has it. */
  public HistoryId createId(long metadataVersion) {
    return new HistoryId(metadataVersion, nonce);
  }

  public RecordedStart getRecordedStart(int partition) {
    return recordedStarts.getOrDefault(partition, RecordedStart.NONE);
  }

  /** Returns an immutable map, which is replaced whenever a start changes. */
  public Map<Integer, RecordedStart> getRecordedStarts() {
    return recordedStarts;
  }

  public void applyMetadata(
      long version, HistoryId currentId, Map<Integer, RecordedStart> newRecordedStarts) {
    if (!currentId.equals(id)) {
      id = currentId;
      isStored = false;
      isSuperseded = false;
    }
    isOpen |= id.nonce() == nonce;
    isMarkedRestored = id.precedesRestoreOf(version);
    setRecordedStarts(newRecordedStarts);
  }

  private void setRecordedStarts(Map<Integer, RecordedStart> starts) {
    recordedStarts = starts;
    removeRecordedLosses();
  }

  private void removeRecordedLosses() {
    unrecordedLosses
        .entrySet()
        .removeIf(loss -> loss.getValue() != getRecordedStart(loss.getKey()).lossCount());
  }

  public State getState() {
    return new State(
        id, recordedStarts, isOpen, isStored, isSuperseded, isMarkedRestored, erasureWaitReason);
  }

  /** Updates a shard's copy, which keeps what its own peers have reported of the same id. */
  public void applyState(State state) {
    isSuperseded = state.isSuperseded() || (isSuperseded && id.equals(state.id()));
    id = state.id();
    setRecordedStarts(state.recordedStarts());
    isOpen |= state.isOpen();
    isStored = state.isStored();
    isMarkedRestored = state.isMarkedRestored();
    erasureWaitReason = state.erasureWaitReason();
  }

  /** Notes the metadata version that a restart would load. */
  public void recordStoredVersion(long version) {
    isStored = version >= id.metadataVersion();
  }

  /** Notes the id of a peer whose history is open. */
  public void recordOpenPeer(HistoryId peerId) {
    isOpen |= peerId.equals(id);
    isSuperseded |= peerId.followsVersion(id.metadataVersion());
  }

  /** Sets why the node's catalog may lack erasures, or null. */
  public void setErasureWaitReason(@Nullable String reason) {
    erasureWaitReason = reason;
  }

  /** Returns why an answer must not be given under the node's id, or null. */
  public @Nullable String findReadBlockedReason() {
    if (isMarkedRestored) {
      return "the node was restored, and waits for a metadata leader";
    }
    return isSuperseded ? "the node is fetching the cluster's new history id" : erasureWaitReason;
  }

  /** Returns whether writes may be acknowledged under the node's id. */
  public boolean allowsWrites() {
    return isOpen && isStored;
  }

  /**
   * Queues a committed start for the metadata leader. The caller repeats it until it is recorded.
   */
  public void reportStart(int partition, LogStart start, long lastOffset) {
    unrecordedStarts.put(partition, start);
    unrecordedStartOffsets.put(partition, lastOffset);
  }

  /** Reports, until it is recorded, that a partition may have lost committed entries. */
  public void reportLoss(int partition) {
    unrecordedLosses.put(partition, getRecordedStart(partition).lossCount());
  }

  /**
   * Drops the losses of a split's discarded children. {@code logCount} must be a leader's, since
   * the node's logs can be newer than its metadata.
   */
  public void removeDiscardedLosses(int logCount) {
    unrecordedLosses.keySet().removeIf(partition -> partition >= logCount);
  }

  /** Takes over the report of a shard's copy. */
  public void addReport(Report report) {
    unrecordedStarts.putAll(report.starts());
    unrecordedStartOffsets.putAll(report.startOffsets());
    report
        .lossCounts()
        .forEach((partition, count) -> unrecordedLosses.merge(partition, count, Math::max));
    removeRecordedLosses();
  }

  /** Returns what the metadata leader has yet to record, or null. */
  public @Nullable Report takeReport() {
    if (unrecordedStarts.isEmpty() && unrecordedLosses.isEmpty()) {
      return null;
    }
    Report report =
        new Report(
            new TreeMap<>(unrecordedStarts),
            new TreeMap<>(unrecordedLosses),
            new TreeMap<>(unrecordedStartOffsets));
    unrecordedStarts.clear();
    unrecordedStartOffsets.clear();
    return report;
  }

  /** What the control plane passes to the shards. */
  public record State(
      HistoryId id,
      Map<Integer, RecordedStart> recordedStarts,
      boolean isOpen,
      boolean isStored,
      boolean isSuperseded,
      boolean isMarkedRestored,
      @Nullable String erasureWaitReason) {}

  /**
   * A node's requests to the metadata leader, by partition.
   *
   * @param lossCounts the recorded counts to increment
   * @param startOffsets each log's last offset, at or after its start; for a child that is copying,
   *     at least its parent's
   */
  public record Report(
      Map<Integer, LogStart> starts,
      Map<Integer, Integer> lossCounts,
      Map<Integer, Long> startOffsets) {}
}
