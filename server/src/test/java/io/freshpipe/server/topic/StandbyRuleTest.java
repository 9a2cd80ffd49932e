package io.freshpipe.server.topic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StandbyRuleTest {
  @Test
  void runsForOneLeaseAfterOnlyTheNextPartWasSilent() {
    assertThat(listStandbyMillis(millis -> millis, StandbyRuleTest::computeInterruptedClaim))
        .startsWith(3100L)
        .endsWith(14_800L);
  }

  @Test
  void ignoresACommonOutageAndAnInitialLoad() {
    assertThat(
            listStandbyMillis(
                StandbyRuleTest::computeInterruptedClaim,
                millis -> computeInterruptedClaim(millis - 300)))
        .isEmpty();
    assertThat(listStandbyMillis(millis -> millis, _ -> 0)).isEmpty();
  }

  private static long computeInterruptedClaim(long millis) {
    return millis > 2000 && millis < 5000 ? 2000 : millis;
  }

  private static List<Long> listStandbyMillis(
      LongUnaryOperator ownClaims, LongUnaryOperator nextClaims) {
    StandbyRule rule = new StandbyRule(0);
    return LongStream.range(0, 200)
        .map(step -> 100 * step)
        .filter(
            millis ->
                rule.updateClaims(
                    ownClaims.applyAsLong(millis),
                    nextClaims.applyAsLong(millis),
                    TimeUnit.MILLISECONDS.toNanos(millis)))
        .boxed()
        .toList();
  }
}
