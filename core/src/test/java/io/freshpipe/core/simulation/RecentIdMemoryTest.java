package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.NodeInspector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tables of recent ids neither stay full nor overflow after a restart. */
class RecentIdMemoryTest {
  @AutoClose private DirectedCluster fixture;
  private int eventCount;

  @Test
  void idleLogReleasesItsBackfillIdsOnceTheyAreSealed() {
    startCluster(192_000, 2 * SECOND);
    SimulatedClient client = fixture.connectClient();
    List<EncodedEvent> events = createEvents(client, 1000);

    for (WriteStatus expected : List.of(WriteStatus.ACCEPTED, WriteStatus.DUPLICATE)) {
      List<WriteResult> results = startBackfill(client, events);
      fixture.timeline.runUntil(() -> !results.isEmpty(), 110 * SECOND, SECOND);

      assertThat(results).extracting(WriteResult::status).containsOnly(expected);
    }
  }

  @Test
  void lookupThatStartsOnAnIdleLogKeepsTheIdsOfLaterRecords() {
    startCluster(1 << 30, MILLISECOND);
    SimulatedClient firstClient = fixture.connectClient();
    SimulatedClient secondClient = fixture.connectClient();
    fixture.timeline.runFor((5200 - fixture.timeline.getWallMillis() % 1000) * MILLISECOND);
    SimulatedProcess leader =
        fixture.cluster.findProcess(
            NodeInspector.findGroup(fixture.cluster.findProcess(1).getNode(), 0).getLeaderId());
    double workers = leader.getNode().collectMetrics().allowedWorkers();
    startBackfill(firstClient, createEvents(firstClient, 1));
    startBackfill(secondClient, createEvents(secondClient, 1));
    fixture.timeline.runFor(400 * MILLISECOND);

    // Both writes end their lookups while there is no permit.
    assertThat(leader.getNode().getScheduler().hasBackfillPermit()).isTrue();
    leader.getNode().getScheduler().chargeBackfill((long) (200 * MILLISECOND * workers), 0);
    List<EncodedEvent> copies = createEvents(firstClient, 20);
    startBackfill(firstClient, copies);
    fixture.timeline.runFor(50 * MILLISECOND);
    List<WriteResult> results =
        startBackfill(
            secondClient,
            Stream.concat(createEvents(secondClient, 1000).stream(), copies.stream()).toList());
    fixture.timeline.runFor(50 * MILLISECOND);
    // The first is appended in the second of the sealed records, and its cost delays the other.
    leader.getClock().setSliceCpuNanos((long) (150 * MILLISECOND * workers));
    fixture.waitUntil(() -> fixture.cluster.getObserver().getRecords(0).size() > 2);
    leader.getClock().setSliceCpuNanos(0);
    fixture.waitUntil(() -> !results.isEmpty());

    assertThat(results.subList(1000, 1020))
        .extracting(WriteResult::status)
        .containsOnly(WriteStatus.DUPLICATE);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 600})
  void restartGrantsNoSecondBurst(int sealAgeSeconds) {
    startCluster((32 << 20) * 6 / 5, sealAgeSeconds * SECOND);
    startFlood(fixture.connectClient());

    for (int round = 0; round < 4; round++) {
      fixture.timeline.runFor(10 * SECOND);
      fixture.cluster.getMachines().forEach(SimulatedMachine::killProcess);
      fixture.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    }

    // This heap allows a burst of 12,080 ids, and 543 more in each of the 40 seconds.
    assertThat(fixture.cluster.getObserver().getRecords(0).size()).isBetween(30_000, 40_000);
  }

  @Test
  void stalledBackfillLookupDoesNotFillTheIdTable() {
    startCluster(4 << 20, 2 * SECOND);
    SimulatedClient importer = fixture.connectClient();
    List<EncodedEvent> stalledEvents = createEvents(importer, 1);
    fixture.timeline.runFor(2 * SECOND);
    // A backfill row waits for a worker only if history has a later event.
    startBackfill(importer, createEvents(importer, 1));
    fixture.timeline.runFor(5 * SECOND);
    var group = NodeInspector.findGroup(fixture.cluster.findProcess(1).getNode(), 0);
    long term = group.getTerm();
    fixture
        .cluster
        .getMachines()
        .forEach(machine -> machine.getProcess().setWorkersStalled(WorkClass.REPLAY, true));
    List<WriteResult> results = startBackfill(importer, stalledEvents);
    SimulatedClient producer = fixture.connectClient();

    for (int second = 0; second < 300; second++) {
      List<WriteResult> liveResults = new ArrayList<>();
      producer.runOnLoop(
          () ->
              producer
                  .getCore()
                  .write(createEvents(producer, 60), WriteOptions.DEFAULT, liveResults::addAll));
      fixture.timeline.runFor(SECOND);
      assertThat(liveResults)
          .as("second %d", second)
          .isNotEmpty()
          .allMatch(WriteResult::isAcknowledged);
    }

    assertThat(group.getTerm()).as("a full table makes the leader resign").isEqualTo(term);
    assertThat(results).extracting(WriteResult::status).containsExactly(WriteStatus.UNKNOWN);
  }

  private void startCluster(long heapBytes, long sealAgeNanos) {
    fixture =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3,
                0,
                1,
                MILLISECOND,
                1L << 30,
                heapBytes,
                3_600_000,
                new LogTuning(4 << 20, sealAgeNanos, 250_000)));
    fixture.applyPipeline(
        1,
        "streams: {payments: {retention: 35d, fields: {fee: long, card: string}, keys: {card: card}}}");
  }

  private static List<WriteResult> startBackfill(
      SimulatedClient client, List<EncodedEvent> events) {
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () -> client.getCore().writeBackfill(events, WriteOptions.DEFAULT, results::addAll));
    return results;
  }

  private void startFlood(SimulatedClient client) {
    client.runOnLoop(
        () ->
            client
                .getCore()
                .write(
                    createEvents(client, 500),
                    WriteOptions.DEFAULT,
                    _ -> fixture.timeline.schedule(1, () -> startFlood(client))));
  }

  private List<EncodedEvent> createEvents(SimulatedClient client, int count) {
    long eventTime = fixture.timeline.getWallMillis() - 1000;
    return IntStream.range(0, count)
        .mapToObj(
            _ ->
                client.encodePayment(
                    Map.of("event_id", eventCount++, "event_time", eventTime, "card", "c")))
        .toList();
  }
}
