package io.freshpipe.core.compute.feature;

import java.util.function.Supplier;

/** Partial buckets of a {@link BucketSeries}. */
final class SeriesCombiner extends BucketCombiner {
  private final BucketLayout layout;
  private final BucketPage total;

  SeriesCombiner(BucketLayout layout, Window window, long firstBucket) {
    super(window, firstBucket, layout.getStride());
    this.layout = layout;
    total = layout.createPage();
  }

  @Override
  void addToOpenedNode(Updates updates, int start, int end, SectionScratch scratch) {
    if (layout.canAddRuns()) {
      layout.addRun(buckets.page, buckets.base, updates, start, end);
      return;
    }
    BucketTargets targets = scratch.targets;
    for (int i = start; i < end; i++) {
      targets.updateIndexes[targets.size] = i;
      targets.bases[targets.size] = buckets.base;
      if (++targets.size == BucketTargets.CAPACITY || i == end - 1) {
        layout.addUpdates(buckets.page, updates, targets);
      }
    }
  }

  @Override
  public boolean movePartial(int keyId, Supplier<RowSection> section, SectionScratch scratch) {
    if (!buckets.pollNode(keyId)) {
      return false;
    }
    if (!layout.isEmpty(buckets.page, buckets.base)) {
      ((BucketSeries) section.get()).addBucket(buckets.page, buckets.base, total);
    }
    return true;
  }
}
