package io.freshpipe.core.compute.feature;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.FieldType;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopValuesTest {
  private final CountTable table = new CountTable();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void repeatedSelectionsEqualASort(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 1000; step++) {
      boolean isFalling = step / 100 % 2 == 1;
      for (int i = random.nextInt(1 << random.nextInt(10)); i >= 0; i--) {
        int index = table.openValue(random.nextInt(1 << random.nextInt(4, 11)));
        boolean isRemoval = random.nextInt(10) < (isFalling ? 9 : 2);
        table.addCount(index, isRemoval ? -table.counts[index] : random.nextInt(1, 3));
      }
      int limit = 1 + random.nextInt(1 << random.nextInt(7));

      assertThat(selectIndexes(limit)).isEqualTo(sortIndexes(limit));
    }
  }

  @Test
  void repeatedSelectionDoesNotScanTheTable() {
    IntStream.range(0, 1000).forEach(value -> table.addCount(table.openValue(value), 1));
    assertThat(selectIndexes(2)).containsExactly(0, 1);

    table.addCount(700, 1);
    // Only a scan can find a count that has changed without addCount.
    table.counts[900] = 5;

    assertThat(selectIndexes(2)).containsExactly(700, 0);
  }

  private List<Integer> selectIndexes(int limit) {
    return table.getTopValues(FieldType.LONG).selectIndexes(limit);
  }

  private List<Integer> sortIndexes(int limit) {
    return IntStream.range(0, table.size)
        .filter(index -> table.counts[index] > 0)
        .boxed()
        .sorted(
            Comparator.<Integer>comparingLong(index -> -table.counts[index])
                .thenComparingLong(index -> table.keys[index]))
        .limit(limit)
        .toList();
  }
}
