package io.freshpipe.server;

import io.freshpipe.core.node.Node;
import io.freshpipe.core.node.VoterRemovalCheck;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a node's load to its peers before it exits, once they can carry it. */
final class GracefulShutdown {
  private static final Logger LOGGER = LoggerFactory.getLogger(GracefulShutdown.class);
  private static final Duration PEER_WARM_UP_TIMEOUT = Duration.ofSeconds(60);

  /** Limits the sum of the waits for peers, so that the exit precedes a SIGKILL after 75 s. */
  private static final Duration TOTAL_WAIT_TIMEOUT = Duration.ofSeconds(72);

  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration RESPONSE_DRAIN_TIME = Duration.ofMillis(100);

  /** One compilation can take over a second, and counts only when it ends. */
  private static final long COMPILATION_SAMPLE_MILLIS = 4000;

  private final Node node;
  private final Executor loop;
  private volatile boolean isStopping;
  private long compilationMillis;

  /** Also makes the peers' shutdowns wait for this process's warm-up. */
  GracefulShutdown(Node node, Executor loop, ScheduledExecutorService scheduler) {
    this.node = node;
    this.loop = loop;
    setWarmingUp(true);
    var _ =
        scheduler.scheduleWithFixedDelay(
            this::sampleCompilationTime,
            COMPILATION_SAMPLE_MILLIS,
            COMPILATION_SAMPLE_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Returns when the process may exit. */
  void prepareExit() {
    long startNanos = System.nanoTime();
    isStopping = true;
    setWarmingUp(false);
    LOGGER.info(
        "Stopping; under load, this waits up to {} s for peers that have just started",
        PEER_WARM_UP_TIMEOUT.toSeconds());
    waitWhile(node::isNeededByWarmingPeer, PEER_WARM_UP_TIMEOUT);
    Duration removalTimeout =
        computeRemovalTimeout(Duration.ofNanos(System.nanoTime() - startNanos));
    if (waitWhile(node.startVoterRemovalCheck(), removalTimeout)) {
      LOGGER.warn("An unresponsive node is still a voter; the next start will wait for its report");
    }
    LOGGER.info("Handing over leaderships before the exit");
    loop.execute(node::beginShutdown);
    boolean hasLeaderships = waitWhile(node::hasLeaderships, HANDOVER_TIMEOUT);
    LockSupport.parkNanos(RESPONSE_DRAIN_TIME.toNanos());
    LOGGER.info(hasLeaderships ? "Exiting with leaderships that no peer took over" : "Exiting");
  }

  /** Returns the timeout for a failed peer's removal, after a wait of {@code warmUpWait}. */
  static Duration computeRemovalTimeout(Duration warmUpWait) {
    return Collections.min(
        List.of(VoterRemovalCheck.TIMEOUT, TOTAL_WAIT_TIMEOUT.minus(warmUpWait)));
  }

  /**
   * A node warms up while its JIT compilers are busy for over a third of the time. Under load on 2
   * cores, that lasts a minute (journal/drills-on-separate-machines.md).
   */
  private void sampleCompilationTime() {
    long previousMillis = compilationMillis;
    compilationMillis = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
    setWarmingUp(compilationMillis - previousMillis > COMPILATION_SAMPLE_MILLIS / 3);
  }

  private void setWarmingUp(boolean isWarmingUp) {
    // Nodes that stop together must not wait for each other.
    loop.execute(() -> node.setWarmingUp(isWarmingUp && !isStopping));
  }

  /**
   * Polls {@code condition} on the event loop, and returns whether it outlasted {@code timeout}.
   */
  private boolean waitWhile(Consumer<Consumer<Boolean>> condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    boolean holds = true;
    while (holds && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      CompletableFuture<Boolean> result = new CompletableFuture<>();
      loop.execute(() -> condition.accept(result::complete));
      holds =
          result
              .completeOnTimeout(true, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
              .join();
    }
    return holds;
  }
}
