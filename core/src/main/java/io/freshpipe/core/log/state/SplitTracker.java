package io.freshpipe.core.log.state;

import io.freshpipe.core.base.split.SplitPoint;
import io.freshpipe.core.consensus.raft.LogEntry;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A replica's {@link SplitPoint} entries. */
public final class SplitTracker {
  private final RaftGroup group;
  private final NavigableMap<Long, SplitPoint> pointsByIndex = new TreeMap<>();
  private SplitPoint lastPoint = SplitPoint.NONE;
  private long lastIndex;

  public SplitTracker(RaftGroup group) {
    this.group = group;
    loadPoints();
  }

  /** Returns the last point, which may be uncommitted. */
  public SplitPoint getLastPoint() {
    return lastPoint;
  }

  /** Returns the partition count that a node's metadata must have for it to serve the log. */
  public int getMinPartitionCount() {
    return lastPoint.isCopying() ? 0 : lastPoint.partitionCount();
  }

  /** Returns the last point at or before the entry {@code index}. */
  public SplitPoint getPoint(long index) {
    return index >= lastIndex ? lastPoint : pointsByIndex.floorEntry(index).getValue();
  }

  /**
   * Returns the first entry after {@code afterIndex} that skips offsets, or {@link Long#MAX_VALUE}.
   */
  public long findSkipIndex(long afterIndex) {
    return afterIndex >= lastIndex
        ? Long.MAX_VALUE
        : pointsByIndex.tailMap(afterIndex, false).entrySet().stream()
            .filter(entry -> entry.getValue().isCopying())
            .mapToLong(Map.Entry::getKey)
            .findFirst()
            .orElse(Long.MAX_VALUE);
  }

  public void proposePoint(SplitPoint point) {
    ByteWriter payload = new ByteWriter();
    point.writeTo(payload);
    group.propose(LogEntry.Kind.SPLIT, payload.toByteArray());
  }

  /** Reads the points from the log's snapshot and entries. */
  public void loadPoints() {
    pointsByIndex.clear();
    addPoint(0, SnapshotStateCodec.decodeSplitPoint(group.getSnapshot()));
    group.getEntriesThrough(group.getLastIndex()).forEach(this::addEntry);
  }

  /** Returns the entry's point, or null if it has none. */
  public @Nullable SplitPoint addEntry(LogEntry entry) {
    if (entry.kind() != LogEntry.Kind.SPLIT) {
      return null;
    }
    addPoint(entry.index(), SplitPoint.readFrom(new ByteReader(entry.payload())));
    return lastPoint;
  }

  /** Returns the entry's point, or null if it has none. */
  public @Nullable SplitPoint discardEntry(LogEntry entry) {
    SplitPoint point = pointsByIndex.remove(entry.index());
    addPoint(pointsByIndex.lastKey(), pointsByIndex.lastEntry().getValue());
    return point;
  }

  private void addPoint(long index, SplitPoint point) {
    pointsByIndex.put(index, point);
    lastIndex = index;
    lastPoint = point;
  }
}
