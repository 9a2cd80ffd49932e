package io.freshpipe.core.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ManualClock;
import io.freshpipe.core.base.runtime.WalDevice;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullWalPurgeTest {
  private static final int FILE_BYTES = 1 << 20;

  /** Has space for a fixed number of files. The writer waits until its next file fits. */
  private static final class FullDevice implements WalDevice {
    private final int maxFileCount;
    private final Queue<PendingBatch> pendingBatches = new ArrayDeque<>();
    private long appendedBytes;
    private long releasedBeforeFile;

    private record PendingBatch(long lastFile, Runnable onDurable) {}

    FullDevice(int maxFileCount) {
      this.maxFileCount = maxFileCount;
    }

    @Override
    public void recoverBatches(BatchConsumer consumer) {}

    @Override
    public long appendBatch(byte[] batch, Runnable onDurable) {
      long firstFile = appendedBytes / FILE_BYTES;
      appendedBytes += batch.length;
      pendingBatches.add(new PendingBatch(appendedBytes / FILE_BYTES, onDurable));
      return firstFile;
    }

    @Override
    public void releaseFilesBefore(long fileNumber) {
      releasedBeforeFile = Math.max(releasedBeforeFile, fileNumber);
    }

    @Override
    public int stopRecycling() {
      return 3 * FILE_BYTES;
    }

    @Override
    public boolean isLowOnSpace() {
      return true;
    }

    void syncBatches() {
      while (!pendingBatches.isEmpty()
          && pendingBatches.element().lastFile() < releasedBeforeFile + maxFileCount) {
        pendingBatches.remove().onDurable().run();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void purgeOnAFullDiskEndsOnceTheLastGroupIsRemoved(int maxFileCount) throws IOException {
    FullDevice device = new FullDevice(maxFileCount);
    SharedWal wal = new SharedWal(device, new ManualClock());
    wal.recoverGroups();
    wal.createGroup(0, LogSnapshot.createFounding(List.of(1, 2, 3), 1, new byte[0]));
    wal.requestPurge();
    runHousekeeping(wal, device);
    assertThat(wal.isPurging()).isTrue();
    assertThat(device.releasedBeforeFile).isZero();

    wal.removeGroup(0);
    runHousekeeping(wal, device);

    assertThat(wal.isPurging()).isFalse();
    assertThat(device.releasedBeforeFile).isGreaterThanOrEqualTo(3);
  }

  private static void runHousekeeping(SharedWal wal, FullDevice device) {
    for (int step = 0; step < 100; step++) {
      wal.flush();
      device.syncBatches();
      wal.releaseOldFiles(Long.MAX_VALUE);
    }
  }
}
