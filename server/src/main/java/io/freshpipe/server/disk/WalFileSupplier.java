package io.freshpipe.server.disk;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares files ahead of the WAL writer and frees released ones, on a thread of its own. */
final class WalFileSupplier {
  private static final Logger LOGGER = LoggerFactory.getLogger(WalFileSupplier.class);
  private static final int SPARE_FILE_COUNT = 2;
  private static final long RETRY_DELAY_MILLIS = 200;

  private final WalDirectory directory;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();

  // Guarded by lock.
  private final Map<Long, Long> saltsByFileNumber = new HashMap<>();
  private long writerFileNumber;
  private long requestedFirstFileNumber;
  private long minRecycledFileNumber;
  private boolean stopped;

  // Owned by the supplier's thread.
  private long nextFileNumber;
  private long firstFileNumber;
  private volatile boolean preparationFailed;

  WalFileSupplier(WalDirectory directory, WalFormat format, WalRecovery.Result recovered) {
    this.directory = directory;
    firstFileNumber = recovered.firstFileNumber();
    writerFileNumber = format.getFileNumber(recovered.endPosition());
    nextFileNumber = writerFileNumber;
    if (recovered.salt().isPresent()) {
      saltsByFileNumber.put(nextFileNumber++, recovered.salt().getAsLong());
    }
  }

  /** Waits until a file is prepared, and returns its salt; or empty after {@link #requestStop}. */
  OptionalLong takeFile(long fileNumber) {
    lock.lock();
    try {
      writerFileNumber = fileNumber;
      changed.signalAll();
      while (!saltsByFileNumber.containsKey(fileNumber) && !stopped) {
        changed.awaitUninterruptibly();
      }
      Long salt = saltsByFileNumber.remove(fileNumber);
      return salt == null ? OptionalLong.empty() : OptionalLong.of(salt);
    } finally {
      lock.unlock();
    }
  }

  void releaseFilesBefore(long fileNumber) {
    updateState(() -> requestedFirstFileNumber = Math.max(requestedFirstFileNumber, fileNumber));
  }

  /** Any thread may call this. */
  boolean hasPreparationFailed() {
    return preparationFailed;
  }

  /**
   * Deletes, once they are free, the files up to the spares of {@code fileNumber}. Returns the
   * count from that one on.
   */
  int stopRecycling(long fileNumber) {
    updateState(() -> minRecycledFileNumber = fileNumber + SPARE_FILE_COUNT + 1);
    return SPARE_FILE_COUNT + 1;
  }

  void requestStop() {
    updateState(() -> stopped = true);
  }

  /** Runs until {@link #requestStop}, and completes the releases requested before it. */
  void supplyFiles() throws IOException, InterruptedException {
    while (true) {
      long releasableBefore;
      boolean stopping;
      boolean needsFile;
      boolean recyclesFiles;
      lock.lock();
      try {
        if (preparationFailed && !stopped) {
          boolean _ = changed.await(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
        while (!stopped && !needsFile() && getReleasableBefore() <= firstFileNumber) {
          changed.await();
        }
        releasableBefore = getReleasableBefore();
        needsFile = needsFile();
        stopping = stopped;
        recyclesFiles = firstFileNumber >= minRecycledFileNumber;
      } finally {
        lock.unlock();
      }
      if (releasableBefore > firstFileNumber) {
        directory.releaseFilesBefore(releasableBefore);
        firstFileNumber = releasableBefore;
      }
      if (!recyclesFiles) {
        directory.deleteFreeFiles();
      }
      if (stopping) {
        return;
      }
      if (needsFile) {
        prepareNextFile();
      }
    }
  }

  private boolean needsFile() {
    return nextFileNumber <= writerFileNumber + SPARE_FILE_COUNT;
  }

  private long getReleasableBefore() {
    return Math.min(requestedFirstFileNumber, writerFileNumber);
  }

  /** A failure, such as a full disk, loses no batch, so it is retried while the writer waits. */
  private void prepareNextFile() {
    long fileNumber = nextFileNumber;
    try {
      long salt = directory.prepareFile(fileNumber);
      updateState(() -> saltsByFileNumber.put(fileNumber, salt));
      nextFileNumber++;
      if (preparationFailed) {
        LOGGER.info("Prepared WAL file {} after earlier failures", fileNumber);
      }
      preparationFailed = false;
    } catch (IOException exception) {
      if (!preparationFailed) {
        LOGGER.error("Cannot prepare WAL file {}; retrying: {}", fileNumber, exception.toString());
      }
      preparationFailed = true;
    }
  }

  private void updateState(Runnable update) {
    lock.lock();
    try {
      update.run();
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
