package io.freshpipe.cli.bench;

import io.freshpipe.bench.run.RunOptions;
import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.server.process.HeapSizer;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Sizes the generator's heap for its workload. Without a soft limit, ZGC keeps committing new
 * memory, which blocks the allocating threads; see journal/load-generator.md.
 */
final class HeapSizing {
  private static final long BASE_BYTES = 768L << 20;

  /** Twice the checker's arrays, which is the headroom that a concurrent collector needs. */
  private static final long BYTES_PER_KEY = 100;

  private static final long BYTES_PER_KEY_AND_CLIENT = 48;

  /** Each collection copies the checker's last 2 s of events, so it should not run every 2 s. */
  private static final long BYTES_PER_EVENT_A_SECOND = 30_000;

  /** Covers the collector's overshoot of the limit, and one rise of it. */
  private static final double COMMITTED_PER_LIMIT_BYTE = 1.6;

  private static final int BALLAST_ARRAY_BYTES = 32 << 20;

  /** A shorter run is a smoke test, for which the start time matters more. */
  private static final Duration MIN_COMMITTED_DURATION = Duration.ofSeconds(20);

  private HeapSizing() {}

  static void setSoftLimit(Workload workload, RunOptions options) {
    long keyCount = workload.getKeySpaces().stream().mapToLong(KeySpace::getSize).sum();
    long byteCount =
        BASE_BYTES
            + keyCount * (BYTES_PER_KEY + BYTES_PER_KEY_AND_CLIENT * options.decisionClientCount())
            + (long) (workload.getEventRate() * BYTES_PER_EVENT_A_SECOND);
    long maxBytes = Runtime.getRuntime().maxMemory() * 3 / 4;
    if (options.duration().compareTo(MIN_COMMITTED_DURATION) >= 0) {
      commitHeap(Math.min((long) (byteCount * COMMITTED_PER_LIMIT_BYTE), maxBytes));
    }
    // The checker's state grows during a long run, and the limit with it.
    HeapSizer sizer = new HeapSizer(Math.min(byteCount, maxBytes));
    Future<?> _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("heap-sizer").daemon().factory())
            .scheduleWithFixedDelay(sizer, 0, 250, TimeUnit.MILLISECONDS);
  }

  /** Grows the heap now, since a later growth stalls requests for up to 400 ms. */
  private static void commitHeap(long byteCount) {
    byte[][] ballast = new byte[Math.toIntExact(byteCount / BALLAST_ARRAY_BYTES)][];
    Arrays.setAll(ballast, _ -> new byte[BALLAST_ARRAY_BYTES]);
    Arrays.fill(ballast, null);
    // Otherwise the sizer could take the ballast for live data.
    ManagementFactory.getMemoryMXBean().gc();
  }
}
