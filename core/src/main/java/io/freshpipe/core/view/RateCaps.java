package io.freshpipe.core.view;

import java.util.HashMap;
import java.util.Map;

/** Gives the shards' jobs of one replay the same {@link RateCap}. Any event loop may call it. */
public final class RateCaps {
  private final Map<Integer, RateCap> capsByViewId = new HashMap<>();

  synchronized ReplayJob createJob(int viewId) {
    return new ReplayJob(viewId, capsByViewId.computeIfAbsent(viewId, _ -> new RateCap()));
  }

  synchronized void removeJob(ReplayJob job) {
    if (!job.getRateCap().removeJob(job)) {
      capsByViewId.remove(job.getViewId());
    }
  }
}
