package io.freshpipe.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.FileStore.FileInfo;
import io.freshpipe.core.base.runtime.UnreadableFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DamagedInodeTest {
  @Test
  void fileWithoutAttributesIsListedAndCanBeDeleted(@TempDir Path root) throws IOException {
    try (DataDirectory directory = DataDirectory.openDirectory(root, "test", 1)) {
      DiskFileStore files = new DiskFileStore(directory, 0);
      Files.writeString(directory.getFilesDirectory().resolve("intact"), "abc");
      // A link to itself fails stat and open, as a damaged inode does.
      Files.createSymbolicLink(
          directory.getFilesDirectory().resolve("damaged"), Path.of("damaged"));

      assertThat(files.listFiles(""))
          .containsExactly(new FileInfo("damaged", 0), new FileInfo("intact", 3));
      assertThatThrownBy(() -> files.openFileForRandomReads("damaged"))
          .isInstanceOf(UnreadableFileException.class);
      assertThatThrownBy(() -> files.openFile("damaged"))
          .isInstanceOf(UnreadableFileException.class);
      files.deletePath("damaged");
      assertThat(files.listFiles("")).containsExactly(new FileInfo("intact", 3));
    }
  }

  @Test
  void damagedDirectoryCanBeListed(@TempDir Path root) throws IOException {
    try (DataDirectory directory = DataDirectory.openDirectory(root, "test", 1)) {
      DiskFileStore files = new DiskFileStore(directory, 0);
      Files.createSymbolicLink(directory.getFilesDirectory().resolve("bases"), Path.of("bases"));

      assertThatCode(() -> files.listFiles("bases")).doesNotThrowAnyException();
      try (var writer = files.createFile("bases/new")) {
        writer.publish();
      }
      assertThat(files.listFiles("bases")).containsExactly(new FileInfo("bases/new", 0));
    }
  }

  @Test
  void damagedDirectoryThatNoPeerCanRestoreIsNotTakenAsEmpty(@TempDir Path root)
      throws IOException {
    try (DataDirectory directory = DataDirectory.openDirectory(root, "test", 1)) {
      DiskFileStore files = new DiskFileStore(directory, 0);
      Files.createSymbolicLink(
          directory.getFilesDirectory().resolve("control"), Path.of("control"));

      assertThatThrownBy(() -> files.listFiles("control")).hasMessageContaining("control");
    }
  }

  @Test
  void fileIsPublishedInADamagedDirectoryThatWasNotListed(@TempDir Path root) throws IOException {
    try (DataDirectory directory = DataDirectory.openDirectory(root, "test", 1)) {
      DiskFileStore files = new DiskFileStore(directory, 0);
      Files.createSymbolicLink(
          directory.getFilesDirectory().resolve("history"), Path.of("history"));

      try (var writer = files.createFile("history/new")) {
        writer.publish();
      }

      assertThat(files.listFiles("history")).containsExactly(new FileInfo("history/new", 0));
    }
  }

  @ParameterizedTest
  @CsvSource({"partitions, true", "partitions, false", "partitions/3, true", "partitions/3, false"})
  void damagedAncestorOfAReplicaIsReplaced(String name, boolean isListed, @TempDir Path root)
      throws IOException {
    try (DataDirectory directory = DataDirectory.openDirectory(root, "test", 1)) {
      DiskFileStore files = new DiskFileStore(directory, 0);
      Path damaged = directory.getFilesDirectory().resolve(name);
      Files.createDirectories(damaged.getParent());
      Files.createSymbolicLink(damaged, damaged.getFileName());

      if (isListed) {
        assertThat(files.listFiles("partitions/3/history")).isEmpty();
      }
      try (var writer = files.createFile("partitions/3/history/new")) {
        writer.publish();
      }

      assertThat(files.listFiles("partitions/3/history")).hasSize(1);
      assertThat(files.listDamagedDirectories("partitions/3"))
          .singleElement()
          .asString()
          .startsWith(name + ".damaged-");
    }
  }

  @Test
  void nodeStartsWithDamagedDirectoriesOutsideTheFileStore(@TempDir Path root) throws IOException {
    DataDirectory.openDirectory(root, "test", 1).close();
    Files.createSymbolicLink(root.resolve("tmp"), Path.of("tmp"));
    Files.createSymbolicLink(root.resolve("wal"), Path.of("wal"));

    try (DataDirectory directory = DataDirectory.openDirectory(root, "test", 1)) {
      assertThat(new DiskFileStore(directory, 0).listFiles("")).isEmpty();
      WalFormat format = new WalFormat(WalFormat.PAGE_BYTES);
      assertThat(new WalDirectory(directory.getWalDirectory(), format).readFirstFileNumber())
          .isOne();
    }
  }

  @Test
  void renamedWalIsDeletedOnlyAfterPeersHaveRestoredIt(@TempDir Path root) throws IOException {
    DataDirectory.openDirectory(root, "test", 1).close();
    Files.createSymbolicLink(root.resolve("tmp"), Path.of("tmp"));
    Files.createSymbolicLink(root.resolve("wal"), Path.of("wal"));
    DataDirectory.openDirectory(root, "test", 1).close();
    // This is the state after a crash that directly follows the rename.
    FileOperations.deleteRecursively(root.resolve("wal"));

    try (DataDirectory directory = DataDirectory.openDirectory(root, "test", 1)) {
      DiskFileStore files = new DiskFileStore(directory, 0);
      WalDamageMarker marker = new WalDamageMarker(directory.getWalDirectory());
      assertThat(marker.describeDamage()).isPresent();
      assertThatThrownBy(files::deleteDamagedNodeDirectories).hasMessageContaining("wal.damaged-");

      marker.deleteFile();
      files.deleteDamagedNodeDirectories();

      assertThat(FileOperations.listDirectory(root)).noneMatch(DamagedDirectories::isRenamed);
    }
  }

  @Test
  void deletionContinuesPastDirectoriesThatCannotBeListed(@TempDir Path root) throws IOException {
    // No call accepts the paths at the bottom of two joined chains, which exceed PATH_MAX.
    String chain = ("d".repeat(200) + "/").repeat(12);
    Path partition = root.resolve("partition");
    Path lower = root.resolve("lower");
    Files.createDirectories(lower.resolve(chain));
    Path joint = Files.createDirectories(partition.resolve("m/" + chain)).resolve("lower");
    Files.move(lower, joint);
    for (int index = 0; index < 100; index++) {
      Files.createFile(partition.resolve((index % 2 == 0 ? "a" : "z") + index));
    }

    try {
      assertThatThrownBy(() -> FileOperations.deleteRecursively(partition))
          .hasMessageContaining("File name too long");
      assertThat(FileOperations.listDirectory(partition)).containsExactly(partition.resolve("m"));
    } finally {
      Files.move(joint, lower);
    }
  }

  @Test
  void renamedDirectoryIsListedUntilItsDeletion(@TempDir Path root) throws IOException {
    try (DataDirectory directory = DataDirectory.openDirectory(root, "test", 1)) {
      DiskFileStore files = new DiskFileStore(directory, 0);
      assertThat(files.listDamagedDirectories("0")).isEmpty();
      Path partition = Files.createDirectory(directory.getFilesDirectory().resolve("0"));
      Files.createSymbolicLink(partition.resolve("history"), Path.of("history"));
      assertThat(files.listFiles("0/history")).isEmpty();

      files.deletePath(files.listDamagedDirectories("0").getFirst());
      assertThat(partition).isEmptyDirectory();
    }
  }
}
