package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.compute.feature.UpdateBatch;

/**
 * The newest updates of any rows that one thread uses. A partition's live batch has a few updates,
 * and each misses the CPU's cache several times on the way to its chain. Here they wait for those
 * of other partitions and groups, so that their misses overlap. See journal/live-rows-cost.md.
 */
final class UpdateBuffer {
  private static final int MAX_BYTES = 8 << 10;
  private static final int MAX_RUN_COUNT = 128;
  private static final int FILTER_WORD_COUNT = 128;

  /** Covers a typical key node, or a typical update. */
  private static final int PREFETCHED_BYTES = 36;

  private final UpdateBatch updates = new UpdateBatch();
  // For each run. The first runCount elements are in use.
  private final LayeredRows[] targets = new LayeredRows[MAX_RUN_COUNT];
  private final int[] keyHashes = new int[MAX_RUN_COUNT];
  // Has a bit for each hash in use.
  private final long[] filter = new long[FILTER_WORD_COUNT];
  private final long[] addresses = new long[MAX_RUN_COUNT];
  private final int[] addressRuns = new int[MAX_RUN_COUNT];
  private int runCount;

  // Keeps the compiler from removing the loads of prefetchChains.
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  /** Copies {@code batch}, or appends it to the chains of {@code target} at once if it is large. */
  void addBatch(LayeredRows target, UpdateBatch batch) {
    if (!hasSpaceFor(batch)) {
      flush();
    }
    if (hasSpaceFor(batch)) {
      addRuns(target, batch, 0, batch.getRunCount());
      updates.addBatch(batch);
      return;
    }
    int record = 0;
    for (int firstRun = 0; firstRun < batch.getRunCount(); firstRun += MAX_RUN_COUNT) {
      addRuns(target, batch, firstRun, Math.min(batch.getRunCount(), firstRun + MAX_RUN_COUNT));
      record = appendRuns(batch, firstRun, record);
    }
  }

  /** Calls {@link #flush} if an update may have the key with {@code hash}, in any rows. */
  void flushKey(int hash) {
    if ((filter[computeFilterIndex(hash)] & 1L << hash) != 0) {
      flush();
    }
  }

  /** Moves all updates to their chains. */
  void flush() {
    if (runCount > 0) {
      appendRuns(updates, 0, 0);
      updates.clear();
    }
  }

  private boolean hasSpaceFor(UpdateBatch batch) {
    return runCount + batch.getRunCount() <= MAX_RUN_COUNT
        && updates.getByteCount() + batch.getByteCount() <= MAX_BYTES;
  }

  private void addRuns(LayeredRows target, UpdateBatch batch, int firstRun, int endRun) {
    for (int run = firstRun; run < endRun; run++) {
      int hash =
          RowTable.hashKey(batch.getArray(), batch.getKeyStart(run), batch.getKeyLength(run));
      filter[computeFilterIndex(hash)] |= 1L << hash;
      keyHashes[runCount] = hash;
      targets[runCount++] = target;
    }
  }

  /** Appends the runs from {@code firstRun} on, and returns the record that follows them. */
  @SuppressWarnings("NullAway") // Unused targets are null, so that closed rows can be collected.
  private int appendRuns(UpdateBatch batch, int firstRun, int firstRecord) {
    prefetchChains();
    int record = firstRecord;
    for (int i = 0; i < runCount; i++) {
      record = targets[i].appendRun(keyHashes[i], batch, firstRun + i, record);
      filter[computeFilterIndex(keyHashes[i])] = 0;
      targets[i] = null;
    }
    runCount = 0;
    return record;
  }

  /** Loads index slots, key nodes and the ends of chains, in short loops whose misses overlap. */
  private void prefetchChains() {
    long checksum = 0;
    for (int i = 0; i < runCount; i++) {
      checksum += targets[i].getNewestChains().prefetchSlot(keyHashes[i]);
    }
    for (int i = 0; i < runCount; i++) {
      checksum += targets[i].prefetchJournal();
    }
    prefetchChecksum = checksum;
    int addressCount = 0;
    for (int i = 0; i < runCount; i++) {
      addresses[addressCount] = targets[i].getNewestChains().findKeyAddress(keyHashes[i]);
      addressRuns[addressCount] = i;
      addressCount += addresses[addressCount] == 0 ? 0 : 1;
    }
    PagePool pool = targets[0].getMemory().getPool();
    prefetchChecksum += pool.prefetchAddresses(addresses, addressCount, PREFETCHED_BYTES);
    for (int i = 0; i < addressCount; i++) {
      addresses[i] = targets[addressRuns[i]].getNewestChains().findEndAddress(addresses[i]);
    }
    prefetchChecksum += pool.prefetchAddresses(addresses, addressCount, PREFETCHED_BYTES);
  }

  private static int computeFilterIndex(int hash) {
    return Integer.divideUnsigned(hash, Long.SIZE) & (FILTER_WORD_COUNT - 1);
  }
}
