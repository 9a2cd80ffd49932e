package io.freshpipe.server.disk;

import io.freshpipe.server.disk.WalFormat.FileHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The WAL's files: {@code NUMBER.wal} for those in use or prepared, {@code *.free} for those to
 * recycle, and {@code start}, which names the first file that is not released. One thread at a time
 * changes them.
 */
final class WalDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(WalDirectory.class);
  private static final String NUMBERED_SUFFIX = ".wal";
  private static final String FREE_SUFFIX = ".free";
  private static final int MAX_FREE_FILE_COUNT = 128;

  private final Path directory;
  private final WalFormat format;
  private final SecureRandom random = new SecureRandom();
  private final NavigableSet<Long> fileNumbers = new TreeSet<>();
  private final Deque<Path> freeFiles = new ArrayDeque<>();

  WalDirectory(Path directory, WalFormat format) throws IOException {
    this.directory = directory;
    this.format = format;
    FileOperations.createDirectoriesDurably(directory);
    for (Path file : FileOperations.listDirectory(directory)) {
      String name = String.valueOf(file.getFileName());
      if (name.matches("\\d{12,18}\\" + NUMBERED_SUFFIX)) {
        fileNumbers.add(Long.parseLong(name.substring(0, name.indexOf('.'))));
      } else if (name.endsWith(FREE_SUFFIX)) {
        keepOrDeleteFreeFile(file);
      }
    }
  }

  Path getFile(long fileNumber) {
    return directory.resolve(String.format(Locale.ROOT, "%012d%s", fileNumber, NUMBERED_SUFFIX));
  }

  /** Returns the files with a number above {@code fileNumber}. */
  List<Path> listFilesAfter(long fileNumber) {
    return fileNumbers.tailSet(fileNumber, false).stream().map(this::getFile).toList();
  }

  /** Returns the file that names the first WAL file, and holds the {@link WalEndMarker}. */
  Path getStartFile() {
    return directory.resolve("start");
  }

  WalDamageMarker getDamageMarker() {
    return new WalDamageMarker(directory);
  }

  /** Returns the first file to recover. Only the marker can show that this file is missing. */
  long readFirstFileNumber() throws IOException {
    Path marker = getStartFile();
    FileHeader header =
        Files.exists(marker)
            ? format.decodeFileHeader(ByteBuffer.wrap(Files.readAllBytes(marker)))
            : null;
    if (header != null) {
      return header.fileNumber();
    }
    if (fileNumbers.isEmpty()) {
      return 1;
    }
    LOGGER.warn("{} is missing or damaged; recovering from the oldest WAL file", marker);
    return fileNumbers.first();
  }

  /** Records the first file to recover, then frees the earlier ones. */
  void releaseFilesBefore(long fileNumber) throws IOException {
    // One sector is overwritten in place, which is atomic and needs no free space.
    try (FileChannel marker =
        FileChannel.open(getStartFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      FileOperations.writeFully(marker, format.encodeFileHeader(new FileHeader(fileNumber, 0)), 0);
      marker.force(false);
    }
    freeFiles(fileNumbers.headSet(fileNumber, false));
  }

  void deleteFreeFiles() throws IOException {
    while (!freeFiles.isEmpty()) {
      Files.delete(freeFiles.removeFirst());
    }
  }

  /** Frees the files from {@code fileNumber} on, newest first. */
  void discardFilesFrom(long fileNumber) throws IOException {
    freeFiles(fileNumbers.tailSet(fileNumber, true).descendingSet());
  }

  /** Makes an empty file with allocated blocks durable under its number, and returns its salt. */
  long prepareFile(long fileNumber) throws IOException {
    Path file = freeFiles.isEmpty() ? createFreeFile() : freeFiles.removeFirst();
    long salt = random.nextLong();
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      FileOperations.writeFully(
          channel, format.encodeFileHeader(new FileHeader(fileNumber, salt)), 0);
      FileOperations.writeFully(
          channel, WalFormat.encodeTerminator(salt), WalFormat.FILE_HEADER_BYTES);
      channel.force(false);
    }
    Files.move(file, getFile(fileNumber), StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncPath(directory);
    fileNumbers.add(fileNumber);
    return salt;
  }

  /** Erases a file from {@code position} on, and stores the terminator there. */
  void terminateFile(long position, long salt) throws IOException {
    Path file = getFile(format.getFileNumber(position));
    fillWithZeros(file, format.getOffset(position));
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      FileOperations.writeFully(
          channel, WalFormat.encodeTerminator(salt), format.getOffset(position));
      channel.force(false);
    }
  }

  /** Overwrites a file with zeros from {@code offset} to its full size, in synced steps. */
  private void fillWithZeros(Path file, int offset) throws IOException {
    ByteBuffer zeros =
        ByteBuffer.allocate(Math.min(format.fileBytes(), FileOperations.SYNC_INTERVAL_BYTES));
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      for (int position = offset; position < format.fileBytes(); position += zeros.limit()) {
        zeros.clear().limit(Math.min(zeros.capacity(), format.fileBytes() - position));
        FileOperations.writeFully(channel, zeros, position);
        channel.force(false);
      }
    }
    PageCache.evictFile(file);
  }

  /** Writes every block, since a sync into a merely reserved block also commits metadata. */
  private Path createFreeFile() throws IOException {
    Path file = createFreeName();
    try {
      fillWithZeros(file, 0);
    } catch (IOException exception) {
      Files.deleteIfExists(file);
      throw exception;
    }
    return file;
  }

  private void freeFiles(NavigableSet<Long> numbers) throws IOException {
    for (long fileNumber : numbers) {
      keepOrDeleteFreeFile(
          Files.move(getFile(fileNumber), createFreeName(), StandardCopyOption.ATOMIC_MOVE));
    }
    numbers.clear();
    FileOperations.syncPath(directory);
  }

  private void keepOrDeleteFreeFile(Path file) throws IOException {
    if (freeFiles.size() < MAX_FREE_FILE_COUNT
        && Files.isRegularFile(file)
        && Files.size(file) == format.fileBytes()) {
      freeFiles.addLast(file);
    } else {
      Files.delete(file);
    }
  }

  private Path createFreeName() {
    return directory.resolve(HexFormat.of().toHexDigits(random.nextLong()) + FREE_SUFFIX);
  }
}
