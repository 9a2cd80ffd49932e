package io.freshpipe.server.disk;

import static io.freshpipe.server.disk.WalFormat.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SIGKILL ends a write at a page boundary, and keeps the pages before it. */
class InterruptedWalWriteTest {
  private static final int FILE_BYTES = 8 * PAGE_BYTES;

  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(7);

  /** The first batch is synced alone. The others are one group, which spans two files. */
  private List<byte[]> batches =
      IntStream.of(100, 9000, 10, 5000, 300, 30_000, 20).mapToObj(this::createBatch).toList();

  private int remainingPageCount;

  @Test
  void killAtAnyPageLeavesAnUndamagedPrefix() throws Exception {
    checkKillAtEachPage();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void killWithinAHeaderThatCrossesAPageLeavesAnUndamagedPrefix(int firstPageByteCount)
      throws Exception {
    // The third fragment starts firstPageByteCount bytes before the end of the second page.
    int headerBytes = WalFormat.FILE_HEADER_BYTES + 2 * WalFormat.FRAGMENT_HEADER_BYTES;
    batches =
        IntStream.of(100, 2 * PAGE_BYTES - firstPageByteCount - headerBytes - 100, 10, 20)
            .mapToObj(this::createBatch)
            .toList();

    checkKillAtEachPage();
  }

  /** Recovery looks for a terminator wherever a fragment fails its checksum. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void damagedFragmentDoesNotPassForATerminator(int firstPageByteCount) {
    int offset = PAGE_BYTES - firstPageByteCount;
    ByteBuffer contents = ByteBuffer.allocate(2 * PAGE_BYTES);
    byte[] batch = createBatch(10);

    assertThat(random.longs(200_000))
        .noneMatch(
            salt -> {
              WalFormat.encodeFragment(contents.position(offset), salt, batch, 0, batch.length);
              return WalFormat.hasTerminator(contents, offset, salt);
            });
  }

  private void checkKillAtEachPage() throws Exception {
    boolean isComplete = false;
    for (int pageCount = 1; !isComplete; pageCount++) {
      Path walDirectory = directory.resolve("wal-" + pageCount);
      isComplete = writeUntilKilled(walDirectory, pageCount);

      List<byte[]> recovered = recoverBatches(walDirectory);

      assertThat(recovered)
          .isNotEmpty()
          .containsExactlyElementsOf(isComplete ? batches : batches.subList(0, recovered.size()));
      assertThat(new WalDamageMarker(walDirectory).describeDamage())
          .as("damage after %d pages", pageCount)
          .isEmpty();
    }
  }

  /** Returns whether all batches became durable within {@code pageCount} page writes. */
  private boolean writeUntilKilled(Path walDirectory, int pageCount) throws Exception {
    remainingPageCount = pageCount;
    CompletableFuture<Boolean> isComplete = new CompletableFuture<>();
    try (DiskWal wal =
        new DiskWal(
            walDirectory,
            FILE_BYTES,
            this::writePages,
            Runnable::run,
            _ -> isComplete.complete(false))) {
      wal.recoverBatches((_, _) -> {});
      // The callback runs on the writer thread, so its batches are written together.
      wal.appendBatch(
          batches.getFirst(),
          () -> {
            batches
                .subList(1, batches.size() - 1)
                .forEach(batch -> wal.appendBatch(batch, () -> {}));
            wal.appendBatch(batches.getLast(), () -> isComplete.complete(true));
          });
      return isComplete.get(60, TimeUnit.SECONDS);
    }
  }

  private void writePages(FileChannel channel, ByteBuffer source, long offset) throws IOException {
    for (int index = 0; index < source.limit(); ) {
      if (remainingPageCount-- == 0) {
        throw new IOException("the process was killed");
      }
      int length =
          (int) Math.min(source.limit() - index, PAGE_BYTES - (offset + index) % PAGE_BYTES);
      FileOperations.writeFully(channel, source.slice(index, length), offset + index);
      index += length;
    }
  }

  private List<byte[]> recoverBatches(Path walDirectory) throws IOException {
    WalFormat format = new WalFormat(FILE_BYTES);
    List<byte[]> recovered = new ArrayList<>();
    new WalRecovery(
            new WalDirectory(walDirectory, format),
            format,
            (_, batch) -> recovered.add(batch),
            _ -> {})
        .recoverBatches();
    return recovered;
  }

  private byte[] createBatch(int sizeBytes) {
    byte[] batch = new byte[sizeBytes];
    random.nextBytes(batch);
    return batch;
  }
}
