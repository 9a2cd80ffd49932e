package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  private long now;

  @Test
  void timersRunByDueTimeAndThenInOrderOfScheduling() {
    Scheduler scheduler = new Scheduler(() -> now);
    SplittableRandom random = new SplittableRandom(1);
    List<Integer> runIndexes = new ArrayList<>();
    List<Scheduler.Timer> timers =
        IntStream.range(0, 200)
            .mapToObj(i -> scheduler.createTimer(() -> runIndexes.add(i)))
            .toList();
    Map<Integer, Long> dueTimes = new LinkedHashMap<>();
    for (int step = 0; step < 20_000; step++) {
      int index = random.nextInt(timers.size());
      dueTimes.remove(index);
      if (random.nextInt(4) == 0) {
        timers.get(index).cancel();
      } else {
        dueTimes.put(
            index, now + random.nextLong(-1, 1L << random.nextInt(13)) * Scheduler.MILLISECOND);
        timers.get(index).scheduleAt(dueTimes.get(index));
      }
      if (step % 20 == 0) {
        now += random.nextLong(1L << random.nextInt(11)) * Scheduler.MILLISECOND;
        List<Integer> expectedIndexes =
            dueTimes.entrySet().stream()
                .filter(entry -> entry.getValue() <= now)
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
        scheduler.runDueTimers();
        assertThat(runIndexes).isEqualTo(expectedIndexes);
        runIndexes.forEach(dueTimes::remove);
        runIndexes.clear();
      }
    }
  }
}
