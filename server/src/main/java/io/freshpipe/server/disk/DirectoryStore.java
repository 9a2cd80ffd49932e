package io.freshpipe.server.disk;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ObjectStore;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;

/** An {@link ObjectStore} in a directory that all nodes have mounted. */
public final class DirectoryStore implements ObjectStore {
  private static final String TEMPORARY_DIRECTORY = "incomplete";

  /** A temporary file that is unchanged for this long is from a process that has ended. */
  private static final Duration MAX_TEMPORARY_AGE = Duration.ofDays(1);

  private final Path root;
  private volatile Instant nextCleanupTime = Instant.MIN;

  public DirectoryStore(Path root) {
    this.root = root;
  }

  @Override
  public List<FileStore.FileInfo> listObjects(String directory) throws IOException {
    List<FileStore.FileInfo> objects = new ArrayList<>();
    visitFiles(
        directory,
        (file, attributes) ->
            objects.add(
                new FileStore.FileInfo(root.relativize(file).toString(), attributes.size())));
    return objects;
  }

  @Override
  public byte[] readRange(String key, long position, int maxLength) throws IOException {
    try (FileChannel channel = FileChannel.open(root.resolve(key))) {
      return Channels.newInputStream(channel.position(position)).readNBytes(maxLength);
    } catch (NoSuchFileException _) {
      throw new MissingObjectException(key);
    }
  }

  @Override
  public FileStore.Writer createObject(String key) throws IOException {
    deleteAbandonedFiles();
    Path temporaryFile =
        createDirectory(root.resolve(TEMPORARY_DIRECTORY)).resolve(UUID.randomUUID().toString());
    FileChannel channel =
        FileChannel.open(temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    return new FileStore.Writer() {
      @Override
      public void write(byte[] source, int start, int length) throws IOException {
        Channels.newOutputStream(channel).write(source, start, length);
      }

      @Override
      public void publish() throws IOException {
        channel.force(true);
        Path file = root.resolve(key);
        Path directory = createDirectory(Objects.requireNonNull(file.getParent()));
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        FileOperations.syncPath(directory);
      }

      @Override
      public void close() throws IOException {
        channel.close();
        Files.deleteIfExists(temporaryFile);
      }
    };
  }

  @Override
  public void deleteObject(String key) throws IOException {
    Files.deleteIfExists(root.resolve(key));
  }

  private void deleteAbandonedFiles() throws IOException {
    Instant now = Instant.now();
    if (now.isBefore(nextCleanupTime)) {
      return;
    }
    nextCleanupTime = now.plus(MAX_TEMPORARY_AGE);
    List<Path> abandoned = new ArrayList<>();
    visitFiles(
        TEMPORARY_DIRECTORY,
        (file, attributes) -> {
          if (attributes.lastModifiedTime().toInstant().plus(MAX_TEMPORARY_AGE).isBefore(now)) {
            abandoned.add(file);
          }
        });
    for (Path file : abandoned) {
      Files.deleteIfExists(file);
    }
  }

  /** Skips what is absent, or deleted meanwhile. */
  private void visitFiles(String directory, BiConsumer<Path, BasicFileAttributes> visitor)
      throws IOException {
    Files.walkFileTree(
        root.resolve(directory),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            visitor.accept(file, attributes);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
  }

  private static Path createDirectory(Path directory) throws IOException {
    FileOperations.createDirectoriesDurably(directory);
    return directory;
  }
}
