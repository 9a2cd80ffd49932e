package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Fixtures;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.ReplicaInspection;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadPathTest {
  private static final List<KeyRead> ONE_KEY = List.of(new KeyRead("cards", "c-1"));
  private static final List<KeyRead> THREE_KEYS =
      Stream.of("c-1", "c-2", "c-3").map(key -> new KeyRead("cards", key)).toList();
  private static final ReadOptions MARK = ReadOptions.DEFAULT.withOnStale(OnStale.MARK);

  private final FakeCluster cluster = new FakeCluster();

  private DecisionContext read(long timeoutMillis, List<KeyRead> reads, ReadOptions options) {
    return cluster.awaitResult(
        timeoutMillis, callback -> cluster.core.read(reads, options, callback));
  }

  private ReadResult read(long timeoutMillis, ReadOptions options) {
    return read(timeoutMillis, ONE_KEY, options).results().get(0);
  }

  @Test
  void healthyDecisionTakesTwoFramesAndItsBoundIncludesTransit() {
    read(10, ReadOptions.DEFAULT);
    long frameCount = cluster.core.getMetrics(0).sentFrameCount();
    DecisionContext context = read(2, THREE_KEYS, ReadOptions.DEFAULT);
    assertThat(context.getStatus()).isEqualTo(ReadStatus.FRESH);
    // 10 ms at the node, 1 ms in transit, and the drift allowance, rounded up.
    assertThat(context.getStalenessBoundMillis()).hasValue(12);
    assertThat(context.results().get(2).features().getValue("count")).isEqualTo(3L);
    assertThat(cluster.core.getMetrics(0).sentFrameCount()).isEqualTo(frameCount + 2);
    assertThat(cluster.getNode(1).reads).hasSize(4);
    assertThat(read(200, ReadOptions.DEFAULT.withMaxStaleness(Duration.ofMillis(11))).status())
        .isEqualTo(ReadStatus.REFUSED);
  }

  @Test
  void waitedTimeIsRoundedDown() {
    cluster.nodes.forEach(node -> node.isPaused = true);
    assertThat(read(1001, ONE_KEY, ReadOptions.DEFAULT).waitedMillis()).isEqualTo(999);
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed", "paused", "slow", "stale", "lagging"})
  void everyDecisionStaysFreshWithOneFaultyNode(String fault) {
    FakeCluster.Node node = cluster.getNode(1);
    assertThat(read(10, ReadOptions.DEFAULT).nodeId()).isEqualTo(1);
    switch (fault) {
      case "killed" -> cluster.killNode(1);
      case "paused" -> node.isPaused = true;
      case "slow" -> node.delay = 200 * MILLISECOND;
      case "stale" -> node.bound = 5000 * MILLISECOND;
      default -> node.bound = 1000 * MILLISECOND;
    }
    for (int i = 0; i < 2000; i++) {
      assertThat(read(10, THREE_KEYS, ReadOptions.DEFAULT).getStalenessBoundMillis().orElseThrow())
          .isLessThan(20);
      cluster.runFor(4);
    }
    assertThat(cluster.core.getMetrics(0).hedgedReadCount()).isLessThan(60);
    node.isKilled = false;
    node.isPaused = false;
    node.delay = 0;
    node.bound = MILLISECOND;
    for (int i = 0; i < 50; i++) {
      read(10, ReadOptions.DEFAULT);
      cluster.runFor(100);
    }
    assertThat(read(10, ReadOptions.DEFAULT).nodeId()).isEqualTo(1);
  }

  @Test
  void withNoFreshReplicaMarkReturnsTheBestAndRefuseNamesTheCause() {
    cluster.nodes.forEach(node -> node.bound = (node.id == 2 ? 3000 : 4000) * MILLISECOND);
    ReadResult stale = read(10, MARK);
    assertThat(stale.status()).isEqualTo(ReadStatus.STALE);
    assertThat(stale.nodeId()).isEqualTo(2);
    assertThat(stale.stalenessBoundMillis().orElseThrow()).isBetween(3001L, 3010L);
    ReadResult refused = read(10, ReadOptions.DEFAULT);
    assertThat(refused.status()).isEqualTo(ReadStatus.REFUSED);
    assertThat(refused.features().getValues()).isEmpty();
    assertThat(refused.error()).contains("partition " + refused.partition(), "index");
    cluster.getNode(3).isPaused = true;
    assertThat(read(170, MARK).status()).isEqualTo(ReadStatus.STALE);
  }

  @Test
  void sessionNeverFallsBackToALowerOffset() {
    cluster.getNode(1).offset = 200;
    assertThat(read(10, MARK).offset()).isEqualTo(200);
    cluster.killNode(1);
    ReadResult refused = read(1001, MARK);
    assertThat(refused.cause()).isEqualTo(ReadCause.UNAVAILABLE);
    assertThat(refused.error()).contains("offset 200", "BEHIND");
    assertThat(read(10, MARK.withSession(new Session())).offset()).isEqualTo(100);
  }

  @Test
  void crossedRepliesAreCheckedAgainOnDelivery() {
    read(10, ReadOptions.DEFAULT);
    List<Long> offsets = new ArrayList<>();
    cluster.getNode(1).delay = MILLISECOND * 3 / 2;
    cluster.core.read(ONE_KEY, MARK, context -> offsets.add(context.results().get(0).offset()));
    cluster.runFor(1);
    cluster.getNode(1).delay = 0;
    cluster.getNode(1).offset = 101;
    cluster.core.read(ONE_KEY, MARK, context -> offsets.add(context.results().get(0).offset()));
    cluster.runFor(10);
    assertThat(offsets).containsExactly(101L, 101L);
  }

  @Test
  void offsetsOfOneKeyDoNotDecreaseWithinADecision() {
    read(10, ReadOptions.DEFAULT);
    cluster.nodes.forEach(node -> node.offset = 101);
    FakeCluster.Node node = cluster.getNode(1);
    node.reads.clear();
    // The second read gets an older answer, as when a retry replaces only the first read's.
    node.beforeRead = () -> node.offset = node.reads.size() == 2 ? 100 : 101;
    DecisionContext context = read(10, List.of(ONE_KEY.get(0), ONE_KEY.get(0)), MARK);
    assertThat(context.getStatus()).isEqualTo(ReadStatus.FRESH);
    assertThat(context.results()).extracting(ReadResult::offset).containsExactly(101L, 101L);
  }

  @Test
  void partitionThatATokenOmittedIsReadAsLatest() {
    Session session = new Session();
    IntStream.range(0, 2000).forEach(partition -> session.recordWrite(partition, 50));
    ReadOptions options = ReadOptions.DEFAULT.withSession(Session.fromToken(session.toToken()));
    read(10, options);
    read(10, options);
    assertThat(cluster.getNode(1).reads)
        .extracting(Request.Read::latest)
        .containsExactly(true, false);
  }

  @Test
  void timeThatASuspendedNodeLostIsAddedUntilItHasANewProof() {
    read(10, ReadOptions.DEFAULT);
    cluster.nodes.forEach(node -> node.bound = 60_000 * MILLISECOND);
    cluster.runFor(30_000);
    cluster.getNode(1).bound = 200 * MILLISECOND;
    cluster.getNode(1).lostClockTime = 30_000 * MILLISECOND;
    assertThat(read(200, MARK).stalenessBoundMillis().orElseThrow()).isBetween(30_200L, 31_000L);
    assertThat(read(200, MARK).error()).contains("may have been suspended");
    cluster.getNode(1).lostClockTime = 0;
    assertThat(read(200, MARK).status()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void unknownViewIsRefusedAfterARefreshAndSparesTheOtherReads() {
    cluster.table = FakeCluster.createTable(2);
    DecisionContext context =
        read(30, List.of(new KeyRead("cards", 9, "c-1"), ONE_KEY.get(0)), ReadOptions.DEFAULT);
    assertThat(context.results())
        .extracting(ReadResult::cause)
        .containsExactly(ReadCause.UNKNOWN_VIEW, null);
    assertThat(cluster.core.getRoutingTable()).isEqualTo(cluster.table);
  }

  @Test
  void newerMetadataVersionInAResponseTriggersARefresh() {
    cluster.table = FakeCluster.createTable(2);
    read(10, ReadOptions.DEFAULT);
    cluster.runFor(110);
    assertThat(cluster.core.getRoutingTable().metadataVersion()).isEqualTo(2);
  }

  @Test
  void inspectionReportsEveryReplica() {
    cluster.getNode(2).isPaused = true;
    List<ReplicaInspection> replicas =
        cluster.awaitResult(501, callback -> cluster.core.inspectPartition(0, callback));
    assertThat(replicas)
        .extracting(ReplicaInspection::error)
        .containsExactly(null, "no response within 500 ms", null);
    assertThat(replicas.get(0).status().watermarks())
        .containsExactly(new Response.StageWatermark(1, 2, -1));
  }

  @Test
  void defaultReadIncludesTheClientsOwnWrite() {
    List<EncodedEvent> events =
        List.of(cluster.core.getEncoder().encode("payments", Fixtures.createEvent("a")));
    cluster.<List<WriteResult>>awaitResult(
        100, callback -> cluster.core.write(events, WriteOptions.DEFAULT, callback));
    cluster.getNode(1).offset = 0;
    DecisionContext decision =
        cluster.awaitResult(
            100,
            callback ->
                cluster.core.read(
                    List.of(new KeyRead("cards", "c-1")), ReadOptions.DEFAULT, callback));
    assertThat(decision.results().get(0).offset()).isPositive();
  }
}
