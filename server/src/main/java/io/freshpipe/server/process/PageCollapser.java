package io.freshpipe.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/**
 * Gives an in-memory file huge pages, whatever the host's {@code shmem_enabled}. Every aligned
 * mapping of the file then uses them. It needs Linux 6.1. See journal/record-cost.md.
 */
final class PageCollapser {
  static final long HUGE_PAGE_BYTES = 2 << 20;

  private static final int PROT_NONE = 0;
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED = 0x01;
  private static final int MAP_PRIVATE = 0x02;
  private static final int MAP_FIXED = 0x10;
  private static final int MAP_ANONYMOUS = 0x20;
  private static final long MAP_FAILED = -1;
  private static final int MADV_POPULATE_READ = 22;
  private static final int MADV_COLLAPSE = 25;
  private static final MethodHandle MMAP =
      Libc.linkFunction(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MADVISE =
      Libc.linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private final int descriptor;
  // An aligned range of addresses that this object keeps reserved.
  private final long address;

  PageCollapser(int descriptor) {
    this.descriptor = descriptor;
    long start = mapRange(0, 2 * HUGE_PAGE_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    address = Math.ceilDiv(start, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
  }

  /**
   * Allocates the huge page at {@code offset}, which keeps the file's contents. It takes up to 7 ms
   * on a virtual machine, and fails without effect if the kernel has no such page.
   */
  boolean tryCollapsePage(long offset) {
    mapRange(address, HUGE_PAGE_BYTES, PROT_READ, MAP_SHARED | MAP_FIXED, descriptor, offset);
    // The kernel collapses no range without a page.
    return tryAdvise(1, MADV_POPULATE_READ) && tryAdvise(HUGE_PAGE_BYTES, MADV_COLLAPSE);
  }

  private boolean tryAdvise(long length, int advice) {
    try {
      return (int) MADVISE.invokeExact(address, length, advice) == 0;
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call madvise", failure);
    }
  }

  private static long mapRange(
      long address, long length, int protection, int flags, int descriptor, long offset) {
    long start;
    try {
      start = (long) MMAP.invokeExact(address, length, protection, flags, descriptor, offset);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call mmap", failure);
    }
    if (start == MAP_FAILED) {
      throw new IllegalStateException(
          "cannot map " + length + " bytes of descriptor " + descriptor);
    }
    return start;
  }
}
