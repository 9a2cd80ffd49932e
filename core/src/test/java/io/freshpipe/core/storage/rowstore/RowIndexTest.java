package io.freshpipe.core.storage.rowstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowIndexTest {
  @Test
  void splitIndexFindsAndListsExactlyTheLocationsThatRemain() {
    int[] hashes = new SplittableRandom(1).ints(50_001).toArray();
    RowIndex index = new RowIndex();
    for (int location = 1; location < hashes.length; location++) {
      index.addLocation(hashes[location], location);
    }
    for (int location = 1; location < hashes.length; location++) {
      if (location % 100 != 0) {
        index.removeLocation(hashes[location], location);
      }
    }

    assertThat(index.getSize()).isEqualTo(500);
    List<Integer> locations = new ArrayList<>();
    index.forEachLocation(locations::add);
    assertThat(locations)
        .hasSize(500)
        .doesNotHaveDuplicates()
        .allMatch(location -> location % 100 == 0);
    for (int location = 100; location < hashes.length; location += 100) {
      assertThat(index.findLocation(hashes[location], 0)).isEqualTo(location);
    }
  }
}
