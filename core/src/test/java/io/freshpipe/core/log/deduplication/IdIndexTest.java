package io.freshpipe.core.log.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdIndexTest {
  /** The sequence numbers wrap at 2^31 and at 2^32. */
  @ParameterizedTest
  @ValueSource(ints = {0, Integer.MAX_VALUE - 8191, -8192})
  void findsExactlyTheSlotsOfAQueueThatGrowsAndShrinks(int firstSlot) {
    SplittableRandom random = new SplittableRandom(firstSlot);
    IdSlots slots = new IdSlots(firstSlot);
    IdIndex index = new IdIndex(slots);
    ArrayDeque<Long> expectedHashes = new ArrayDeque<>();
    for (int round = 0; round < 100; round++) {
      for (int i = random.nextInt(1500); i > 0; i--) {
        long hash = random.nextLong();
        slots.addSlot(hash, ~hash, -hash, (int) hash, round % 2 * i);
        expectedHashes.addLast(hash);
      }
      index.addSlots(random.nextInt(1000));
      int removedCount = random.nextInt(10) == 0 ? expectedHashes.size() : random.nextInt(600);
      List<Long> removedHashes = new ArrayList<>();
      while (removedHashes.size() < removedCount && !expectedHashes.isEmpty()) {
        removedHashes.add(expectedHashes.removeFirst());
      }
      slots.removeSlotsBefore(slots.getFirstSlot() + removedHashes.size());
      index.shrinkNextShard();
      if (random.nextInt(10) == 0) {
        index.clear();
      }

      if (random.nextBoolean()) {
        assertThat(expectedHashes).allMatch(hash -> countSlots(slots, index, hash) == 1);
        assertThat(removedHashes).allMatch(hash -> countSlots(slots, index, hash) == 0);
      }
    }
  }

  private static int countSlots(IdSlots slots, IdIndex index, long hash) {
    int count = 0;
    for (index.startSearch(hash); index.findNextSlot(); ) {
      int slot = index.getFoundSlot();
      boolean isEqual =
          slots.getHash(slot) == hash
              && slots.getTimes(slot) == ~hash
              && slots.getDetails(slot) == -hash
              && slots.getFlags(slot) == (int) hash;
      count += isEqual ? 1 : 0;
    }
    return count;
  }
}
