package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static io.freshpipe.client.routing.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.protocol.message.ClockReading;
import io.freshpipe.protocol.message.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * When the client accepts an answer by the peers' clocks, and when it repeats the read as latest.
 */
class ClockReadingsTest {
  private static final ReadOptions OPTIONS =
      ReadOptions.DEFAULT.withOnStale(OnStale.MARK).withTimeout(Duration.ofMillis(100));

  private final FakeCluster cluster = new FakeCluster();
  private final FakeCluster.Node node = cluster.getNode(1);
  private final List<FakeCluster.Node> peers = cluster.nodes.subList(1, 3);

  @BeforeEach
  void connectToAllNodes() {
    readKey(10);
    cluster.runFor(10);
    node.reads.clear();
  }

  @Test
  void onePeerVerifiesTheAnswerWithinOneRoundTrip() {
    peers.get(0).isPaused = true;

    assertThat(readKey(1).status()).isEqualTo(ReadStatus.FRESH);
    assertThat(node.reads).hasSize(1);
  }

  @Test
  void peerThatTheRoutingTableLacksIsNotAsked() {
    cluster.baselineIds = List.of(4, 1, 2, 3);
    peers.forEach(peer -> peer.delay = 10 * MILLISECOND);

    assertThat(readKey(12).status()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void slowReadingsCauseNoHedge() {
    peers.forEach(peer -> peer.delay = 10 * MILLISECOND);

    assertThat(readKey(12).status()).isEqualTo(ReadStatus.FRESH);
    assertThat(peers).allMatch(peer -> peer.reads.isEmpty());
  }

  @Test
  void boundIncludesThePeersElapsedTime() {
    node.bound = 100 * MILLISECOND;
    cluster.runFor(700);
    node.lostClockTime = 600 * MILLISECOND;

    assertThat(readKey(3).stalenessBoundMillis().orElseThrow()).isBetween(750L, 755L);
  }

  /** Only the client's clock counts the time from the decision's readings to its hedge. */
  @Test
  void boundOfAHedgeCountsFromTheReadingsThatItReuses() {
    // Round trips of 11 ms delay the hedge by 16 ms.
    cluster.nodes.forEach(each -> each.delay = 10 * MILLISECOND);
    for (int i = 0; i < 64; i++) {
      readKey(100);
    }
    cluster.runFor(1000);
    node.isPaused = true;

    for (FakeCluster.Node peer : peers) {
      peer.bound = 0;
    }
    long startNanos = cluster.now;

    ReadResult result = readKey(100);

    assertThat(result.nodeId()).isNotEqualTo(1);
    assertThat(result.stalenessBoundMillis().orElseThrow() * MILLISECOND)
        .isGreaterThanOrEqualTo(cluster.now - startNanos);
  }

  @Test
  void answerThatOnlyTheSumMakesStaleNeedsALatestRead() {
    cluster.runFor(5010);
    node.lostClockTime = 5 * SECOND;

    assertFallbackToLatest();
  }

  @Test
  void largerOfTwoRequiredClocksCounts() {
    node.machineId = ClockReading.UNKNOWN_MACHINE;
    peers.get(0).lostClockTime = -SECOND;

    assertThat(readKey(3).stalenessBoundMillis().orElseThrow()).isGreaterThan(1000);
  }

  @Test
  void clockOfAnotherProcessVerifiesNothing() {
    peers.forEach(peer -> peer.restartCount++);

    assertFallbackToLatest();
  }

  @Test
  void oneOfTwoRequiredClocksVerifiesNothing() {
    node.machineId = ClockReading.UNKNOWN_MACHINE;
    peers.get(0).isPaused = true;

    assertFallbackToLatest();
  }

  @Test
  void unreachablePeersNeedALatestRead() {
    peers.forEach(peer -> peer.isPaused = true);

    assertFallbackToLatest();
  }

  @Test
  void answerThatNothingVerifiesIsStale() {
    peers.forEach(peer -> peer.isPaused = true);
    node.beforeRead = () -> node.isPaused = true;

    ReadResult result = readKey(101);

    assertThat(result.status()).isEqualTo(ReadStatus.STALE);
    assertThat(result.error()).contains("the age is unknown");
  }

  @Test
  void staleAnswerDelaysNoHedgeWhileItIsVerified() {
    node.bound = 3 * SECOND;
    peers.forEach(peer -> peer.delay = 10 * MILLISECOND);

    assertThat(readKey(16).status()).isEqualTo(ReadStatus.FRESH);
  }

  /** If the stale answer needs no clock, no earlier reading verifies the fresh one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void freshAnswerIsVerifiedAfterTheGracePeriod(boolean hasEarlyReading) {
    cluster.needsSecondClock = hasEarlyReading;
    cluster.getNode(3).isPaused = !hasEarlyReading;
    cluster.scheduleTask(MILLISECOND, () -> cluster.needsSecondClock = true);
    node.bound = 3 * SECOND;
    node.beforeRead = () -> node.isPaused = true;
    peers.get(0).delay = 60 * MILLISECOND;
    cluster.scheduleTask(MILLISECOND, () -> cluster.getNode(3).isPaused = true);

    assertThat(readKey(200, OPTIONS.withTimeout(Duration.ofSeconds(1))).status())
        .isEqualTo(ReadStatus.FRESH);
  }

  private void assertFallbackToLatest() {
    assertThat(readKey(20).status()).isEqualTo(ReadStatus.FRESH);
    assertThat(node.reads).map(Request.Read::latest).containsExactly(false, true);
  }

  private ReadResult readKey(long timeoutMillis) {
    return readKey(timeoutMillis, OPTIONS);
  }

  private ReadResult readKey(long timeoutMillis, ReadOptions options) {
    DecisionContext decision =
        cluster.awaitResult(
            timeoutMillis,
            callback -> cluster.core.read(List.of(new KeyRead("cards", "c-1")), options, callback));
    return decision.results().get(0);
  }
}
