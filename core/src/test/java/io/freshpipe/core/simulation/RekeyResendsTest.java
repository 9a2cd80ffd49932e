package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.RekeyFixture.NEW_KEY;
import static io.freshpipe.core.simulation.RekeyFixture.STREAM;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.routing.RoutingCore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares an added key with a stream that always had it, after random reuses of event ids. */
class RekeyResendsTest {
  private static final int ID_COUNT = 300;
  private static final int STEP_COUNT = 6;

  /** No multiple is close to the end of a resend window. */
  private static final int STEP_SECONDS = 50;

  private static final List<String> VALUES = List.of("a", "b");
  private static final String REFERENCE_PIPELINE =
      """
      streams:
        reference:
          retention: 35d
          fields: {amount: long, card: string, ip: string}
          keys: {card: card, ip: ip}
      views:
        reference:
          version: 1
          entity: ip
          features:
            amounts: {stream: reference, function: last_n, n: 10, value: amount, window: 1d}
      """;

  private final DirectedCluster test = new DirectedCluster(3, 2);
  private final RekeyFixture fixture = new RekeyFixture(test, 100);
  private final Random random = new Random(1);

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  /** Each event id has its own card and values. A row's live copy comes at most once. */
  @Test
  void addedKeyCountsTheSameAttemptsAsAnOriginalKey() {
    test.applyPipeline(1, REFERENCE_PIPELINE);
    test.waitUntilReady("reference", 1);
    SimulatedClient client = test.connectClient();
    long rowTime = test.timeline.getWallMillis() / 1000 * 1000 - 999;
    writeToBothStreams(
        client,
        IntStream.range(0, ID_COUNT / 2).mapToObj(id -> createEvent(id, rowTime, 0)).toList(),
        /* isBackfill= */ true);
    int[] copySteps = random.ints(ID_COUNT, 0, STEP_COUNT).toArray();
    for (int step = 0; step < STEP_COUNT; step++) {
      test.timeline.runFor(STEP_SECONDS * SECOND);
      if (step == STEP_COUNT - 1) {
        test.applyPipeline(1, NEW_KEY);
        test.waitUntilReady("ips", 1);
      }
      long newTime = rowTime + (step + 1) * 2000L;
      List<Map<String, ?>> events = new ArrayList<>();
      for (int id = 0; id < ID_COUNT; id++) {
        if (id < ID_COUNT / 2 && step == copySteps[id]) {
          events.add(createEvent(id, rowTime, random.nextBoolean() ? 0 : step + 1));
        } else if (random.nextInt(3) > 0) {
          events.add(createEvent(id, newTime, step + 1));
        }
      }
      writeToBothStreams(client, events, /* isBackfill= */ false);
    }

    assertEqualAmounts(client);
  }

  /** After the restart, each leader has loaded the copies' ids from its log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendWindowsOutlastTheRekey(boolean restartsNodes) {
    test.applyPipeline(1, REFERENCE_PIPELINE);
    test.waitUntilReady("reference", 1);
    SimulatedClient client = test.connectClient();
    long startTime = test.timeline.getWallMillis();
    long rowTime = startTime / 1000 * 1000 - 999;
    List<Map<String, ?>> lastEvents = new ArrayList<>();
    IntStream.range(0, ID_COUNT).forEach(id -> lastEvents.add(createEvent(id, rowTime, 0)));
    writeToBothStreams(client, lastEvents.subList(0, ID_COUNT / 2), /* isBackfill= */ true);
    for (int step = 1; step <= STEP_COUNT + 2; step++) {
      if (step == STEP_COUNT) {
        test.applyPipeline(1, NEW_KEY);
        test.waitUntilReady("ips", 1);
        if (restartsNodes) {
          test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
          test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
        }
      }
      long stepTime = startTime + 1000L * step * STEP_SECONDS;
      test.timeline.runFor((stepTime - test.timeline.getWallMillis()) * Timeline.MILLISECOND);
      List<Map<String, ?>> events = new ArrayList<>();
      for (int id = 0; id < ID_COUNT; id++) {
        int choice = random.nextInt(3);
        if (choice == 0) {
          lastEvents.set(id, createEvent(id, rowTime + step * 2000L, step));
        }
        if (choice < 2) {
          events.add(lastEvents.get(id));
        }
      }
      writeToBothStreams(client, events, /* isBackfill= */ false);
    }

    assertEqualAmounts(client);
  }

  private void assertEqualAmounts(SimulatedClient client) {
    for (int id = 0; id < ID_COUNT; id++) {
      for (String value : VALUES) {
        String ip = value + id;
        assertThat(test.readKey(client, new KeyRead("ips", ip)).features().getValue("amounts"))
            .as(ip)
            .isEqualTo(
                test.readKey(client, new KeyRead("reference", ip)).features().getValue("amounts"));
      }
    }
  }

  private Map<String, ?> createEvent(int id, long timeMillis, int amount) {
    String ip = VALUES.get(random.nextInt(VALUES.size())) + id;
    return Map.of(
        "event_id",
        "p" + id,
        "event_time",
        timeMillis,
        "card",
        "c" + id,
        "ip",
        ip,
        "amount",
        amount);
  }

  private void writeToBothStreams(
      SimulatedClient client, List<? extends Map<String, ?>> events, boolean isBackfill) {
    RoutingCore core = client.getCore();
    for (String stream : List.of(STREAM, "reference")) {
      List<EncodedEvent> encoded =
          events.stream().map(event -> core.getEncoder().encode(stream, event)).toList();
      List<WriteResult> results = new ArrayList<>();
      client.runOnLoop(
          isBackfill
              ? () -> core.writeBackfill(encoded, WriteOptions.DEFAULT, results::addAll)
              : () -> core.write(encoded, WriteOptions.DEFAULT, results::addAll));
      test.waitUntil(() -> !results.isEmpty());
      assertThat(results).allMatch(WriteResult::isAcknowledged);
    }
  }
}
