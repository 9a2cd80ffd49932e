package io.freshpipe.core.serving.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.RowSink;
import io.freshpipe.protocol.ByteWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class GroupSorterTest {
  private final MemoryFileStore files = new MemoryFileStore();
  private final GroupSorter sorter = new GroupSorter(BaseDirectory.forReplica(files, 0), 1, 2000);
  private final Map<String, String> updatesByRow = new LinkedHashMap<>();
  private int maxHandleCount;

  private final RowSink sink =
      new RowSink() {
        private String rowKey;
        private int attemptCount;

        @Override
        public boolean tryBeginRow(byte[] key, int keyLength) {
          rowKey = new String(key, 0, keyLength, StandardCharsets.UTF_8);
          assertThat(updatesByRow.containsKey(rowKey)).isFalse();
          return ++attemptCount % 3 != 0;
        }

        @Override
        public RowState openRow() {
          return null;
        }

        @Override
        public void addUpdates(byte[] array, int length) {
          updatesByRow.merge(
              rowKey, new String(array, 0, length, StandardCharsets.UTF_8), String::concat);
        }

        @Override
        public int endRow() {
          return 0;
        }
      };

  @Test
  void sortsStablyThroughSeveralLevelsOfFiles() throws IOException {
    Random random = new Random(1);
    Map<String, String> expected = new TreeMap<>();
    for (int updateCount : List.of(0, 20_000, 3, 500)) {
      for (int i = 0; i < updateCount; i++) {
        String rowKey = updateCount + "/" + (random.nextInt(4) == 0 ? 7 : random.nextInt(3000));
        expected.merge(rowKey, i + ",", String::concat);
        addUpdate(rowKey, i + ",");
      }
      finishKey();
    }

    assertThat(List.copyOf(updatesByRow.entrySet())).isEqualTo(List.copyOf(expected.entrySet()));
    assertThat(maxHandleCount).isBetween(32, 96);
    assertThat(files.getOpenHandleCount()).isZero();
    assertThat(files.listAllFiles()).isEmpty();
  }

  @Test
  void fullDiskFailsTheSortAndLeavesNoFile() throws IOException {
    for (int i = 0; i < 100; i++) {
      addUpdate("row" + i, "update");
    }
    files.setCapacityBytes(0);

    assertThatThrownBy(() -> addUpdate("row", "u".repeat(2000))).isInstanceOf(IOException.class);
    sorter.close();
    assertThat(files.getOpenHandleCount()).isZero();
    assertThat(files.listAllFiles()).isEmpty();
  }

  private void addUpdate(String rowKey, String update) throws IOException {
    sorter.addUpdate(encodeText(rowKey), encodeText(update));
    sorter.startSpillIfFull();
    finishMerge();
  }

  private void finishKey() throws IOException {
    sorter.finishKey();
    finishMerge();
  }

  private void finishMerge() throws IOException {
    while (sorter.isMerging()) {
      maxHandleCount = Math.max(maxHandleCount, files.getOpenHandleCount());
      sorter.continueMerge(sink);
    }
  }

  private static ByteWriter encodeText(String text) {
    ByteWriter output = new ByteWriter();
    output.writeRaw(text.getBytes(StandardCharsets.UTF_8), 0, text.length());
    return output;
  }
}
