package io.freshpipe.server.process;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads how long the calling thread has waited for a CPU, from the Linux scheduler statistics. */
final class RunQueueClock {
  private static final Path STATISTICS_FILE = Path.of("/proc/thread-self/schedstat");
  private static final boolean IS_AVAILABLE = Files.isReadable(STATISTICS_FILE);
  private static final int MAX_LINE_BYTES = 64;

  // The threads that read it last as long as the process.
  private static final ThreadLocal<RandomAccessFile> FILE =
      ThreadLocal.withInitial(RunQueueClock::openStatistics);

  private RunQueueClock() {}

  /** Returns the total since the thread's start, or 0 on a system that does not report it. */
  static long readWaitNanos() {
    if (!IS_AVAILABLE) {
      return 0;
    }
    try {
      RandomAccessFile file = FILE.get();
      byte[] bytes = new byte[MAX_LINE_BYTES];
      file.seek(0);
      // The fields are CPU time, run queue time and the number of time slices.
      String line = new String(bytes, 0, file.read(bytes), StandardCharsets.US_ASCII);
      return Long.parseLong(line, line.indexOf(' ') + 1, line.lastIndexOf(' '), 10);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read " + STATISTICS_FILE, exception);
    }
  }

  private static RandomAccessFile openStatistics() {
    try {
      return new RandomAccessFile(STATISTICS_FILE.toFile(), "r");
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot open " + STATISTICS_FILE, exception);
    }
  }
}
