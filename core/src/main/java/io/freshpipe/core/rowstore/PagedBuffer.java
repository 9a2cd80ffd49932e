package io.freshpipe.core.rowstore;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A growing byte sequence in off-heap pages, with a reference count. Pages double in size up to
 * {@link #PAGE_BYTES}, and never move. So other threads may read the bytes that existed when they
 * received the buffer, while its owner appends.
 */
final class PagedBuffer {
  private static final int FIRST_PAGE_BITS = 8;
  private static final int PAGE_BITS = 16;
  private static final int PAGE_BYTES = 1 << PAGE_BITS;

  private final RowMemory memory;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  @SuppressWarnings("VolatileArrayField") // The hand-over to a task publishes the elements.
  private volatile MemorySegment[] pages = new MemorySegment[0];

  private int pageCount;
  private long capacity;
  private long size;

  PagedBuffer(RowMemory memory) {
    this.memory = memory;
  }

  long getSize() {
    return size;
  }

  long getCapacity() {
    return capacity;
  }

  /** Appends {@code length} arbitrary bytes, and returns their position. */
  long allocateBytes(int length) {
    while (capacity < size + length) {
      if (pageCount == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pageCount + 1);
      }
      long pageBytes = Math.clamp(capacity, 1 << FIRST_PAGE_BITS, PAGE_BYTES);
      pages[pageCount++] = memory.allocatePage(pageBytes);
      capacity += pageBytes;
    }
    size += length;
    return size - length;
  }

  void appendBytes(byte[] source, int start, int length) {
    writeBytes(allocateBytes(length), source, start, length);
  }

  void writeBytes(long position, byte[] source, int start, int length) {
    for (int copied = 0; copied < length; ) {
      MemorySegment page = getPage(position + copied);
      long offset = computeOffset(page, position + copied);
      int count = (int) Math.min(length - copied, page.byteSize() - offset);
      MemorySegment.copy(source, start + copied, page, JAVA_BYTE, offset, count);
      copied += count;
    }
  }

  void readBytes(long position, byte[] destination, int start, int length) {
    for (int copied = 0; copied < length; ) {
      MemorySegment page = getPage(position + copied);
      long offset = computeOffset(page, position + copied);
      int count = (int) Math.min(length - copied, page.byteSize() - offset);
      MemorySegment.copy(page, JAVA_BYTE, offset, destination, start + copied, count);
      copied += count;
    }
  }

  /** Returns the value at {@code position}, which must be a multiple of 4. */
  int getInt(long position) {
    MemorySegment page = getPage(position);
    return page.get(JAVA_INT, computeOffset(page, position));
  }

  void setInt(long position, int value) {
    MemorySegment page = getPage(position);
    page.set(JAVA_INT, computeOffset(page, position), value);
  }

  void retain() {
    referenceCount.incrementAndGet();
  }

  /** Drops a reference, and returns whether that freed the pages. */
  boolean release() {
    if (referenceCount.decrementAndGet() != 0) {
      return false;
    }
    if (pageCount > 0) {
      memory.releasePages(Arrays.asList(pages).subList(0, pageCount).iterator(), capacity);
    }
    pages = new MemorySegment[0];
    return true;
  }

  private MemorySegment getPage(long position) {
    return pages[
        position >= PAGE_BYTES
            ? (int) (position >>> PAGE_BITS) + PAGE_BITS - FIRST_PAGE_BITS
            : Long.SIZE - Long.numberOfLeadingZeros(position >>> FIRST_PAGE_BITS)];
  }

  /** Every page starts at a multiple of its own size. */
  private static long computeOffset(MemorySegment page, long position) {
    return position & (page.byteSize() - 1);
  }
}
