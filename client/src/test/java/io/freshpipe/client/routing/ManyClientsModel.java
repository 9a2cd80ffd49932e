package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static io.freshpipe.client.routing.Scheduler.SECOND;

import io.freshpipe.client.ClientMetrics;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Kestrel Pay's decisions in virtual time. Each has three keys, and 8% read one busy key. A node
 * spends time on each frame, and stalls at random.
 */
final class ManyClientsModel {
  private static final long DEADLINE_NANOS = 50 * MILLISECOND;
  private static final long MEAN_CLIENT_STALL_NANOS = 8 * MILLISECOND;
  private static final KeyRead BUSY_KEY = new KeyRead("cards", "busy");

  final LargeFakeCluster cluster;
  // The share of time in which each node's machine stalls.
  double stallShare;
  long meanStallNanos = 30 * MILLISECOND;
  // The same for each client's network.
  double clientStallShare;

  private final int nodeCount;
  private final int decisionsPerNode;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<LargeFakeCluster.Client> clients;
  private final List<Long> agesMillis = new ArrayList<>();
  private int lateCount;
  private int slowCount;

  /**
   * The counts are for each decision. A slow one takes over 35 ms. The ages are those of the timely
   * ones.
   */
  record Outcome(
      double frameCount,
      double hedgeCount,
      double wonHedgeCount,
      double lateShare,
      double slowShare,
      long medianAgeMillis,
      long p999AgeMillis) {}

  ManyClientsModel(int nodeCount, int clientCount, int decisionsPerNode) {
    this.decisionsPerNode = decisionsPerNode;
    this.nodeCount = nodeCount;
    cluster = new LargeFakeCluster(nodeCount);
    cluster.responseDelayNanos = nodeId -> (long) (random.nextExponential() * 2 * MILLISECOND);
    cluster.proofAgeNanos = nodeId -> random.nextLong(20, 70) * MILLISECOND;
    clients = Stream.generate(cluster::addClient).limit(clientCount).toList();
    cluster.runFor(200);
  }

  /** Returns the outcome of the decisions that end within {@code millis}. */
  Outcome runLoad(long millis) {
    long frameCount = sumMetric(ClientMetrics::sentFrameCount);
    long hedgeCount = sumMetric(ClientMetrics::hedgedReadCount);
    long wonHedgeCount = sumMetric(ClientMetrics::wonHedgeCount);
    agesMillis.clear();
    lateCount = 0;
    slowCount = 0;
    double dueNanos = 0;
    for (int step = 0; step < millis; step++) {
      for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
        if (random.nextDouble() < stallShare * MILLISECOND / meanStallNanos) {
          cluster.occupyNode(nodeId, (long) (random.nextExponential() * meanStallNanos));
        }
      }
      for (int i = 0; clientStallShare > 0 && i < clients.size(); i++) {
        if (random.nextDouble() < clientStallShare * MILLISECOND / MEAN_CLIENT_STALL_NANOS) {
          clients.get(i).stalledUntil =
              cluster.now + (long) (random.nextExponential() * MEAN_CLIENT_STALL_NANOS);
        }
      }
      while (dueNanos < MILLISECOND) {
        scheduleDecision((long) dueNanos);
        dueNanos += random.nextExponential() * SECOND / decisionsPerNode / nodeCount;
      }
      dueNanos -= MILLISECOND;
      cluster.runFor(1);
    }
    double decisionCount = agesMillis.size() + lateCount;
    Collections.sort(agesMillis);
    return new Outcome(
        (sumMetric(ClientMetrics::sentFrameCount) - frameCount) / decisionCount,
        (sumMetric(ClientMetrics::hedgedReadCount) - hedgeCount) / decisionCount,
        (sumMetric(ClientMetrics::wonHedgeCount) - wonHedgeCount) / decisionCount,
        lateCount / decisionCount,
        slowCount / decisionCount,
        findAgeQuantile(0.5),
        findAgeQuantile(0.999));
  }

  private long findAgeQuantile(double quantile) {
    return agesMillis.isEmpty()
        ? Long.MAX_VALUE
        : agesMillis.get((int) (agesMillis.size() * quantile));
  }

  private void scheduleDecision(long delayNanos) {
    LargeFakeCluster.Client client = clients.get(random.nextInt(clients.size()));
    List<KeyRead> reads =
        List.of(drawKey(), drawKey(), random.nextDouble() < 0.08 ? BUSY_KEY : drawKey());
    long dueAt = cluster.now + delayNanos;
    client.schedule(
        delayNanos,
        () -> client.core.read(reads, ReadOptions.DEFAULT, result -> recordResult(result, dueAt)));
  }

  private void recordResult(DecisionContext decision, long dueAt) {
    slowCount += cluster.now - dueAt > DEADLINE_NANOS * 7 / 10 ? 1 : 0;
    if (decision.getStatus() == ReadStatus.FRESH && cluster.now - dueAt <= DEADLINE_NANOS) {
      agesMillis.add(decision.getStalenessBoundMillis().orElseThrow());
    } else {
      lateCount++;
    }
  }

  private KeyRead drawKey() {
    return new KeyRead("cards", "c" + random.nextInt());
  }

  private long sumMetric(ToLongFunction<ClientMetrics> metric) {
    return clients.stream().map(client -> client.core.getMetrics(0)).mapToLong(metric).sum();
  }
}
