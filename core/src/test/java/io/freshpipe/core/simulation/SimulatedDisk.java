package io.freshpipe.core.simulation;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.WalDevice;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A node's WAL and files, which outlive its processes. */
final class SimulatedDisk {
  private static final int FILE_BYTES = 8192;

  private final List<StoredBatch> batches = new ArrayList<>();
  private final MemoryFileStore files;
  private int syncedCount;
  private long appendedBytes;
  private long syncedBytes;
  private long maxSyncedBytes = Long.MAX_VALUE;

  @SuppressWarnings("ArrayRecordComponent")
  private record StoredBatch(long fileNumber, byte[] bytes) {}

  SimulatedDisk() {
    this(new MemoryFileStore());
  }

  private SimulatedDisk(MemoryFileStore files) {
    this.files = files;
  }

  MemoryFileStore getFiles() {
    return files;
  }

  /** Lets the WAL allocate no more files. It stalls after {@code preallocatedBytes}. */
  void limitWal(long preallocatedBytes) {
    maxSyncedBytes = syncedBytes + preallocatedBytes;
  }

  void removeWalLimit() {
    maxSyncedBytes = Long.MAX_VALUE;
  }

  boolean isWalExhausted() {
    return syncedBytes >= maxSyncedBytes;
  }

  SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk(files.copy());
    copy.batches.addAll(batches);
    copy.appendedBytes = appendedBytes;
    return copy;
  }

  /** Loses some of the batches that are not synced, as a power failure does. */
  void loseUnsyncedBatches(RandomGenerator random) {
    truncateWal(random.nextInt(syncedCount, batches.size() + 1));
  }

  /** Replaces the WAL by that of an earlier copy, and keeps the files. */
  void restoreWal(SimulatedDisk backup) {
    batches.clear();
    batches.addAll(backup.batches);
    appendedBytes = backup.appendedBytes;
  }

  boolean hasTextInWal(String text) {
    return batches.stream()
        .anyMatch(batch -> new String(batch.bytes(), StandardCharsets.ISO_8859_1).contains(text));
  }

  List<String> listHistoryFiles() {
    return files.listAllFiles().stream()
        .map(FileStore.FileInfo::name)
        .filter(name -> name.contains("/history/"))
        .toList();
  }

  /** Deletes the partitions' files that can be recomputed from history. */
  void deleteRowFiles() {
    files.listAllFiles().stream()
        .map(FileStore.FileInfo::name)
        .filter(name -> name.startsWith("partitions/") && !name.contains("/history/"))
        .forEach(files::deletePath);
  }

  /** Damages one batch, which ends recovery there. */
  void corruptWal(RandomGenerator random) {
    truncateWal(random.nextInt(batches.size() + 1));
  }

  void corruptFile(RandomGenerator random) {
    List<FileStore.FileInfo> candidates =
        files.listAllFiles().stream().filter(file -> file.sizeBytes() > 0).toList();
    if (!candidates.isEmpty()) {
      FileStore.FileInfo file = candidates.get(random.nextInt(candidates.size()));
      files.corruptByte(file.name(), random.nextLong(file.sizeBytes()));
    }
  }

  /**
   * Opens the WAL for one process.
   *
   * @param syncScheduler runs an action, in order, when a sync ends; never after the process has
   */
  WalDevice openWal(Consumer<Runnable> syncScheduler) {
    return new WalDevice() {
      @Override
      public void recoverBatches(BatchConsumer consumer) {
        syncedCount = batches.size();
        batches.forEach(batch -> consumer.accept(batch.fileNumber(), batch.bytes()));
      }

      @Override
      public long appendBatch(byte[] batch, Runnable onDurable) {
        long fileNumber = appendedBytes / FILE_BYTES;
        appendedBytes += batch.length;
        batches.add(new StoredBatch(fileNumber, batch));
        syncScheduler.accept(
            () -> {
              syncedCount++;
              syncedBytes += batch.length;
              onDurable.run();
            });
        return fileNumber;
      }

      @Override
      public int stopRecycling() {
        return FILE_BYTES;
      }

      @Override
      public boolean isLowOnSpace() {
        return maxSyncedBytes != Long.MAX_VALUE;
      }

      @Override
      public void releaseFilesBefore(long fileNumber) {
        int batchCount = batches.size();
        batches.subList(0, syncedCount).removeIf(batch -> batch.fileNumber() < fileNumber);
        syncedCount -= batchCount - batches.size();
      }
    };
  }

  private void truncateWal(int batchCount) {
    batches.subList(batchCount, batches.size()).clear();
    syncedCount = Math.min(syncedCount, batchCount);
  }
}
