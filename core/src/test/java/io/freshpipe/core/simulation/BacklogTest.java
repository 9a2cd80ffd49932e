package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.node.NodeInspector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One producer's backlog, on a leader whose event loop is late or idle. */
class BacklogTest {
  private static final int EVENT_COUNT = 20_000;
  private static final int KEY_COUNT = 50;

  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 1);
  private SimulatedClient client;
  private int lastEventId;
  private long firstPauseNanos;
  private long maxPauseNanos;

  @BeforeEach
  void applyPipeline() {
    test.applyPipeline(
        1, "streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}");
    test.timeline.runFor(5 * SECOND);
    client = test.connectClient();
  }

  @Test
  void idleLeaderTakesABacklogQuicklyAndInOrder() {
    List<WriteResult> results = writeBacklog(WriteOptions.DEFAULT);
    List<WriteResult> laterResults = writeCurrentEvent("c-0");

    test.timeline.runFor(1500 * MILLISECOND);

    assertAcceptedInOrder(results);
    assertThat(laterResults.getFirst().offsets().get("card"))
        .isGreaterThan(results.get(EVENT_COUNT - KEY_COUNT).offsets().get("card"));
  }

  @Test
  void backlogYieldsToTheDelayThatItCauses() {
    delayLoopForEachRecord(0);
    List<WriteResult> results = writeBacklog(WriteOptions.DEFAULT);

    while (results.isEmpty()) {
      List<WriteResult> currentResults = writeCurrentEvent("other");
      test.timeline.runFor(150 * MILLISECOND);
      assertThat(currentResults).as("the same client's event for another key").isNotEmpty();
    }

    // The first 256 events pass unpaced as late ones, and take 51 ms.
    assertThat(firstPauseNanos).isLessThan(65 * MILLISECOND);
    assertThat(maxPauseNanos).isLessThan(40 * MILLISECOND);
    assertAcceptedInOrder(results);
  }

  @Test
  void burstOfCurrentEventsYieldsToTheDelayThatItCauses() {
    List<WriteResult> results = writeCurrentEvents(EVENT_COUNT);
    // The first 4,096 events pass unpaced.
    test.waitUntil(() -> getOffset(1) >= 4096);
    assertThat(getOffset(1)).isLessThan(5000);
    delayLoopForEachRecord(getOffset(1));

    while (results.isEmpty()) {
      List<WriteResult> otherResults = writeCurrentEvent("other");
      test.timeline.runFor(150 * MILLISECOND);
      assertThat(otherResults).as("the same client's event for another key").isNotEmpty();
    }

    assertThat(maxPauseNanos).isLessThan(40 * MILLISECOND);
    assertAcceptedInOrder(results);
  }

  @Test
  void eventWaitsOnlyForTheBacklogOfItsOwnProducer() {
    delayLoopForEachRecord(0);
    List<WriteResult> results = writeBacklog(WriteOptions.DEFAULT.withProducer("lagging"));
    test.timeline.runFor(300 * MILLISECOND);

    List<WriteResult> ownResults = writeCurrentEvent("c-0", "lagging");
    List<WriteResult> otherResults = writeCurrentEvent("c-0", "current");
    test.timeline.runFor(150 * MILLISECOND);

    assertThat(otherResults).singleElement().matches(WriteResult::isAcknowledged);
    assertThat(ownResults).isEmpty();
    test.waitUntil(() -> !results.isEmpty() && !ownResults.isEmpty());
    assertAcceptedInOrder(results);
    assertThat(ownResults.getFirst().offsets().get("card"))
        .isGreaterThan(results.get(EVENT_COUNT - KEY_COUNT).offsets().get("card"));
  }

  @Test
  void backlogEndsWithinItsTimeoutAtTheLowestLimit() {
    // An endless lookup keeps the limit at its minimum.
    var _ =
        test.cluster
            .findProcess(1)
            .getNode()
            .getScheduler()
            .submitTask(WorkClass.LIVE, 1, () -> null, _ -> {}, _ -> {});
    test.timeline.runFor(250 * MILLISECOND);

    List<WriteResult> results =
        writeBacklog(WriteOptions.DEFAULT.withTimeout(Duration.ofMillis(600)));
    test.waitUntil(() -> !results.isEmpty());

    assertAcceptedInOrder(results);
  }

  @Test
  void backlogKeepsItsOrderAcrossALeadersCrash() {
    List<WriteResult> results = writeBacklog(WriteOptions.DEFAULT);
    test.timeline.runFor(300 * MILLISECOND);
    assertThat(results).isEmpty();

    test.cluster.getMachines().getFirst().killProcess();
    test.waitUntil(() -> !results.isEmpty());
    test.timeline.runFor(SECOND);

    assertThat(results).allMatch(WriteResult::isAcknowledged);
    assertKeyOrder(results);
    assertThat(getOffset(2)).isEqualTo(EVENT_COUNT);
  }

  @Test
  void backlogEventDoesNotOvertakeTheUnsentBatchOfItsKey() {
    test.cluster.findProcess(1).setWorkersStalled(WorkClass.LIVE, true);
    // Only the first event needs a lookup. The first 256 count as late events, and not as backlog.
    List<WriteResult> results =
        test.startWrite(
            client,
            "payments",
            IntStream.range(0, 1000)
                .mapToObj(i -> createEvent("c-" + i % KEY_COUNT, i == 0 ? 600_000 : 20_000))
                .toList());
    test.timeline.runFor(200 * MILLISECOND);
    test.cluster.findProcess(1).setWorkersStalled(WorkClass.LIVE, false);
    test.waitUntil(() -> !results.isEmpty());

    assertAcceptedInOrder(results);
  }

  /** Pauses the leader for 0.2 ms for each record that it has stored after {@code offset}. */
  private void delayLoopForEachRecord(long offset) {
    SimulatedProcess leader = test.cluster.findProcess(1);
    long newOffset = getOffset(1);
    long pauseNanos = (newOffset - offset) * MILLISECOND / 5;
    if (offset == 0) {
      firstPauseNanos = pauseNanos;
    } else {
      maxPauseNanos = Math.max(maxPauseNanos, pauseNanos);
    }
    leader.pause();
    test.timeline.schedule(
        pauseNanos,
        () -> {
          leader.resume();
          test.timeline.schedule(MILLISECOND, () -> delayLoopForEachRecord(newOffset));
        });
  }

  private long getOffset(int nodeId) {
    return NodeInspector.findIndexWatermark(test.cluster.findProcess(nodeId).getNode(), 0).offset();
  }

  private static void assertAcceptedInOrder(List<WriteResult> results) {
    assertThat(results.stream().map(WriteResult::status).distinct())
        .containsExactly(WriteStatus.ACCEPTED);
    assertKeyOrder(results);
  }

  private static void assertKeyOrder(List<WriteResult> results) {
    long[] lastOffsets = new long[KEY_COUNT];
    for (int i = 0; i < results.size(); i++) {
      if (results.get(i).status() == WriteStatus.ACCEPTED) {
        long offset = results.get(i).offsets().get("card");
        assertThat(offset).isGreaterThan(lastOffsets[i % KEY_COUNT]);
        lastOffsets[i % KEY_COUNT] = offset;
      }
    }
  }

  private List<WriteResult> writeBacklog(WriteOptions options) {
    return test.startWrite(
        client,
        "payments",
        IntStream.range(0, EVENT_COUNT)
            .mapToObj(i -> createEvent("c-" + i % KEY_COUNT, 600_000 - 25 * i))
            .toList(),
        options);
  }

  private List<WriteResult> writeCurrentEvents(int eventCount) {
    return test.startWrite(
        client,
        "payments",
        IntStream.range(0, eventCount)
            .mapToObj(i -> createEvent("c-" + i % KEY_COUNT, 0))
            .toList());
  }

  private List<WriteResult> writeCurrentEvent(String key) {
    return test.startWrite(client, "payments", List.of(createEvent(key, 0)));
  }

  private List<WriteResult> writeCurrentEvent(String key, String producer) {
    return test.startWrite(
        client,
        "payments",
        List.of(createEvent(key, 0)),
        WriteOptions.DEFAULT.withProducer(producer));
  }

  private Map<String, ?> createEvent(String key, long ageMillis) {
    return Map.of(
        "event_id",
        ++lastEventId,
        "event_time",
        test.timeline.getWallMillis() - ageMillis,
        "card",
        key);
  }
}
