package io.freshpipe.core.log.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.record.RecordTimes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FutureEventTimesTest {
  @ParameterizedTest
  @ValueSource(longs = {240_000, 240_001, 240_999})
  void mayContainExactlyTheTimesThatMatchAStoredOne(long storedTime) {
    FutureEventTimes times = new FutureEventTimes();
    times.addRecord(storedTime, 1000);

    for (long time = 239_000; time < 242_000; time++) {
      boolean isCopy =
          storedTime == RecordTimes.computeMinCopyTime(time)
              || (storedTime >= time && storedTime <= RecordTimes.computeMaxCopyTime(time));
      assertThat(times.mayContain(time, 1000)).as("time %d", time).isEqualTo(isCopy);
    }
  }
}
