package io.freshpipe.core.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElectionTimerTest {
  private static final long MILLISECOND = 1_000_000;

  private final Heartbeats heartbeats = new Heartbeats(_ -> false);
  private long nowNanos = 1000 * MILLISECOND;

  @ParameterizedTest
  @CsvSource({"1, 100, 200", "600, 700, 800"})
  void campaignOutlastsAPersistentlySlowRoundTrip(
      long roundTripMillis, long minTimeoutMillis, long maxTimeoutMillis) {
    for (int sequence = 1; sequence <= 30; sequence++) {
      nowNanos += 100 * MILLISECOND;
      heartbeats.onHeartbeat(
          new Heartbeat(sequence, 0, 0, 0, false, false, false, false, Heartbeat.Load.UNKNOWN, 0),
          new FrameStamp(2, nowNanos, nowNanos - roundTripMillis * MILLISECOND, nowNanos));
    }
    ElectionTimer timer = new ElectionTimer(createHost());

    timer.startCampaignTimeout();

    assertThat(timer.isExpired(nowNanos + minTimeoutMillis * MILLISECOND - 1, () -> 0)).isFalse();
    assertThat(timer.isExpired(nowNanos + maxTimeoutMillis * MILLISECOND, () -> 0)).isTrue();
  }

  private RaftHost createHost() {
    return (RaftHost)
        Proxy.newProxyInstance(
            RaftHost.class.getClassLoader(),
            new Class<?>[] {RaftHost.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getNowNanos" -> nowNanos;
                  case "getHeartbeats" -> heartbeats;
                  case "getRandom" -> new SplittableRandom(1);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
