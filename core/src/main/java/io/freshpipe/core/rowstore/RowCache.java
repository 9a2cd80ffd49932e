package io.freshpipe.core.rowstore;

import static io.freshpipe.core.rowstore.RowIndex.NO_LOCATION;

import io.freshpipe.core.feature.RowState;
import io.freshpipe.core.feature.RowWorkspace;
import io.freshpipe.core.feature.UpdateBatch;
import io.freshpipe.core.feature.ViewProgram;
import org.jspecify.annotations.Nullable;

/**
 * The rows that are expensive to assemble from a base and chains, in two generations. A read moves
 * a row to the young one, so dropping the old one evicts the least recently read in constant time.
 */
final class RowCache implements AutoCloseable {
  private final ViewProgram program;
  private final RowMemory memory;
  private CachedRows young;
  private CachedRows old;

  RowCache(ViewProgram program, RowMemory memory) {
    this.program = program;
    this.memory = memory;
    young = new CachedRows(program, memory);
    old = new CachedRows(program, memory);
  }

  boolean hasRow(int hash, byte[] key) {
    return young.findRow(hash, key, 0, key.length) != NO_LOCATION
        || old.findRow(hash, key, 0, key.length) != NO_LOCATION;
  }

  @Nullable RowState findRow(int hash, byte[] key, long evictionTime, RowWorkspace workspace) {
    int location = young.findRow(hash, key, 0, key.length);
    if (location == NO_LOCATION) {
      location = old.findRow(hash, key, 0, key.length);
      if (location == NO_LOCATION) {
        return null;
      }
      location = old.moveRow(location, hash, young, workspace);
    }
    return young.openRow(location, evictionTime, workspace);
  }

  void addRow(int hash, byte[] key, RowState row, RowWorkspace workspace) {
    young.addRow(hash, key, row, workspace);
  }

  /** Applies a run of {@code batch} if its key is cached. */
  void applyRun(int hash, UpdateBatch batch, int run, long evictionTime) {
    if (!tryApplyRun(young, hash, batch, run, evictionTime)) {
      tryApplyRun(old, hash, batch, run, evictionTime);
    }
  }

  /** Drops the rows that were not read since the previous call. */
  void evictOldRows() {
    old.close();
    old = young;
    young = new CachedRows(program, memory);
  }

  long getMemoryBytes() {
    return young.getMemoryBytes() + old.getMemoryBytes();
  }

  long getHeapBytes() {
    return young.getHeapBytes() + old.getHeapBytes();
  }

  @Override
  public void close() {
    young.close();
    old.close();
  }

  private boolean tryApplyRun(
      CachedRows rows, int hash, UpdateBatch batch, int run, long evictionTime) {
    byte[] array = batch.getArray();
    int location = rows.findRow(hash, array, batch.getKeyStart(run), batch.getKeyLength(run));
    if (location != NO_LOCATION) {
      RowWorkspace workspace = program.acquireWorkspace();
      rows.applyUpdates(
          location,
          array,
          batch.getUpdatesStart(run),
          batch.getUpdatesLength(run),
          evictionTime,
          workspace);
      program.releaseWorkspace(workspace);
    }
    return location != NO_LOCATION;
  }
}
