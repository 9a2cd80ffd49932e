package io.freshpipe.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiskWalTest {
  private static final int FILE_BYTES = 8192;
  // Three such batches fill a file exactly.
  private static final int BATCH_BYTES =
      (FILE_BYTES - WalFormat.FILE_HEADER_BYTES) / 3 - WalFormat.FRAGMENT_HEADER_BYTES;

  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(7);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<StoredBatch> recovered = new ArrayList<>();

  private record StoredBatch(long fileNumber, ByteBuffer contents) {}

  @AfterEach
  void checkNoFailure() {
    assertThat(failures).isEmpty();
  }

  @Test
  void recoversBatchesOfAnySizeAcrossRestartsAndReleases() throws IOException {
    List<StoredBatch> expected = new ArrayList<>();
    for (int restart = 0; restart < 25; restart++) {
      try (DiskWal wal = openWal()) {
        assertThat(recovered).isEqualTo(expected);
        for (int i = random.nextInt(8); i > 0; i--) {
          expected.add(
              appendBatch(
                  wal, random.nextInt(new int[] {1, 100, 3 * FILE_BYTES}[random.nextInt(3)])));
        }
        if (expected.size() > 10) {
          long firstFileNumber = expected.get(random.nextInt(expected.size())).fileNumber();
          wal.releaseFilesBefore(firstFileNumber);
          expected.removeIf(batch -> batch.fileNumber() < firstFileNumber);
        }
      }
    }
  }

  @Test
  void recoversBatchesThatEndNearTheEndOfAFile() throws IOException {
    List<StoredBatch> expected = new ArrayList<>();
    try (DiskWal wal = openWal()) {
      for (int shortfall = 0; shortfall < 20; shortfall++) {
        expected.add(
            appendBatch(
                wal,
                FILE_BYTES
                    - WalFormat.FILE_HEADER_BYTES
                    - WalFormat.FRAGMENT_HEADER_BYTES
                    - shortfall));
      }
    }
    assertThat(recoverBatches()).isEqualTo(expected);
  }

  @Test
  void runsCallbacksInAppendOrder() throws IOException {
    List<Integer> completed = new CopyOnWriteArrayList<>();
    try (DiskWal wal = openWal()) {
      IntStream.range(0, 500).forEach(i -> wal.appendBatch(new byte[i], () -> completed.add(i)));
    }
    assertThat(completed).isEqualTo(IntStream.range(0, 500).boxed().toList());
  }

  @Test
  void batchesAfterDamageNeverReturnEvenWhenNewBatchesAlignWithThem() throws IOException {
    List<StoredBatch> expected = new ArrayList<>(writeBatches(9).subList(0, 3));
    flipByte(2, 100);
    for (int i = 0; i < 4; i++) {
      try (DiskWal wal = openWal()) {
        assertThat(recovered).isEqualTo(expected);
        expected.add(appendBatch(wal, BATCH_BYTES));
      }
    }
    assertThat(recoverBatches()).isEqualTo(expected);
  }

  @Test
  void discardsAWholeBatchWhoseLastFragmentIsTorn() throws IOException {
    List<StoredBatch> expected = new ArrayList<>();
    try (DiskWal wal = openWal()) {
      expected.add(appendBatch(wal, 10));
      appendBatch(wal, 2 * FILE_BYTES);
    }
    flipByte(3, 60);
    try (DiskWal wal = openWal()) {
      assertThat(recovered).isEqualTo(expected);
      expected.add(appendBatch(wal, 20));
    }
    assertThat(recoverBatches()).isEqualTo(expected);
  }

  @Test
  void stopsAtADamagedHeaderATruncatedFileOrAMissingFile() throws IOException {
    List<StoredBatch> batches = writeBatches(15);
    flipByte(5, 25);
    assertThat(recoverBatches()).isEqualTo(batches.subList(0, 12));
    Files.write(getFile(4), Arrays.copyOf(Files.readAllBytes(getFile(4)), FILE_BYTES / 2));
    assertThat(recoverBatches()).isEqualTo(batches.subList(0, 10));
    Files.delete(getFile(3));
    assertThat(recoverBatches()).isEqualTo(batches.subList(0, 6));
    Files.delete(getFile(1));
    assertThat(recoverBatches()).isEmpty();
  }

  @Test
  void recoversFromTheOldestFileIfTheStartMarkerIsDamaged() throws IOException {
    List<StoredBatch> batches = writeBatches(7);
    Files.writeString(directory.resolve("start"), "damaged");
    assertThat(recoverBatches()).isEqualTo(batches);
  }

  @Test
  void recyclesFilesWithoutRecoveringTheirOldContents() throws IOException {
    List<StoredBatch> expected = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      try (DiskWal wal = openWal()) {
        assertThat(recovered).isEqualTo(expected);
        expected.add(appendBatch(wal, BATCH_BYTES));
        expected.add(appendBatch(wal, BATCH_BYTES));
        long lastFileNumber = expected.getLast().fileNumber();
        wal.releaseFilesBefore(lastFileNumber);
        expected.removeIf(batch -> batch.fileNumber() < lastFileNumber);
      }
    }
    assertThat(expected.getLast().fileNumber()).isEqualTo(14);
    assertThat(FileOperations.listDirectory(directory)).hasSizeLessThanOrEqualTo(6);
  }

  @Test
  void waitsWhileTheNextFileCannotBePrepared() throws Exception {
    CountDownLatch durable = new CountDownLatch(1);
    try (DiskWal wal = openWal()) {
      Path obstacle = Files.createDirectory(getFile(4));
      wal.appendBatch(new byte[4 * FILE_BYTES], durable::countDown);
      assertThat(durable.await(300, TimeUnit.MILLISECONDS)).isFalse();
      Files.delete(obstacle);
      assertThat(durable.await(10, TimeUnit.SECONDS)).isTrue();
    }
    assertThat(recoverBatches()).hasSize(1);
  }

  @Test
  void reportsAFailedWriteAndNeverAcknowledgesIt() throws IOException {
    CountDownLatch durable = new CountDownLatch(1);
    try (DiskWal wal = openWal()) {
      await().pollInterval(Duration.ofMillis(5)).until(() -> Files.exists(getFile(3)));
      Files.delete(getFile(2));
      wal.appendBatch(new byte[FILE_BYTES], durable::countDown);
    }
    assertThat(durable.getCount()).isOne();
    assertThat(failures).singleElement().isInstanceOf(IOException.class);
    failures.clear();
  }

  @Test
  void refusesAnotherFormatInsteadOfDiscardingIt() throws IOException {
    List<StoredBatch> batches = writeBatches(2);
    try (DiskWal wal = new DiskWal(directory, 2 * FILE_BYTES, Runnable::run, failures::add)) {
      assertThatThrownBy(() -> wal.recoverBatches((_, _) -> {}))
          .hasMessageContaining("files of 8192 bytes");
    }
    assertThat(recoverBatches()).isEqualTo(batches);
  }

  @ParameterizedTest
  @CsvSource({
    "2, 25, true", // The last file's header.
    "1, 8000, true", // The last fragment of an earlier file.
    "2, 100, true", // A fragment before the last.
    "2, 3000, true", // The last fragment.
    "2, 8000, false" // Unused space.
  })
  void marksDamageBeforeTheEndAcrossRestarts(long fileNumber, int offset, boolean isMarked)
      throws IOException {
    WalDamageMarker marker = new WalDamageMarker(directory);
    writeBatches(5);
    recoverBatches();
    assertThat(marker.describeDamage()).isEmpty();

    flipByte(fileNumber, offset);
    recoverBatches();
    recoverBatches();

    assertThat(marker.describeDamage().isPresent()).isEqualTo(isMarked);
  }

  @Test
  void marksZerosFromASyncedFragmentToTheEnd() throws IOException {
    writeBatches(1);
    byte[] earlierContents = Files.readAllBytes(getFile(1));
    writeBatches(2);
    Files.write(getFile(1), earlierContents);
    WalDamageMarker marker = new WalDamageMarker(directory);

    assertThat(recoverBatches()).hasSize(1);
    assertThat(marker.describeDamage()).isPresent();

    marker.deleteFile();
    recoverBatches();
    assertThat(marker.describeDamage()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "1000, 1300, 1301, 1", // One byte of the last fragment.
    "1000, 1024, 4096, 0", // Sectors from inside it.
    "1024, 1024, 4096, 0", // Sectors from its start.
    "1024, 1024, 4096, 1"
  })
  void marksDamageToTheLastFragmentAfterAPowerLoss(
      int fragmentOffset, int fromOffset, int toOffset, byte value) throws IOException {
    try (DiskWal wal = openWal()) {
      appendBatch(
          wal, fragmentOffset - WalFormat.FILE_HEADER_BYTES - WalFormat.FRAGMENT_HEADER_BYTES);
    }
    byte[] startContents = Files.readAllBytes(directory.resolve("start"));
    writeBatches(1);
    Files.write(directory.resolve("start"), startContents);
    byte[] contents = Files.readAllBytes(getFile(1));
    Arrays.fill(contents, fromOffset, toOffset, value);
    Files.write(getFile(1), contents);

    assertThat(recoverBatches()).hasSize(1);
    assertThat(new WalDamageMarker(directory).describeDamage()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1024, 4092, 4096, FILE_BYTES - 17, FILE_BYTES - 16, FILE_BYTES})
  void doesNotMarkAnIntactEndInARecycledFile(int endOffset) throws IOException {
    byte[] staleContents = new byte[FILE_BYTES];
    random.nextBytes(staleContents);
    Files.write(directory.resolve("a.free"), staleContents);
    Files.write(directory.resolve("b.free"), staleContents);
    try (DiskWal wal = openWal()) {
      appendBatch(wal, endOffset - WalFormat.FILE_HEADER_BYTES - WalFormat.FRAGMENT_HEADER_BYTES);
      await().pollInterval(Duration.ofMillis(5)).until(() -> Files.exists(getFile(2)));
    }

    recoverBatches();

    assertThat(recoverBatches()).hasSize(1);
    assertThat(new WalDamageMarker(directory).describeDamage()).isEmpty();
  }

  @Test
  void ignoresPagesThatAFailedSyncLeftOnlyInThePageCache() throws IOException {
    List<StoredBatch> durableBatches = writeBatches(1);
    byte[] durableContents = Files.readAllBytes(getFile(1));
    writeBatches(1);
    // The second batch stands for clean pages that the disk never stored: an eviction loses it.
    ThrowingConsumer<Path> cacheEvictor =
        file -> {
          if (file.equals(getFile(1))) {
            Files.write(file, durableContents);
          }
        };
    WalFormat format = new WalFormat(FILE_BYTES);
    List<StoredBatch> batches = new ArrayList<>();

    new WalRecovery(
            new WalDirectory(directory, format),
            format,
            (fileNumber, batch) -> batches.add(new StoredBatch(fileNumber, ByteBuffer.wrap(batch))),
            cacheEvictor)
        .recoverBatches();

    assertThat(batches).isEqualTo(durableBatches);
  }

  @Test
  void startsWithASpareFileThatCannotBeOpened() throws IOException {
    List<StoredBatch> expected = writeBatches(1);
    // A link to itself fails stat and open, as a damaged inode does.
    Files.createSymbolicLink(directory.resolve("a.free"), Path.of("a.free"));

    assertThat(recoverBatches()).isEqualTo(expected);
  }

  @Test
  void discardsNothingIfAFileInUseCannotBeOpened() throws IOException {
    List<StoredBatch> expected = writeBatches(9);
    Path hiddenFile = Files.move(getFile(2), directory.resolve("hidden"));
    Files.createSymbolicLink(getFile(2), getFile(2));
    assertThatThrownBy(this::recoverBatches).hasMessageContaining(getFile(2).toString());

    Files.delete(getFile(2));
    Files.move(hiddenFile, getFile(2));
    assertThat(recoverBatches()).isEqualTo(expected);
  }

  private DiskWal openWal() throws IOException {
    recovered.clear();
    DiskWal wal = new DiskWal(directory, FILE_BYTES, Runnable::run, failures::add);
    wal.recoverBatches(
        (fileNumber, batch) -> recovered.add(new StoredBatch(fileNumber, ByteBuffer.wrap(batch))));
    return wal;
  }

  private List<StoredBatch> recoverBatches() throws IOException {
    openWal().close();
    return recovered;
  }

  private List<StoredBatch> writeBatches(int batchCount) throws IOException {
    try (DiskWal wal = openWal()) {
      return IntStream.range(0, batchCount).mapToObj(_ -> appendBatch(wal, BATCH_BYTES)).toList();
    }
  }

  private StoredBatch appendBatch(DiskWal wal, int sizeBytes) {
    byte[] batch = new byte[sizeBytes];
    random.nextBytes(batch);
    CountDownLatch durable = new CountDownLatch(1);
    long fileNumber = wal.appendBatch(batch, durable::countDown);
    await().pollDelay(Duration.ZERO).until(() -> durable.await(5, TimeUnit.SECONDS));
    return new StoredBatch(fileNumber, ByteBuffer.wrap(batch));
  }

  private Path getFile(long fileNumber) {
    return directory.resolve("%012d.wal".formatted(fileNumber));
  }

  private void flipByte(long fileNumber, int offset) throws IOException {
    byte[] contents = Files.readAllBytes(getFile(fileNumber));
    contents[offset] ^= 1;
    Files.write(getFile(fileNumber), contents);
  }
}
