package io.freshpipe.core.storage.rowstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.RemoteFiles;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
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

  /** A remote reader discards its read-ahead at each seek. */
  @Test
  void copySeeksOnceForManyLeaves() throws IOException {
    try (BaseWriter writer = new BaseWriter(directory, 1, 1, largeMemory, BaseWriter.Target.FILE)) {
      byte[] data = new byte[BaseWriter.BLOCK_BYTES];
      for (int index = 0; index < 2000; index++) {
        byte[] key = ("key-" + (100_000 + index)).getBytes(UTF_8);
        writer.addRow(key, 0, key.length, data.length, data, 0, data.length);
      }
      try (RowBase base = writer.finishBase(new BaseSummary(1, 1, 2000, 0))) {
        assertThat(base.getIndex().getLeafCount()).isGreaterThan(10);
      }
    }
    SeekCountingPeer peer = new SeekCountingPeer();
    BaseDirectory target = BaseDirectory.forReplica(new MemoryFileStore(), 0);

    try (CopyBaseTask task = CopyBaseTask.createFileCopy(peer, 2, target, 1, 1, largeMemory);
        RowBase copy = SlicedTask.runToCompletion(task)) {
      assertThat(copy.getRowCount()).isEqualTo(2000);
    }

    assertThat(peer.seekCount).as("trailer, index, leaves and blocks").isEqualTo(4);
  }

  private final class SeekCountingPeer implements RemoteFiles {
    int seekCount;
    private long nextPosition;

    @Override
    public List<FileStore.FileInfo> listFiles(int nodeId, String path) throws IOException {
      return directory.files().listFiles(path);
    }

    @Override
    public FileStore.Reader openFile(int nodeId, String name) throws IOException {
      FileStore.Reader file = directory.files().openFile(name);
      return new FileStore.Reader() {
        @Override
        public long getSizeBytes() {
          return file.getSizeBytes();
        }

        @Override
        public void readFully(long position, byte[] destination, int start, int length)
            throws IOException {
          seekCount += position == nextPosition ? 0 : 1;
          nextPosition = position + length;
          file.readFully(position, destination, start, length);
        }

        @Override
        public void close() throws IOException {
          file.close();
        }
      };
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
