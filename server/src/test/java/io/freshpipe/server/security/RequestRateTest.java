package io.freshpipe.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RequestRateTest {
  private static final long MILLISECOND = 1_000_000;

  private final RequestRate rate = new RequestRate(100, 0);

  @Test
  void idleTimeAllowsABurstOfOneSecond() {
    long nowNanos = 60_000 * MILLISECOND;

    assertThat(LongStream.range(0, 500).filter(_ -> rate.admitRequest(nowNanos) == 0)).hasSize(100);
    assertThat(rate.admitRequest(nowNanos)).isEqualTo(10 * MILLISECOND);
  }

  @Test
  void refusedRequestsUseNoneOfTheRate() {
    assertThat(
            LongStream.rangeClosed(0, 10_000)
                .filter(millis -> rate.admitRequest(millis * MILLISECOND) == 0))
        .hasSize(1100);
  }
}
