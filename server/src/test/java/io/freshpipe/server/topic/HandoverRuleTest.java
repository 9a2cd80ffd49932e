package io.freshpipe.server.topic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandoverRuleTest {
  private static final long CLAIM_DELAY_MILLIS = 100;

  private long maxAgeMillis;

  @ParameterizedTest
  @ValueSource(longs = {0, 2200, 2600, 20_000})
  void readerRunsUntilItsSuccessorClaims(long successorStartMillis) {
    assertThat(findStopMillis(successorStartMillis))
        .isBetween(successorStartMillis, successorStartMillis + 2500);
    assertThat(maxAgeMillis).isLessThan(700);
  }

  @Test
  void readerStopsIfNoSuccessorEverClaims() {
    assertThat(findStopMillis(Long.MAX_VALUE)).isBetween(30_000L, 33_000L);
  }

  @Test
  void readerOfAnInitialLoadAwaitsNoClaim() {
    assertThat(new HandoverRule(0).selectAction(0, 2050, TimeUnit.MILLISECONDS.toNanos(2050)))
        .isEqualTo(HandoverRule.Action.STOP);
  }

  private long findStopMillis(long successorStartMillis) {
    HandoverRule rule = new HandoverRule(0);
    boolean isReporting = true;
    long claimedMillis = 1;
    for (long millis = 200; millis < 60_000; millis += 50) {
      if (isReporting || millis >= successorStartMillis) {
        claimedMillis = millis - CLAIM_DELAY_MILLIS;
      }
      maxAgeMillis = Math.max(maxAgeMillis, millis - claimedMillis);
      switch (rule.selectAction(claimedMillis, millis, TimeUnit.MILLISECONDS.toNanos(millis))) {
        case STOP -> {
          return millis;
        }
        case SUSPEND_CLAIMS -> isReporting = false;
        case RESUME_CLAIMS -> isReporting = true;
        case CONTINUE -> {}
      }
    }
    return Long.MAX_VALUE;
  }
}
