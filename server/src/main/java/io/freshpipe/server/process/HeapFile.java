package io.freshpipe.server.process;

import static io.freshpipe.server.process.PageCollapser.HUGE_PAGE_BYTES;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory file that backs a ZGC heap on Linux. The heap grows from its start. Reading a page
 * of it makes the kernel and the hypervisor allocate that page, and cannot change the heap. See
 * journal/heap-and-stalls.md.
 */
final class HeapFile {
  /** A safepoint may have to wait for the page faults of one load. */
  private static final long LOAD_BYTES = 128 << 10;

  private final FileChannel channel;
  private final PageCollapser collapser;
  private long touchedBytes;

  private HeapFile(Path descriptor) throws IOException {
    channel = FileChannel.open(descriptor);
    collapser = new PageCollapser(Integer.parseInt(descriptor.getFileName().toString()));
  }

  /** Opens this process's file for good, or returns null under another collector. */
  static @Nullable HeapFile tryOpenFile() throws IOException {
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        if (isHeapDescriptor(descriptor)) {
          return new HeapFile(descriptor);
        }
      }
    }
    return null;
  }

  /**
   * Allocates the pages of the first {@code byteCount} bytes, which takes 1 to 3 s a GiB. They are
   * huge if the kernel has such pages.
   */
  void touchPages(long byteCount) throws IOException {
    while (touchedBytes < byteCount) {
      long pageStart = touchedBytes / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
      long end = Math.min(byteCount, pageStart + HUGE_PAGE_BYTES);
      if (end - pageStart < HUGE_PAGE_BYTES || !collapser.tryCollapsePage(pageStart)) {
        touchSmallPages(end - touchedBytes);
      }
      touchedBytes = end;
    }
  }

  private void touchSmallPages(long length) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment pages = channel.map(FileChannel.MapMode.READ_ONLY, touchedBytes, length, arena);
      for (long offset = 0; offset < length; offset += LOAD_BYTES) {
        pages.asSlice(offset, Math.min(LOAD_BYTES, length - offset)).load();
      }
    }
  }

  private static boolean isHeapDescriptor(Path descriptor) throws IOException {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith("/memfd:java_heap ");
    } catch (NoSuchFileException _) {
      // Another thread has closed it.
      return false;
    }
  }
}
