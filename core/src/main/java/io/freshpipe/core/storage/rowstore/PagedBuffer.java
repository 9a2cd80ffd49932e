package io.freshpipe.core.storage.rowstore;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A growing byte sequence in off-heap pages, with a reference count. Pages double in size up to
 * {@link #PAGE_BYTES}, and never move. So other threads may read the bytes that existed when they
 * received the buffer, while its owner appends.
 */
final class PagedBuffer {
  private static final int FIRST_PAGE_BITS = 8;
  private static final int PAGE_BYTES = PagePool.STANDARD_PAGE_BYTES;
  private static final int PAGE_BITS = Integer.numberOfTrailingZeros(PAGE_BYTES);

  private static final int MAX_PREFETCHED_BYTES = 1 << 10;

  private final RowMemory memory;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final MemorySegment addressSpace;

  // A segment for each page would add a cache miss to each access, and an object to each GC cycle.
  @SuppressWarnings("VolatileArrayField") // The hand-over to a task publishes the elements.
  private volatile long[] pageDescriptors = new long[0];

  private int pageCount;
  private long capacity;
  private long size;

  PagedBuffer(RowMemory memory) {
    this.memory = memory;
    addressSpace = memory.getPool().getAddressSpace();
  }

  /** Returns the capacity of a buffer of {@code sizeBytes}. */
  static long computeCapacity(long sizeBytes) {
    return sizeBytes == 0 ? 0 : sizeBytes - 1 + countBytesToPageEnd(sizeBytes - 1);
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
      if (pageCount == pageDescriptors.length) {
        pageDescriptors = Arrays.copyOf(pageDescriptors, 2 * pageCount + 1);
      }
      MemorySegment page = memory.allocatePage(computePageBytes(capacity));
      pageDescriptors[pageCount++] = PagePool.describePage(page);
      capacity += page.byteSize();
    }
    size += length;
    return size - length;
  }

  /** Appends to an image. Only a worker may call it, since it refills the pool. */
  void appendBytes(byte[] source, int start, int length) {
    for (int copied = 0; copied < length; copied += PAGE_BYTES) {
      memory.getPool().refillIfNeeded();
      int count = Math.min(length - copied, PAGE_BYTES);
      writeBytes(allocateBytes(count), source, start + copied, count);
    }
  }

  void writeBytes(long position, byte[] source, int start, int length) {
    if (length > 0 && length <= countBytesToPageEnd(position)) {
      MemorySegment.copy(source, start, addressSpace, JAVA_BYTE, getAddress(position), length);
    } else {
      writeAcrossPages(position, source, start, length);
    }
  }

  private void writeAcrossPages(long position, byte[] source, int start, int length) {
    for (int copied = 0; copied < length; ) {
      int count = Math.min(length - copied, countBytesToPageEnd(position + copied));
      MemorySegment.copy(
          source, start + copied, addressSpace, JAVA_BYTE, getAddress(position + copied), count);
      copied += count;
    }
  }

  void readBytes(long position, byte[] destination, int start, int length) {
    for (int copied = 0; copied < length; ) {
      int count = Math.min(length - copied, countBytesToPageEnd(position + copied));
      MemorySegment.copy(
          addressSpace,
          JAVA_BYTE,
          getAddress(position + copied),
          destination,
          start + copied,
          count);
      copied += count;
    }
  }

  /** Compares {@code length} bytes with those of {@code array}, as unsigned numbers. */
  int compareBytes(long position, byte[] array, int start, int length) {
    return length > 0 && length <= countBytesToPageEnd(position)
        ? KeyBytes.compare(addressSpace, getAddress(position), array, start, length)
        : compareAcrossPages(position, array, start, length);
  }

  private int compareAcrossPages(long position, byte[] array, int start, int length) {
    for (int compared = 0; compared < length; ) {
      int count = Math.min(length - compared, countBytesToPageEnd(position + compared));
      int order =
          KeyBytes.compare(
              addressSpace, getAddress(position + compared), array, start + compared, count);
      if (order != 0) {
        return order;
      }
      compared += count;
    }
    return 0;
  }

  /** Returns a value whose loads bring the start of {@code length} bytes into the CPU's cache. */
  long prefetchBytes(long position, int length) {
    long address = getAddress(position);
    int count = Math.min(Math.min(length, MAX_PREFETCHED_BYTES), countBytesToPageEnd(position));
    long checksum = addressSpace.get(JAVA_BYTE, address + count - 1);
    for (int i = 0; i < count; i += PagePool.CACHE_LINE_BYTES) {
      checksum += addressSpace.get(JAVA_BYTE, address + i);
    }
    return checksum;
  }

  /** Returns the value at {@code position}, which must be a multiple of 4. */
  int getInt(long position) {
    return getIntAt(getAddress(position));
  }

  void setInt(long position, int value) {
    setIntAt(getAddress(position), value);
  }

  /** Like {@link #getInt}, for an address in the page of a result of {@link #getAddress}. */
  int getIntAt(long address) {
    return addressSpace.get(JAVA_INT_UNALIGNED, address);
  }

  void setIntAt(long address, int value) {
    addressSpace.set(JAVA_INT_UNALIGNED, address, value);
  }

  void retain() {
    referenceCount.incrementAndGet();
  }

  /** Drops a reference, and returns whether that freed the pages. */
  boolean release() {
    if (referenceCount.decrementAndGet() != 0) {
      return false;
    }
    if (capacity > 0) {
      memory.releasePages(LongBuffer.wrap(pageDescriptors, 0, pageCount), capacity);
    }
    pageDescriptors = new long[0];
    return true;
  }

  long getAddress(long position) {
    Objects.checkIndex(position, capacity);
    if (position < PAGE_BYTES) {
      return getSmallPageAddress(position);
    }
    int pageIndex = (int) (position >>> PAGE_BITS) + PAGE_BITS - FIRST_PAGE_BITS;
    return PagePool.extractAddress(pageDescriptors[pageIndex]) + (position & (PAGE_BYTES - 1));
  }

  private long getSmallPageAddress(long position) {
    int pageIndex = Long.SIZE - Long.numberOfLeadingZeros(position >>> FIRST_PAGE_BITS);
    return PagePool.extractAddress(pageDescriptors[pageIndex])
        + (position & (computePageBytes(position) - 1));
  }

  static int countBytesToPageEnd(long position) {
    int pageBytes = computePageBytes(position);
    return pageBytes - (int) (position & (pageBytes - 1));
  }

  /** Returns the size of the page at {@code position}. It starts at a multiple of that size. */
  private static int computePageBytes(long position) {
    return position >= PAGE_BYTES
        ? PAGE_BYTES
        : Integer.highestOneBit((int) position | (1 << FIRST_PAGE_BITS));
  }
}
