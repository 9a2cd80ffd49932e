package io.freshpipe.cli.seed;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Gatherers;

/** Runs file operations on all cores, within the heap. */
final class ParallelTasks {
  /** A segment's records and their sort order, with the collector's headroom. */
  private static final long HEAP_BYTES_PER_TASK = 1L << 30;

  interface Task<T> {
    void run(T input) throws IOException;
  }

  private ParallelTasks() {}

  static <T> void runAll(List<T> inputs, Task<T> task) throws IOException {
    Runtime runtime = Runtime.getRuntime();
    int threadCount =
        Math.clamp(runtime.maxMemory() / HEAP_BYTES_PER_TASK, 1, runtime.availableProcessors());
    try {
      var _ =
          inputs.stream()
              .gather(
                  Gatherers.mapConcurrent(
                      threadCount,
                      input -> {
                        try {
                          task.run(input);
                          return input;
                        } catch (IOException e) {
                          throw new UncheckedIOException(e);
                        }
                      }))
              .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
