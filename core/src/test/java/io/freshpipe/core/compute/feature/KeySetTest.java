package io.freshpipe.core.compute.feature;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySetTest {
  @Test
  void keepsEachKeyOnceAcrossGrowthAndClearing() {
    SplittableRandom random = new SplittableRandom(1);
    KeySet keys = new KeySet();
    for (int round = 0; round < 200; round++) {
      Set<Long> expected = new LinkedHashSet<>();
      keys.clear();
      random
          .longs(random.nextInt(1 + 3 * round), -200, 200)
          .forEach(
              key -> {
                keys.addKey(key);
                expected.add(key);
              });

      assertThat(IntStream.range(0, keys.getSize()).mapToObj(keys::getKey))
          .containsExactlyElementsOf(expected);
    }
  }
}
