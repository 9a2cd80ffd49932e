package io.freshpipe.server.process;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the collector inside the smallest heap that fits, which ZGC would otherwise fill before it
 * collects. It also touches the pages that the heap will grow into next, since a first touch can
 * block an allocating thread for over 100 ms on a virtual machine (journal/heap-and-stalls.md).
 */
public final class HeapSizer implements Runnable {
  private static final double HEAP_PER_LIVE_BYTE = 2;

  /**
   * What a collection leaves varies by a third under a steady load. A limit that followed each peak
   * would keep adding resident memory, which is never returned (journal/soak-test.md).
   */
  private static final double MIN_HEAP_PER_LIVE_BYTE = 1.5;

  /** A cycle starts near the limit, and allocation continues during it. */
  private static final double LIMIT_PER_TOUCHED_BYTE = 0.8;

  /** A busy node allocates faster than pages can be touched, so the margin grows with the heap. */
  private static final double TOUCHED_PER_COMMITTED_BYTE = 1.5;

  /**
   * Recent ids are large arrays without references, so they add little to a collection, and need
   * headroom only for their own expiry. This share of them gets none (journal/record-cost.md).
   */
  private static final double FIXED_SHARE_OF_IDS = 0.8;

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class);
  private final @Nullable HeapFile heapFile;
  private final long initialLimitBytes;
  private long limitBytes;
  private volatile long minTouchedBytes;
  private volatile LongSupplier idBytes = () -> 0;

  /** Starts with the larger of {@code minLimitBytes} and most of the initial heap size. */
  public HeapSizer(long minLimitBytes) {
    long initialBytes = Long.parseLong(options.getVMOption("InitialHeapSize").getValue());
    initialLimitBytes = Math.max(minLimitBytes, (long) (initialBytes * LIMIT_PER_TOUCHED_BYTE));
    limitBytes = initialLimitBytes;
    try {
      heapFile = HeapFile.tryOpenFile();
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot list the process's file descriptors", exception);
    }
  }

  /**
   * Returns the limit after a collection that left {@code liveBytes}, of which {@code fixedBytes}
   * need no headroom. It never falls.
   */
  static long computeLimit(long limitBytes, long liveBytes, long fixedBytes) {
    return scaleBytes(liveBytes, fixedBytes, MIN_HEAP_PER_LIVE_BYTE) <= limitBytes
        ? limitBytes
        : scaleBytes(liveBytes, fixedBytes, HEAP_PER_LIVE_BYTE);
  }

  /** Multiplies the part of {@code byteCount} that is above {@code fixedBytes}. */
  private static long scaleBytes(long byteCount, long fixedBytes, double factor) {
    return fixedBytes + (long) ((byteCount - fixedBytes) * factor);
  }

  /** Sets the source of the recent ids' size, which this sizer's thread calls. */
  public void setIdBytes(LongSupplier newIdBytes) {
    idBytes = newIdBytes;
  }

  /**
   * Has the heap touched ahead of a load, whose first minute would otherwise pay for that. A loaded
   * node's heap grows about as large as its bases. Any thread may call this.
   */
  public void prepareForLoad(long baseBytes) {
    minTouchedBytes = Math.min(baseBytes, Runtime.getRuntime().maxMemory() / 4 * 3);
  }

  /** Sets the soft limit from what the latest collection left, and touches pages. It blocks. */
  @Override
  public void run() {
    long liveBytes =
        collectors.stream()
            .map(GarbageCollectorMXBean::getLastGcInfo)
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(GcInfo::getEndTime))
            .map(
                info ->
                    info.getMemoryUsageAfterGc().entrySet().stream()
                        .filter(pool -> pool.getKey().contains("Generation"))
                        .map(Map.Entry::getValue)
                        .mapToLong(MemoryUsage::getUsed)
                        .sum())
            .orElse(0L);
    long fixedBytes = (long) (FIXED_SHARE_OF_IDS * Math.min(idBytes.getAsLong(), liveBytes));
    limitBytes =
        Math.min(computeLimit(limitBytes, liveBytes, fixedBytes), Runtime.getRuntime().maxMemory());
    long softLimitBytes = limitBytes;
    if (heapFile != null) {
      // The heap would fill a higher limit at once, and every allocation would wait for new pages.
      long touchedLimitBytes =
          scaleBytes(touchNextPages(heapFile, fixedBytes), fixedBytes, LIMIT_PER_TOUCHED_BYTE);
      softLimitBytes = Math.min(limitBytes, Math.max(initialLimitBytes, touchedLimitBytes));
    }
    options.setVMOption("SoftMaxHeapSize", Long.toString(softLimitBytes));
  }

  /** Returns the size up to which the heap now has no untouched page. It may exceed the maximum. */
  private long touchNextPages(HeapFile heapFile, long fixedBytes) {
    long byteCount =
        Math.max(
            minTouchedBytes,
            scaleBytes(Runtime.getRuntime().totalMemory(), fixedBytes, TOUCHED_PER_COMMITTED_BYTE));
    try {
      heapFile.touchPages(Math.min(byteCount, Runtime.getRuntime().maxMemory()));
      return byteCount;
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot map the heap's backing file", exception);
    }
  }
}
