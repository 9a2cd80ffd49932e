package io.freshpipe.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AwakeTimeTest {
  @TempDir Path directory;

  @Test
  void addsTheWaitsAndEachIntervalsStealTime() throws IOException {
    Path statistics = Files.writeString(directory.resolve("schedstat"), "1000 200 3\n");
    AwakeTime time = new AwakeTime(statistics);
    assertThat(time.readAwakeNanos(1000, 0)).isEqualTo(1200);

    Files.writeString(statistics, "1500 300 4\n");

    assertThat(time.readAwakeNanos(1500, 0.5)).isEqualTo(2300);
  }

  @Test
  void countsOnlyCpuTimeWithoutStatistics() {
    assertThat(new AwakeTime(directory.resolve("absent")).readAwakeNanos(1000, 0)).isEqualTo(1000);
  }
}
