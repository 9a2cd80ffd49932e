package io.freshpipe.core.storage.rowstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.compute.feature.RowState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;

class ConvertCheckpointTaskTest {
  private static final byte PARTITION = 0;
  private static final byte PROGRAM_ID = 1;
  private static final byte OFFSET = 5;

  @Test
  void conversionUsesTheReserveForHistory() throws IOException {
    MemoryFileStore files = new MemoryFileStore();
    files.setCapacityBytes(100 << 20);
    BaseDirectory directory = BaseDirectory.forReplica(files, PARTITION);
    BaseDirectory.Entry checkpoint = new BaseDirectory.Entry("checkpoint", PROGRAM_ID, OFFSET);
    try (FileStore.Writer writer = files.createFile(checkpoint.name())) {
      writeBlock(writer, new byte[] {1, RowState.FORMAT_VERSION, PARTITION, PROGRAM_ID, OFFSET, 0});
      writeBlock(writer, new byte[0]);
      writer.publish();
    }

    try (RowMemory memory = new RowMemory(64 << 20, 1 << 30);
        RowBase base =
            SlicedTask.runToCompletion(new ConvertCheckpointTask(directory, checkpoint, memory))) {
      assertThat(directory.hasFreeSpace()).isFalse();
      assertThat(base.isDurable()).isTrue();
      assertThat(base.getOffset()).isEqualTo(OFFSET);
    }
  }

  private static void writeBlock(FileStore.Writer writer, byte[] plain) throws IOException {
    byte[] compressed = Zstd.compress(plain);
    byte[] block =
        ByteBuffer.allocate(3 * Integer.BYTES + compressed.length)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(compressed.length)
            .putInt(plain.length)
            .putInt(BaseIndex.computeChecksum(compressed, 0, compressed.length) ^ plain.length)
            .put(compressed)
            .array();
    writer.write(block, 0, block.length);
  }
}
