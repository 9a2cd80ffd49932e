package io.freshpipe.core.rowstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.MemoryFileStore;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Bases whose index exceeds {@code memory_limit}. */
class IndexLeavesTest {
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
      assertThat(smallMemory.getUsedBytes()).isLessThan(LIMIT_BYTES / 4);
    }
    assertThat(smallMemory.getUsedBytes()).isZero();
  }

  @Test
  void writtenBaseKeepsOnlyItsRoot() throws IOException {
    try (RowBase written = writeBase(smallMemory)) {
      assertThat(smallMemory.getReservedBytes()).as("the writer's peak").isLessThan(LIMIT_BYTES);
      assertThat(directory.listFiles()).hasSize(1);
      assertRows(written);
      assertThat(smallMemory.getUsedBytes()).isLessThan(LIMIT_BYTES / 4);
    }

    try (RowBase base = openBase(largeMemory)) {
      assertRows(base);
    }
  }

  @Test
  void leavesAreLoadedAndEvictedWithTheImage() throws IOException {
    try (RowBase base = writeBase(smallMemory)) {
      base.adoptImage(SlicedTask.runToCompletion(new LoadImageTask(base.duplicate())));
      assertThat(base.isResident()).isTrue();
      assertRows(base);

      base.evictImage();

      assertRows(base);
      assertThat(smallMemory.getUsedBytes()).isLessThan(LIMIT_BYTES / 4);
    }
  }

  @Test
  void leafThatIsDamagedAfterOpeningDiscardsTheFile() throws IOException {
    try (RowBase base = writeBase(smallMemory)) {
      String name = directory.getFileName(1, 1);
      byte[] content;
      try (FileStore.Reader file = directory.files().openFile(name)) {
        content = new byte[(int) file.getSizeBytes()];
        file.readFully(0, content, 0, content.length);
      }
      content[content.length - BaseIndex.TRAILER_BYTES - 100] ^= 1;
      try (FileStore.Writer file = directory.files().createFile(name)) {
        file.write(content, 0, content.length);
        file.publish();
      }

      assertThatThrownBy(() -> base.findBlocks(createKey(ROW_COUNT - 1)))
          .isInstanceOf(MalformedDataException.class)
          .hasMessageContaining("checksum");
      assertThat(directory.listFiles()).isEmpty();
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
      BlockCursor row;
      try (BlockTable blocks = base.findBlocks(createKey(index))) {
        row = base.readBlock(blocks, blocks.findBlock(createKey(index)));
      }
      row.seekRow(createKey(index));
      assertThat(Arrays.copyOfRange(row.array, row.dataStart, row.dataStart + row.dataLength))
          .isEqualTo(createData(index));
    }
    try (BaseScanner scanner = new BaseScanner(base)) {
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
