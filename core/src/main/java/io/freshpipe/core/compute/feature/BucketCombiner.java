package io.freshpipe.core.compute.feature;

/** A combiner that has a partial aggregate for each key and bucket. */
abstract class BucketCombiner implements SectionCombiner {
  final Window window;
  final long firstBucket;
  final PartialQueues buckets;
  // Most runs are in the bucket of the previous one, which spares a division.
  private long bucket;

  BucketCombiner(Window window, long firstBucket, int cellCount) {
    this.window = window;
    this.firstBucket = firstBucket;
    buckets = new PartialQueues(cellCount);
  }

  @Override
  public void addRun(int keyId, Updates updates, int start, int end, SectionScratch scratch) {
    long resolution = window.resolutionMillis();
    for (int first = start; first < end; ) {
      long eventTime = Updates.extractEventTime(updates.ranks[first]);
      if (Long.compareUnsigned(eventTime - bucket * resolution, resolution) >= 0) {
        bucket = window.computeBucket(eventTime);
      }
      int bucketEnd = updates.findBucketEnd(first + 1, end, bucket * resolution, resolution);
      if (bucket >= firstBucket) {
        buckets.openNode(keyId, bucket);
        addToOpenedNode(updates, first, bucketEnd, scratch);
      }
      first = bucketEnd;
    }
  }

  @Override
  public long getHeapBytes() {
    return buckets.getHeapBytes();
  }

  abstract void addToOpenedNode(Updates updates, int start, int end, SectionScratch scratch);
}
