package io.freshpipe.client.routing;

import static io.freshpipe.client.Fixtures.CLUSTER_TIME;
import static io.freshpipe.client.Fixtures.createEvent;
import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.RoutingTable;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WritePathTest {
  private static final int CARD_PARTITION =
      Partitioner.computePartition(1, "c-1".getBytes(StandardCharsets.UTF_8), 6);

  private FakeCluster cluster = new FakeCluster();

  private EncodedEvent encode(String eventId, Object... overrides) {
    return cluster.core.getEncoder().encode("payments", createEvent(eventId, overrides));
  }

  private List<WriteResult> write(
      long timeoutMillis, WriteOptions options, EncodedEvent... events) {
    return cluster.awaitResult(
        timeoutMillis, callback -> cluster.core.write(List.of(events), options, callback));
  }

  private WriteResult write(long timeoutMillis, EncodedEvent event) {
    return write(timeoutMillis, WriteOptions.DEFAULT, event).get(0);
  }

  private void electAfter(long millis, int leaderId) {
    cluster.scheduleTask(
        millis * MILLISECOND,
        () -> {
          cluster.leaderId = leaderId;
          cluster.term++;
        });
  }

  @Test
  void resultsFollowTheBatchAndAdvanceTheSession() {
    Session session = new Session();
    List<WriteResult> results =
        write(
            10,
            WriteOptions.DEFAULT.withSession(session),
            encode("a"),
            encode("a"),
            encode("b", "amount", "x"),
            encode("c"));
    assertThat(results)
        .extracting(WriteResult::status)
        .containsExactly(
            WriteStatus.ACCEPTED,
            WriteStatus.DUPLICATE,
            WriteStatus.REJECTED,
            WriteStatus.ACCEPTED);
    assertThat(results)
        .extracting(result -> result.offsets().get("card"))
        .containsExactly(1L, 2L, null, 2L);
    assertThat(session.getOffset(CARD_PARTITION)).hasValue(2);
  }

  @Test
  void inALargeClusterTheNextFrameLeavesWithALateAnswer() {
    List<NodeAddress> nodes =
        IntStream.rangeClosed(1, 20)
            .mapToObj(id -> new NodeAddress(id, "", "host-" + id + ":1", "", ""))
            .toList();
    cluster.table = new RoutingTable(2, nodes, cluster.table.replicas(), cluster.table.catalog());
    write(50, encode("first", "unknown_field_that_refreshes_the_table", 1));
    cluster.runFor(100);
    cluster.getNode(1).delay = 24 * MILLISECOND;
    cluster.core.write(List.of(encode("in-flight")), WriteOptions.DEFAULT, results -> {});
    cluster.runFor(1);
    long startNanos = cluster.now;
    EncodedEvent[] events =
        IntStream.range(0, 100)
            .mapToObj(i -> encode("e" + i, "device_id", i))
            .toArray(EncodedEvent[]::new);

    write(100, WriteOptions.DEFAULT, events);

    // Two round trips. A frame at the 20 ms linger would defer the busy partition until 40 ms.
    assertThat(cluster.now - startNanos).isEqualTo(49 * MILLISECOND);
  }

  @Test
  void allPartitionsOfANodeShareOneFrame() {
    write(10, encode("first"));
    long frameCount = cluster.core.getMetrics(0).sentFrameCount();
    EncodedEvent[] events =
        IntStream.range(0, 100)
            .mapToObj(i -> encode("e" + i, "device_id", i))
            .toArray(EncodedEvent[]::new);
    assertThat(write(10, WriteOptions.DEFAULT, events))
        .allSatisfy(result -> assertThat(result.offsets()).containsOnlyKeys("card", "device"));
    assertThat(cluster.logs).hasSize(6);
    assertThat(cluster.core.getMetrics(0).sentFrameCount()).isEqualTo(frameCount + 1);
  }

  @Test
  void aNodeGetsThreeFramesInARoundTrip() {
    cluster.getNode(1).delay = 11 * MILLISECOND;
    for (int i = 0; i < 50; i++) {
      write(20, encode("first-" + i));
    }
    long frameCount = cluster.core.getMetrics(0).sentFrameCount();

    for (int i = 0; i < 11; i++) {
      cluster.core.write(
          List.of(encode("e" + i, "card_id", "c-" + i)), WriteOptions.DEFAULT, results -> {});
      cluster.runFor(1);
    }

    assertThat(cluster.core.getMetrics(0).sentFrameCount()).isEqualTo(frameCount + 3);
  }

  @Test
  void aLoadedNodeGetsOneFrameJustBeforeEachAppendRound() {
    cluster.appendIntervalNanos = 12_000_000;
    cluster.getNode(1).delay = 3 * MILLISECOND;
    write(20, encode("connecting"));
    write(20, encode("first"));
    long frameCount = cluster.core.getMetrics(0).sentFrameCount();
    LongSummaryStatistics latencies = new LongSummaryStatistics();

    for (int i = 0; i < 120; i++) {
      long submittedAt = cluster.now;
      cluster.core.write(
          List.of(encode("e" + i)),
          WriteOptions.DEFAULT,
          results -> latencies.accept(cluster.now - submittedAt));
      cluster.runFor(1);
    }
    cluster.runFor(20);

    assertThat(latencies.getCount()).isEqualTo(120);
    // An interval, the margin, the node's delay and a round trip.
    assertThat(latencies.getMax()).isLessThan(18 * MILLISECOND);
    assertThat(cluster.core.getMetrics(0).sentFrameCount() - frameCount).isBetween(10L, 11L);
  }

  @Test
  void aWriteLeavesWithinMaxLingerWhateverTheRounds() {
    cluster = new FakeCluster(1, null, Duration.ofMillis(10), node -> {});
    cluster.appendIntervalNanos = 96_000_000;

    for (int i = 0; i < 30; i++) {
      write(200, encode("first" + i));
      cluster.runFor(i);
      int sentCount = cluster.writes.size();
      List<WriteResult> results = new ArrayList<>();
      cluster.core.write(List.of(encode("second" + i)), WriteOptions.DEFAULT, results::addAll);
      cluster.runFor(11);

      assertThat(cluster.writes).hasSizeGreaterThan(sentCount);
      cluster.runFor(96);
      assertThat(results).hasSize(1);
    }
  }

  @Test
  void writesDoNotWaitForAppendRoundsThatHaveEnded() {
    cluster.appendIntervalNanos = 12_000_000;
    write(20, encode("first"));
    cluster.appendIntervalNanos = 0;
    cluster.runFor(100);

    for (int i = 0; i < 12; i++) {
      assertThat(write(2, encode("e" + i)).status()).isEqualTo(WriteStatus.ACCEPTED);
    }
  }

  @Test
  void followsTheLeaderHint() {
    cluster.leaderId = 3;
    assertThat(write(10, encode("a")).status()).isEqualTo(WriteStatus.ACCEPTED);
  }

  @Test
  void findsTheNewLeaderSoonAfterAnElectionWhileTheOldOneIsSilent() {
    write(10, encode("a"));
    cluster.getNode(1).isPaused = true;
    electAfter(401, 3);
    assertThat(write(401 + 60, encode("b")).status()).isEqualTo(WriteStatus.ACCEPTED);
  }

  @Test
  void keepsKeyOrderAndCountsOnceAcrossLostAcknowledgmentsAndACrash() {
    cluster.getNode(1).dropsAcknowledgments = true;
    cluster.scheduleTask(30 * MILLISECOND, () -> cluster.killNode(1));
    electAfter(200, 2);
    List<WriteResult> results = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      cluster.core.write(List.of(encode("e" + i)), WriteOptions.DEFAULT, results::addAll);
      cluster.runFor(1);
    }
    cluster.runFor(10);
    assertThat(results).hasSize(300).allMatch(WriteResult::isAcknowledged);
    assertThat(cluster.logs.get(CARD_PARTITION))
        .isEqualTo(IntStream.range(0, 300).mapToObj(i -> "1/c-1/e" + i).toList());
  }

  @Test
  void timeoutGivesUnknownAndEndsTheResends() {
    cluster.leaderId = NodeAddress.NO_NODE;
    WriteResult result =
        write(5001, WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(5)), encode("a")).get(0);
    assertThat(result.status()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(result.error()).contains("partition " + CARD_PARTITION, "5000 ms", "REDIRECTED");
    cluster.leaderId = 2;
    write(20, encode("b"));
    assertThat(cluster.logs.get(CARD_PARTITION)).containsExactly("1/c-1/b");
  }

  @Test
  void expiredRecordBehindAFullBatchIsNeverSent() {
    write(10, encode("first"));
    cluster.getNode(1).delay = 20 * MILLISECOND;
    String note = "x".repeat(200_000);
    int twoBatchCount = 2 * (WriteRouter.LIVE.maxBatchBytes() / note.length() + 1);
    cluster.core.write(
        IntStream.rangeClosed(1, twoBatchCount)
            .mapToObj(i -> encode("e" + i, "note", note))
            .toList(),
        WriteOptions.DEFAULT,
        results -> {});
    write(6, WriteOptions.DEFAULT.withTimeout(Duration.ofMillis(5)), encode("expired"));
    cluster.runFor(200);
    assertThat(cluster.logs.get(CARD_PARTITION)).endsWith("1/c-1/e" + twoBatchCount);
  }

  @Test
  void refusalIsRejectedOnlyIfNoKeyWasApplied() {
    cluster.getNode(1).writeErrorByPartition =
        partition -> partition == CARD_PARTITION ? ErrorCode.INVALID_REQUEST : null;
    assertThat(write(10, encode("a")).status()).isEqualTo(WriteStatus.REJECTED);
    EncodedEvent mixed =
        IntStream.range(0, 100)
            .mapToObj(i -> encode("b", "device_id", i))
            .filter(event -> event.getRecords().get(1).partition() != CARD_PARTITION)
            .findFirst()
            .orElseThrow();
    assertThat(write(10, mixed).status()).isEqualTo(WriteStatus.UNKNOWN);
  }

  @Test
  void wholeBatchRejectionSendsNothing() {
    assertThat(
            write(
                50,
                WriteOptions.DEFAULT.withWholeBatchRejection(),
                encode("a"),
                encode("b", "amount", "x")))
        .allMatch(result -> result.status() == WriteStatus.REJECTED);
    assertThat(cluster.writes).isEmpty();
  }

  @Test
  void fieldThatWasUnknownIsKeptRightAfterItIsAppliedAndInOrder() {
    write(50, encode("a", "country", "DE"));
    assertThat(cluster.core.getMetrics(0).unknownFieldCount()).isEqualTo(1);
    cluster.table = FakeCluster.createTable(2, "country");
    cluster.core.write(
        List.of(encode("b", "country", "France")), WriteOptions.DEFAULT, results -> {});
    write(50, encode("c"));
    assertThat(new String(cluster.writes.get(1).records(), StandardCharsets.UTF_8))
        .contains("France");
    assertThat(cluster.logs.get(CARD_PARTITION)).containsExactly("1/c-1/a", "1/c-1/b", "1/c-1/c");
    assertThat(cluster.core.getMetrics(0).unknownFieldCount()).isEqualTo(1);
  }

  @Test
  void unknownFieldsNeedNoRefresh() {
    for (int i = 0; i < 1000; i++) {
      cluster.core.write(List.of(encode("e" + i, "extra", 1)), WriteOptions.DEFAULT, results -> {});
      cluster.runFor(1);
    }
    assertThat(cluster.nodes.stream().mapToInt(node -> node.routingRequestCount).sum())
        .isEqualTo(1);
    assertThat(write(50, cluster.core.getEncoder().encode("typo", createEvent("x"))).error())
        .isEqualTo("unknown stream 'typo'");
  }

  @Test
  void overloadedLeaderGetsSmallerBatchesInTheSameOrder() {
    cluster.getNode(1).writeErrorByPartition =
        partition -> cluster.now < 1000 * MILLISECOND ? ErrorCode.OVERLOADED : null;
    EncodedEvent[] events = new EncodedEvent[1000];
    Arrays.setAll(events, index -> encode("e-" + index));

    List<WriteResult> results = write(2000, WriteOptions.DEFAULT, events);

    assertThat(results).allMatch(result -> result.status() == WriteStatus.ACCEPTED);
    assertThat(results.stream().map(result -> result.offsets().get("card")))
        .isSorted()
        .doesNotHaveDuplicates();
    List<Integer> sizes =
        cluster.writes.stream()
            .filter(write -> write.partition() == CARD_PARTITION)
            .map(write -> write.records().length)
            .toList();
    assertThat(sizes.get(0)).isGreaterThan(20_000);
    assertThat(sizes).anyMatch(size -> size < 1200);
    assertThat(sizes.get(sizes.size() - 2)).isGreaterThan(4000);
  }

  @Test
  void throttledBackfillHasNoDeadline() {
    cluster.getNode(1).writeErrorByPartition =
        partition -> cluster.now < 300_000 * MILLISECOND ? ErrorCode.THROTTLED : null;
    List<WriteResult> results =
        cluster.awaitResult(
            301_000,
            callback ->
                cluster.core.writeBackfill(List.of(encode("a")), WriteOptions.DEFAULT, callback));
    assertThat(results.get(0).status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(cluster.writes).allMatch(Request.Write::backfill);
  }

  @Test
  void blockedNodeGetsNoTrafficUntilItIsUnblocked() {
    cluster.blockedNodes.add(1);
    cluster.scheduleTask(
        1000 * MILLISECOND,
        () -> {
          assertThat(cluster.writes).isEmpty();
          cluster.blockedNodes.clear();
        });
    assertThat(write(1400, encode("a")).sourceTime()).isGreaterThanOrEqualTo(CLUSTER_TIME + 1000);
  }

  @Test
  void largeFrameThatUploadsSlowlyIsAcknowledged() {
    cluster.getNode(1).delay = 20_000 * MILLISECOND;
    assertThat(write(100_000, encode("a", "note", "x".repeat(200_000))).isAcknowledged()).isTrue();
  }

  @Test
  void writeThatItsOwnerHeldDuringALongPauseIsNotSent() {
    EncodedEvent event = encode("a");
    long pauseNanos = 2 * RoutingCore.LONG_PAUSE_NANOS;
    cluster.now += pauseNanos;
    List<WriteResult> results = new ArrayList<>();
    cluster.core.write(List.of(event), WriteOptions.DEFAULT, pauseNanos, results::addAll);
    cluster.runFor(1000);
    assertThat(results).extracting(WriteResult::status).containsExactly(WriteStatus.UNKNOWN);
    assertThat(cluster.writes).isEmpty();
  }

  @Test
  void closeEndsPendingWrites() {
    List<WriteResult> results = new ArrayList<>();
    cluster.core.write(List.of(encode("a")), WriteOptions.DEFAULT, results::addAll);
    cluster.core.close();
    assertThat(results)
        .singleElement()
        .satisfies(result -> assertThat(result.error()).contains("closed"));
  }
}
