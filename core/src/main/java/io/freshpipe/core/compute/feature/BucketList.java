package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Non-empty buckets in ascending order. Pages bound the cost of an insertion in the middle. */
final class BucketList {
  static final int MAX_PAGE_BUCKET_COUNT = 256;

  /** With fewer buckets, the headers of {@link BucketColumns} take more than it saves. */
  private static final int MIN_COLUMNAR_BUCKET_COUNT = 12;

  /**
   * A {@link BinnedSum} takes several times more cells than bytes. So a longer list of those keeps
   * most pages encoded, which fits more buckets under a row's limit.
   */
  private static final int MAX_UNPACKED_LIST_PAGE_COUNT = 32;

  private static final int MAX_UNPACKED_PAGE_COUNT = 16;

  private final BucketLayout layout;
  private final int stride;
  // Never empty. A page is empty only if it is the only one.
  private final List<BucketPage> pages = new ArrayList<>();
  private BucketPage lastPage;
  private int bucketCount;
  private int openedSnapshot;

  BucketList(BucketLayout layout) {
    this.layout = layout;
    stride = layout.getStride();
    lastPage = layout.createPage();
    pages.add(lastPage);
  }

  void clear() {
    if (!hasOnePage()) {
      pages.subList(0, pages.size() - 1).clear();
    }
    lastPage.limit = 0;
    bucketCount = 0;
  }

  /** Finds or inserts a bucket, and returns its page. {@link #getOpenedSnapshot} gives its base. */
  BucketPage openBucket(long bucket) {
    int lastBase = lastPage.limit - stride;
    if (lastBase >= 0 && lastPage.cells[lastBase] == bucket) {
      openedSnapshot = lastBase;
      return lastPage;
    }
    if (lastBase < 0 || lastPage.cells[lastBase] < bucket) {
      return lastPage.limit < MAX_PAGE_BUCKET_COUNT * stride
          ? insertIntoPage(lastPage, lastPage.limit, bucket)
          : insertBucket(pages.size() - 1, lastPage.limit, bucket);
    }
    int pageIndex = findPageIndex(bucket);
    BucketPage page = openPage(pageIndex);
    openedSnapshot = page.findBase(bucket);
    if (openedSnapshot < page.limit && page.cells[openedSnapshot] == bucket) {
      return page;
    }
    return insertBucket(pageIndex, openedSnapshot, bucket);
  }

  /** Returns whether opening {@code bucket} returns the last page and moves none of its buckets. */
  boolean isAppendable(long bucket) {
    return lastPage.limit == 0
        || (lastPage.limit < MAX_PAGE_BUCKET_COUNT * stride
            && lastPage.cells[lastPage.limit - stride] <= bucket);
  }

  BucketPage getLastPage() {
    return lastPage;
  }

  /** See {@link RowSection#prefetchEntries}. */
  long prefetchLastPage() {
    long[] cells = lastPage.cells;
    return cells[0] + cells[lastPage.limit / 2] + cells[Math.max(0, lastPage.limit - 1)];
  }

  int getOpenedSnapshot() {
    return openedSnapshot;
  }

  void removeBefore(long firstBucket) {
    if (bucketCount == 0 || pages.getFirst().cells[0] >= firstBucket) {
      return;
    }
    List<BucketPage> expiredPages = pages.subList(0, findPageIndex(firstBucket));
    for (BucketPage page : expiredPages) {
      bucketCount -= page.limit / stride;
    }
    expiredPages.clear();
    BucketPage firstPage = openPage(0);
    int base = firstPage.findBase(firstBucket);
    bucketCount -= base / stride;
    firstPage.removeBefore(base);
    if (firstPage.limit == 0 && pages.size() > 1) {
      pages.removeFirst();
    }
  }

  /** Merges the buckets from {@code firstBucket} to {@code endBucket - 1} into {@code total}. */
  void mergeRange(long firstBucket, long endBucket, BucketPage total) {
    if (hasOnePage()) {
      if (bucketCount > 0) {
        layout.mergeBuckets(
            total, lastPage, lastPage.findBase(firstBucket), lastPage.findBase(endBucket));
      }
      return;
    }
    for (int i = findPageIndex(firstBucket); i < pages.size(); i++) {
      BucketPage page = readPage(i);
      int end = page.findBase(endBucket);
      layout.mergeBuckets(total, page, page.findBase(firstBucket), end);
      if (end < page.limit) {
        return;
      }
    }
  }

  /** Writes the bucket count, then the buckets: one by one as varints, or by page and column. */
  void writeTo(ByteWriter output, SectionScratch scratch) {
    output.writeVarLong(bucketCount);
    long previousBucket = 0;
    for (int i = 0; i < pages.size(); i++) {
      BucketPage page = readPage(i);
      if (isColumnar(bucketCount)) {
        output.writeVarLong(page.limit / stride);
        BucketColumns.writePage(page, layout, scratch.column, output);
        continue;
      }
      previousBucket = writeBuckets(page, previousBucket, output);
    }
  }

  /** Loads an empty list. See {@link BucketLayout#readBucket}. */
  void readFrom(ByteReader input, boolean isRounded) {
    int count = input.readVarInt();
    long bucket = 0;
    while (bucketCount < count) {
      if (isColumnar(count)) {
        readColumns(input);
      } else {
        bucket += input.readVarLong();
        BucketPage page = openBucket(bucket);
        layout.readBucket(page, openedSnapshot, isRounded, input);
      }
    }
  }

  private boolean isColumnar(int count) {
    return count >= MIN_COLUMNAR_BUCKET_COUNT && layout.hasOnlyIntegers();
  }

  private void readColumns(ByteReader input) {
    if (bucketCount > 0) {
      lastPage = layout.createPage();
      pages.add(lastPage);
    }
    int count = input.readVarInt();
    BucketColumns.readPage(lastPage, layout, count, input);
    bucketCount += count;
  }

  int getBucketCount() {
    return bucketCount;
  }

  long estimateHeapBytes() {
    long byteCount = 0;
    for (BucketPage page : pages) {
      byteCount += page.estimateHeapBytes();
    }
    return byteCount;
  }

  private BucketPage insertBucket(int pageIndex, int base, long bucket) {
    BucketPage page = pages.get(pageIndex);
    openedSnapshot = base;
    if (page.limit == MAX_PAGE_BUCKET_COUNT * stride) {
      boolean isAppend = page == lastPage && base == page.limit;
      int splitBase = isAppend ? base : page.limit / 2;
      BucketPage upper = page.splitAt(splitBase);
      pages.add(pageIndex + 1, upper);
      lastPage = pages.getLast();
      if (base >= splitBase) {
        page = upper;
        openedSnapshot = base - splitBase;
      }
      packPagesExcept(page);
    }
    return insertIntoPage(page, openedSnapshot, bucket);
  }

  private BucketPage insertIntoPage(BucketPage page, int base, long bucket) {
    page.insertBucket(base, bucket);
    openedSnapshot = base;
    bucketCount++;
    return page;
  }

  /** It spares most rows the cache misses of {@link #pages}. */
  private boolean hasOnePage() {
    return lastPage.limit == bucketCount * stride;
  }

  /** Returns a page for changes. That may pack any other page but the last. */
  private BucketPage openPage(int pageIndex) {
    if (pages.get(pageIndex).packedBuckets != null) {
      pages.set(pageIndex, readPage(pageIndex));
      packPagesExcept(pages.get(pageIndex));
    }
    return pages.get(pageIndex);
  }

  /** Returns a page, or a decoded copy if it is packed. */
  private BucketPage readPage(int pageIndex) {
    BucketPage page = pages.get(pageIndex);
    if (page.packedBuckets == null) {
      return page;
    }
    BucketPage copy = layout.createPage();
    copy.ensureCapacity(page.limit);
    ByteReader input = new ByteReader(page.packedBuckets);
    long bucket = page.cells[0];
    for (int base = 0; base < page.limit; base += stride) {
      bucket += input.readVarLong();
      copy.insertBucket(base, bucket);
      layout.readBucket(copy, base, false, input);
    }
    return copy;
  }

  @SuppressWarnings("ReferenceEquality")
  private void packPagesExcept(BucketPage openedPage) {
    if (pages.size() <= MAX_UNPACKED_LIST_PAGE_COUNT || !layout.hasBinnedSums()) {
      return;
    }
    List<BucketPage> unpackedPages =
        pages.stream()
            .filter(page -> page.packedBuckets == null && page != openedPage && page != lastPage)
            .toList();
    if (unpackedPages.size() >= MAX_UNPACKED_PAGE_COUNT) {
      for (BucketPage page : unpackedPages) {
        ByteWriter output = new ByteWriter();
        writeBuckets(page, page.cells[0], output);
        page.packCells(output.toByteArray());
      }
    }
  }

  /**
   * Writes each bucket's distance from the one before it, and its cells. Returns the last bucket.
   */
  private long writeBuckets(BucketPage page, long bucketBeforePage, ByteWriter output) {
    long previousBucket = bucketBeforePage;
    for (int base = 0; base < page.limit; base += stride) {
      output.writeVarLong(page.cells[base] - previousBucket);
      previousBucket = page.cells[base];
      layout.writeBucket(page, base, output);
    }
    return previousBucket;
  }

  /** Returns the last page that starts at or before {@code bucket}, or else the first page. */
  private int findPageIndex(long bucket) {
    int low = 0;
    int high = pages.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (pages.get(middle).cells[0] <= bucket) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
