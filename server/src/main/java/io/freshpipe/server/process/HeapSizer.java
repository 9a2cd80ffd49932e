package io.freshpipe.server.process;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Keeps the collector inside the smallest heap that fits. ZGC would otherwise fill the maximum heap
 * before it collects, and the first touch of a page can block an allocating thread for over 100 ms
 * on a virtual machine (journal/heap-and-stalls.md).
 */
public final class HeapSizer implements Runnable {
  private static final double HEAP_PER_LIVE_BYTE = 2;

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class);
  private final long initialBytes =
      Long.parseLong(options.getVMOption("InitialHeapSize").getValue());

  /** Sets the soft limit from what the latest collection left. */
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
    long limitBytes =
        Math.clamp(
            (long) (liveBytes * HEAP_PER_LIVE_BYTE),
            initialBytes,
            Runtime.getRuntime().maxMemory());
    options.setVMOption("SoftMaxHeapSize", Long.toString(limitBytes));
  }
}
