package io.freshpipe.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.freshpipe.bench.report.Schedule;
import org.junit.jupiter.api.Test;

class BurstTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void multipliesTheRateOnlyDuringTheBurst() {
    Schedule schedule = new Schedule(0, SECOND_NANOS, 5 * SECOND_NANOS);
    Pacer pacer = new Pacer(schedule, 100, 1, Burst.parse("3@1s+2s"), 0, 1);
    int[] countsBySecond = new int[5];

    while (pacer.hasNext()) {
      countsBySecond[(int) (pacer.takeDueNanos() / SECOND_NANOS)]++;
    }

    assertThat(countsBySecond).containsExactly(100, 100, 300, 300, 100);
  }

  @Test
  void rampsAHighLoadOverHalfOfTheWarmUp() {
    Schedule schedule = new Schedule(0, 4 * SECOND_NANOS, 6 * SECOND_NANOS);
    Pacer pacer = new Pacer(schedule, 100, 2, Burst.parse("3@1s+1s"), 0, 1);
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
