package io.freshpipe.server.process;

import io.freshpipe.core.runtime.NodeClock;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;

/** The operating system's clocks. */
public final class SystemClock implements NodeClock {
  // Readings start high, so that a field whose initial value is 0 means "long ago".
  private static final long FIRST_READING_NANOS = TimeUnit.HOURS.toNanos(1);

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final long originNanos = System.nanoTime() - FIRST_READING_NANOS;

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime() - originNanos;
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getThreadCpuNanos() {
    return threads.getCurrentThreadCpuTime();
  }

  @Override
  public long getThreadRunQueueNanos() {
    return RunQueueClock.readWaitNanos();
  }
}
