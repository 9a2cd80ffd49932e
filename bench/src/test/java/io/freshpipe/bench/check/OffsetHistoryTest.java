package io.freshpipe.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OffsetHistoryTest {
  private static final long MILLI = 1_000_000;

  private record Observation(int key, long nanos, long offset) {}

  @Test
  void isExactWithinTheRingAndNeverTooHighBeyondIt() {
    SplittableRandom random = new SplittableRandom(1);
    OffsetHistory history = new OffsetHistory(40, 32);
    List<Observation> observations = new ArrayList<>();
    for (int step = 1; step <= 3000; step++) {
      Observation added =
          new Observation(
              random.nextInt(1 + random.nextInt(40)), step * MILLI, step + random.nextLong(20));
      observations.add(added);
      history.recordOffset(added.key, added.nanos, added.offset);

      int key = random.nextInt(40);
      int age = random.nextInt(100);
      long nanos = (step - age) * MILLI;
      long expected =
          observations.stream()
              .filter(o -> o.key == key && o.nanos < nanos)
              .mapToLong(Observation::offset)
              .max()
              .orElse(OffsetHistory.NONE);
      assertThat(history.findOffsetAbove(key, expected, nanos)).isEqualTo(OffsetHistory.NONE);
      assertThat(history.findOffsetAbove(key, expected - 1, nanos))
          .isBetween(age < 32 ? expected : OffsetHistory.NONE, expected);
    }
  }
}
