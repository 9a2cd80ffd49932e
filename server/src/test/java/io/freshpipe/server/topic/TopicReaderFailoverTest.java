package io.freshpipe.server.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.message.SourcePart;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TopicReaderFailoverTest {
  @Test
  void runsForOneLeaseAfterOnlyTheNextPartWasSilent() {
    assertThat(
            listStandbyMillis(millis -> millis, TopicReaderFailoverTest::computeInterruptedClaim))
        .startsWith(3100L)
        .endsWith(14_800L);
  }

  @Test
  void ignoresACommonOutageAndAnInitialLoad() {
    assertThat(
            listStandbyMillis(
                TopicReaderFailoverTest::computeInterruptedClaim,
                millis -> computeInterruptedClaim(millis - 300)))
        .isEmpty();
    assertThat(listStandbyMillis(millis -> millis, _ -> 0)).isEmpty();
  }

  @Test
  void runsUntilTheFirstClaimOfAPartWhosePositionsStoodStill() {
    assertThat(listStandbyMillis(millis -> millis, _ -> 0, millis -> millis < 7000 ? 0 : millis))
        .startsWith(5100L)
        .endsWith(19_900L)
        .hasSize(149);
  }

  @Test
  void coversEverySilentPartUpToTheNextWorkingOne() {
    StandbyChain chain = new StandbyChain();
    List<SourcePart> parts = List.of();
    for (long millis = 100; millis < 5000; millis += 100) {
      long claim = millis;
      parts =
          chain.selectParts(
              new SourcePart(0, 5),
              part -> part.index() % 3 == 0 ? claim : 1,
              _ -> 0,
              TimeUnit.MILLISECONDS.toNanos(millis));
    }
    assertThat(parts).extracting(SourcePart::index).containsExactly(1, 2);
  }

  @Test
  void resumesWithinHalfASecondIfThePartIsStillSilentAfterALease() {
    StandbyChain chain = new StandbyChain();
    long standbyClaim = 1;
    int endCount = 0;
    for (long millis = 100; millis < 40_000; millis += 100) {
      List<Long> claims = List.of(millis, standbyClaim);
      if (!chain
          .selectParts(
              new SourcePart(0, 2),
              part -> claims.get(part.index()),
              _ -> 0,
              TimeUnit.MILLISECONDS.toNanos(millis))
          .isEmpty()) {
        standbyClaim = millis;
      }
      endCount += chain.getEndedParts().size();
      assertThat(millis - standbyClaim).isLessThanOrEqualTo(millis < 2000 ? 1200 : 500);
    }
    assertThat(endCount).isEqualTo(3);
  }

  private static long computeInterruptedClaim(long millis) {
    return millis > 2000 && millis < 5000 ? 2000 : millis;
  }

  private static List<Long> listStandbyMillis(
      LongUnaryOperator ownClaims, LongUnaryOperator nextClaims) {
    return listStandbyMillis(ownClaims, nextClaims, millis -> millis / 1000);
  }

  private static List<Long> listStandbyMillis(
      LongUnaryOperator ownClaims, LongUnaryOperator nextClaims, LongUnaryOperator nextOffsetSums) {
    TopicReaderFailover rule = new TopicReaderFailover(0);
    return LongStream.range(0, 200)
        .map(step -> 100 * step)
        .filter(
            millis ->
                rule.updateClaims(
                    ownClaims.applyAsLong(millis),
                    nextClaims.applyAsLong(millis),
                    nextOffsetSums.applyAsLong(millis),
                    TimeUnit.MILLISECONDS.toNanos(millis)))
        .boxed()
        .toList();
  }
}
