package io.freshpipe.core.storage.rowstore;

import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Off-heap slots in eight size classes for each power of two. The slots of a class have no gaps:
 * freeing one moves the class's last slot into it. So memory does not fragment when rows grow or
 * expire. A location is a page id and a slot number, and is never {@link RowIndex#NO_LOCATION}.
 */
final class SlotAllocator {
  private static final int MIN_SLOT_BYTES = 64;
  private static final int CLASSES_PER_DOUBLING = 8;
  private static final int SLOT_NUMBER_BITS = 10;
  private static final int SLOT_NUMBER_MASK = (1 << SLOT_NUMBER_BITS) - 1;
  private static final int FULL_PAGE_BYTES = MIN_SLOT_BYTES << SLOT_NUMBER_BITS;
  private static final int MAX_PAGE_ID = Integer.MAX_VALUE >>> SLOT_NUMBER_BITS;

  private static final class Page {
    final int id;
    final MemorySegment segment;
    final int slotBytes;

    /** The class's previous page, which is full. */
    final @Nullable Page previous;

    /** The size of this page and all previous ones. */
    final long classBytes;

    int usedSlotCount;

    Page(int id, MemorySegment segment, int slotBytes, @Nullable Page previous) {
      this.id = id;
      this.segment = segment;
      this.slotBytes = slotBytes;
      this.previous = previous;
      classBytes = segment.byteSize() + (previous == null ? 0 : previous.classBytes);
    }

    boolean isFull() {
      return (usedSlotCount + 1L) * slotBytes > segment.byteSize();
    }

    int getLastLocation() {
      return id << SLOT_NUMBER_BITS | (usedSlotCount - 1);
    }
  }

  private final RowMemory memory;
  private final ArrayDeque<Integer> freePageIds = new ArrayDeque<>(0);
  private @Nullable Page[] pages = new Page[0];
  // Each page's address and slot size, which spares an access the cache misses of its Page.
  private long[] pageLayouts = new long[0];
  private @Nullable Page[] lastPagesByClass = new Page[0];
  private int highestPageId;
  private long pageBytes;

  SlotAllocator(RowMemory memory) {
    this.memory = memory;
  }

  /** Returns the size of the smallest slot that holds {@code byteCount}. */
  static int computeSlotBytes(int byteCount) {
    int required = Math.max(byteCount, MIN_SLOT_BYTES);
    int step = Integer.highestOneBit(required) / CLASSES_PER_DOUBLING;
    return (required + step - 1) & -step;
  }

  int allocateSlot(int byteCount) {
    int slotBytes = computeSlotBytes(byteCount);
    int sizeClass = computeSizeClass(slotBytes);
    if (sizeClass >= lastPagesByClass.length) {
      lastPagesByClass = Arrays.copyOf(lastPagesByClass, sizeClass + 1);
    }
    Page page = lastPagesByClass[sizeClass];
    if (page == null || page.isFull()) {
      page = addPage(slotBytes, page);
      lastPagesByClass[sizeClass] = page;
    }
    page.usedSlotCount++;
    return page.getLastLocation();
  }

  /** Frees a slot, and returns the former location of the content that is now in it, or its own. */
  int freeSlot(int location) {
    int slotBytes = getSlotBytes(location);
    int sizeClass = computeSizeClass(slotBytes);
    Page lastPage = Objects.requireNonNull(lastPagesByClass[sizeClass]);
    int lastLocation = lastPage.getLastLocation();
    if (lastLocation != location) {
      copySlot(lastLocation, location, slotBytes);
    }
    if (--lastPage.usedSlotCount == 0) {
      lastPagesByClass[sizeClass] = lastPage.previous;
      pages[lastPage.id] = null;
      freePageIds.addLast(lastPage.id);
      pageBytes -= lastPage.segment.byteSize();
      memory.releasePage(lastPage.segment);
    }
    return lastLocation;
  }

  void copySlot(int source, int target, int byteCount) {
    MemorySegment addressSpace = memory.getPool().getAddressSpace();
    MemorySegment.copy(
        addressSpace, getAddress(source), addressSpace, getAddress(target), byteCount);
  }

  /** Returns a slot's offset in {@link PagePool#getAddressSpace}. */
  long getAddress(int location) {
    return pageLayouts[2 * (location >>> SLOT_NUMBER_BITS)]
        + (long) (location & SLOT_NUMBER_MASK) * getSlotBytes(location);
  }

  int getSlotBytes(int location) {
    return (int) pageLayouts[2 * (location >>> SLOT_NUMBER_BITS) + 1];
  }

  long getPageBytes() {
    return pageBytes;
  }

  /** Releases all pages. The allocator must not be used afterwards. */
  void releasePages() {
    if (pageBytes > 0) {
      memory.releasePages(
          LongBuffer.wrap(
              Arrays.stream(pages)
                  .filter(Objects::nonNull)
                  .mapToLong(page -> PagePool.describePage(page.segment))
                  .toArray()),
          pageBytes);
    }
    pages = new Page[0];
    pageLayouts = new long[0];
    pageBytes = 0;
  }

  /** Adds a page in proportion to its class's size, so that a table of few rows stays small. */
  private Page addPage(int slotBytes, @Nullable Page previous) {
    if (freePageIds.isEmpty() && highestPageId == MAX_PAGE_ID) {
      throw new IllegalStateException("a partition's rows exceed " + MAX_PAGE_ID + " pages");
    }
    long preferredBytes = previous == null ? 0 : Math.min(previous.classBytes / 2, FULL_PAGE_BYTES);
    long byteCount = Long.highestOneBit(2 * Math.max(slotBytes, preferredBytes) - 1);
    MemorySegment segment = memory.allocatePage(byteCount);
    int id = freePageIds.isEmpty() ? ++highestPageId : freePageIds.removeLast();
    if (id >= pages.length) {
      pages = Arrays.copyOf(pages, 2 * id);
      pageLayouts = Arrays.copyOf(pageLayouts, 2 * pages.length);
    }
    Page page = new Page(id, segment, slotBytes, previous);
    pages[id] = page;
    pageLayouts[2 * id] = segment.address();
    pageLayouts[2 * id + 1] = slotBytes;
    pageBytes += byteCount;
    return page;
  }

  private static int computeSizeClass(int slotBytes) {
    int doublingCount =
        Integer.numberOfLeadingZeros(MIN_SLOT_BYTES) - Integer.numberOfLeadingZeros(slotBytes);
    return CLASSES_PER_DOUBLING * (doublingCount - 1)
        + CLASSES_PER_DOUBLING * (slotBytes >>> doublingCount) / MIN_SLOT_BYTES;
  }
}
