package io.freshpipe.core.storage.history;

import io.freshpipe.bench.cluster.Directories;
import io.freshpipe.cli.cluster.ClusterOptions;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.cli.cluster.LocalNode;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.server.StorageFormatter;
import io.freshpipe.server.config.NodeConfig;
import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times the acknowledgments of 20 producers that send one key's events, 1% of them late, to three
 * nodes. It alternates between empty history and {@link BusiestKeyHistory}. See
 * journal/late-event-index.md.
 *
 * <p>The arguments are a new directory, the cluster's base port and the number of rounds. The
 * system property {@code eventsPerSecond} replaces the rate of 12,000.
 */
final class BusiestKeyBenchmark {
  private static final String PIPELINE =
      "streams: {payments: {retention: 35d, fields: {merchant: string}, keys: {merchant: merchant}}}";
  private static final String HISTORY_PATH = "files/partitions/0/history";
  private static final int PRODUCER_COUNT = 20;
  private static final int WARM_UP_SECONDS = 15;
  private static final int MEASURED_SECONDS = 20;

  private record LookupUsage(long readCount, long cpuNanos) {}

  private BusiestKeyBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path source = Path.of(arguments[0], "source");
    long endMillis = System.currentTimeMillis();
    try (DataDirectory directory = DataDirectory.openDirectory(source, "benchmark", 1)) {
      BusiestKeyHistory.writeSegments(new DiskFileStore(directory, 0), endMillis);
    }
    ClusterOptions options = ClusterOptions.createDefault(3, 1, Integer.parseInt(arguments[1]));
    for (int run = 0; run < 2 * Integer.parseInt(arguments[2]); run++) {
      Watermark logStart =
          run % 2 == 0
              ? new Watermark(
                  BusiestKeyHistory.LAST_OFFSET, endMillis, Watermark.INITIAL.proofNanos())
              : Watermark.INITIAL;
      LocalCluster cluster =
          LocalCluster.createCluster(
              Path.of(arguments[0], "cluster"),
              options,
              (configs, _) -> formatNodes(configs, source, logStart));
      try {
        long startNanos = System.nanoTime();
        cluster.startAllNodes();
        System.out.printf(
            "%,d offsets: ready after %.1f s%n",
            logStart.offset(), (System.nanoTime() - startNanos) / 1e9);
        runProducers(cluster, false);
        cluster.killAllNodes();
        startNanos = System.nanoTime();
        cluster.startAllNodes();
        System.out.printf(
            "  ready again %.1f s after a kill%n", (System.nanoTime() - startNanos) / 1e9);
        if (logStart.offset() > 0) {
          runProducers(cluster, true);
        }
      } finally {
        cluster.killAllNodes();
      }
      Directories.deleteTree(cluster.getDirectory());
    }
    Directories.deleteTree(source);
  }

  private static void formatNodes(List<NodeConfig> configs, Path source, Watermark logStart)
      throws IOException {
    Catalog catalog = PipelineCompiler.apply(Catalog.EMPTY, PIPELINE, 0).catalog();
    StorageFormatter formatter = new StorageFormatter(configs.getFirst(), 1, catalog, logStart);
    for (NodeConfig config : configs) {
      formatter.formatStorage(config);
      Path target = Files.createDirectories(config.dataDirectory().resolve(HISTORY_PATH));
      try (Stream<Path> files =
          logStart.offset() == 0 ? Stream.empty() : Files.list(source.resolve(HISTORY_PATH))) {
        for (Path file : files.toList()) {
          Files.createLink(target.resolve(file.getFileName()), file);
        }
      }
    }
  }

  private static void runProducers(LocalCluster cluster, boolean emptiesNode)
      throws IOException, InterruptedException {
    String url = cluster.getNode(1).httpUrl();
    List<FreshpipeClient> producers =
        Stream.generate(() -> FreshpipeClient.builder().bootstrap(url).connect())
            .limit(PRODUCER_COUNT)
            .toList();
    try {
      measureWrites("warm-up", producers, WARM_UP_SECONDS);
      if (emptiesNode) {
        measureCopy(cluster, producers);
        return;
      }
      LookupUsage before = readLookupUsage(cluster);
      measureWrites("measured", producers, MEASURED_SECONDS);
      LookupUsage after = readLookupUsage(cluster);
      System.out.printf(
          "  lookups: %d reads, %.2f s of CPU%n",
          after.readCount - before.readCount, (after.cpuNanos - before.cpuNanos) / 1e9);
    } finally {
      producers.forEach(FreshpipeClient::close);
    }
  }

  /** Empties a node under load, and times its copy of the files that have their true size. */
  private static void measureCopy(LocalCluster cluster, List<FreshpipeClient> producers)
      throws IOException, InterruptedException {
    Path dataDirectory = Path.of(cluster.getNode(3).dataDir());
    cluster.killNode(3);
    Directories.deleteTree(dataDirectory);
    cluster.startNode(3);
    measureWrites("during a copy", producers, MEASURED_SECONDS);
    cluster.killNode(3);
    try (Stream<Path> files = Files.walk(dataDirectory.resolve("files"))) {
      LongSummaryStatistics times =
          files
              .map(Path::toFile)
              .filter(file -> file.length() > BusiestKeyHistory.TRUE_SEGMENT_BYTES)
              .mapToLong(File::lastModified)
              .summaryStatistics();
      System.out.printf(
          "  copied %d large files at %.0f MB/s%n",
          times.getCount(),
          (times.getCount() - 1)
              * BusiestKeyHistory.TRUE_SEGMENT_BYTES
              / 1e3
              / (times.getMax() - times.getMin()));
    }
  }

  /** Sums the counters that Linux keeps for each node's lookup thread. */
  private static LookupUsage readLookupUsage(LocalCluster cluster) throws IOException {
    long readCount = 0;
    long cpuNanos = 0;
    for (LocalNode node : cluster.getNodes()) {
      try (Stream<Path> threads = Files.list(Path.of("/proc/" + node.pid() + "/task"))) {
        for (Path thread : threads.toList()) {
          if (Files.readString(thread.resolve("comm")).startsWith("live-0")) {
            readCount +=
                Long.parseLong(
                    Files.readAllLines(thread.resolve("io")).get(2).replace("syscr: ", ""));
            cpuNanos +=
                Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[0]);
          }
        }
      }
    }
    return new LookupUsage(readCount, cpuNanos);
  }

  /** Each latency counts from the time at which its event was due. */
  private static void measureWrites(String phase, List<FreshpipeClient> producers, int seconds)
      throws InterruptedException {
    int eventCount = seconds * BusiestKeyHistory.EVENTS_PER_SECOND;
    AtomicLongArray latencyNanos = new AtomicLongArray(eventCount);
    CountDownLatch remaining = new CountDownLatch(eventCount);
    SplittableRandom random = new SplittableRandom();
    long startNanos = System.nanoTime();
    for (int i = 0; i < eventCount; i++) {
      int eventIndex = i;
      long dueNanos = startNanos + i * 1_000_000_000L / BusiestKeyHistory.EVENTS_PER_SECOND;
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      long latenessMillis =
          random.nextInt(100) == 0 ? BusiestKeyHistory.drawLatenessMillis(random) : 0;
      var _ =
          producers
              .get(i % PRODUCER_COUNT)
              .write(
                  "payments",
                  Map.of(
                      "event_id",
                      startNanos + "-" + i,
                      "event_time",
                      System.currentTimeMillis() - latenessMillis,
                      "merchant",
                      BusiestKeyHistory.KEY))
              .whenComplete(
                  (result, _) -> {
                    boolean isAcknowledged = result != null && result.isAcknowledged();
                    latencyNanos.set(
                        eventIndex, isAcknowledged ? System.nanoTime() - dueNanos : -1);
                    remaining.countDown();
                  });
    }
    remaining.await();
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    long[] sorted =
        IntStream.range(0, eventCount)
            .mapToLong(latencyNanos::get)
            .filter(nanos -> nanos >= 0)
            .sorted()
            .toArray();
    System.out.printf(
        "  %s: %d of %d acknowledged, %.0f/s; p50 %.2f, p99 %.2f, p99.9 %.2f ms%n",
        phase,
        sorted.length,
        eventCount,
        sorted.length / elapsedSeconds,
        sorted[sorted.length / 2] / 1e6,
        sorted[(int) (sorted.length * 0.99)] / 1e6,
        sorted[(int) (sorted.length * 0.999)] / 1e6);
  }
}
