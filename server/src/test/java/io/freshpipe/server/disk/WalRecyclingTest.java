package io.freshpipe.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WalRecyclingTest {
  private static final String CARD = "4111111111111111";

  @TempDir Path directory;

  @Test
  void noFileKeepsOldBytesOnceRecyclingHasStopped() throws IOException {
    try (DiskWal wal = new DiskWal(directory, 16 << 10, Runnable::run, _ -> {})) {
      wal.recoverBatches((_, _) -> {});
      for (int i = 0; i < 20; i++) {
        wal.releaseFilesBefore(appendDurably(wal, CARD.repeat(1000).getBytes(UTF_8)));
      }
      appendDurably(wal, new byte[wal.stopRecycling()]);
      wal.releaseFilesBefore(appendDurably(wal, new byte[1]));
    }

    for (Path file : FileOperations.listDirectory(directory)) {
      assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(CARD))
          .as("%s", file)
          .isNegative();
    }
  }

  private static long appendDurably(DiskWal wal, byte[] batch) {
    CompletableFuture<Boolean> durable = new CompletableFuture<>();
    long fileNumber = wal.appendBatch(batch, () -> durable.complete(true));
    durable.join();
    return fileNumber;
  }
}
