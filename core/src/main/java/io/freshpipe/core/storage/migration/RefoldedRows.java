package io.freshpipe.core.storage.migration;

import io.freshpipe.core.compute.feature.Projector;
import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.protocol.record.FieldValues;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The encoded rows of the keys that a migration folds again, on the heap. */
final class RefoldedRows {
  private static final int ENTRY_HEAP_BYTES = 80;

  private final NavigableMap<byte[], byte[]> statesByKey = new TreeMap<>(Arrays::compareUnsigned);
  private final UpdateBatch updates = new UpdateBatch();
  private final Projector projector;
  private final RowWorkspace workspace;
  private final long evictionTime;
  private final long maxRowBytes;
  private long heapBytes;

  RefoldedRows(ViewProgram program, long evictionTime, long maxRowBytes) {
    this.evictionTime = evictionTime;
    this.maxRowBytes = maxRowBytes;
    projector = program.createProjector();
    projector.setEvictionTime(evictionTime);
    workspace = program.createRewriteWorkspace();
  }

  void addKey(byte[] key) {
    if (statesByKey.putIfAbsent(key, new byte[0]) == null) {
      heapBytes += ENTRY_HEAP_BYTES + key.length;
    }
  }

  /** Ignores a record whose key was not added. */
  void foldRecord(
      int streamId,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      FieldValues record,
      long offset,
      boolean isBackfill) {
    if (statesByKey.containsKey(Arrays.copyOfRange(keyArray, keyStart, keyStart + keyLength))) {
      projector.projectEvent(
          streamId, keyArray, keyStart, keyLength, record, offset, isBackfill, updates);
      if (updates.isFull()) {
        applyUpdates();
      }
    }
  }

  NavigableMap<byte[], byte[]> getStatesByKey() {
    applyUpdates();
    return statesByKey;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  private void applyUpdates() {
    for (int run = 0; run < updates.getRunCount(); run++) {
      byte[] key =
          Arrays.copyOfRange(
              updates.getArray(), updates.getKeyStart(run), updates.getUpdatesStart(run));
      byte[] state = Objects.requireNonNull(statesByKey.get(key));
      RowState row =
          workspace.decodeRow(state, 0, state.length, state.length, evictionTime, maxRowBytes);
      workspace.addUpdates(
          row, updates.getArray(), updates.getUpdatesStart(run), updates.getUpdatesLength(run));
      workspace.removeExpired(row);
      byte[] newState = workspace.encodeRow(row).toByteArray();
      statesByKey.put(key, newState);
      heapBytes += newState.length - state.length;
    }
    updates.clear();
  }
}
