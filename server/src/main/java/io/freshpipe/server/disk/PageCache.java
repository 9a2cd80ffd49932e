package io.freshpipe.server.disk;

import io.freshpipe.server.process.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Evicts file contents from the Linux page cache. On other systems it does nothing. */
final class PageCache {
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final MemoryLayout INT = ValueLayout.JAVA_INT;
  private static final MemoryLayout LONG = ValueLayout.JAVA_LONG;

  private PageCache() {}

  static void evictFile(Path file) {
    evictRange(file, 0, 0);
  }

  /**
   * Evicts the clean pages of a range; a {@code length} of 0 reaches to the end of the file. The
   * cache belongs to the inode, so a descriptor of its own serves. A deleted file is skipped.
   */
  static void evictRange(Path file, long position, long length) {
    if (!IS_LINUX) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int) Functions.OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor >= 0) {
        int _ =
            (int) Functions.FADVISE.invokeExact(descriptor, position, length, POSIX_FADV_DONTNEED);
        int _ = (int) Functions.CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call posix_fadvise for " + file, failure);
    }
  }

  private static final class Functions {
    static final MethodHandle OPEN =
        Libc.linkFunction(
            "open",
            FunctionDescriptor.of(INT, ValueLayout.ADDRESS, INT),
            Linker.Option.firstVariadicArg(2));
    static final MethodHandle FADVISE =
        Libc.linkFunction("posix_fadvise", FunctionDescriptor.of(INT, INT, LONG, LONG, INT));
    static final MethodHandle CLOSE = Libc.linkFunction("close", FunctionDescriptor.of(INT, INT));
  }
}
