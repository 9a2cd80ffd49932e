package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Open-loop payments and decisions on skewed keys, at a percentage of the per-node rates. */
final class ScaleWorkload {
  private static final int EVENTS_PER_NODE_SECOND = 3000;
  private static final int EVENTS_PER_DECISION = 5;
  private static final int CARDS_PER_NODE = 400_000;
  private static final int MERCHANTS_PER_NODE = 10_000;
  private static final int CLIENT_COUNT = 4;
  private static final long BATCH_INTERVAL_NANOS = 5 * MILLISECOND;

  private final SimulatedCluster cluster;
  private final ClientHistory history;
  private final int nodeCount;
  private final int batchEventCount;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final Map<String, Long> countByOutcome = new TreeMap<>();
  private long eventCount;
  private int pendingRequestCount;
  private boolean isStopped;

  ScaleWorkload(SimulatedCluster cluster, ClientHistory history, int loadPercent) {
    this.cluster = cluster;
    this.history = history;
    nodeCount = cluster.getShape().nodeCount();
    long eventsPerSecond = (long) EVENTS_PER_NODE_SECOND * nodeCount * loadPercent / 100;
    batchEventCount = Math.toIntExact(eventsPerSecond * BATCH_INTERVAL_NANOS / SECOND);
    Map<Integer, SimulatedClient> forwarders = new HashMap<>();
    for (int i = 1; i <= CLIENT_COUNT; i++) {
      clients.add(new SimulatedClient(cluster, nodeCount + i));
      clients
          .getLast()
          .enableForwarding(
              nodeId ->
                  forwarders.computeIfAbsent(nodeId, _ -> new SimulatedClient(cluster, nodeId)));
    }
  }

  long getEventsPerSecond() {
    return batchEventCount * SECOND / BATCH_INTERVAL_NANOS;
  }

  /** Sends a batch of payments and their decisions, and repeats that until {@link #stop}. */
  void sendBatches() {
    if (isStopped) {
      return;
    }
    List<Map<String, Object>> events =
        Stream.generate(this::createEvent).limit(batchEventCount).toList();
    writeEvents(cluster.pickOne(clients), events);
    SimulatedClient reader = cluster.pickOne(clients);
    reader.runOnLoop(
        () -> {
          for (int i = 0; i < events.size(); i += EVENTS_PER_DECISION) {
            readDecision(reader, events.get(i));
          }
        });
    cluster.getTimeline().schedule(BATCH_INTERVAL_NANOS, this::sendBatches);
  }

  long getMeanRoutingBytes() {
    return clients.stream().mapToLong(SimulatedClient::getRoutingBytes).sum() / clients.size();
  }

  void stop() {
    isStopped = true;
  }

  boolean hasPendingRequests() {
    return pendingRequestCount > 0;
  }

  /** Returns the number of writes and key reads with each status since the previous call. */
  Map<String, Long> takeOutcomeCounts() {
    Map<String, Long> counts = new TreeMap<>(countByOutcome);
    countByOutcome.clear();
    return counts;
  }

  private Map<String, Object> createEvent() {
    Map<String, Object> event = new LinkedHashMap<>();
    event.put("event_id", "e-" + ++eventCount);
    event.put("event_time", cluster.getTimeline().getWallMillis());
    event.put("amount", eventCount);
    event.put("card", "c-" + drawSkewedIndex(CARDS_PER_NODE));
    event.put("merchant", "m-" + drawSkewedIndex(MERCHANTS_PER_NODE));
    return event;
  }

  /** Gives the first 1% of the keys 10% of the draws. */
  private long drawSkewedIndex(long keysPerNode) {
    return (long) (keysPerNode * nodeCount * Math.pow(cluster.getRandom().nextDouble(), 2));
  }

  private void writeEvents(SimulatedClient client, List<Map<String, Object>> events) {
    List<EncodedEvent> encoded = new ArrayList<>();
    Map<String, Long> precedingOffsets = new HashMap<>();
    for (Map<String, Object> event : events) {
      encoded.add(
          client
              .getCore()
              .getEncoder()
              .encode(SimulatedPipeline.PAYMENTS, event, OptionalLong.empty()));
      for (String entity : SimulatedPipeline.ENTITIES) {
        precedingOffsets.computeIfAbsent(
            (String) event.get(entity), history::getAcknowledgedOffset);
      }
    }
    Consumer<List<WriteResult>> callback =
        results -> {
          pendingRequestCount--;
          for (int i = 0; i < results.size(); i++) {
            countByOutcome.merge("write " + results.get(i).status(), 1L, Long::sum);
            history.recordWrite(events.get(i), encoded.get(i), results.get(i), precedingOffsets);
          }
        };
    pendingRequestCount++;
    client.runOnLoop(() -> client.getCore().write(encoded, WriteOptions.DEFAULT, callback));
  }

  private void readDecision(SimulatedClient client, Map<String, Object> event) {
    List<KeyRead> reads =
        SimulatedPipeline.ENTITIES.stream()
            .map(entity -> new KeyRead(entity, (String) event.get(entity)))
            .toList();
    pendingRequestCount++;
    client
        .getCore()
        .read(
            reads,
            ReadOptions.DEFAULT,
            decision -> {
              pendingRequestCount--;
              for (ReadResult result : decision.results()) {
                countByOutcome.merge("read " + result.status(), 1L, Long::sum);
                history.recordRead(client.getId(), result, 0);
              }
            });
  }
}
