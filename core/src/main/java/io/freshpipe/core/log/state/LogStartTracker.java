package io.freshpipe.core.log.state;

import io.freshpipe.core.consensus.raft.LogEntry;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.restore.LocalHistory;
import io.freshpipe.core.metadata.restore.LogStart;
import io.freshpipe.core.metadata.restore.RecordedStart;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.HistoryId;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A replica's {@link LogStart} entries. As the leader, it appends and reports one for each history
 * id.
 */
public final class LogStartTracker {
  private final RaftGroup group;
  private final LocalHistory history;
  private final RandomGenerator random;
  private final NavigableMap<Long, LogStart> startsByIndex = new TreeMap<>();
  private LogStart lastStart = LogStart.NONE;
  // The inputs for which hasRecordedStart was last true, which spare each read five cache misses.
  private @Nullable LogStart matchedStart;
  private Map<Integer, RecordedStart> matchedRecordedStarts = Map.of();
  // The same for isStartCurrent, and each write.
  private @Nullable LogStart currentStart;
  private @Nullable HistoryId currentHistoryId;
  private Map<Integer, RecordedStart> currentRecordedStarts = Map.of();

  public LogStartTracker(RaftGroup group, LocalHistory history, RandomGenerator random) {
    this.group = group;
    this.history = history;
    this.random = random;
    loadStarts();
  }

  /**
   * Returns false if the replica has yet to catch up, or its log was restored without the metadata.
   */
  @SuppressWarnings("ReferenceEquality")
  public boolean hasRecordedStart() {
    if (matchedStart != lastStart || matchedRecordedStarts != history.getRecordedStarts()) {
      if (!lastStart.includesStart(getRecordedStart())) {
        return false;
      }
      matchedStart = lastStart;
      matchedRecordedStarts = history.getRecordedStarts();
    }
    return true;
  }

  /** Returns why a leader may not append records yet, or null. */
  public @Nullable String findWriteBlockedReason() {
    return history.allowsWrites() && isStartCurrent()
        ? null
        : "after a stop of all nodes, writes wait until a metadata leader has recorded the partition's start";
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isStartCurrent() {
    if (currentStart != lastStart
        || currentHistoryId != history.getId()
        || currentRecordedStarts != history.getRecordedStarts()) {
      if (!lastStart.historyId().equals(history.getId())
          || lastStart.id() != getRecordedStart().id()) {
        return false;
      }
      currentStart = lastStart;
      currentHistoryId = history.getId();
      currentRecordedStarts = history.getRecordedStarts();
    }
    return true;
  }

  /** Returns the last start at or before the entry {@code index}. */
  public LogStart getStart(long index) {
    return startsByIndex.floorEntry(index).getValue();
  }

  /** With {@code isCopying}, the log is a child of {@code parent}, which is -1 if unknown. */
  public void onTick(long lastOffset, boolean isCopying, int parent) {
    if (!group.canPropose() || !history.isOpen()) {
      return;
    }
    if (history.getId().followsVersion(lastStart.historyId().metadataVersion())) {
      ByteWriter payload = new ByteWriter();
      lastStart.createNext(history.getId(), random.nextLong(), getRecordedStart()).writeTo(payload);
      group.propose(LogEntry.Kind.START, payload.toByteArray());
    } else if (lastStart.id() != getRecordedStart().id()
        && startsByIndex.lastKey() <= group.getCommitIndex()) {
      if (isCopying) {
        reportChildStart(
            lastOffset, parent < 0 ? null : history.getRecordedStart(parent).position());
      } else {
        history.reportStart(group.getGroupId(), lastStart, lastOffset);
      }
    }
  }

  /**
   * A child has yet to copy records of earlier history ids, so only its parent's start under the
   * same id limits their offsets. A null {@code parentStart} gives no limit.
   */
  private void reportChildStart(long lastOffset, RecordedStart.@Nullable Position parentStart) {
    if (parentStart == null) {
      history.reportStart(group.getGroupId(), lastStart, Long.MAX_VALUE);
    } else if (parentStart.historyId().equals(lastStart.historyId())) {
      history.reportStart(
          group.getGroupId(), lastStart, Math.max(lastOffset, parentStart.offset()));
    }
  }

  /** Reads the starts from the log's snapshot and entries. */
  public void loadStarts() {
    startsByIndex.clear();
    lastStart = SnapshotStateCodec.decodeStart(group.getSnapshot());
    startsByIndex.put(0L, lastStart);
    group.getEntriesThrough(group.getLastIndex()).forEach(this::addEntry);
  }

  public void addEntry(LogEntry entry) {
    if (entry.kind() == LogEntry.Kind.START) {
      lastStart = LogStart.readFrom(new ByteReader(entry.payload()));
      startsByIndex.put(entry.index(), lastStart);
    }
  }

  public void discardEntry(LogEntry entry) {
    startsByIndex.remove(entry.index());
    lastStart = startsByIndex.lastEntry().getValue();
  }

  private RecordedStart getRecordedStart() {
    return history.getRecordedStart(group.getGroupId());
  }
}
