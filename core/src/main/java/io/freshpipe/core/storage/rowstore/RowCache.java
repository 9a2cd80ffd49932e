package io.freshpipe.core.storage.rowstore;

import static io.freshpipe.core.storage.rowstore.RowIndex.NO_LOCATION;

import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.rowstore.UpdateChains.Prefix;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that are expensive to assemble from a base and chains. A row takes its updates from the
 * chains when it is used, so many of them share the cache misses of opening it.
 *
 * <p>There are two generations. A use moves a row to the young one, so dropping the old one evicts
 * the least recently used rows in constant time.
 */
final class RowCache {
  /** The rest of the heap is for large rows, which cost more to decode again. */
  private static final double MAX_HEAP_FRACTION_FOR_HOT_ROWS = 0.25;

  private final HotRowDetector hotRows = new HotRowDetector();
  private final ViewProgram program;
  private final RowMemory memory;
  private CachedRows young;
  private CachedRows old;
  // Those of the generations. They reject most keys without the cache misses of the rest.
  private RowIndex youngIndex;
  private RowIndex oldIndex;
  private boolean areOldRowsExpiring;
  // Chains that are in the base by now, and that the rows of the old generation may still lack.
  private @Nullable UpdateChains mergedChains;

  RowCache(ViewProgram program, RowMemory memory) {
    this.program = program;
    this.memory = memory;
    young = new CachedRows(program, memory);
    old = new CachedRows(program, memory);
    youngIndex = young.getIndex();
    oldIndex = old.getIndex();
  }

  /** Returns a value whose loads bring a key's index slots into the CPU's cache. */
  long prefetchSlots(int hash) {
    return youngIndex.loadFirstSlot(hash) + oldIndex.loadFirstSlot(hash);
  }

  boolean hasRow(int hash, byte[] key) {
    return mayHaveRow(hash)
        && (young.findRow(hash, key, 0, key.length) != NO_LOCATION
            || old.findRow(hash, key, 0, key.length) != NO_LOCATION);
  }

  boolean mayHaveRow(int hash) {
    return youngIndex.findLocation(hash, 0) != NO_LOCATION
        || oldIndex.findLocation(hash, 0) != NO_LOCATION;
  }

  long getRowBytes(int hash, byte[] key) {
    return young.getRowBytes(hash, key) + old.getRowBytes(hash, key);
  }

  /** Returns whether a row is cached, and has no update beyond {@code prefixes}. */
  boolean hasRowWithin(int hash, byte[] key, List<Prefix> prefixes) {
    return hasRow(hash, key) && isWithin(prefixes);
  }

  /**
   * Returns a row with exactly the updates of {@code prefixes}, or null unless {@link
   * #hasRowWithin}.
   */
  @Nullable RowState findRow(
      int hash,
      byte[] key,
      List<Prefix> prefixes,
      long evictionTime,
      long evaluatedAt,
      RowWorkspace workspace) {
    int location =
        mayHaveRow(hash) && isWithin(prefixes)
            ? refreshRow(hash, key, prefixes, evictionTime, workspace)
            : NO_LOCATION;
    if (location == NO_LOCATION) {
      return null;
    }
    boolean isHot = young.isPacked(location) && recordFold(hash, evictionTime);
    RowState row =
        young.openRow(location, evictionTime, isHot ? CachedRows.ANY_TIME : evaluatedAt, workspace);
    if (isHot) {
      young.keepDecoded(location, row, workspace);
    }
    return row;
  }

  /**
   * Records that a read has decoded a row and folded its pending updates, and returns whether the
   * row should stay decoded, so that it takes each update once.
   */
  boolean recordFold(int hash, long evictionTime) {
    return hotRows.recordRead(hash, evictionTime)
        && memory.getHeapFraction() < MAX_HEAP_FRACTION_FOR_HOT_ROWS;
  }

  /**
   * Applies the updates of {@code prefixes} that a row lacks. Returns false if it is not cached.
   */
  boolean tryRefreshRow(
      int hash, byte[] key, List<Prefix> prefixes, long evictionTime, RowWorkspace workspace) {
    return refreshRow(hash, key, prefixes, evictionTime, workspace) != NO_LOCATION;
  }

  /** Adds a row. The caller records its updates with {@link UpdateChains#setCachedBytes}. */
  void addRow(int hash, byte[] key, DetachedRow row) {
    young.addRow(hash, key, row);
  }

  /** Drops the rows that were not used since the previous call or merge. */
  void evictOldRows() {
    closeOldRows();
    old = young;
    oldIndex = youngIndex;
    young = new CachedRows(program, memory);
    youngIndex = young.getIndex();
  }

  /** Marks all rows for {@link #evictExpiredRows}, until their next use. */
  void startExpiry() {
    evictOldRows();
    areOldRowsExpiring = true;
  }

  /** Takes over chains that are no longer among the layers, and starts an expiry. */
  void retireChains(UpdateChains chains) {
    startExpiry();
    chains.markMerged();
    mergedChains = chains;
    if (old.getMemoryBytes() == 0) {
      evictExpiredRows();
    }
  }

  /** Frees the rows that were not used since {@link #startExpiry}, and any merged chains. */
  void evictExpiredRows() {
    if (areOldRowsExpiring) {
      closeOldRows();
      old = new CachedRows(program, memory);
      oldIndex = old.getIndex();
    }
  }

  long getMemoryBytes() {
    return young.getMemoryBytes()
        + old.getMemoryBytes()
        + (mergedChains == null ? 0 : mergedChains.getMemoryBytes());
  }

  long getHeapBytes() {
    return young.getHeapBytes() + old.getHeapBytes();
  }

  void evictAllRows() {
    evictOldRows();
    evictOldRows();
  }

  private void closeOldRows() {
    old.close();
    areOldRowsExpiring = false;
    if (mergedChains != null) {
      mergedChains.release();
      mergedChains = null;
    }
  }

  private static boolean isWithin(List<Prefix> prefixes) {
    for (Prefix prefix : prefixes) {
      if (prefix.getCachedBytes() > prefix.endByte()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the refreshed row's location in the young generation, or {@code NO_LOCATION}. */
  private int refreshRow(
      int hash, byte[] key, List<Prefix> prefixes, long evictionTime, RowWorkspace workspace) {
    int location = young.findRow(hash, key, 0, key.length);
    if (location == NO_LOCATION) {
      location = moveOldRow(hash, key, evictionTime, workspace);
    }
    if (location != NO_LOCATION) {
      young.prefetchDecodedRow(location);
      for (Prefix prefix : prefixes) {
        location = applyChain(location, prefix, evictionTime, workspace);
      }
    }
    return location;
  }

  private int moveOldRow(int hash, byte[] key, long evictionTime, RowWorkspace workspace) {
    int oldLocation = old.findRow(hash, key, 0, key.length);
    if (oldLocation == NO_LOCATION) {
      return NO_LOCATION;
    }
    int location = old.moveRow(oldLocation, hash, young, workspace);
    if (mergedChains == null) {
      return location;
    }
    int keyNode = mergedChains.findKeyNode(hash, key);
    Prefix merged = new Prefix(mergedChains, keyNode, mergedChains.getChainBytes(keyNode));
    return applyChain(location, merged, evictionTime, workspace);
  }

  /** Returns the row's new location. */
  private int applyChain(int location, Prefix prefix, long evictionTime, RowWorkspace workspace) {
    UpdateChains.Range range = prefix.getRange(prefix.getCachedBytes());
    int byteCount = range.getByteCount();
    if (byteCount <= 0) {
      return location;
    }
    prefix.markCached();
    if (byteCount <= LayeredRows.MAX_INLINE_CHAIN_BYTES) {
      byte[] updates = workspace.getUpdateBuffer(byteCount);
      range.copyTo(updates, 0);
      return young.applyUpdates(location, updates, 0, byteCount, evictionTime, workspace);
    }
    int newLocation = location;
    UpdateChains.Reader reader = new UpdateChains.Reader();
    reader.selectRange(range);
    for (int size = reader.readChunk(); size > 0; size = reader.readChunk()) {
      newLocation =
          young.applyUpdates(newLocation, reader.getChunk(), 0, size, evictionTime, workspace);
    }
    return newLocation;
  }
}
