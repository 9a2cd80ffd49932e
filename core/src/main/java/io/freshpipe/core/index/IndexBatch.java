package io.freshpipe.core.index;

import io.freshpipe.core.feature.UpdateBatch;
import io.freshpipe.core.freshness.LogMark;
import java.util.List;

/**
 * Row updates, and the watermark that holds once they are applied.
 *
 * @param sequence counts the partition's batches
 */
public record IndexBatch(long sequence, LogMark mark, int recordCount, List<ViewUpdates> views) {
  /** The updates of one view version. */
  public record ViewUpdates(int viewId, UpdateBatch updates) {}
}
