package io.freshpipe.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads how long a thread has waited for a CPU, which only Linux reports. */
final class RunQueueTime {
  private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");
  private static final boolean IS_REPORTED = Files.exists(SCHEDULER_STATISTICS);

  private long waitNanos;

  /** Returns the total of the calling thread, which must always be the same. */
  long readWaitNanos() {
    if (IS_REPORTED) {
      try {
        waitNanos = Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", -1)[1]);
      } catch (IOException _) {
        // The process is out of file descriptors. The next reading includes this interval.
      }
    }
    return waitNanos;
  }
}
