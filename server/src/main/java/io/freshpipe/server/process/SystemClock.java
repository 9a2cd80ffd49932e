package io.freshpipe.server.process;

import com.sun.management.OperatingSystemMXBean;
import io.freshpipe.core.base.runtime.NodeClock;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** The operating system's clocks. */
public final class SystemClock implements NodeClock {
  // Readings start high, so that a field whose initial value is 0 means "long ago".
  private static final long FIRST_READING_NANOS = TimeUnit.HOURS.toNanos(1);

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final long originNanos = System.nanoTime() - FIRST_READING_NANOS;
  private final CpuLoadSampler loadSampler = new CpuLoadSampler(Path.of("/proc"));
  private final ThreadLocal<AwakeTime> awakeTimes =
      ThreadLocal.withInitial(() -> new AwakeTime(Path.of("/proc/thread-self/schedstat")));
  private volatile double cpuLoad;

  /**
   * Measures the load since the previous call. It reads files, so the event loop must not call it.
   */
  public void sampleCpuLoad() {
    // Under a CPU quota, the JDK reports the used share of that.
    cpuLoad =
        Math.max(
            loadSampler.sampleLoad(),
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad());
  }

  @Override
  public double getCpuLoad() {
    return cpuLoad;
  }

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
  public long getThreadAwakeNanos() {
    return awakeTimes.get().readAwakeNanos(getThreadCpuNanos(), loadSampler.getStealShare());
  }
}
