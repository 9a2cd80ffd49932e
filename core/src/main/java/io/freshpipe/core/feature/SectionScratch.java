package io.freshpipe.core.feature;

/** The scratch space that one thread lends to the sections of the row that it works on. */
final class SectionScratch {
  /** Empty between calls. */
  final BucketTargets targets = new BucketTargets();

  final BucketEntries entries = new BucketEntries();
  final RepeatFilter repeats = new RepeatFilter();

  /** One column of a {@link BucketPage}. */
  final long[] column = new long[BucketList.MAX_PAGE_BUCKET_COUNT];
}
