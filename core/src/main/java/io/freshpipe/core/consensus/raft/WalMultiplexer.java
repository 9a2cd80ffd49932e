package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.WalDevice;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/**
 * Gives each event loop of a node its own {@link SharedWal} on one device, so that they share
 * syncs. A batch does not name its loop, so a restart may divide the groups differently.
 * Thread-safe.
 */
public final class WalMultiplexer {
  /**
   * A node's partitions compact at different times, and each purge writes all of their entries
   * again.
   */
  private static final long PURGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int MAX_PADDING_BYTES = 128 << 10;

  private final WalDevice device;
  private final Map<SharedWal, Long> oldestNeededFiles = new LinkedHashMap<>();
  private final Map<SharedWal, Integer> groupCounts = new LinkedHashMap<>();
  private final Map<SharedWal, Long> tailSizes = new LinkedHashMap<>();
  private final AtomicLong submittedBytes = new AtomicLong();
  private long releasedBeforeFile;
  private long lastBatchFile;
  private long nextPurgeNanos = Long.MIN_VALUE;
  private boolean isPurgeRequested;
  private long paddingEndBytes;
  private long purgedBytes;
  // The first file after the padding, or the highest value while that is unknown.
  private long purgeEndFile;
  // The batch that ends a purge of a WAL without groups.
  private long endBatchFile;
  private AtomicBoolean isEndBatchDurable = new AtomicBoolean();

  public WalMultiplexer(WalDevice device) {
    this.device = device;
  }

  /**
   * Returns a WAL whose callbacks run on {@code eventLoop}. Must precede {@link #recoverGroups}.
   */
  public SharedWal openWal(NodeClock clock, Executor eventLoop) {
    return new SharedWal(this, clock, eventLoop);
  }

  /** Reads the device before any loop runs, and returns the groups, each in its owner's WAL. */
  public synchronized List<GroupStorage> recoverGroups(IntFunction<SharedWal> ownerOfGroup)
      throws IOException {
    device.recoverBatches(
        (fileNumber, batch) -> {
          SharedWal.recoverBatch(batch, fileNumber, ownerOfGroup);
          submittedBytes.addAndGet(batch.length);
        });
    return oldestNeededFiles.keySet().stream()
        .flatMap(wal -> wal.finishRecovery().stream())
        .toList();
  }

  synchronized long appendBatch(byte[] batch, Runnable onDurable) {
    long fileNumber = device.appendBatch(batch, onDurable);
    lastBatchFile = fileNumber;
    if (submittedBytes.getAndAdd(batch.length) >= paddingEndBytes) {
      purgeEndFile = Math.min(purgeEndFile, fileNumber);
    }
    return fileNumber;
  }

  /** Returns the bytes of all loops' batches, the recovered ones included. */
  long getSubmittedBytes() {
    return submittedBytes.get();
  }

  /** Records the number of groups in {@code wal}, and returns that of all loops. */
  synchronized int updateGroupCount(SharedWal wal, int groupCount) {
    groupCounts.put(wal, groupCount);
    return groupCounts.values().stream().mapToInt(Integer::intValue).sum();
  }

  /**
   * Records the bytes of the uncompacted entries in {@code wal}, and returns those of all loops.
   */
  synchronized long updateTailBytes(SharedWal wal, long tailBytes) {
    tailSizes.put(wal, tailBytes);
    return tailSizes.values().stream().mapToLong(Long::longValue).sum();
  }

  synchronized boolean isPurging() {
    return isPurgeRequested || isPurgeUnfinished();
  }

  private boolean isPurgeUnfinished() {
    return releasedBeforeFile < purgeEndFile;
  }

  private boolean hasGroups() {
    return Collections.min(oldestNeededFiles.values()) != Long.MAX_VALUE;
  }

  synchronized void requestPurge() {
    isPurgeRequested = true;
  }

  /**
   * Fills the existing files in small steps, after a request. Returns the value of {@link
   * #getSubmittedBytes} before which every group must be written again.
   */
  synchronized long continuePurge(long nowNanos) {
    if (isPurgeRequested && nowNanos >= nextPurgeNanos && canAppendPadding()) {
      nextPurgeNanos = nowNanos + PURGE_INTERVAL_NANOS;
      isPurgeRequested = false;
      purgeEndFile = Long.MAX_VALUE;
      paddingEndBytes = getSubmittedBytes() + device.stopRecycling();
    }
    long remainingBytes = paddingEndBytes - getSubmittedBytes();
    if (remainingBytes <= 0) {
      purgedBytes = paddingEndBytes;
      if (isPurgeUnfinished() && !hasGroups() && endBatchFile != purgeEndFile) {
        // No group is written again, so this batch starts the file that outlasts the others.
        AtomicBoolean isDurable = new AtomicBoolean();
        isEndBatchDurable = isDurable;
        appendBatch(SharedWal.createPadding(0), () -> isDurable.set(true));
        endBatchFile = purgeEndFile;
      }
    } else if (canAppendPadding()) {
      appendBatch(
          SharedWal.createPadding((int) Math.min(remainingBytes, MAX_PADDING_BYTES)), () -> {});
    }
    return purgedBytes;
  }

  /** A WAL without groups frees each file that the padding has filled. */
  private boolean canAppendPadding() {
    return !isLowOnSpace() || !hasGroups();
  }

  boolean isLowOnSpace() {
    return device.isLowOnSpace();
  }

  /** Keeps every file that is not yet released for {@code wal}, and returns the first. */
  synchronized long retainFiles(SharedWal wal) {
    oldestNeededFiles.put(wal, releasedBeforeFile);
    return releasedBeforeFile;
  }

  /**
   * Releases the files below {@code fileNumber} for {@code wal}, and frees those that no WAL needs.
   */
  synchronized void releaseFilesBefore(SharedWal wal, long fileNumber) {
    oldestNeededFiles.put(wal, fileNumber);
    long oldestNeededFile = Collections.min(oldestNeededFiles.values());
    if (!hasGroups()) {
      oldestNeededFile = isEndBatchDurable.get() ? endBatchFile : 0;
      if (isLowOnSpace()) {
        // The next file needs this space. A purge still ends only with its durable end batch.
        device.releaseFilesBefore(lastBatchFile);
      }
    }
    if (oldestNeededFile > releasedBeforeFile) {
      releasedBeforeFile = oldestNeededFile;
      device.releaseFilesBefore(oldestNeededFile);
    }
  }
}
