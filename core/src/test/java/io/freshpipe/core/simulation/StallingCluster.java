package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.core.log.state.LogTuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Decisions with {@code write} on nodes that a hypervisor stalls. A transit takes 2 to 4 ms, and
 * one merchant has a third of the payments.
 */
final class StallingCluster implements AutoCloseable {
  static final ReadOptions OPTIONS = ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(90));

  private static final String PIPELINE =
      """
      streams:
        payments:
          retention: 2h
          fields: {card: string, merchant: string}
          keys: {card: card, merchant: merchant}
      views:
        card:
          version: 1
          entity: card
          features:
            count: {stream: payments, function: count, window: 1h}
        merchant:
          version: 1
          entity: merchant
          features:
            count: {stream: payments, function: count, window: 1h}
      """;
  private static final List<KeyRead> READS =
      List.of(KeyRead.ofEvent("card"), KeyRead.ofEvent("merchant"));

  final DirectedCluster nodes;
  final List<SimulatedClient> clients;
  ReadOptions options = OPTIONS;
  private final SplittableRandom random = new SplittableRandom(1);
  private int paymentCount;

  StallingCluster(int nodeCount, int clientCount) {
    nodes =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                nodeCount,
                0,
                2 * nodeCount,
                2 * MILLISECOND,
                1L << 30,
                1L << 30,
                3_600_000,
                LogTuning.DEFAULT));
    nodes.applyPipeline(1, PIPELINE);
    nodes.waitUntilReady("card", 1);
    nodes.waitUntilReady("merchant", 1);
    clients = Stream.generate(nodes::connectClient).limit(clientCount).toList();
    runDecisions(200, SECOND);
  }

  /** Pauses a node for {@code durationNanos}, after {@code delayNanos}. */
  void scheduleStall(int nodeId, long delayNanos, long durationNanos) {
    SimulatedProcess process = nodes.cluster.findProcess(nodeId);
    nodes.timeline.schedule(delayNanos, process::pause);
    nodes.timeline.schedule(delayNanos + durationNanos, process::resume);
  }

  /** Makes {@code decisionCount} decisions at random times, and returns their results. */
  List<DecisionContext> runDecisions(int decisionCount, long durationNanos) {
    List<DecisionContext> decisions = new ArrayList<>();
    for (int i = 0; i < decisionCount; i++) {
      SimulatedClient client = clients.get(random.nextInt(clients.size()));
      Runnable decision =
          () ->
              client
                  .getCore()
                  .decide(
                      client.encodePayment(createPayment()), false, READS, options, decisions::add);
      nodes.timeline.schedule(random.nextLong(durationNanos), () -> client.runOnLoop(decision));
    }
    nodes.timeline.runFor(durationNanos);
    nodes.waitUntil(() -> decisions.size() == decisionCount);
    return decisions;
  }

  private Map<String, Object> createPayment() {
    return Map.of(
        "event_id",
        "e-" + ++paymentCount,
        "event_time",
        nodes.timeline.getWallMillis(),
        "card",
        "c-" + paymentCount,
        "merchant",
        "m-" + (random.nextInt(3) == 0 ? 0 : random.nextInt(1000)));
  }

  @Override
  public void close() {
    nodes.close();
  }
}
