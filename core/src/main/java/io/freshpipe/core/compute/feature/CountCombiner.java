package io.freshpipe.core.compute.feature;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Partial aggregates of {@link ValueCounts}. One dictionary numbers the values of all keys. A key's
 * bucket lists its updates' numbers in order, until one count for each number takes less space.
 */
final class CountCombiner extends BucketCombiner {
  private static final int PARTIAL_OVERHEAD_BYTES = 56;
  private static final int NO_ID = -1;

  private final ValueCounts prototype;
  private final CountTable dictionary = new CountTable();
  // A node has a bucket, and the index of its partial aggregate plus 1.
  private final List<Partial> partials = new ArrayList<>();
  private final int[] idsByEntry = new int[Long.SIZE];
  private int[] idsByUpdate = new int[0];
  private long elementCount;

  private static final class Partial {
    // The first idCount elements are ids, or if hasCounts, each element is the count of its index.
    int[] elements = {};
    int idCount;
    boolean hasCounts;
  }

  CountCombiner(ValueCounts prototype, Window window, long firstBucket) {
    super(window, firstBucket, 2);
    this.prototype = prototype;
  }

  @Override
  public void prepareUpdates(Updates updates, int start, int end) {
    if (idsByUpdate.length < end) {
      idsByUpdate = new int[updates.ranks.length];
    }
    byte[] presence = updates.presence[prototype.input.index()];
    byte[] entries = updates.entryIndexes[prototype.input.valueIndex()];
    Arrays.fill(idsByEntry, NO_ID);
    for (int i = start; i < end; i++) {
      if (presence[i] == 0) {
        idsByUpdate[i] = NO_ID;
      } else if (entries == null) {
        idsByUpdate[i] = prototype.openValue(dictionary, updates, i);
      } else {
        if (idsByEntry[entries[i]] == NO_ID) {
          idsByEntry[entries[i]] = prototype.openValue(dictionary, updates, i);
        }
        idsByUpdate[i] = idsByEntry[entries[i]];
      }
    }
  }

  @Override
  void addToOpenedNode(Updates updates, int start, int end, SectionScratch scratch) {
    if (buckets.page.cells[buckets.base + 1] == 0) {
      partials.add(new Partial());
      buckets.page.cells[buckets.base + 1] = partials.size();
    }
    Partial partial = getSelectedPartial();
    reserveElements(partial, end - start);
    int[] elements = partial.elements;
    for (int i = start; i < end; i++) {
      int id = idsByUpdate[i];
      if (id != NO_ID && partial.hasCounts) {
        elements[id] = Math.incrementExact(elements[id]);
      } else if (id != NO_ID) {
        elements[partial.idCount++] = id;
      }
    }
  }

  @Override
  public boolean movePartial(int keyId, Supplier<RowSection> section, SectionScratch scratch) {
    if (!buckets.pollNode(keyId)) {
      return false;
    }
    Partial partial = getSelectedPartial();
    long bucket = buckets.page.cells[buckets.base];
    if (partial.idCount > 0) {
      ValueCounts target = (ValueCounts) section.get();
      CountTable counts = target.beginChange(bucket);
      for (int i = 0; !partial.hasCounts && i < partial.idCount; i++) {
        target.countValue(bucket, counts, counts.openValue(dictionary, partial.elements[i]), 1);
      }
      for (int id = 0; partial.hasCounts && id < partial.elements.length; id++) {
        if (partial.elements[id] > 0) {
          int index = counts.openValue(dictionary, id);
          if (counts.size > target.getMaxValueCount()) {
            throw new PartialRows.OrderRequiredException();
          }
          target.countValue(bucket, counts, index, partial.elements[id]);
        }
      }
      target.endChange(counts);
    }
    return true;
  }

  @Override
  public int getMoveCost() {
    return (int) (1 + elementCount / Math.max(1, partials.size()) / 2);
  }

  @Override
  public long getHeapBytes() {
    return super.getHeapBytes()
        + dictionary.estimateHeapBytes()
        + (long) partials.size() * PARTIAL_OVERHEAD_BYTES
        + elementCount * Integer.BYTES;
  }

  private Partial getSelectedPartial() {
    return partials.get((int) buckets.page.cells[buckets.base + 1] - 1);
  }

  /** Makes space for {@code updateCount} more updates. Only a list with an id becomes counts. */
  private void reserveElements(Partial partial, int updateCount) {
    int[] previous = partial.elements;
    int length = partial.hasCounts ? dictionary.size : partial.idCount + updateCount;
    if (length <= previous.length) {
      return;
    }
    if (!partial.hasCounts
        && partial.idCount > 0
        && length >= dictionary.size
        && dictionary.size <= prototype.getMaxValueCount()) {
      partial.hasCounts = true;
      partial.elements = new int[dictionary.size];
      for (int i = 0; i < partial.idCount; i++) {
        partial.elements[previous[i]]++;
      }
    } else {
      partial.elements = Arrays.copyOf(previous, length + previous.length / 4);
    }
    elementCount += partial.elements.length - previous.length;
  }
}
