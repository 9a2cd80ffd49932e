package io.freshpipe.server.process;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs where a thread of the live path is, once for each time that one of its steps takes long. */
public final class StallMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StallMonitor.class);
  private static final Duration STALL_THRESHOLD = Duration.ofMillis(100);
  private static final int LOGGED_FRAME_COUNT = 8;

  private volatile @Nullable Thread thread;
  private volatile long stepStartNanos;
  private volatile boolean isClosed;

  public StallMonitor(String name) {
    FatalErrors.startThread(name + "-monitor", FatalErrors::haltProcess, this::watchThread);
  }

  /** Marks the start of a step of the calling thread, and the end of the previous one. */
  public void beginStep() {
    stepStartNanos = System.nanoTime();
    thread = Thread.currentThread();
  }

  /** Marks the thread as idle until its next step. */
  public void endStep() {
    thread = null;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void watchThread() {
    long loggedStartNanos = 0;
    while (!isClosed) {
      LockSupport.parkNanos(STALL_THRESHOLD.toNanos() / 2);
      Thread watchedThread = thread;
      long startNanos = stepStartNanos;
      long elapsedNanos = System.nanoTime() - startNanos;
      if (watchedThread != null
          && elapsedNanos > STALL_THRESHOLD.toNanos()
          && startNanos != loggedStartNanos) {
        loggedStartNanos = startNanos;
        LOGGER.warn(
            "Thread {} has stalled for {} ms at {}",
            watchedThread.getName(),
            elapsedNanos / 1_000_000,
            Arrays.stream(watchedThread.getStackTrace())
                .limit(LOGGED_FRAME_COUNT)
                .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                .collect(Collectors.joining(" < ")));
      }
    }
  }
}
