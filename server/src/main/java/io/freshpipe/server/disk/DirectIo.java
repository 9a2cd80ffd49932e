package io.freshpipe.server.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bulk transfers that bypass the page cache, which cost most of a copy's CPU time
 * (journal/history-copy.md). Positions, lengths and addresses must be multiples of {@code
 * blockBytes}.
 *
 * @param isSupported false on a file system without direct I/O, whose channels are then buffered
 */
record DirectIo(int blockBytes, boolean isSupported) {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectIo.class);
  private static final OpenOption DIRECT_OPTION = loadDirectOption();
  private static final int CHUNK_BYTES = FileOperations.SYNC_INTERVAL_BYTES;
  private static final int MAX_BLOCK_BYTES = 128 << 10;
  private static final ThreadLocal<ByteBuffer> WRITE_BUFFER =
      ThreadLocal.withInitial(
          () -> Arena.ofAuto().allocate(CHUNK_BYTES, MAX_BLOCK_BYTES).asByteBuffer());

  /** Finds what the file system supports, by writing a file in {@code directory}. */
  static DirectIo probeDirectory(Path directory) throws IOException {
    long blockBytes = Files.getFileStore(directory).getBlockSize();
    if (blockBytes > 0 && MAX_BLOCK_BYTES % blockBytes == 0) {
      DirectIo direct = new DirectIo((int) blockBytes, true);
      Path file = directory.resolve("direct-io-probe");
      try (FileChannel channel = direct.openChannel(Files.createFile(file), true)) {
        direct.writeBlocks(channel, 0, new byte[direct.blockBytes], 0, direct.blockBytes);
        return direct;
      } catch (IOException | UnsupportedOperationException exception) {
        LOGGER.info("Direct I/O in {} failed with {}", directory, exception.toString());
      } finally {
        Files.deleteIfExists(file);
      }
    }
    LOGGER.warn("Copies of history in {} go through the page cache, which is slower", directory);
    return new DirectIo(1, false);
  }

  /** The JDK exports this option, but naming it causes a warning that cannot be suppressed. */
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("the JDK lacks ExtendedOpenOption.DIRECT", exception);
    }
  }

  FileChannel openChannel(Path file, boolean isWriting) throws IOException {
    OpenOption mode = isWriting ? StandardOpenOption.WRITE : StandardOpenOption.READ;
    return isSupported ? FileChannel.open(file, mode, DIRECT_OPTION) : FileChannel.open(file, mode);
  }

  /** Writes whole blocks, and at most {@link FileOperations#SYNC_INTERVAL_BYTES}. */
  void writeBlocks(FileChannel channel, long position, byte[] source, int start, int length)
      throws IOException {
    FileOperations.writeFully(
        channel, WRITE_BUFFER.get().clear().put(source, start, length).flip(), position);
  }
}
