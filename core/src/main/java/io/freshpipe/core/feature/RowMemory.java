package io.freshpipe.core.feature;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's off-heap pages, and the account of its row memory. Thread-safe. A released page returns
 * to a pool, so the process stays at its peak size and releasing makes no system call. The one
 * arena closes with the node; an access after that throws instead of reading freed memory.
 */
public final class RowMemory implements AutoCloseable {
  private final Arena arena = Arena.ofShared();
  // Free pages by size, which is a power of two.
  private final Map<Long, ArrayDeque<MemorySegment>> freePages = new HashMap<>();
  private final AtomicLong pageBytes = new AtomicLong();
  private final AtomicLong heapBytes = new AtomicLong();
  private final AtomicLong reservedBytes = new AtomicLong();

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
      freePages.clear();
    }
  }

  /** Returns a page with arbitrary content. {@code byteCount} must be a power of two. */
  MemorySegment allocatePage(long byteCount) {
    MemorySegment page;
    synchronized (this) {
      page = getFreePages(byteCount).pollLast();
    }
    if (page == null) {
      page = arena.allocate(byteCount, Long.BYTES);
      reservedBytes.addAndGet(byteCount);
    }
    pageBytes.addAndGet(byteCount);
    return page;
  }

  synchronized void releasePage(MemorySegment page) {
    getFreePages(page.byteSize()).addLast(page);
    pageBytes.addAndGet(-page.byteSize());
  }

  void addHeapBytes(long delta) {
    heapBytes.addAndGet(delta);
  }

  private ArrayDeque<MemorySegment> getFreePages(long byteCount) {
    return freePages.computeIfAbsent(byteCount, _ -> new ArrayDeque<>());
  }
}
