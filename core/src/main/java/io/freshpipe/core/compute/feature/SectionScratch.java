package io.freshpipe.core.compute.feature;

/** The scratch space that one thread lends to the sections of the row that it works on. */
final class SectionScratch {
  /** Empty between calls. */
  final BucketTargets targets = new BucketTargets();

  final BucketEntries entries = new BucketEntries();
  final RepeatFilter repeats = new RepeatFilter();

  /** One column of a {@link BucketPage}. */
  final long[] column = new long[BucketList.MAX_PAGE_BUCKET_COUNT];

  final OccurrenceSorter sorter = new OccurrenceSorter();
  final BucketEntries values = new BucketEntries();
  final BucketEntries coupons = new BucketEntries();
  final BucketEntries mergedEntries = new BucketEntries();

  /**
   * How many values a {@link DistinctCounter} may collect before it merges them. It is 0 unless the
   * row is encoded before any read.
   */
  int maxPendingValueCount;
}
