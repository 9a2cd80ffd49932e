package io.freshpipe.core.serving.view;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Gives the shards' jobs of one replay the same {@link RateCap}. Any event loop may call it. */
public final class RateCaps {
  private final Map<Integer, RateCap> capsByViewId = new TreeMap<>();

  synchronized ReplayJob createJob(int viewId) {
    return new ReplayJob(viewId, capsByViewId.computeIfAbsent(viewId, _ -> new RateCap()));
  }

  /**
   * Divides the heap of folds among the capped replays, the highest caps first. Each gets its
   * smallest fold and an equal part of the rest, or nothing if that fold does not fit.
   *
   * @param maxFoldBytes the size of the largest fold. Two fit, and uncapped replays keep one
   */
  synchronized void divideHeap(long maxFoldBytes) {
    List<RateCap> running = capsByViewId.values().stream().filter(RateCap::isRunning).toList();
    boolean hasUncapped = !running.stream().allMatch(RateCap::isCapped);
    long freeBytes = hasUncapped ? maxFoldBytes : 2 * maxFoldBytes;
    List<FoldHeapShare> admitted = new ArrayList<>();
    for (RateCap cap :
        running.stream()
            .filter(RateCap::isCapped)
            .sorted(Comparator.comparingDouble(RateCap::getClusterRate).reversed())
            .toList()) {
      FoldHeapShare share = cap.getHeapShare();
      long minBytes = share.getMinStepBytes();
      if (minBytes <= freeBytes || (admitted.isEmpty() && !hasUncapped)) {
        freeBytes -= minBytes;
        admitted.add(share);
      } else {
        share.setLimitBytes(0);
      }
    }
    for (FoldHeapShare share : admitted) {
      share.setLimitBytes(
          Math.max(1, share.getMinStepBytes() + Math.max(0, freeBytes) / admitted.size()));
    }
  }

  synchronized void removeJob(ReplayJob job) {
    if (!job.getRateCap().removeJob(job)) {
      capsByViewId.remove(job.getViewId());
    }
  }
}
