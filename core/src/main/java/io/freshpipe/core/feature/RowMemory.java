package io.freshpipe.core.feature;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * A node's off-heap pages, and the account of its row memory. It takes no lock, since the event
 * loop must not wait for a descheduled worker. A released page returns to a pool, so the process
 * stays at its peak size and releasing makes no system call. The one arena closes with the node; an
 * access after that throws instead of reading freed memory.
 */
public final class RowMemory implements AutoCloseable {
  private static final int COLLECTED_PAGES_PER_ALLOCATION = 256;
  private static final double HEAP_PRESSURE_START_FRACTION = 0.5;
  private static final double HEAP_FRACTION_PER_PRESSURE = 0.08;
  private static final int MAX_HEAP_PRESSURE = 4;

  private final Arena arena = Arena.ofShared();
  // Free pages by the logarithm of their size, which is a power of two.
  private final List<ConcurrentLinkedDeque<MemorySegment>> freePages =
      Stream.generate(ConcurrentLinkedDeque<MemorySegment>::new).limit(Long.SIZE).toList();
  // The pages of closed tables, which allocations move into freePages a few at a time.
  private final Deque<Iterator<MemorySegment>> releasedTables = new ConcurrentLinkedDeque<>();
  private final AtomicLong pageBytes = new AtomicLong();
  private final AtomicLong heapBytes = new AtomicLong();
  private final AtomicLong reservedBytes = new AtomicLong();

  private final long heapLimitBytes;

  /** Creates the memory of a node whose rows may take {@code heapLimitBytes} of its heap. */
  public RowMemory(long heapLimitBytes) {
    this.heapLimitBytes = heapLimitBytes;
  }

  /** Returns {@link #getHeapBytes} as a fraction of its limit. */
  public double getHeapFraction() {
    return (double) heapBytes.get() / heapLimitBytes;
  }

  /**
   * Returns how often the size limit of packed rows doubles. It rises as the heap fills, so that
   * the rows that are the cheapest to decode leave the heap first.
   */
  int getHeapPressure() {
    double excess = getHeapFraction() - HEAP_PRESSURE_START_FRACTION;
    return Math.clamp((long) Math.ceil(excess / HEAP_FRACTION_PER_PRESSURE), 0, MAX_HEAP_PRESSURE);
  }

  /** Returns the bytes that all open {@link ViewRows} hold, on and off the heap. */
  public long getUsedBytes() {
    return pageBytes.get() + heapBytes.get();
  }

  /** Returns the estimated part of {@link #getUsedBytes} on the heap: indexes and large rows. */
  public long getHeapBytes() {
    return heapBytes.get();
  }

  /** Returns the off-heap bytes taken from the operating system, including pooled pages. */
  public long getReservedBytes() {
    return reservedBytes.get();
  }

  @Override
  public synchronized void close() {
    if (arena.scope().isAlive()) {
      arena.close();
      freePages.forEach(Deque::clear);
      releasedTables.clear();
    }
  }

  /** Returns a page with arbitrary content. {@code byteCount} must be a power of two. */
  MemorySegment allocatePage(long byteCount) {
    collectReleasedPages();
    MemorySegment page = getFreePages(byteCount).pollLast();
    if (page == null) {
      page = arena.allocate(byteCount, Long.BYTES);
      reservedBytes.addAndGet(byteCount);
    }
    addPageBytes(byteCount);
    return page;
  }

  void releasePage(MemorySegment page) {
    getFreePages(page.byteSize()).addLast(page);
    addPageBytes(-page.byteSize());
  }

  /** Releases pages of {@code byteCount} in all, in constant time. */
  void releasePages(Iterator<MemorySegment> pages, long byteCount) {
    releasedTables.addLast(pages);
    addPageBytes(-byteCount);
  }

  void addPageBytes(long delta) {
    pageBytes.addAndGet(delta);
  }

  void addHeapBytes(long delta) {
    // Most updates change nothing, and an atomic add would wait for their stores to reach the
    // cache.
    if (delta != 0) {
      heapBytes.addAndGet(delta);
    }
  }

  private void collectReleasedPages() {
    // A table leaves the queue while a thread advances its iterator.
    Iterator<MemorySegment> pages = releasedTables.pollFirst();
    if (pages == null) {
      return;
    }
    for (int i = 0; i < COLLECTED_PAGES_PER_ALLOCATION && pages.hasNext(); i++) {
      MemorySegment page = pages.next();
      getFreePages(page.byteSize()).addLast(page);
    }
    if (pages.hasNext()) {
      releasedTables.addFirst(pages);
    }
  }

  private Deque<MemorySegment> getFreePages(long byteCount) {
    return freePages.get(Long.numberOfTrailingZeros(byteCount));
  }
}
