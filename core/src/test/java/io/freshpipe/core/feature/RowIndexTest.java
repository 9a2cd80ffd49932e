package io.freshpipe.core.feature;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowIndexTest {
  @Test
  void passThatRemovesMostLocationsShrinksTheIndexAndKeepsTheRest() {
    int[] hashes = new SplittableRandom(1).ints(50_001).toArray();
    RowIndex index = new RowIndex();
    for (int location = 1; location < hashes.length; location++) {
      index.addLocation(hashes[location], location);
    }
    long fullBytes = index.getHeapBytes();

    RowIndex.Cursor cursor = index.new Cursor();
    for (int location = cursor.findNextLocation();
        location != RowIndex.NO_LOCATION;
        location = cursor.findNextLocation()) {
      if (location % 100 != 0) {
        index.removeLocation(hashes[location], location);
        cursor.revisitSlot();
      }
    }

    assertThat(index.getSize()).isEqualTo(500);
    assertThat(index.getHeapBytes()).isLessThan(fullBytes / 25);
    for (int location = 100; location < hashes.length; location += 100) {
      assertThat(index.findLocation(hashes[location], 0)).isEqualTo(location);
    }
    for (int location = 1; location < hashes.length; location++) {
      if (location % 100 != 0) {
        index.addLocation(hashes[location], location);
      }
    }
    assertThat(index.getHeapBytes()).isBetween((long) index.getSize() * Long.BYTES, fullBytes);
  }
}
