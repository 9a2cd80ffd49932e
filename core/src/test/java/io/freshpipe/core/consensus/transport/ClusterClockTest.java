package io.freshpipe.core.consensus.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ManualClock;
import io.freshpipe.core.consensus.raft.FrameStamp;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final long YEAR_MILLIS = TimeUnit.DAYS.toMillis(365);

  private final ManualClock clock = new ManualClock();
  private final long trueMillis = clock.getWallMillis();

  @Test
  void outvotesItsOwnWrongClock() {
    clock.stepWallClock(YEAR_MILLIS);
    ClusterClock clusterClock = createClusterClock();

    addSample(clusterClock, 2, trueMillis);
    assertThat(clusterClock.isTrusted()).isFalse();
    addSample(clusterClock, 3, trueMillis);

    assertThat(clusterClock.isTrusted()).isTrue();
    assertThat(clusterClock.getTimeMillis()).isEqualTo(trueMillis);
    assertThat(clusterClock.getOwnErrorMillis()).isEqualTo(YEAR_MILLIS);
    assertThat(clusterClock.getUpperTimeMillis()).isEqualTo(trueMillis);
  }

  @Test
  void ignoresAJumpWhileOnePeerIsDown() {
    ClusterClock clusterClock = createClusterClock();
    addSample(clusterClock, 2, trueMillis);
    addSample(clusterClock, 3, trueMillis);

    clock.advanceMillis(3_600_000);
    addSample(clusterClock, 2, trueMillis + YEAR_MILLIS);
    clusterClock.updateMedian();

    assertThat(clusterClock.getTimeMillis()).isEqualTo(trueMillis + 3_600_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -300, -3_600_000, 3_600_000})
  void upperTimeDoesNotLagByThePeersTransitTime(long ownErrorMillis) {
    clock.stepWallClock(ownErrorMillis);
    ClusterClock clusterClock = createClusterClock();

    addDelayedSamples(clusterClock, 400);

    assertThat(clusterClock.getUpperTimeMillis()).isEqualTo(trueMillis + 400);
  }

  @Test
  void correctClocksGiveTheTrueTimeIfEveryFrameIsDelayed() {
    ClusterClock clusterClock = createClusterClock();

    addDelayedSamples(clusterClock, 400);

    assertThat(clusterClock.getTimeMillis()).isEqualTo(trueMillis + 400);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -300, 300, -3_600_000, 3_600_000})
  void stallDoesNotChangeTheTime(long ownErrorMillis) {
    clock.stepWallClock(ownErrorMillis);
    ClusterClock clusterClock = createClusterClock();
    addSample(clusterClock, 2, trueMillis);
    addSample(clusterClock, 3, trueMillis);

    addDelayedSamples(clusterClock, 400);

    assertThat(clusterClock.getTimeMillis()).isEqualTo(trueMillis + 400);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void followsAStepOfBothPeersClocks(long stepMillis) {
    ClusterClock clusterClock = createClusterClock();
    addSample(clusterClock, 2, trueMillis);
    addSample(clusterClock, 3, trueMillis);

    addSample(clusterClock, 2, trueMillis + stepMillis);
    addSample(clusterClock, 3, trueMillis + stepMillis);
    clusterClock.updateMedian();

    assertThat(clusterClock.getTimeMillis()).isEqualTo(trueMillis + stepMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 3_600_000})
  void machineWithMostNodesDoesNotOutvoteTheOther(long stepMillis) {
    ClusterClock clusterClock = new ClusterClock(clock);
    clusterClock.setVoters(new ClockVoterSet(List.of(2, 3), List.of(3), List.of(3), 0));
    addSample(clusterClock, 2, trueMillis);
    assertThat(clusterClock.isTrusted()).isFalse();
    addSample(clusterClock, 3, trueMillis);

    for (int step = 0; step < 20; step++) {
      clock.stepWallClock(stepMillis);
      addSample(clusterClock, 2, clock.getWallMillis());
      clusterClock.updateMedian();
    }

    assertThat(clusterClock.isTrusted()).isTrue();
    assertThat(clusterClock.getTimeMillis() - trueMillis).isBetween(0L, 999L);
  }

  @Test
  void queuedFramesOfADeadPeerDoNotConfirmAStoppedClock() {
    ClusterClock clusterClock = createClusterClock();
    addSample(clusterClock, 2, trueMillis);
    long echoNanos = clock.getMonotonicNanos();
    clusterClock.compareMonotonicClock(new FrameStamp(2, echoNanos, echoNanos, echoNanos), 0);
    clock.advanceMillis(1);
    long nowNanos = clock.getMonotonicNanos();
    long lostNanos = TimeUnit.SECONDS.toNanos(8);

    addSample(clusterClock, 2, trueMillis + 8001);
    clusterClock.recordTimeLoss(2);
    clusterClock.compareMonotonicClock(
        new FrameStamp(2, nowNanos + lostNanos, echoNanos, nowNanos), lostNanos);
    clusterClock.addSample(new FrameStamp(3, 1, echoNanos, nowNanos), trueMillis + 1);
    clusterClock.updateMedian();
    assertThat(clusterClock.allowsWrites()).isFalse();
    clock.advanceMillis(500);
    clusterClock.updateMedian();

    assertThat(clusterClock.isTrusted()).isTrue();
    assertThat(clusterClock.getTimeMillis()).isEqualTo(trueMillis + 8501);
    assertThat(clusterClock.findTrustedTimeMillis()).hasValue(trueMillis + 8501);
  }

  @Test
  void timeOfHalfOfTheVotersLastsUntilAClockContradictsIt() {
    ClusterClock clusterClock = new ClusterClock(clock);
    List<Integer> peerIds = List.of(2, 3, 4, 5, 6);
    clusterClock.setVoters(new ClockVoterSet(peerIds, peerIds, List.of(2, 3), 0));
    for (int second = 0; second < 40; second++) {
      clock.advanceMillis(1000);
      addSample(clusterClock, 2, clock.getWallMillis());
      if (second < 15) {
        addSample(clusterClock, 3, clock.getWallMillis());
      }
      clusterClock.updateMedian();
    }
    assertThat(clusterClock.allowsWrites()).isTrue();
    assertThat(clusterClock.findTrustedTimeMillis()).isEmpty();

    addSample(clusterClock, 4, trueMillis + YEAR_MILLIS);

    assertThat(clusterClock.allowsWrites()).isFalse();
  }

  @Test
  void continuesFromAPeersMonotonicClockIfNobodySendsTheTime() {
    ClusterClock clusterClock = createClusterClock();
    addSample(clusterClock, 2, trueMillis);
    addSample(clusterClock, 3, trueMillis);
    clock.advanceMillis(1);
    long nowNanos = clock.getMonotonicNanos();
    clusterClock.compareMonotonicClock(new FrameStamp(2, nowNanos, nowNanos, nowNanos), 0);

    // The peer has counted 8 s during which both local clocks stood still.
    addSample(clusterClock, 2, trueMillis + 8001);
    clusterClock.recordTimeLoss(2);
    long peerNanos = nowNanos + TimeUnit.SECONDS.toNanos(8);
    clusterClock.compareMonotonicClock(new FrameStamp(2, peerNanos, nowNanos, nowNanos), 0);
    assertThat(clusterClock.isTrusted()).isFalse();
    clock.advanceMillis(500);
    clusterClock.updateMedian();

    assertThat(clusterClock.findTrustedTimeMillis()).hasValue(trueMillis + 8501);
  }

  private ClusterClock createClusterClock() {
    ClusterClock clusterClock = new ClusterClock(clock);
    List<Integer> peerIds = List.of(2, 3);
    clusterClock.setVoters(new ClockVoterSet(peerIds, peerIds, peerIds, 0));
    return clusterClock;
  }

  /** Delivers frames that both peers built at {@code trueMillis}, after {@code delayMillis}. */
  private void addDelayedSamples(ClusterClock clusterClock, long delayMillis) {
    long echoNanos = clock.getMonotonicNanos();
    clock.advanceMillis(delayMillis);
    for (int peerId = 2; peerId <= 3; peerId++) {
      clusterClock.addSample(
          new FrameStamp(peerId, 1, echoNanos, clock.getMonotonicNanos()), trueMillis);
    }
    clusterClock.updateMedian();
  }

  private void addSample(ClusterClock clusterClock, int peerId, long wallMillis) {
    long nowNanos = clock.getMonotonicNanos();
    clusterClock.addSample(new FrameStamp(peerId, 1, nowNanos, nowNanos), wallMillis);
  }
}
