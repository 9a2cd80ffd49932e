package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recomputes the order of live events from their acknowledgments, by the rule of the manual. */
class OrderTimeTest {
  private static final String PIPELINE =
      """
      streams: {accounts: {retention: 1h, fields: {step: long, card: string}, keys: {card: card}}}
      views:
        account:
          version: %d
          entity: card
          features:
            newest: {stream: accounts, function: last, value: step}
            steps: {stream: accounts, function: last_n, n: 1000, window: 1h, value: step}
            oldest: {stream: accounts, function: first, window: 1h, value: step}
      """;

  @AutoClose private DirectedCluster nodes;
  private final List<AcceptedEvent> acceptedEvents = new ArrayList<>();
  private final Map<String, Long> capsByKey = new HashMap<>();
  private SimulatedClient client;

  private record PlannedEvent(String key, long leadMillis) {}

  private record AcceptedEvent(String key, long step, long orderTime) {}

  private void startCluster(LogTuning tuning) {
    var shape =
        new SimulatedCluster.Shape(3, 0, 1, MILLISECOND, 1L << 30, 1L << 30, 60_000, tuning);
    nodes = new DirectedCluster(shape);
    nodes.applyPipeline(1, PIPELINE.formatted(1));
    nodes.waitUntilReady("account", 1);
    client = nodes.connectClient();
  }

  @Test
  void rowsRestartsAndRebuildsFollowTheAcknowledgedLogAppendTimes() {
    startCluster(LogTuning.DEFAULT);
    writeTies();
    SplittableRandom random = new SplittableRandom(1);
    for (int write = 0; write < 300; write++) {
      List<PlannedEvent> events = new ArrayList<>();
      for (int i = random.nextInt(1, 8); i > 0; i--) {
        long leadMillis =
            random.nextInt(5) == 0 ? random.nextInt(200_000) : random.nextInt(-150, 150);
        events.add(new PlannedEvent("c" + random.nextInt(8), leadMillis));
      }
      writeEvents(events);
      nodes.timeline.runFor(random.nextInt(60) * MILLISECOND);
    }
    assertOrder(1);

    nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    nodes.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    nodes.timeline.runFor(140 * SECOND);
    assertOrder(1);

    nodes.runCommand(1, new AdminCommand.Apply(PIPELINE.formatted(2), 0, true, false));
    nodes.waitUntilReady("account", 2);
    assertOrder(2);
  }

  @Test
  void newLeaderKeepsEachKeysCap() {
    startCluster(LogTuning.DEFAULT);
    writeEvents(List.of(new PlannedEvent("routed", 0)));
    writeEvents(List.of(new PlannedEvent("fast", 95)));
    long startMillis = nodes.timeline.getWallMillis();
    transferLeadership();

    writeEvents(List.of(new PlannedEvent("fast", 60_000), new PlannedEvent("other", 60_000)));
    writeEvents(List.of(new PlannedEvent("other", 0)));

    assertThat(nodes.timeline.getWallMillis()).isLessThan(startMillis + 90);
    assertOrder(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 25, 50, 75})
  void newLeaderOrdersAFutureDatedEventJustAfterASeal(long phaseMillis) {
    startCluster(new LogTuning(1, SECOND, 1));
    writeEvents(List.of(new PlannedEvent("routed", 0)));
    nodes.timeline.runFor(phaseMillis * MILLISECOND);
    // Each replica seals at least once in this time.
    for (long endMillis = nodes.timeline.getWallMillis() + 500;
        nodes.timeline.getWallMillis() < endMillis; ) {
      writeEvents(List.of(new PlannedEvent("fast", 95)));
    }
    transferLeadership();

    writeEvents(List.of(new PlannedEvent("fast", 60_000), new PlannedEvent("other", 60_000)));
    writeEvents(List.of(new PlannedEvent("other", 0)));

    assertOrder(1);
  }

  @Test
  void addedKeyKeepsTheOrderOfTies() {
    nodes = new DirectedCluster(SimulatedCluster.Shape.SINGLE_PARTITION);
    RekeyFixture rekey = new RekeyFixture(nodes, 1000);
    client = nodes.connectClient();
    long nowMillis = nodes.timeline.getWallMillis();
    long[] leadsMillis = {90, 60_000, 90};
    List<Map<String, Object>> events = new ArrayList<>();
    for (int i = 0; i < leadsMillis.length; i++) {
      events.add(
          Map.of(
              "event_id",
              "e-" + i,
              "event_time",
              nowMillis + leadsMillis[i],
              "card",
              "c",
              "ip",
              "i",
              "amount",
              i));
    }
    nodes.writeEvents(client, "payments", events);

    nodes.applyPipeline(1, RekeyFixture.NEW_KEY);
    nodes.waitUntil(rekey::isViewReady);
    nodes.waitUntilReady("ips", 1);

    assertThat(nodes.readKey(client, new KeyRead("ips", "i")).features().getValues())
        .containsEntry("amounts", List.of(2L, 1L, 0L));
  }

  private void writeTies() {
    writeEvents(
        List.of(
            new PlannedEvent("tied", 90),
            new PlannedEvent("tied", 60_000),
            new PlannedEvent("tied", 90)));
  }

  private void transferLeadership() {
    SimulatedMachine leader =
        nodes.cluster.getMachines().stream()
            .filter(OrderTimeTest::isLeader)
            .findFirst()
            .orElseThrow();
    leader.getProcess().getNode().beginShutdown();
    nodes.waitUntil(() -> !isLeader(leader));
  }

  private static boolean isLeader(SimulatedMachine machine) {
    return NodeInspector.findGroup(machine.getProcess().getNode(), 0).isLeader();
  }

  private void writeEvents(List<PlannedEvent> plannedEvents) {
    long sentMillis = nodes.timeline.getWallMillis();
    List<Map<String, Object>> events = new ArrayList<>();
    for (PlannedEvent event : plannedEvents) {
      long step = (long) acceptedEvents.size() + events.size();
      events.add(
          Map.of(
              "event_id",
              "e-" + step,
              "event_time",
              sentMillis + event.leadMillis(),
              "card",
              event.key(),
              "step",
              step));
    }
    List<WriteResult> results = nodes.writeEvents(client, "accounts", events);
    for (int i = 0; i < results.size(); i++) {
      String key = plannedEvents.get(i).key();
      long eventTime = sentMillis + plannedEvents.get(i).leadMillis();
      long logAppendTime = results.get(i).sourceTime();
      assertThat(results.get(i).status()).isEqualTo(WriteStatus.ACCEPTED);
      assertThat(logAppendTime).isBetween(sentMillis - 1, nodes.timeline.getWallMillis());
      boolean isFutureDated = eventTime >= logAppendTime + 100;
      long orderTime =
          isFutureDated ? Math.max(logAppendTime, capsByKey.getOrDefault(key, 0L)) : eventTime;
      capsByKey.merge(key, orderTime, Math::max);
      acceptedEvents.add(new AcceptedEvent(key, acceptedEvents.size(), orderTime));
    }
  }

  private void assertOrder(int version) {
    SimulatedClient reader = nodes.connectClient();
    for (String key : capsByKey.keySet()) {
      List<Long> steps =
          acceptedEvents.stream()
              .filter(event -> event.key().equals(key))
              .sorted(Comparator.comparingLong(AcceptedEvent::orderTime))
              .map(AcceptedEvent::step)
              .toList();
      assertThat(nodes.readKey(reader, new KeyRead("account", version, key)).features().getValues())
          .containsEntry("steps", steps.reversed())
          .containsEntry("newest", steps.getLast())
          .containsEntry("oldest", steps.getFirst());
    }
  }
}
