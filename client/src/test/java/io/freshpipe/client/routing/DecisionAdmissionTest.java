package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static io.freshpipe.client.routing.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.DecisionTrace.Shedding;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Fixtures;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Decisions with {@code write} beyond the capacity of three fake nodes, in virtual time. */
class DecisionAdmissionTest {
  private static final int CAPACITY = 3000;
  private static final ReadOptions OPTIONS =
      ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(100));
  private static final List<KeyRead> READS = List.of(KeyRead.ofEvent("cards"));

  private final LargeFakeCluster cluster = new LargeFakeCluster(3);
  private final SplittableRandom random = new SplittableRandom(1);
  private List<LargeFakeCluster.Client> clients;
  private ReadOptions options = OPTIONS;
  private int maxRetryCount;
  private int eventCount;
  private int timelyCount;
  private final List<DecisionContext> limitedDecisions = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"4, 2, 0", "4, 4, 0", "80, 2, 0", "4, 2, 2"})
  void onlyTheExcessFailsAndEveryEventIsStored(int clientCount, int factor, int retryCount) {
    maxRetryCount = retryCount;
    startClients(clientCount);
    runLoad(factor * CAPACITY, 1);

    assertThat(runLoad(factor * CAPACITY, 2)).isGreaterThan(0.75 * CAPACITY);

    runLoad(CAPACITY / 2, 1);
    assertThat(runLoad(CAPACITY / 2, 2)).isGreaterThan(0.95 * CAPACITY / 2);
    cluster.runFor(20_000);
    assertThat(countStoredEvents()).isEqualTo(eventCount);
  }

  @Test
  void shortStallsInAnOverloadCostOnlyTheirOwnTime() {
    startClients(4);
    LargeFakeCluster.Client client = clients.get(0);
    for (int i = 0; i < 8; i++) {
      int nodeId = 1 + i % 3;
      client.schedule(i * SECOND / 2, () -> cluster.occupyNode(nodeId, 100 * MILLISECOND));
    }

    assertThat(runLoad(2 * CAPACITY, 4)).isGreaterThan(0.75 * CAPACITY);
  }

  @Test
  void stallOfANodeWithSpareCapacityShedsNoLaterDecision() {
    startClients(80);
    // A commit is as slow as on separate machines.
    cluster.responseDelayNanos = nodeId -> 70 * MILLISECOND;
    runLoad(CAPACITY / 3, 1);
    cluster.occupyNode(1, 60 * MILLISECOND);
    runLoad(CAPACITY / 3, 1);

    assertThat(runLoad(CAPACITY / 3, 1)).isGreaterThan(0.97 * CAPACITY / 3);
  }

  @Test
  void queueThatDrainsAfterAStallStartsNoLimit() {
    startClients(80);
    for (int i = 0; i < 6; i++) {
      cluster.occupyNode(1 + i % 3, 120 * MILLISECOND);
      runLoad(CAPACITY / 2, 1);
    }

    assertThat(limitedDecisions).isEmpty();
  }

  @Test
  void decisionsThatOneLeaderShedsAreAnsweredByTheOthers() {
    startClients(4);
    for (int i = 0; i < 2000; i++) {
      clients.get(0).schedule(i * MILLISECOND, () -> cluster.occupyNode(1, MILLISECOND * 3 / 4));
    }

    runLoad(CAPACITY / 2, 2);

    assertThat(limitedDecisions)
        .hasSizeGreaterThan(200)
        .allMatch(decision -> decision.getStatus() == ReadStatus.FRESH)
        .noneMatch(decision -> decision.results().get(0).beforeWrite())
        .noneMatch(decision -> decision.write().isAcknowledged());
  }

  @ParameterizedTest
  @CsvSource({"2, 0.5, 0.65", "80, 0.95, 1.05"})
  void onlyABusyClientsDecisionsShareFramesToABusyNode(
      int clientCount, double minFrameCount, double maxFrameCount) {
    startClients(clientCount);
    runLoad(CAPACITY * 6 / 10, 1);
    Arrays.fill(cluster.writeFrameCounts, 0);

    double timelyCount = runLoad(CAPACITY * 6 / 10, 1);

    assertThat(timelyCount).isGreaterThan(0.97 * CAPACITY * 6 / 10);
    assertThat(Arrays.stream(cluster.writeFrameCounts).sum() / timelyCount)
        .isBetween(minFrameCount, maxFrameCount);
  }

  @Test
  void longQueueLimitsDecisionsAtALowReportedLoad() {
    cluster.maxLoadPercent = 60;
    startClients(4);
    cluster.responseDelayNanos = nodeId -> 20 * MILLISECOND;
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.occupyNode(nodeId, 150 * MILLISECOND);
    }
    runLoad(2 * CAPACITY, 2);

    assertThat(runLoad(2 * CAPACITY, 2)).isGreaterThan(0.6 * CAPACITY);
  }

  @Test
  void retriesDoNotOutlastAPause() {
    maxRetryCount = 2;
    startClients(4);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.occupyNode(nodeId, SECOND);
    }
    runLoad(CAPACITY * 7 / 10, 1);
    // Most of the pause's 6,300 attempts stay in the clients.
    assertThat(limitedDecisions.size()).isGreaterThan(4000);
    runLoad(CAPACITY * 7 / 10, 2);

    assertThat(runLoad(CAPACITY * 7 / 10, 1)).isGreaterThan(0.95 * CAPACITY * 7 / 10);
  }

  @Test
  void fallbacksThatReplaceNoPositionAddFewRequests() {
    options = OPTIONS.withFallback(Consistency.SESSION);
    startClients(1);
    cluster.responseDelayNanos = nodeId -> 70 * MILLISECOND;
    runLoad(CAPACITY / 10, 5);
    Arrays.fill(cluster.readCounts, 0);

    assertThat(runLoad(CAPACITY / 10, 5)).isGreaterThan(0.97 * CAPACITY / 10);
    assertThat(Arrays.stream(cluster.readCounts).sum()).isBetween(1, 5 * CAPACITY / 10 / 10);
  }

  @Test
  void heldEventsOfALeadersPartitionsShareFrames() {
    startClients(80);
    runLoad(2 * CAPACITY, 2);
    int heldCount = eventCount - countStoredEvents();
    Arrays.fill(cluster.writeFrameCounts, 0);

    cluster.runFor(20_000);

    assertThat(countStoredEvents()).isEqualTo(eventCount);
    assertThat(Arrays.stream(cluster.writeFrameCounts).sum()).isLessThan(heldCount / 5);
  }

  @Test
  void admittedRetryReplacesItsHeldCopy() {
    maxRetryCount = 2;
    startClients(4);
    runLoad(2 * CAPACITY, 3);
    cluster.runFor(20_000);

    assertThat(countStoredEvents()).isEqualTo(eventCount);
    assertThat(listWrittenIds().size() - eventCount).isLessThan(eventCount / 8);
  }

  private void startClients(int clientCount) {
    cluster.writeCostNanos = 3 * SECOND / CAPACITY;
    clients = Stream.generate(cluster::addClient).limit(clientCount).toList();
    cluster.runFor(200);
    assertThat(runLoad(CAPACITY / 2, 1)).isGreaterThan(0.95 * CAPACITY / 2);
  }

  /** Returns the timely decisions a second. */
  private double runLoad(int decisionsPerSecond, int seconds) {
    timelyCount = 0;
    for (int i = 0; i < decisionsPerSecond * seconds; i++) {
      LargeFakeCluster.Client client = clients.get(random.nextInt(clients.size()));
      int number = eventCount++;
      EncodedEvent event =
          client
              .core
              .getEncoder()
              .encode(
                  "payments",
                  Fixtures.createEvent("e" + number, "card_id", "c" + number),
                  OptionalLong.empty());
      long delayNanos = random.nextLong(seconds * SECOND);
      long dueAt = cluster.now + delayNanos;
      client.schedule(delayNanos, () -> sendDecision(client, event, 0, dueAt));
    }
    cluster.runFor(seconds * 1000L);
    return (double) timelyCount / seconds;
  }

  private void sendDecision(
      LargeFakeCluster.Client client, EncodedEvent event, int retryCount, long dueAt) {
    client.core.decide(
        event,
        retryCount > 0,
        READS,
        options,
        decision -> {
          if (decision.trace().shedding() == Shedding.CLIENT_LIMIT) {
            limitedDecisions.add(decision);
          }
          if (isSuccess(decision)) {
            timelyCount += cluster.now - dueAt <= 100 * MILLISECOND ? 1 : 0;
          } else if (retryCount < maxRetryCount) {
            client.schedule(0, () -> sendDecision(client, event, retryCount + 1, dueAt));
          }
        });
  }

  private static boolean isSuccess(DecisionContext decision) {
    return decision.getStatus() == ReadStatus.FRESH && decision.write().isAcknowledged();
  }

  private int countStoredEvents() {
    return new HashSet<>(listWrittenIds()).size();
  }

  private List<ByteBuffer> listWrittenIds() {
    List<ByteBuffer> ids = new ArrayList<>();
    RecordCursor cursor = new RecordCursor();
    for (byte[] batch : cluster.writtenBatches) {
      for (cursor.reset(batch, 0, batch.length); cursor.next(); ) {
        ids.add(ByteBuffer.wrap(batch, cursor.getEventIdStart(), cursor.getEventIdLength()));
      }
    }
    return ids;
  }
}
