package io.freshpipe.core.storage.rowstore;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Off-heap pages whose sizes are powers of two. It takes no lock, since the event loop must not
 * wait for a descheduled worker. A released page is kept, so the process stays at its peak size and
 * releasing makes no system call. An access after {@link #close} throws instead of reading freed
 * memory.
 */
final class PagePool implements AutoCloseable {
  /** The size of nearly all pages. */
  static final int STANDARD_PAGE_BYTES = 64 << 10;

  static final int CACHE_LINE_BYTES = 64;

  private static final long ALIGNMENT_BYTES = 64;
  private static final long SYSTEM_PAGE_BYTES = 4096;
  private static final int COLLECTED_PAGES_PER_ALLOCATION = 256;
  private static final int MIN_FREE_STANDARD_PAGE_COUNT = 64;

  /** The TLB covers most of a smaller pool without huge pages. */
  private static final long MIN_REFILLED_POOL_BYTES = 32 << 20;

  private final Arena arena = Arena.ofShared();

  @SuppressWarnings("restricted")
  private final MemorySegment addressSpace =
      MemorySegment.NULL.reinterpret(Long.MAX_VALUE, arena, null);

  private final HugePages hugePages = new HugePages(arena);

  // Free pages by the logarithm of their size.
  private final List<ConcurrentLinkedDeque<MemorySegment>> freePages =
      Stream.generate(ConcurrentLinkedDeque<MemorySegment>::new).limit(Long.SIZE).toList();

  // The pages of closed tables, which allocations move into freePages a few at a time.
  private final Deque<LongBuffer> releasedTables = new ConcurrentLinkedDeque<>();
  private final AtomicInteger freeStandardPageCount = new AtomicInteger();
  private final AtomicLong reservedBytes = new AtomicLong();

  /** Returns a page's descriptor: its address plus the logarithm of its size. */
  static long describePage(MemorySegment page) {
    return page.address() + Long.numberOfTrailingZeros(page.byteSize());
  }

  static long extractAddress(long descriptor) {
    return descriptor & -ALIGNMENT_BYTES;
  }

  static long extractPageBytes(long descriptor) {
    return 1L << (descriptor & (ALIGNMENT_BYTES - 1));
  }

  /** Returns a segment whose offsets are the addresses of the pages. */
  MemorySegment getAddressSpace() {
    return addressSpace;
  }

  /**
   * Returns a value whose loads bring {@code count} addresses into the CPU's cache, each with the
   * byte {@code distance} after it if that is in the same page of the operating system.
   */
  long prefetchAddresses(long[] addresses, int count, int distance) {
    long checksum = 0;
    for (int i = 0; i < count; i++) {
      long last = Math.min(addresses[i] + distance, addresses[i] | (SYSTEM_PAGE_BYTES - 1));
      checksum += addressSpace.get(JAVA_BYTE, addresses[i]) ^ addressSpace.get(JAVA_BYTE, last);
    }
    return checksum;
  }

  /** Returns the bytes taken from the operating system, including free pages. */
  long getReservedBytes() {
    return reservedBytes.get();
  }

  /** Returns a page with arbitrary content. */
  MemorySegment allocatePage(long byteCount) {
    collectReleasedPages();
    MemorySegment page = pollFreePage(byteCount);
    if (page != null) {
      return page;
    }

    page = byteCount < STANDARD_PAGE_BYTES ? pollFreePage(STANDARD_PAGE_BYTES) : null;
    if (page != null) {
      releaseSlices(page.asSlice(byteCount), byteCount);
      return page.asSlice(0, byteCount);
    }
    reservedBytes.addAndGet(byteCount);
    return arena.allocate(byteCount, ALIGNMENT_BYTES);
  }

  void releasePage(MemorySegment page) {
    getFreePages(page.byteSize()).addLast(page);
    if (page.byteSize() == STANDARD_PAGE_BYTES) {
      freeStandardPageCount.incrementAndGet();
    }
  }

  /** Releases any number of pages in constant time. */
  void releasePages(LongBuffer descriptors) {
    releasedTables.addLast(descriptors);
  }

  boolean needsRefill() {
    return freeStandardPageCount.get() < MIN_FREE_STANDARD_PAGE_COUNT
        && releasedTables.isEmpty()
        && reservedBytes.get() >= MIN_REFILLED_POOL_BYTES;
  }

  /** Divides a huge page into free pages, if they are few. Only a worker may call it. */
  void refillIfNeeded() {
    if (needsRefill()) {
      addHugePage();
    }
  }

  void addHugePage() {
    MemorySegment hugePage = hugePages.allocatePage();
    reservedBytes.addAndGet(hugePage.byteSize());
    releaseSlices(hugePage, STANDARD_PAGE_BYTES);
  }

  @Override
  public synchronized void close() {
    if (arena.scope().isAlive()) {
      arena.close();
      freePages.forEach(Deque::clear);
      releasedTables.clear();
    }
  }

  private @Nullable MemorySegment pollFreePage(long byteCount) {
    MemorySegment page = getFreePages(byteCount).pollLast();
    if (page != null && byteCount == STANDARD_PAGE_BYTES) {
      freeStandardPageCount.decrementAndGet();
    }
    return page;
  }

  private void releaseSlices(MemorySegment segment, long sliceBytes) {
    for (long offset = 0; offset < segment.byteSize(); offset += sliceBytes) {
      releasePage(segment.asSlice(offset, sliceBytes));
    }
  }

  private void collectReleasedPages() {
    // A table leaves the queue while a thread takes its pages.
    LongBuffer pages = releasedTables.pollFirst();
    if (pages == null) {
      return;
    }

    for (int i = 0; i < COLLECTED_PAGES_PER_ALLOCATION && pages.hasRemaining(); i++) {
      long descriptor = pages.get();
      releasePage(addressSpace.asSlice(extractAddress(descriptor), extractPageBytes(descriptor)));
    }
    if (pages.hasRemaining()) {
      releasedTables.addFirst(pages);
    }
  }

  private Deque<MemorySegment> getFreePages(long byteCount) {
    return freePages.get(Long.numberOfTrailingZeros(byteCount));
  }
}
