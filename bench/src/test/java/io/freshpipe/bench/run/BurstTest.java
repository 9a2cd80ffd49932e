package io.freshpipe.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.freshpipe.bench.report.Schedule;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BurstTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  /** The first interval is halved, so that no arrival is on the edge of a second. */
  private final RandomGenerator evenArrivals =
      new RandomGenerator() {
        private int arrivalCount;

        @Override
        public long nextLong() {
          return 0;
        }

        @Override
        public double nextExponential() {
          return arrivalCount++ == 0 ? 0.5 : 1;
        }
      };

  @Test
  void arrivalCountsHaveThePoissonMeanAndVariance() {
    Pacer pacer =
        new Pacer(
            new Schedule(0, 0, 2000 * SECOND_NANOS), 100, 1, Burst.NONE, new SplittableRandom(1));
    int[] countsBySecond = new int[2000];

    while (pacer.hasNext()) {
      countsBySecond[(int) (pacer.takeDueNanos() / SECOND_NANOS)]++;
    }

    assertThat(IntStream.of(countsBySecond).average().orElseThrow()).isBetween(99.0, 101.0);
    assertThat(
            IntStream.of(countsBySecond)
                .map(count -> (count - 100) * (count - 100))
                .average()
                .orElseThrow())
        .isBetween(90.0, 110.0);
  }

  @Test
  void multipliesTheRateOnlyDuringTheBurst() {
    Schedule schedule = new Schedule(0, SECOND_NANOS, 5 * SECOND_NANOS);
    Pacer pacer = new Pacer(schedule, 100, 1, Burst.parse("3@1s+2s"), evenArrivals);
    int[] countsBySecond = new int[5];

    while (pacer.hasNext()) {
      countsBySecond[(int) (pacer.takeDueNanos() / SECOND_NANOS)]++;
    }

    assertThat(countsBySecond).containsExactly(100, 100, 300, 300, 100);
  }

  @Test
  void rampsAHighLoadOverHalfOfTheWarmUp() {
    Schedule schedule = new Schedule(0, 4 * SECOND_NANOS, 6 * SECOND_NANOS);
    Pacer pacer = new Pacer(schedule, 100, 2, Burst.parse("3@1s+1s"), evenArrivals);
    int[] countsBySecond = new int[6];

    while (pacer.hasNext()) {
      countsBySecond[(int) (pacer.takeDueNanos() / SECOND_NANOS)]++;
    }

    assertThat(countsBySecond).containsExactly(25, 75, 100, 100, 100, 300);
  }

  @Test
  void refusesFactorBelowOne() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Burst.parse("0@1s+2s"))
        .withMessageContaining("FACTOR@START+DURATION");
  }
}
