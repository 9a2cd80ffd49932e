package io.freshpipe.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.runtime.FileStore.FileInfo;
import io.freshpipe.core.runtime.UnreadableFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
