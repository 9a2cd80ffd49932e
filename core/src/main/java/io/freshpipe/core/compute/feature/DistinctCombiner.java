package io.freshpipe.core.compute.feature;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Partial aggregates of a {@link DistinctCounter}. Up to 64 values from the dictionaries of blocks
 * get one bit in each bucket. Any other value takes a node of its own.
 */
final class DistinctCombiner extends BucketCombiner {
  private static final int NO_UPDATE = -1;
  // A node has a bucket, and then the bits or a fingerprint.
  private static final int CELL_COUNT = 2;

  private final Input input;
  private final PartialQueues otherValues = new PartialQueues(CELL_COUNT);
  private final long[] fingerprintsByBit = new long[Long.SIZE];
  private final int[] updatesByEntry = new int[Long.SIZE];
  private final long[] masksByEntry = new long[Long.SIZE];
  private int bitCount;
  // Null unless each value of the current updates has a bit.
  private byte @Nullable [] entryIndexes;

  DistinctCombiner(Input input, Window window, long firstBucket) {
    super(window, firstBucket, CELL_COUNT);
    this.input = input;
  }

  @Override
  public void prepareUpdates(Updates updates, int start, int end) {
    byte[] indexes = updates.entryIndexes[input.valueIndex()];
    entryIndexes = indexes;
    if (indexes == null) {
      return;
    }
    Arrays.fill(updatesByEntry, NO_UPDATE);
    byte[] presence = updates.presence[input.index()];
    for (int i = start; i < end; i++) {
      if (presence[i] != 0) {
        updatesByEntry[indexes[i]] = i;
      }
    }
    for (int entry = 0; entry < updatesByEntry.length; entry++) {
      if (updatesByEntry[entry] != NO_UPDATE) {
        masksByEntry[entry] = assignBit(updates.computeFingerprint(input, updatesByEntry[entry]));
        entryIndexes = masksByEntry[entry] == 0 ? null : entryIndexes;
      }
    }
  }

  @Override
  public void addRun(int keyId, Updates updates, int start, int end, SectionScratch scratch) {
    if (entryIndexes != null) {
      super.addRun(keyId, updates, start, end, scratch);
      return;
    }
    long minEventTime = firstBucket * window.resolutionMillis();
    int count = scratch.repeats.selectUpdates(updates, input, start, end, minEventTime);
    for (int selected = 0; selected < count; selected++) {
      int i = scratch.repeats.updateIndexes[selected];
      otherValues.appendNode(
          keyId, window.computeBucket(Updates.extractEventTime(updates.ranks[i])));
      otherValues.page.cells[otherValues.base + 1] = updates.computeFingerprint(input, i);
    }
  }

  @Override
  void addToOpenedNode(Updates updates, int start, int end, SectionScratch scratch) {
    byte[] indexes = Objects.requireNonNull(entryIndexes);
    byte[] presence = updates.presence[input.index()];
    long mask = 0;
    for (int i = start; i < end; i++) {
      mask |= masksByEntry[indexes[i]] & -presence[i];
    }
    buckets.page.cells[buckets.base + 1] |= mask;
  }

  @Override
  public boolean movePartial(int keyId, Supplier<RowSection> section, SectionScratch scratch) {
    if (buckets.pollNode(keyId)) {
      long[] cells = buckets.page.cells;
      for (long mask = cells[buckets.base + 1]; mask != 0; mask &= mask - 1) {
        long fingerprint = fingerprintsByBit[Long.numberOfTrailingZeros(mask)];
        ((DistinctCounter) section.get()).addValue(fingerprint, cells[buckets.base], scratch);
      }
      return true;
    }
    if (!otherValues.pollNode(keyId)) {
      return false;
    }
    long[] cells = otherValues.page.cells;
    ((DistinctCounter) section.get())
        .addValue(cells[otherValues.base + 1], cells[otherValues.base], scratch);
    return true;
  }

  @Override
  public long getHeapBytes() {
    return super.getHeapBytes() + otherValues.getHeapBytes();
  }

  /** Returns the mask of a value's bit, or 0 if other values have all of them. */
  private long assignBit(long fingerprint) {
    int bit = 0;
    while (bit < bitCount && fingerprintsByBit[bit] != fingerprint) {
      bit++;
    }
    if (bit == Long.SIZE) {
      return 0;
    }
    fingerprintsByBit[bit] = fingerprint;
    bitCount = Math.max(bitCount, bit + 1);
    return 1L << bit;
  }
}
