package io.freshpipe.core.serving.indexnode;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.serving.indexnode.FeedMessage.JoiningView;
import io.freshpipe.core.serving.processor.LiveGroups;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** The watermarks of the groups that an index copy's feeder has left behind its index. */
final class LaggingGroups {
  // One element for each batch in the index's queue.
  private final Queue<List<JoiningView>> queuedOffsets = new ArrayDeque<>();
  private List<JoiningView> receivedOffsets = List.of();
  private Map<Integer, Lag> lagsByGroupId = new HashMap<>();

  /** {@code target} was the index's at {@code targetNanos}. Its proof applies only on arrival. */
  private record Lag(Watermark watermark, Watermark target, long targetNanos) {
    Lag advanceTo(long offset, Watermark indexWatermark, long nowNanos) {
      boolean hasArrived = offset >= target.offset();
      Watermark proven = hasArrived ? target : watermark;
      Watermark advanced = new Watermark(offset, proven.logAppendTime(), proven.proofNanos());
      return hasArrived
          ? new Lag(advanced, indexWatermark, nowNanos)
          : new Lag(advanced, target, targetNanos);
    }
  }

  /** Returns the offsets after the last received batch. They may include detached groups. */
  List<JoiningView> getReceivedOffsets() {
    return receivedOffsets;
  }

  Watermark getWatermark(int groupId, Watermark indexWatermark) {
    Lag lag = lagsByGroupId.get(groupId);
    return lag == null ? indexWatermark : lag.watermark();
  }

  /** Returns whether a group is too far behind the index to give fresh answers. */
  boolean isLagging(int groupId, long nowNanos) {
    Lag lag = lagsByGroupId.get(groupId);
    return lag != null && nowNanos - lag.targetNanos() > LiveGroups.MAX_LAG_NANOS;
  }

  void enqueueBatch(List<JoiningView> offsets) {
    receivedOffsets = offsets;
    queuedOffsets.add(offsets);
  }

  /** Follows a commit that has taken the index from {@code previous} to {@code current}. */
  void commitBatch(Watermark previous, Watermark current, long nowNanos) {
    Map<Integer, Lag> lags = new HashMap<>();
    for (JoiningView group : queuedOffsets.remove()) {
      Lag lag = lagsByGroupId.getOrDefault(group.viewId(), new Lag(previous, current, nowNanos));
      lags.put(group.viewId(), lag.advanceTo(group.offset(), current, nowNanos));
    }
    lagsByGroupId = lags;
  }

  /** Forgets the lag of a group's earlier rows. The index's queue must be empty. */
  void removeGroup(int groupId) {
    lagsByGroupId.remove(groupId);
    receivedOffsets = receivedOffsets.stream().filter(group -> group.viewId() != groupId).toList();
  }

  void clearQueue() {
    queuedOffsets.clear();
  }
}
