package io.freshpipe.server.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** File system steps that the WAL and the file store share. */
final class FileOperations {
  /** Bulk writers sync after this many bytes, so that a WAL fsync never waits behind more. */
  static final int SYNC_INTERVAL_BYTES = 1 << 20;

  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private FileOperations() {}

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /**
   * Creates the missing directories of an absolute path, and syncs the entry of each. Only their
   * owner may open them, since events are stored unencrypted.
   */
  static void createDirectoriesDurably(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = Objects.requireNonNull(directory.getParent());
      createDirectoriesDurably(parent);
      Files.createDirectories(directory, OWNER_ONLY);
      syncPath(parent);
    }
  }

  static void writeFully(FileChannel channel, ByteBuffer buffer, long position) throws IOException {
    long nextPosition = position;
    while (buffer.hasRemaining()) {
      nextPosition += channel.write(buffer, nextPosition);
    }
  }

  static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }

  /**
   * Deletes a file or a directory tree. Entries that vanish meanwhile are skipped. It throws the
   * first failure only after it has deleted all else.
   */
  static void deleteRecursively(Path path) throws IOException {
    List<IOException> failures = new ArrayList<>();
    Files.walkFileTree(
        path,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            return postVisitDirectory(file, null);
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return postVisitDirectory(file, failure);
          }

          @Override
          public FileVisitResult postVisitDirectory(Path directory, @Nullable IOException failure) {
            try {
              Files.deleteIfExists(directory);
            } catch (IOException e) {
              failures.add(Objects.requireNonNullElse(failure, e));
            }
            return FileVisitResult.CONTINUE;
          }
        });
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }
}
