package io.freshpipe.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Moves a ZGC heap to huge pages. That heap is shared memory, which gets them by default only
 * through {@code MADV_COLLAPSE}, from Linux 6.1 on. See journal/node-cpu.md.
 */
public final class HeapHugePages {
  private static final Path MAPS_FILE = Path.of("/proc/self/maps");
  private static final long PAGE_BYTES = 2 << 20;
  private static final int MADV_COLLAPSE = 25;

  /** A page takes about 1 ms, for which a thread that uses it waits. */
  private static final int PAGES_PER_CALL = 32;

  @SuppressWarnings("restricted")
  private final MethodHandle madvise =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private final Queue<Long> pendingAddresses = new ArrayDeque<>();
  private long listedHeapBytes;

  /** Collapses some pages, if the heap has grown. It blocks. */
  public void collapseNextPages() {
    long heapBytes = Runtime.getRuntime().totalMemory();
    if (pendingAddresses.isEmpty() && heapBytes != listedHeapBytes && Files.exists(MAPS_FILE)) {
      listedHeapBytes = heapBytes;
      listPages();
    }
    for (int i = 0; i < PAGES_PER_CALL && !pendingAddresses.isEmpty(); i++) {
      collapsePage(pendingAddresses.remove());
    }
  }

  private void listPages() {
    try (Stream<String> lines = Files.lines(MAPS_FILE, StandardCharsets.ISO_8859_1)) {
      for (String line : lines.filter(each -> each.contains("/memfd:java_heap ")).toList()) {
        String[] fields = line.split("[- ]", 3);
        if (fields[2].startsWith("rw")) {
          long endAddress = Long.parseLong(fields[1], 16);
          for (long address = Long.parseLong(fields[0], 16); address < endAddress; address += PAGE_BYTES) {
            pendingAddresses.add(address);
          }
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read " + MAPS_FILE, exception);
    }
  }

  private void collapsePage(long address) {
    try {
      // After an error the small pages remain.
      int _ = (int) madvise.invokeExact(address, PAGE_BYTES, MADV_COLLAPSE);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call madvise", failure);
    }
  }
}
