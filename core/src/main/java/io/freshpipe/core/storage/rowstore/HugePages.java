package io.freshpipe.core.storage.rowstore;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Allocates memory that Linux backs with transparent huge pages, which spare a random access its
 * page table walk. {@link Arena#allocate} would touch the memory before it could be advised.
 */
@SuppressWarnings("restricted")
final class HugePages {
  private static final long PAGE_BYTES = 2 << 20;
  private static final long REGION_BYTES = 64 << 20;
  private static final int MADV_HUGEPAGE = 14;

  private final Arena arena;
  private final Queue<MemorySegment> untouchedPages = new ConcurrentLinkedQueue<>();

  /** Closing {@code arena} frees all pages. */
  HugePages(Arena arena) {
    this.arena = arena;
  }

  /** Returns a resident page. Its fault can take milliseconds, if the kernel compacts memory. */
  MemorySegment allocatePage() {
    MemorySegment page = untouchedPages.poll();
    if (page == null) {
      MemorySegment region = allocateRegion();
      page = region.asSlice(0, PAGE_BYTES);
      for (long offset = PAGE_BYTES; offset < REGION_BYTES; offset += PAGE_BYTES) {
        untouchedPages.add(region.asSlice(offset, PAGE_BYTES));
      }
    }

    // A fault in Java code would delay a safepoint, and with it every other thread.
    callLibrary(
        "memset",
        FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG),
        page,
        0,
        PAGE_BYTES);
    return page;
  }

  private MemorySegment allocateRegion() {
    MemorySegment address =
        (MemorySegment)
            callLibrary(
                "aligned_alloc",
                FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG),
                PAGE_BYTES,
                REGION_BYTES);
    if (address.equals(MemorySegment.NULL)) {
      throw new OutOfMemoryError("cannot allocate " + REGION_BYTES + " bytes for rows");
    }

    // A kernel without huge pages rejects the advice, and the memory is usable all the same.
    callLibrary(
        "madvise",
        FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT),
        address,
        REGION_BYTES,
        MADV_HUGEPAGE);
    return address.reinterpret(
        REGION_BYTES, arena, _ -> callLibrary("free", FunctionDescriptor.ofVoid(ADDRESS), address));
  }

  private static Object callLibrary(
      String function, FunctionDescriptor descriptor, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    try {
      return linker
          .downcallHandle(linker.defaultLookup().findOrThrow(function), descriptor)
          .invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call " + function, failure);
    }
  }
}
