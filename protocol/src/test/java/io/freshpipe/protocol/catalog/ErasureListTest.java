package io.freshpipe.protocol.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureListTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void findsASurrogateAsALongOrAsItsExactString() {
    Erasure erasure = new Erasure(0, "card", 0, 1, 1, 1, -0xABCL);
    Erasures erasures =
        Erasures.NONE.addErasures(List.of(new Erasure(0, "card", 0, 0, 1, 1, 7), erasure), 0);
    String text = erasure.formatSurrogate();

    assertThat(List.<Object>of(-0xABCL, 7L, text)).allMatch(erasures::isSurrogate);
    assertThat(Arrays.<Object>asList(null, 8L, "7", text + "0", text.replace('f', 'F')))
        .noneMatch(erasures::isSurrogate);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 300})
  void searchesAgreeWithAScan(int batchSize) {
    List<Long> hashes = new ArrayList<>(List.of(Long.MIN_VALUE, Long.MAX_VALUE, 0L));
    random.longs(2L * batchSize).forEach(hashes::add);
    List<Erasure> all = new ArrayList<>();
    ErasureList list = ErasureList.copyOf(List.of());
    for (int round = 0; round < 4; round++) {
      for (long hash : hashes) {
        List<Erasure> found = new ArrayList<>();
        list.collectErasures(hash, found);
        assertThat(found).isEqualTo(all.stream().filter(each -> each.keyHash() == hash).toList());
      }
      int start = all.size();
      for (int i = 0; i < batchSize; i++) {
        long hash = hashes.get(random.nextInt(hashes.size()));
        all.add(new Erasure(all.size() + 1, "entity" + random.nextInt(2), 0, hash, 0, 0, 0));
      }
      list = list.addErasures(all.subList(start, all.size()));

      assertThat((Object) list)
          .isEqualTo(all.stream().sorted(Comparator.comparingLong(Erasure::keyHash)).toList());
      assertThat(list.selectIds(start / 2, start).values().stream().flatMap(List::stream))
          .containsExactlyInAnyOrderElementsOf(all.subList(start / 2, start));
    }
  }
}
