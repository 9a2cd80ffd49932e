package io.freshpipe.core.log.partition;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.split.SplitPoint;
import io.freshpipe.core.consensus.raft.LogEntry;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Connects each parent on a node with its child, which may be on another shard. Thread-safe. */
public final class SplitLinks {
  // Both by the parent's partition.
  private final Map<Integer, ParentLog> logs = new ConcurrentHashMap<>();
  private final Map<Integer, Long> copiedOffsets = new ConcurrentHashMap<>();
  private final Set<Integer> loadingChildren = ConcurrentHashMap.newKeySet();

  /**
   * A parent's committed state.
   *
   * @param lastPoint the last one that {@code watermark} covers
   * @param entries those after {@code snapshotOffset}, up to {@code watermark}
   */
  public record ParentLog(
      long splitId,
      Watermark watermark,
      SplitPoint lastPoint,
      Watermark sealedWatermark,
      long snapshotOffset,
      List<LogEntry> entries) {
    /** Returns whether the parent has given up its child's keys. */
    public boolean hasSwitched(int partitionCount) {
      return lastPoint.partitionCount() >= partitionCount;
    }
  }

  public void publishLog(int parent, ParentLog log) {
    logs.put(parent, log);
  }

  public @Nullable ParentLog findLog(int parent, long splitId) {
    ParentLog log = logs.get(parent);
    return log != null && log.splitId() == splitId ? log : null;
  }

  public void setCopiedOffset(int parent, long offset) {
    copiedOffsets.put(parent, offset);
  }

  /** Returns the offset up to which the child has committed. */
  public long getCopiedOffset(int parent) {
    return copiedOffsets.getOrDefault(parent, 0L);
  }

  /** Sets whether a child has begun to copy, and still lacks its rows or recent ids. */
  public void setLoading(int child, boolean isLoading) {
    if (isLoading) {
      loadingChildren.add(child);
    } else {
      loadingChildren.remove(child);
    }
  }

  public int countLoadingChildren() {
    return loadingChildren.size();
  }

  public void removeLink(int parent) {
    logs.remove(parent);
    copiedOffsets.remove(parent);
  }
}
