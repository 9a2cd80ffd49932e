package io.freshpipe.server.warmup;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.core.node.WarmUpSample;
import io.freshpipe.server.process.FatalErrors;
import io.freshpipe.server.process.ThreadPriority;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node that starts without traffic from being ready until its bases are in memory and its
 * code is compiled. It reads the node's own rows through the client port, and writes to a {@link
 * ScratchCluster}. See journal/cold-start.md.
 */
public final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
  private static final String REASON = "the node is loading its rows and warming up";

  /** A node with fewer rows has never had a load that cold code could not carry. */
  static final long MIN_BASE_BYTES = 64 << 20;

  private static final long READINESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(40);
  private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(3);
  private static final long TRAFFIC_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A faster load would take the compilers' CPU time. */
  private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The JIT compiler optimizes a method after 5,000 to 15,000 calls. */
  private static final int READ_COUNT = 15_000;

  /** A write has more branches than a read, and some are rarely taken. */
  private static final int WRITE_COUNT = 2 * READ_COUNT;

  /** A node's first replay adds a second version of its rows. */
  private static final int PREPARED_VERSION_COUNT = 2;

  private static final double MAX_COMPILER_SHARE = 0.2;
  private static final int MAX_DECISION_KEY_COUNT = 3;

  /** One of this many decisions is {@code latest}, which makes the node exchange frames too. */
  private static final int DECISIONS_PER_LATEST = 64;

  private static final ReadOptions LATEST = ReadOptions.DEFAULT.withConsistency(Consistency.LATEST);

  private final Function<Boolean, CompletableFuture<WarmUpSample>> sampler;
  private final Supplier<FreshpipeClient> clientFactory;
  private final LongConsumer heapPreparer;
  private final LongPredicate rowMemoryPreparer;
  private final ScratchWrites writes;
  private final RequestWindow reads = new RequestWindow();
  private @Nullable CompletableFuture<WarmUpSample> firstSample;
  private volatile boolean isReady;

  /**
   * @param sampler takes whether the sample needs keys
   * @param clientFactory returns a client that reaches this node over a socket, and prefers it
   * @param heapPreparer takes the size of the bases, and does not block
   * @param rowMemoryPreparer takes the size to prepare, and returns false once nothing is left to
   *     do
   */
  public WarmUp(
      Function<Boolean, CompletableFuture<WarmUpSample>> sampler,
      Supplier<FreshpipeClient> clientFactory,
      LongConsumer heapPreparer,
      LongPredicate rowMemoryPreparer,
      ScratchWrites writes) {
    this.heapPreparer = heapPreparer;
    this.rowMemoryPreparer = rowMemoryPreparer;
    this.sampler = sampler;
    this.clientFactory = clientFactory;
    this.writes = writes;
  }

  /** Returns why a node that can serve is not yet ready. The first call starts the warm-up. */
  public synchronized CompletableFuture<Optional<String>> findUnreadyReason() {
    if (firstSample == null) {
      firstSample = sampler.apply(false).whenComplete((sample, _) -> startIfNeeded(sample));
    }
    return firstSample.thenApply(_ -> isReady ? Optional.empty() : Optional.of(REASON));
  }

  private void startIfNeeded(WarmUpSample sample) {
    isReady = sample.baseBytes() < MIN_BASE_BYTES || sample.hasLiveWrites();
    if (!isReady) {
      heapPreparer.accept(sample.baseBytes());
      FatalErrors.startThread("warm-up", FatalErrors::haltProcess, this::runWarmUp);
    }
  }

  private void runWarmUp() {
    // The threads of the load inherit it, so they take no precedence over the compilers.
    ThreadPriority.LOW.applyToCurrentThread();
    long startNanos = System.nanoTime();
    try (FreshpipeClient client = clientFactory.get();
        writes) {
      writes.startCluster();
      WarmUpSample sample = sendLoadUntilReady(client, startNanos + READINESS_TIMEOUT_NANOS);
      isReady = true;
      logProgress("Ready after a warm-up of", startNanos);
      continueUntilTraffic(client, sample, startNanos + TIMEOUT_NANOS);
    }
    logProgress("The warm-up has ended after", startNanos);
  }

  /** Returns the last sample. */
  private WarmUpSample sendLoadUntilReady(FreshpipeClient client, long deadlineNanos) {
    boolean isCompiling = true;
    while (true) {
      WarmUpSample sample = sampler.apply(true).join();
      boolean isCompiled = sample.keys().isEmpty() || (!needsReads(sample) && !isCompiling);
      if (sample.hasLiveWrites()
          || (isCompiled && !sample.hasColdRows())
          || System.nanoTime() >= deadlineNanos) {
        return sample;
      }
      long startMillis = getCompilationMillis();
      sendRequests(client, sample, ROUND_NANOS);
      isCompiling =
          TimeUnit.MILLISECONDS.toNanos(getCompilationMillis() - startMillis)
              > MAX_COMPILER_SHARE * ROUND_NANOS;
    }
  }

  /** A slow machine needs longer than readiness can wait, and often gets it before any traffic. */
  private void continueUntilTraffic(
      FreshpipeClient client, WarmUpSample sample, long deadlineNanos) {
    boolean needsPages = sample.baseBytes() > 0;
    while ((needsPages || needsReads(sample) || needsWrites())
        && System.nanoTime() < deadlineNanos
        && !sampler.apply(false).join().hasLiveWrites()) {
      needsPages = rowMemoryPreparer.test(PREPARED_VERSION_COUNT * sample.baseBytes());
      sendRequests(client, sample, TRAFFIC_CHECK_NANOS);
    }
  }

  private boolean needsReads(WarmUpSample sample) {
    return !sample.keys().isEmpty() && reads.getSuccessCount() < READ_COUNT;
  }

  private boolean needsWrites() {
    return writes.isRunning() && writes.getSuccessCount() < WRITE_COUNT;
  }

  private void sendRequests(FreshpipeClient client, WarmUpSample sample, long durationNanos) {
    long endNanos = System.nanoTime() + durationNanos;
    while (System.nanoTime() < endNanos) {
      if (needsReads(sample)) {
        reads.sendIfFree(() -> sendDecision(client, sample));
      }
      if (needsWrites()) {
        writes.sendRequests();
      }
      LockSupport.parkNanos(REQUEST_INTERVAL_NANOS);
    }
  }

  private void logProgress(String event, long startNanos) {
    LOGGER.info(
        "{} {} ms, with {} decisions on the node's rows and {} with a write",
        event,
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
        reads.getSuccessCount(),
        writes.getSuccessCount());
  }

  private static CompletableFuture<Boolean> sendDecision(
      FreshpipeClient client, WarmUpSample sample) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    List<KeyRead> keyReads =
        Stream.generate(() -> sample.keys().get(random.nextInt(sample.keys().size())))
            .limit(1 + random.nextInt(MAX_DECISION_KEY_COUNT))
            .map(key -> new KeyRead(key.view(), key.key()))
            .toList();
    return client
        .read(keyReads, random.nextInt(DECISIONS_PER_LATEST) == 0 ? LATEST : ReadOptions.DEFAULT)
        .thenApply(_ -> true);
  }

  private static long getCompilationMillis() {
    return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
  }
}
