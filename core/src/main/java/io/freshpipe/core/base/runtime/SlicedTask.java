package io.freshpipe.core.base.runtime;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Background work in short slices. Slices of one task never overlap, but may run on different
 * threads. A task touches no state that the event loop owns.
 */
public interface SlicedTask<T> extends AutoCloseable {
  /** Does about 250 µs of work, or one I/O call. Returns the result at the end, otherwise null. */
  @Nullable T runSlice() throws IOException;

  /**
   * Returns the heap that the task holds or needs for its next slice, which waits until that much
   * is reserved. A task that returns 0 between two steps lets waiting tasks go first. The workers'
   * lock is held during the call, so it must be quick.
   */
  default long estimateHeapBytes() {
    return 0;
  }

  /**
   * Returns whether a limit of the task's own delays its next slice. The workers' lock is held
   * during the call, and no slice runs.
   */
  default boolean isThrottled(long nowNanos) {
    return false;
  }

  /**
   * Releases files and memory. Called once, on a worker, after success, failure or cancellation.
   */
  @Override
  default void close() throws IOException {}

  /**
   * Runs all slices on the calling thread, and closes the task. It is for tools, not for a node.
   */
  static <T> T runToCompletion(SlicedTask<T> task) throws IOException {
    try (task) {
      T result;
      do {
        result = task.runSlice();
      } while (result == null);
      return result;
    }
  }

  /** Releases a result that is not delivered because the task was cancelled meanwhile. */
  default void discardResult(T result) {}
}
