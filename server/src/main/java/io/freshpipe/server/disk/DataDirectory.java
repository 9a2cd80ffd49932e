package io.freshpipe.server.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exclusive use of a node's data directory, which is marked with the node's identity. */
public final class DataDirectory implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final int FORMAT_VERSION = 2;
  private static final int PREVIOUS_FORMAT_VERSION = 1;
  private static final String LOCK_NAME = "lock";
  private static final String IDENTITY_NAME = "identity";
  private static final String FOUNDING_NAME = "founding";
  private static final String FOUNDING_CHECKSUM_NAME = "founding.crc32c";
  private static final String TEMPORARY_IDENTITY_NAME = "identity.tmp";
  private static final Set<String> IGNORED_NAMES =
      Set.of(LOCK_NAME, TEMPORARY_IDENTITY_NAME, "lost+found");

  private final Path root;
  private final FileChannel lockChannel;

  private DataDirectory(Path root, FileChannel lockChannel) {
    this.root = root;
    this.lockChannel = lockChannel;
  }

  /** Locks a directory, which must be absent, empty, or the data of this very node. */
  public static DataDirectory openDirectory(Path path, String clusterId, int nodeId)
      throws IOException {
    Path root = path.toAbsolutePath();
    FileOperations.createDirectoriesDurably(root);
    FileChannel lockChannel =
        FileChannel.open(
            root.resolve(LOCK_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lockChannel.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
      checkIdentity(root, clusterId, nodeId);
      OpenMarker.replaceMarkers(root);
      DataDirectory directory = new DataDirectory(root, lockChannel);
      directory.replaceDamagedDirectories();
      return directory;
    } catch (OverlappingFileLockException exception) {
      lockChannel.close();
      throw new IOException("data_dir " + root + " is in use by another node", exception);
    } catch (IOException exception) {
      lockChannel.close();
      throw exception;
    }
  }

  public static boolean isEmptyOrAbsent(Path root) throws IOException {
    return Files.notExists(root)
        || FileOperations.listDirectory(root).stream()
            .allMatch(entry -> IGNORED_NAMES.contains(String.valueOf(entry.getFileName())));
  }

  /** Records how this node was formatted, for comparison with other founding nodes. */
  public void writeFoundingDescription(String description) throws IOException {
    FileOperations.syncPath(Files.writeString(root.resolve(FOUNDING_NAME), description + "\n"));
    writeFoundingChecksum(description);
    FileOperations.syncPath(root);
  }

  /** Returns an empty string if the node joined with an empty disk, or the file is damaged. */
  public String readFoundingDescription() {
    Path file = root.resolve(FOUNDING_NAME);
    if (Files.notExists(file)) {
      return "";
    }
    try {
      String description = Files.readString(file).strip();
      Path checksumFile = root.resolve(FOUNDING_CHECKSUM_NAME);
      if (Files.notExists(checksumFile)) {
        writeFoundingChecksum(description);
      }
      if (Files.readString(checksumFile).equals(computeChecksum(description))) {
        return description;
      }
      LOGGER.warn("Ignoring {}, which fails its checksum", file);
    } catch (IOException exception) {
      LOGGER.warn("Ignoring {}: {}", file, exception.toString());
    }
    return "";
  }

  private void writeFoundingChecksum(String description) throws IOException {
    FileOperations.syncPath(
        Files.writeString(root.resolve(FOUNDING_CHECKSUM_NAME), computeChecksum(description)));
  }

  private static String computeChecksum(String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(StandardCharsets.UTF_8));
    return Long.toHexString(checksum.getValue());
  }

  public Path getWalDirectory() {
    return root.resolve("wal");
  }

  public Path getFilesDirectory() {
    return root.resolve("files");
  }

  public Path getTemporaryDirectory() {
    return root.resolve("tmp");
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  /**
   * Deletes the renamed {@code wal} and {@code tmp} directories.
   *
   * @throws IOException also while peers have not restored the entries of a renamed {@code wal}
   */
  synchronized void deleteDamagedDirectories() throws IOException {
    for (Path directory : listDamagedDirectories()) {
      if (isRenamedWal(directory)
          && new WalDamageMarker(getWalDirectory()).describeDamage().isPresent()) {
        throw new IOException(directory + " may have entries that the node has yet to copy");
      }
      FileOperations.deleteRecursively(directory);
      FileOperations.syncPath(root);
    }
  }

  private void replaceDamagedDirectories() throws IOException {
    for (Path directory : List.of(getWalDirectory(), getTemporaryDirectory())) {
      try {
        var _ = FileOperations.listDirectory(directory);
      } catch (NoSuchFileException _) {
        // Its owner creates it.
      } catch (FileSystemException failure) {
        if (!DamagedDirectories.isCorruption(failure)) {
          throw failure;
        }
        DamagedDirectories.renameDirectory(directory, failure);
      }
    }
    // This also holds after a crash that directly followed the rename.
    if (listDamagedDirectories().stream().anyMatch(this::isRenamedWal)) {
      FileOperations.createDirectoriesDurably(getWalDirectory());
      if (FileOperations.listDirectory(getWalDirectory()).isEmpty()) {
        new WalDamageMarker(getWalDirectory()).createFile();
      }
    }
  }

  private List<Path> listDamagedDirectories() throws IOException {
    return FileOperations.listDirectory(root).stream()
        .filter(DamagedDirectories::isRenamed)
        .toList();
  }

  private boolean isRenamedWal(Path directory) {
    return directory.toString().startsWith(getWalDirectory().toString());
  }

  /** Also raises the previous format version, so that earlier releases refuse the directory. */
  private static void checkIdentity(Path root, String clusterId, int nodeId) throws IOException {
    Path identityFile = root.resolve(IDENTITY_NAME);
    String expectedIdentity = formatIdentity(FORMAT_VERSION, clusterId, nodeId);
    if (Files.exists(identityFile)) {
      String identity =
          new String(Files.readAllBytes(identityFile), StandardCharsets.UTF_8).strip();
      if (identity.equals(expectedIdentity)) {
        return;
      }
      if (!identity.equals(formatIdentity(PREVIOUS_FORMAT_VERSION, clusterId, nodeId))) {
        throw new IOException(
            "%s contains '%s', but the configuration requires '%s'; correct the configuration, or empty data_dir to copy the data from peers"
                .formatted(identityFile, identity, expectedIdentity));
      }
    } else if (!isEmptyOrAbsent(root)) {
      throw new IOException(
          "data_dir "
              + root
              + " is not empty and has no identity file, so it is not a node's data directory");
    }
    Path temporaryFile =
        Files.writeString(root.resolve(TEMPORARY_IDENTITY_NAME), expectedIdentity + "\n");
    FileOperations.syncPath(temporaryFile);
    Files.move(temporaryFile, identityFile, StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncPath(root);
  }

  private static String formatIdentity(int formatVersion, String clusterId, int nodeId) {
    return "format_version=%d cluster_id=%s node_id=%d".formatted(formatVersion, clusterId, nodeId);
  }
}
