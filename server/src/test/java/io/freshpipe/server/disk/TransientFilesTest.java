package io.freshpipe.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.freshpipe.core.runtime.FileStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransientFilesTest {
  private static final int MAX_FILE_BYTES = 100;
  private static final int MAX_FILE_COUNT = 16;

  private DataDirectory directory;
  private DiskFileStore store;

  @BeforeEach
  void openStore(@TempDir Path path) throws IOException {
    directory = DataDirectory.openDirectory(path, "cluster", 1);
    store = new DiskFileStore(directory, 0, MAX_FILE_COUNT * MAX_FILE_BYTES);
  }

  @AfterEach
  void closeDirectory() throws IOException {
    directory.close();
  }

  @Test
  void smallFileIsListedReadAndDeletedWithoutTheDisk() throws IOException {
    byte[] contents = publishFile(store.createTransientFile("a/b/c"), MAX_FILE_BYTES);

    assertThat(store.listFiles("a/b")).containsExactly(new FileStore.FileInfo("a/b/c", 100));
    assertThat(store.listFiles("a")).isEmpty();
    assertThat(directory.getFilesDirectory()).isEmptyDirectory();
    assertThat(readFile("a/b/c")).isEqualTo(contents);
    assertThatIOException()
        .isThrownBy(() -> store.openFile("a/b/c").readFully(1, contents, 0, contents.length));
    store.deletePath("a");
    assertThatIOException().isThrownBy(() -> store.openFile("a/b/c"));
  }

  @Test
  void largeFileGoesToTheDisk() throws IOException {
    byte[] contents = publishFile(store.createTransientFile("a/b"), MAX_FILE_BYTES + 1);

    assertThat(directory.getFilesDirectory().resolve("a/b")).hasBinaryContent(contents);
  }

  @Test
  void filesBeyondTheCapacityGoToTheDiskUntilOthersAreDeleted() throws IOException {
    for (int index = 0; index < MAX_FILE_COUNT; index++) {
      publishFile(store.createTransientFile("a/" + index), MAX_FILE_BYTES);
    }
    byte[] contents = publishFile(store.createTransientFile("b/first"), 10);
    store.deletePath("a/0");
    publishFile(store.createTransientFile("b/second"), 10);

    assertThat(directory.getFilesDirectory().resolve("b/first")).hasBinaryContent(contents);
    assertThat(directory.getFilesDirectory().resolve("b/second")).doesNotExist();
    assertThat(store.listFiles("b")).hasSize(2);
  }

  @Test
  void eachKindOfFileReplacesTheOther() throws IOException {
    publishFile(store.createTransientFile("a/b"), 10);
    byte[] durableContents = publishFile(store.createFile("a/b"), 20);
    assertThat(readFile("a/b")).isEqualTo(durableContents);

    byte[] transientContents = publishFile(store.createTransientFile("a/b"), 30);
    assertThat(readFile("a/b")).isEqualTo(transientContents);
    assertThat(store.listFiles("a")).containsExactly(new FileStore.FileInfo("a/b", 30));
  }

  private static byte[] publishFile(FileStore.Writer writer, int sizeBytes) throws IOException {
    byte[] contents = new byte[sizeBytes];
    new SplittableRandom(sizeBytes).nextBytes(contents);
    try (writer) {
      writer.write(contents, 0, 5);
      writer.write(contents, 5, sizeBytes - 5);
      writer.publish();
    }
    return contents;
  }

  private byte[] readFile(String name) throws IOException {
    try (FileStore.Reader reader = store.openFile(name)) {
      byte[] contents = new byte[(int) reader.getSizeBytes()];
      reader.readFully(0, contents, 0, contents.length);
      return contents;
    }
  }
}
