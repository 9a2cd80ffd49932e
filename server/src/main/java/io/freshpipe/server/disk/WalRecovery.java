package io.freshpipe.server.disk;

import io.freshpipe.core.base.runtime.WalDevice.BatchConsumer;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.server.disk.WalFormat.FileHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the intact prefix of the WAL, and erases everything after it. */
final class WalRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(WalRecovery.class);

  private final WalDirectory directory;
  private final WalFormat format;
  private final BatchConsumer consumer;
  private final Consumer<Path> cacheEvictor;
  private final Map<Long, Long> saltsByFileNumber = new HashMap<>();
  private final ByteWriter partialBatch = new ByteWriter();

  /** The position of the next fragment. */
  private long position;

  /** The position at which the batch that is being read began, or -1 if that file is released. */
  private long batchPosition = -1;

  /** The position after the last whole batch. */
  private long endPosition;

  /** Whether reading stopped at the terminator, in a file of full size. */
  private boolean isTerminated;

  /**
   * Where appending resumes.
   *
   * @param salt the salt of the file at {@code endPosition}, or empty if that file does not exist
   */
  record Result(long firstFileNumber, long endPosition, OptionalLong salt) {}

  WalRecovery(
      WalDirectory directory,
      WalFormat format,
      BatchConsumer consumer,
      Consumer<Path> cacheEvictor) {
    this.directory = directory;
    this.format = format;
    this.consumer = consumer;
    this.cacheEvictor = cacheEvictor;
  }

  Result recoverBatches() throws IOException {
    long firstFileNumber = directory.readFirstFileNumber();
    position = format.getFirstPosition(firstFileNumber);
    endPosition = position;
    for (long fileNumber = firstFileNumber;
        format.getFileNumber(position) == fileNumber;
        fileNumber++) {
      readFile(fileNumber);
    }
    long endFileNumber = format.getFileNumber(endPosition);
    Long salt = saltsByFileNumber.get(endFileNumber);
    LOGGER.info(
        "The WAL runs from file {} to offset {} of file {}",
        firstFileNumber,
        format.getOffset(endPosition),
        endFileNumber);

    if (isDamaged() || endPosition < WalEndMarker.readPosition(directory.getStartFile())) {
      LOGGER.warn(
          "The WAL is damaged at offset {} of file {}; discarding the rest, which peers must restore",
          format.getOffset(position),
          format.getFileNumber(position));
      directory.getDamageMarker().createFile();
    }

    // Intact fragments after the end would return once new batches led up to them.
    directory.discardFilesFrom(salt == null ? endFileNumber : endFileNumber + 1);
    if (salt != null) {
      directory.terminateFile(endPosition, salt);
    }
    directory.releaseFilesBefore(firstFileNumber);
    return new Result(
        firstFileNumber, endPosition, salt == null ? OptionalLong.empty() : OptionalLong.of(salt));
  }

  /** Advances {@code position} over the file's intact fragments. */
  private void readFile(long fileNumber) throws IOException {
    Path file = directory.getFile(fileNumber);
    if (Files.notExists(file)) {
      return;
    }
    // A killed process may have left batches only in the page cache.
    FileOperations.syncPath(file);
    // After a failed fsync, the cache can hold clean pages that never reached the disk.
    cacheEvictor.accept(file);
    ByteBuffer contents = ByteBuffer.wrap(Files.readAllBytes(file));
    cacheEvictor.accept(file);
    FileHeader header = format.decodeFileHeader(contents);
    if (header == null || header.fileNumber() != fileNumber) {
      LOGGER.warn("{} has a damaged header; discarding the WAL from there on", file);
      return;
    }
    saltsByFileNumber.put(fileNumber, header.salt());
    while (format.getFileNumber(position) == fileNumber) {
      int offset = format.getOffset(position);
      int descriptor = WalFormat.decodeFragment(contents, offset, header.salt());
      if (descriptor < 0) {
        isTerminated =
            contents.limit() >= format.fileBytes()
                && WalFormat.hasTerminator(contents, offset, header.salt());
        return;
      }
      acceptFragment(descriptor, contents.array(), offset + WalFormat.FRAGMENT_HEADER_BYTES);
    }
  }

  /**
   * Returns whether the WAL may have continued after {@code position}, where reading stopped. A
   * torn fragment counts, since it cannot be told from one that was damaged after its sync.
   */
  private boolean isDamaged() throws IOException {
    long fileNumber = format.getFileNumber(position);
    Path file = directory.getFile(fileNumber);
    List<Path> laterFiles = directory.listFilesAfter(fileNumber);
    if (!saltsByFileNumber.containsKey(fileNumber)) {
      return !Files.notExists(file) || !laterFiles.isEmpty();
    }
    return !isTerminated
        || hasFragmentFrom(file, format.getOffset(position))
        || (!laterFiles.isEmpty()
            && hasFragmentFrom(laterFiles.getFirst(), WalFormat.FILE_HEADER_BYTES));
  }

  private boolean hasFragmentFrom(Path file, int startOffset) throws IOException {
    ByteBuffer contents = ByteBuffer.wrap(Files.readAllBytes(file));
    cacheEvictor.accept(file);
    FileHeader header = format.decodeFileHeader(contents);
    for (int offset = startOffset; header != null && offset < contents.limit(); offset++) {
      if (WalFormat.decodeFragment(contents, offset, header.salt()) >= 0) {
        return true;
      }
    }
    return false;
  }

  private void acceptFragment(int descriptor, byte[] contents, int start) {
    int length = descriptor & WalFormat.LENGTH_MASK;
    if ((descriptor & WalFormat.FIRST_FRAGMENT) != 0) {
      batchPosition = position;
      partialBatch.truncate(0);
    }
    partialBatch.writeRaw(contents, start, length);
    position = format.skipFragment(position, length);
    if ((descriptor & WalFormat.LAST_FRAGMENT) != 0) {
      if (batchPosition >= 0) {
        consumer.accept(format.getFileNumber(batchPosition), partialBatch.toByteArray());
      }
      endPosition = position;
    }
  }
}
