package io.freshpipe.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.FileStore.FileInfo;
import io.freshpipe.core.serving.view.OfflineBases;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFileStoreTest {
  @TempDir Path root;
  private DataDirectory directory;
  private DiskFileStore store;

  @BeforeEach
  void openStore() throws IOException {
    directory = DataDirectory.openDirectory(root.resolve("data"), "test", 1);
    store = new DiskFileStore(directory, 0);
  }

  @AfterEach
  void closeDirectory() throws IOException {
    directory.close();
  }

  @Test
  void randomReadsReturnAnyUnalignedRangeOfADeletedFile() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    byte[] contents = new byte[(2 << 20) + 17];
    random.nextBytes(contents);
    try (FileStore.Writer writer = store.createFile("a.segment")) {
      writer.write(contents, 0, contents.length);
      writer.publish();
    }
    try (FileStore.Reader reader = store.openFileForRandomReads("a.segment")) {
      store.deletePath("a.segment");
      for (int i = 0; i < 40; i++) {
        int length = random.nextInt(1 << random.nextInt(22));
        int position =
            i % 2 == 0 ? contents.length - length : random.nextInt(contents.length - length);
        byte[] copy = new byte[3 + length];
        reader.readFully(position, copy, 3, length);
        assertThat(Arrays.mismatch(copy, 3, copy.length, contents, position, position + length))
            .isEqualTo(-1);
      }
      assertThatIOException()
          .isThrownBy(() -> reader.readFully(contents.length - 1, new byte[2], 0, 2));
    }
  }

  @Test
  void fileIsVisibleOnlyAfterPublishing() throws IOException {
    byte[] contents = new byte[(9 << 20) + 17];
    new SplittableRandom(1).nextBytes(contents);
    try (FileStore.Writer writer = store.createFile("history/7/a.segment")) {
      writer.write(contents, 0, 5);
      writer.write(contents, 5, contents.length - 5);
      assertThat(store.listFiles("history/7")).isEmpty();
      writer.publish();
    }
    assertThat(store.listFiles("history/7"))
        .containsExactly(new FileInfo("history/7/a.segment", contents.length));
    assertThat(store.listFiles("history")).isEmpty();
    try (FileStore.Reader reader = store.openFile("history/7/a.segment")) {
      byte[] copy = new byte[contents.length];
      reader.readFully(0, copy, 0, copy.length);
      assertThat(Arrays.mismatch(copy, contents)).isEqualTo(-1);
      assertThatIOException().isThrownBy(() -> reader.readFully(contents.length - 1, copy, 0, 2));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4096, 200_001, 1 << 20, (3 << 20) + 4095})
  void bulkReadsReturnWhatWritesOfAnyAlignmentStored(int writeBytes) throws IOException {
    SplittableRandom random = new SplittableRandom(writeBytes);
    byte[] contents = new byte[(3 << 20) + 300_001];
    random.nextBytes(contents);
    try (FileStore.Writer writer = store.createFile("a")) {
      for (int start = 0; start < contents.length; start += writeBytes) {
        writer.write(contents, start, Math.min(writeBytes, contents.length - start));
      }
      writer.publish();
    }

    try (BulkReader reader = store.openBulkReader("a")) {
      assertThat(reader.getSizeBytes()).isEqualTo(contents.length);
      for (int position = 0; position < contents.length; ) {
        int length = Math.min(random.nextInt(1, 400_000), contents.length - position);
        int bufferBytes = reader.computeBufferBytes(length);
        ByteBuffer buffer =
            ByteBuffer.allocateDirect(bufferBytes + 4096).slice(random.nextInt(4096), bufferBytes);
        assertThat(buffer.slice(reader.readFully(position, length, buffer), length))
            .isEqualTo(ByteBuffer.wrap(contents, position, length));
        position += length;
      }
      ByteBuffer buffer = ByteBuffer.allocateDirect(reader.computeBufferBytes(2));
      assertThatIOException().isThrownBy(() -> reader.readFully(contents.length - 1, 2, buffer));
    }
  }

  @Test
  void openFileSurvivesReplacementAndDeletion() throws IOException {
    publishFile("a/b/c", 1);
    try (FileStore.Reader reader = store.openFile("a/b/c")) {
      publishFile("a/b/c", 2);
      store.deletePath("a");
      store.deletePath("a");
      byte[] contents = new byte[1];
      reader.readFully(0, contents, 0, 1);
      assertThat(contents).containsExactly(1);
    }
    assertThat(directory.getFilesDirectory()).isEmptyDirectory();
  }

  @Test
  void unpublishedFilesAreRemovedOnCloseAndAtStart() throws IOException {
    store.createFile("discarded").close();
    assertThat(directory.getTemporaryDirectory()).isEmptyDirectory();
    Files.writeString(directory.getTemporaryDirectory().resolve("1"), "left by a crash");
    assertThat(new DiskFileStore(directory, 0).listFiles("")).isEmpty();
    assertThat(directory.getTemporaryDirectory()).isEmptyDirectory();
  }

  @Test
  void writerFailsAtTheReserveAndCannotPublishAfterwards() throws IOException {
    DiskFileStore fullStore = new DiskFileStore(directory, Long.MAX_VALUE);
    assertThat(fullStore.getFreeBytes()).isZero();
    try (FileStore.Writer writer = fullStore.createFile("a")) {
      assertThatIOException()
          .isThrownBy(() -> writer.write(new byte[1], 0, 1))
          .withMessageContaining("disk_reserve");
      assertThatIOException().isThrownBy(writer::publish);
    }
    assertThat(fullStore.listFiles("")).isEmpty();
  }

  @Test
  void replacementFileMayUseAPartOfTheReserve() throws IOException {
    DiskFileStore fullStore = new DiskFileStore(directory, 2 * store.getFreeBytes());
    byte[] contents = new byte[20 << 20];
    try (FileStore.Writer writer = fullStore.createReplacementFile("a")) {
      writer.write(contents, 0, contents.length);
      writer.publish();
    }
    assertThat(fullStore.listFiles("")).hasSize(1);

    try (FileStore.Writer writer =
        new DiskFileStore(directory, Long.MAX_VALUE).createReplacementFile("b")) {
      writer.write(contents, 0, 100);
      assertThatIOException().isThrownBy(() -> writer.write(contents, 0, contents.length));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"../identity", "a/../../identity", "..", ".", "", "a//b", "a\0b"})
  void refusesNamesOutsideTheStore(String name) {
    assertThatIOException()
        .isThrownBy(() -> store.openFile(name))
        .withMessageContaining("not a relative name");
    assertThatIOException().isThrownBy(() -> store.createFile(name));
    assertThatIOException().isThrownBy(() -> store.deletePath(name));
  }

  @Test
  void refusesAnAbsoluteName() {
    assertThatIOException()
        .isThrownBy(() -> store.openFile(root.resolve("data/identity").toString()))
        .withMessageContaining("not a relative name");
  }

  @Test
  void dataDirectoryBelongsToOneNodeAtATime() throws IOException {
    Path path = root.resolve("data");
    assertThatIOException()
        .isThrownBy(() -> DataDirectory.openDirectory(path, "test", 1))
        .withMessageContaining("in use");
    directory.close();
    assertThatIOException()
        .isThrownBy(() -> DataDirectory.openDirectory(path, "test", 2))
        .withMessageContaining("node_id=1");
    assertThatIOException()
        .isThrownBy(() -> DataDirectory.openDirectory(path, "other", 1))
        .withMessageContaining("cluster_id=test");
    assertThatIOException()
        .isThrownBy(() -> DataDirectory.openDirectory(root, "test", 1))
        .withMessageContaining("not empty");
    directory = DataDirectory.openDirectory(path, "test", 1);
  }

  @Test
  void onlyTheOwnerCanOpenCreatedDirectories() throws IOException {
    for (Path path :
        List.of(
            root.resolve("data"),
            directory.getFilesDirectory(),
            directory.getTemporaryDirectory())) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .isEqualTo("rwx------");
    }
  }

  private void publishFile(String name, int value) throws IOException {
    try (FileStore.Writer writer = store.createFile(name)) {
      writer.write(new byte[] {(byte) value}, 0, 1);
      writer.publish();
    }
  }

  @Test
  void interruptedCopyKeepsItsSourceBase() throws IOException {
    BaseDirectory source = BaseDirectory.forReplica(store, 0);
    try (FileStore.Writer writer = store.createFile(source.getFileName(1, 1))) {
      writer.write(new byte[100], 0, 100);
      writer.publish();
    }

    FileStore interruptingStore =
        (FileStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FileStore.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(store, arguments);
                  if (result instanceof FileStore.Reader) {
                    Thread.currentThread().interrupt();
                  }
                  return result;
                });

    Throwable failure =
        catchThrowable(
            () -> OfflineBases.copyBase(interruptingStore, 0, 1, store, 1, 1, key -> key));

    assertThat(Thread.interrupted()).isTrue();
    assertThat(source.listFiles()).hasSize(1);
    assertThat(failure).isInstanceOf(InterruptedIOException.class);
  }
}
