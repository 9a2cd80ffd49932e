package io.freshpipe.core.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ManualClock;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 sends a heartbeat to node 2, which holds its answer back. */
class HeartbeatsTest {
  private static final long MILLISECOND = 1_000_000;

  private final Heartbeats first = new Heartbeats(_ -> false);
  private final Heartbeats second = new Heartbeats(_ -> false);
  private long nowNanos = 1000 * MILLISECOND;

  @ParameterizedTest
  @CsvSource({"100, 100, 1, false", "100, 100, 60, true", "0, 100, 1, true", "100, 300, 1, true"})
  void onlyTheAnnouncedPacingIsNoSlowLink(
      long pacingMillis, long holdMillis, long transitMillis, boolean isSlow) {
    second.setPacing(pacingMillis * MILLISECOND, 0.8);

    for (int i = 0; i < 30; i++) {
      exchangeHeartbeats(holdMillis, transitMillis);
    }

    assertThat(first.computeTimeoutExtensionNanos() > 0).isEqualTo(isSlow);
    assertThat(first.getMaxPeerIntervalNanos(nowNanos)).isEqualTo(pacingMillis * MILLISECOND);
  }

  @Test
  void peerHasNoCapacityWhileItIsSaturatedOrHasSlowLookups() {
    second.getCapacity().addReplicas(60);
    second.getCapacity().addLeaders(20);
    assertThat(fetchSpareCount()).isEqualTo(10);

    second.setPacing(0, 0.95);
    assertThat(fetchSpareCount()).isZero();

    second.setPacing(0, 0.8);
    second.getCapacity().recordSlowLookup(nowNanos);
    assertThat(fetchSpareCount()).isZero();

    nowNanos += 5000 * MILLISECOND;
    assertThat(fetchSpareCount()).isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "450, false"})
  void latenessOfTheLoopIsNoSlowDisk(long latenessMillis, boolean isSlow) {
    SharedWal wal = new SharedWal(null, new ManualClock());
    wal.getLatency().recordSubmittedBatch(nowNanos);
    nowNanos += 500 * MILLISECOND;
    exchangeHeartbeats(0, 1);

    first.startTick(nowNanos, latenessMillis * MILLISECOND);
    first.compareWalLatency(wal, nowNanos);

    assertThat(first.findTransferReason()).isEqualTo(isSlow ? TransferReason.SLOW_WAL : null);
  }

  @Test
  void loadedNodeIsColdOnlyBesideWarmPeersAndUntilItHasOnceBeenWarm() {
    first.setWarmingUp(true);
    assertThat(checkFirstIsCold()).isFalse();

    first.setPacing(MILLISECOND, 0.8);
    assertThat(checkFirstIsCold()).isTrue();
    assertThat(second.getLink(1).getStableSinceNanos()).isGreaterThan(nowNanos - 10 * MILLISECOND);

    second.setWarmingUp(true);
    assertThat(checkFirstIsCold()).isFalse();

    second.setWarmingUp(false);
    first.setWarmingUp(false);
    first.setWarmingUp(true);
    assertThat(checkFirstIsCold()).isFalse();
  }

  @Test
  void heartbeatOfTheFourthReleaseSetsNoLimit() {
    Heartbeat heartbeat = Heartbeat.readFrom(new ByteReader(new byte[] {1, 0, 5, 2, 0, 1, 0, 0}));

    first.onHeartbeat(heartbeat, new FrameStamp(2, nowNanos, nowNanos, nowNanos));

    assertThat(first.getLink(2).computeSpareLeadershipCount(nowNanos)).isPositive();
    assertThat(first.getMaxPeerIntervalNanos(nowNanos)).isZero();
  }

  private boolean checkFirstIsCold() {
    exchangeHeartbeats(20, 1);
    first.onTick(nowNanos, 0);
    exchangeHeartbeats(0, 1);
    return first.isColderThanPeers();
  }

  private int fetchSpareCount() {
    exchangeHeartbeats(0, 1);
    return first.getLink(2).computeSpareLeadershipCount(nowNanos);
  }

  private void exchangeHeartbeats(long holdMillis, long transitMillis) {
    long sentNanos = nowNanos;
    sendHeartbeat(first, 1, second, sentNanos, transitMillis);
    nowNanos += holdMillis * MILLISECOND;
    sendHeartbeat(second, 2, first, sentNanos, transitMillis);
  }

  private void sendHeartbeat(
      Heartbeats sender, int senderId, Heartbeats receiver, long echoNanos, long transitMillis) {
    ByteWriter frame = new ByteWriter();
    sender.scheduleHeartbeat(3 - senderId);
    sender.sendHeartbeats(false, nowNanos, (heartbeat, _) -> heartbeat.writeTo(frame));
    long sentNanos = nowNanos;
    nowNanos += transitMillis * MILLISECOND;
    receiver.onHeartbeat(
        Heartbeat.readFrom(new ByteReader(frame.toByteArray())),
        new FrameStamp(senderId, sentNanos, echoNanos, nowNanos));
  }
}
