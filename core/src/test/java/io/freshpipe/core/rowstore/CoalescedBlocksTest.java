package io.freshpipe.core.rowstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.runtime.MemoryFileStore;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CoalescedBlocksTest {
  private static final int ROW_COUNT = 20_000;
  private static final long LIMIT_BYTES = 128 << 10;

  @AutoClose private final RowMemory smallMemory = new RowMemory(LIMIT_BYTES, 1 << 30);
  @AutoClose private final RowMemory largeMemory = new RowMemory(1 << 30, 1 << 30);
  private final BaseDirectory directory = BaseDirectory.forReplica(new MemoryFileStore(), 0);

  @Test
  void fileWithALargeIndexOpensWithinTheLimit() throws IOException {
    try (RowBase written = writeBase(largeMemory)) {
      assertThat(written.getIndexBytes()).isGreaterThan(2 * BaseIndex.CHUNK_BYTES);
    }

    try (RowBase base = openBase(smallMemory)) {
      assertThat(smallMemory.getReservedBytes()).isLessThan(LIMIT_BYTES);
      assertRows(base);
    }
    assertThat(smallMemory.computeCoalescedBlockBytes()).isZero();
  }

  @Test
  void fileWithCoalescedBlocksOpensWithAnyLimit() throws IOException {
    try (RowBase written = writeBase(smallMemory)) {
      assertThat(smallMemory.getReservedBytes()).isLessThan(LIMIT_BYTES);
      assertRows(written);
    }

    try (RowBase base = openBase(largeMemory)) {
      assertRows(base);
    }
  }

  private RowBase openBase(RowMemory memory) throws IOException {
    return RowBase.openFile(directory, 1, 1, memory);
  }

  private RowBase writeBase(RowMemory memory) throws IOException {
    try (BaseWriter writer = new BaseWriter(directory, 1, 1, memory, BaseWriter.Target.FILE)) {
      for (int index = 0; index < ROW_COUNT; index++) {
        byte[] key = createKey(index);
        byte[] data = createData(index);
        writer.addRow(key, 0, key.length, data.length, data, 0, data.length);
      }
      return writer.finishBase(new BaseSummary(1, 1, ROW_COUNT, 0));
    }
  }

  private static void assertRows(RowBase base) throws IOException {
    for (int index = 0; index < ROW_COUNT; index += 97) {
      BlockCursor row = base.readBlock(base.getIndex().findBlock(createKey(index)));
      row.seekRow(createKey(index));
      assertThat(Arrays.copyOfRange(row.array, row.dataStart, row.dataStart + row.dataLength))
          .isEqualTo(createData(index));
    }
    try (BaseScanner scanner = new BaseScanner(base.getIndex(), base.openBlocks())) {
      for (int index = 0; index < ROW_COUNT; index++) {
        byte[] key = createKey(index);
        assertThat(scanner.nextRow()).isTrue();
        assertThat(scanner.row.compareKey(key, key.length)).isZero();
      }
      assertThat(scanner.nextRow()).isFalse();
    }
  }

  private static byte[] createKey(int index) {
    return ("k".repeat(1010) + (100_000 + index)).getBytes(UTF_8);
  }

  private static byte[] createData(int index) {
    return Integer.toString(index).getBytes(UTF_8);
  }
}
