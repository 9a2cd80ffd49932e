package io.freshpipe.server.topic;

import io.freshpipe.client.routing.ReceivedBarrier;
import io.freshpipe.core.metadata.topic.TopicPosition;
import io.freshpipe.server.topic.EndOffsetProber.EndOffsets;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Pairs barriers with end offsets that were requested after them. Once the reader's positions reach
 * those offsets, it has read all input of the barrier.
 */
final class BarrierTracker {
  static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final int MAX_TARGET_COUNT = 64;
  private static final long PROBLEM_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ReaderHost host;
  private final EndOffsetProber prober;
  private final Executor readerThread;
  private final ArrayDeque<Target> targets = new ArrayDeque<>();
  private @Nullable CompletableFuture<Target> probe;
  private ReceivedBarrier readBarrier = ReceivedBarrier.NONE;
  private long probeCount;
  private long probedMillis;
  private long probeNanos;
  private long successNanos;
  private String probeError = "the brokers have not yet answered";

  /** A barrier, with the positions that the reader had before it. */
  private record Target(
      ReceivedBarrier barrier,
      Map<Integer, TopicPosition> earlierPositions,
      EndOffsets ends,
      long startNanos) {}

  BarrierTracker(ReaderHost host, EndOffsetProber prober, Executor readerThread, long nowNanos) {
    this.host = host;
    this.prober = prober;
    this.readerThread = readerThread;
    probeNanos = nowNanos - PROBE_INTERVAL_NANOS;
    successNanos = nowNanos;
  }

  /** Starts a probe if one is due, and returns the result of one that has just succeeded. */
  @Nullable EndOffsets pollProbe(Map<Integer, TopicPosition> positions, long nowNanos) {
    EndOffsets ends = null;
    if (probe != null && probe.isDone()) {
      if (probe.isCompletedExceptionally()) {
        probeError = String.valueOf(probe.exceptionNow().getMessage());
      } else {
        ends = probe.resultNow().ends();
        addTarget(probe.resultNow(), nowNanos);
      }
      probe = null;
    }
    if (probe == null && computeProbeDelayNanos(nowNanos) <= 0) {
      // All readers of a node probe at the same instants, so that their writes share frames.
      probeNanos = nowNanos - Math.floorMod(nowNanos, PROBE_INTERVAL_NANOS);
      long sequence = ++probeCount;
      Map<Integer, TopicPosition> earlierPositions = Map.copyOf(positions);
      probe =
          host.fetchBarrier()
              .thenComposeAsync(
                  barrier ->
                      prober
                          .fetchEndOffsets(nowNanos)
                          .thenApplyAsync(
                              offsets ->
                                  new Target(
                                      new ReceivedBarrier(sequence, barrier),
                                      earlierPositions,
                                      offsets,
                                      nowNanos),
                              readerThread),
                  readerThread);
    }
    return ends;
  }

  long computeProbeDelayNanos(long nowNanos) {
    return probe == null ? probeNanos + PROBE_INTERVAL_NANOS - nowNanos : PROBE_INTERVAL_NANOS;
  }

  void recordPositions(Map<Integer, TopicPosition> positions) {
    while (!targets.isEmpty() && findUnreadPartition(targets.getFirst(), positions) == null) {
      readBarrier = targets.removeFirst().barrier();
    }
  }

  /** Returns the newest barrier whose input is all read. */
  ReceivedBarrier getReadBarrier() {
    return readBarrier;
  }

  /** Returns the cluster time of the newest successful probe's barrier, or 0. */
  long getProbedMillis() {
    return probedMillis;
  }

  /** Forgets the end offsets that a truncation may have made unreachable. */
  void clearTargets() {
    targets.clear();
  }

  boolean isProbeLate(long nowNanos) {
    return nowNanos - successNanos > 2 * PROBE_INTERVAL_NANOS;
  }

  boolean hasUnreadInput() {
    return !targets.isEmpty();
  }

  /**
   * Returns whether only the newest probe has unread input, and it ended at most {@code delayNanos}
   * ago.
   */
  boolean isAboutToAdvance(long delayNanos, long nowNanos) {
    return targets.size() == 1 && nowNanos - successNanos <= delayNanos;
  }

  @Nullable String findProbeProblem(long nowNanos) {
    return nowNanos - successNanos > PROBLEM_DELAY_NANOS
        ? "the end offsets are unknown: " + probeError
        : null;
  }

  /** Returns a Kafka partition whose records have been unread for long, or null. */
  @Nullable Integer findDelayedPartition(Map<Integer, TopicPosition> positions, long nowNanos) {
    return targets.isEmpty() || nowNanos - targets.getFirst().startNanos() < PROBLEM_DELAY_NANOS
        ? null
        : findUnreadPartition(targets.getFirst(), positions);
  }

  private void addTarget(Target target, long nowNanos) {
    if (target.ends().topicId().isEmpty()) {
      probeError = "the topic does not exist";
      return;
    }
    for (Map.Entry<Integer, TopicPosition> earlier : target.earlierPositions().entrySet()) {
      if (target.ends().offsets().getOrDefault(earlier.getKey(), 0L)
          < earlier.getValue().offset()) {
        probeError =
            "Kafka partition " + earlier.getKey() + " ends below an offset that was already read";
        return;
      }
    }
    if (targets.size() == MAX_TARGET_COUNT) {
      targets.removeLast();
    }
    targets.addLast(target);
    probedMillis = target.barrier().barrier().clusterMillis();
    successNanos = nowNanos;
    probeError = "a broker has not yet answered";
  }

  private static @Nullable Integer findUnreadPartition(
      Target target, Map<Integer, TopicPosition> positions) {
    for (Map.Entry<Integer, Long> end : target.ends().offsets().entrySet()) {
      if (Objects.requireNonNull(positions.get(end.getKey())).offset() < end.getValue()) {
        return end.getKey();
      }
    }
    return null;
  }
}
