package io.freshpipe.core.serving.index;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.compute.feature.UpdateBatch;
import java.util.List;

/**
 * Row updates, and the watermark that holds once they are applied.
 *
 * @param sequence counts the partition's batches
 */
public record IndexBatch(
    long sequence, IndexedWatermark mark, int recordCount, List<ViewUpdates> views) {
  /** The updates of one view version. */
  public record ViewUpdates(int viewId, UpdateBatch updates) {}
}
