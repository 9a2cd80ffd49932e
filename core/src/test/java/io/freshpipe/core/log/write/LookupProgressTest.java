package io.freshpipe.core.log.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LookupProgressTest {
  @Test
  void diskIsSlowIfEveryFifthSliceReadsForTwentyMilliseconds() {
    LookupProgress progress = new LookupProgress(MILLISECONDS.toNanos(250));

    assertThat(
            LongStream.range(1, 100)
                .anyMatch(
                    readCount ->
                        progress.checkSlow(
                            5 * readCount,
                            MILLISECONDS.toNanos(20 * readCount),
                            MILLISECONDS.toNanos(20 * readCount))))
        .isTrue();
  }

  @Test
  void occasionalSlowReadsDuringABacklogAreNoSlowDisk() {
    LookupProgress progress = new LookupProgress(MILLISECONDS.toNanos(250));

    assertThat(LongStream.range(1, 100))
        .noneMatch(
            readCount ->
                progress.checkSlow(
                    100 * readCount,
                    MILLISECONDS.toNanos(20 * readCount),
                    MILLISECONDS.toNanos(50 * readCount)));
  }
}
