package io.freshpipe.server;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.core.node.WarmUpSample;
import io.freshpipe.server.process.FatalErrors;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node that starts without traffic from being ready until its bases are in memory and its
 * read path is compiled. It reads the node's own rows through the client port. See
 * journal/cold-start.md.
 */
final class ReadWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadWarmUp.class);
  private static final String REASON = "the node is loading its rows and warming up its read path";

  /** A node with fewer rows has never had a load that cold code could not carry. */
  static final long MIN_BASE_BYTES = 64 << 20;

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(40);
  private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The JIT compiler optimizes a method after about 15,000 calls. */
  private static final int MIN_DECISION_COUNT = 20_000;

  private static final double MAX_COMPILER_SHARE = 0.2;
  private static final int MAX_DECISION_KEY_COUNT = 3;
  private static final int CONCURRENT_DECISION_COUNT = 8;

  /** One of this many decisions is {@code latest}, which makes the node exchange frames too. */
  private static final int DECISIONS_PER_LATEST = 64;

  private static final ReadOptions LATEST = ReadOptions.DEFAULT.withConsistency(Consistency.LATEST);

  private final Function<Boolean, CompletableFuture<WarmUpSample>> sampler;
  private final Supplier<FreshpipeClient> clientFactory;
  private @Nullable CompletableFuture<WarmUpSample> firstSample;
  private volatile boolean isFinished;

  /**
   * @param sampler takes whether the sample needs keys
   * @param clientFactory returns a client that reaches this node over a socket, and prefers it
   */
  ReadWarmUp(
      Function<Boolean, CompletableFuture<WarmUpSample>> sampler,
      Supplier<FreshpipeClient> clientFactory) {
    this.sampler = sampler;
    this.clientFactory = clientFactory;
  }

  /** Returns why a node that can serve is not yet ready. The first call starts the warm-up. */
  synchronized CompletableFuture<Optional<String>> findUnreadyReason() {
    if (firstSample == null) {
      firstSample = sampler.apply(false).whenComplete((sample, _) -> startIfNeeded(sample));
    }
    return firstSample.thenApply(_ -> isFinished ? Optional.empty() : Optional.of(REASON));
  }

  private void startIfNeeded(WarmUpSample sample) {
    isFinished = sample.baseBytes() < MIN_BASE_BYTES || sample.hasLiveWrites();
    if (!isFinished) {
      FatalErrors.startThread("warm-up", FatalErrors::haltProcess, this::runWarmUp);
    }
  }

  private void runWarmUp() {
    long startNanos = System.nanoTime();
    long decisionCount = 0;
    try (FreshpipeClient client = clientFactory.get()) {
      boolean isCompiling = true;
      while (System.nanoTime() - startNanos < TIMEOUT_NANOS) {
        WarmUpSample sample = sampler.apply(true).join();
        boolean isCompiled =
            sample.keys().isEmpty() || (decisionCount >= MIN_DECISION_COUNT && !isCompiling);
        if (sample.hasLiveWrites() || (isCompiled && !sample.hasColdRows())) {
          break;
        }
        long startMillis = getCompilationMillis();
        decisionCount += runRound(client, sample);
        isCompiling =
            TimeUnit.MILLISECONDS.toNanos(getCompilationMillis() - startMillis)
                > MAX_COMPILER_SHARE * ROUND_NANOS;
      }
      isFinished = true;
    }
    LOGGER.info(
        "Warmed up in {} ms, with {} decisions",
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
        decisionCount);
  }

  /** Returns the number of decisions, whose results do not matter. */
  private static int runRound(FreshpipeClient client, WarmUpSample sample) {
    if (sample.keys().isEmpty()) {
      LockSupport.parkNanos(ROUND_NANOS);
      return 0;
    }
    long endNanos = System.nanoTime() + ROUND_NANOS;
    int decisionCount = 0;
    while (System.nanoTime() < endNanos) {
      CompletableFuture<?>[] decisions = new CompletableFuture<?>[CONCURRENT_DECISION_COUNT];
      for (int i = 0; i < decisions.length; i++) {
        boolean isLatest = ++decisionCount % DECISIONS_PER_LATEST == 0;
        decisions[i] = client.read(drawReads(sample), isLatest ? LATEST : ReadOptions.DEFAULT);
      }
      CompletableFuture.allOf(decisions).exceptionally(_ -> null).join();
    }
    return decisionCount;
  }

  private static List<KeyRead> drawReads(WarmUpSample sample) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return Stream.generate(() -> sample.keys().get(random.nextInt(sample.keys().size())))
        .limit(1 + random.nextInt(MAX_DECISION_KEY_COUNT))
        .map(key -> new KeyRead(key.view(), key.key()))
        .toList();
  }

  private static long getCompilationMillis() {
    return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
  }
}
