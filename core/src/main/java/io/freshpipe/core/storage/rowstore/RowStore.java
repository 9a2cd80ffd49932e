package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.protocol.ByteWriter;
import java.util.function.IntPredicate;

/** The rows of one program in one partition, as the index stage and reads use them. */
public interface RowStore {
  /** Selects every update applied so far. */
  long NEWEST_OFFSET = Long.MAX_VALUE;

  ViewProgram getProgram();

  /**
   * Applies {@code batch}, and may discard what no answer from {@code evictionTime} on needs. It
   * does no I/O.
   */
  void applyUpdates(UpdateBatch batch, long evictionTime);

  /** Returns the highest eviction time so far, or {@link Long#MIN_VALUE}. */
  long getEvictionTime();

  /**
   * Returns a bit for each rank among a partition's replicas at which the shard would read many of
   * this program's rows from disk.
   */
  default int getColdRankMask() {
    return 0;
  }

  /** Returns the lowest log offset at which rows can be opened. */
  long getMinOffset();

  /**
   * Returns whether the row of {@code key} can be opened now. Otherwise it is loaded in the
   * background, and the caller tries again in {@code onLoaded}, and at each tick until then.
   */
  boolean prepareRow(byte[] key, long offset, Runnable onLoaded);

  /** Returns the stored size of a prepared row, without decoding it. */
  long estimateRowBytes(byte[] key, long offset);

  /**
   * Returns a row with the applied updates through {@code offset}. It is valid until the next use
   * of this store or of {@code workspace}. {@link #prepareRow} must have returned true in this
   * event loop step.
   */
  RowState openRow(byte[] key, long offset, RowWorkspace workspace);

  /** Like {@link #openRow}, for a row that is only evaluated, at {@code evaluatedAt}. */
  default RowState openRowForAnswer(
      byte[] key, long offset, long evaluatedAt, RowWorkspace workspace) {
    return openRow(key, offset, workspace);
  }

  /**
   * Writes one {@link ValueTag} value for each feature of a prepared row. Returns false instead if
   * the row {@link RowState#isOversized is oversized}.
   *
   * @param evaluatedAt at least {@link #getEvictionTime}
   */
  default boolean writeFeatures(byte[] key, long evaluatedAt, ByteWriter output) {
    return writeFeatures(key, NEWEST_OFFSET, evaluatedAt, _ -> true, output);
  }

  /**
   * Writes null for each unused feature. A list ends early, which leaves the output invalid, if
   * {@code isFeatureUsed} turns false within it.
   */
  default boolean writeFeatures(
      byte[] key, long offset, long evaluatedAt, IntPredicate isFeatureUsed, ByteWriter output) {

    if (evaluatedAt < getEvictionTime()) {
      throw new IllegalArgumentException(
          "evaluatedAt " + evaluatedAt + " is before the eviction time " + getEvictionTime());
    }
    RowWorkspace workspace = getProgram().acquireWorkspace();
    RowState row = openRowForAnswer(key, offset, evaluatedAt, workspace);
    boolean isReadable = !row.isOversized(evaluatedAt);
    if (isReadable) {
      workspace.writeAnswer(row, evaluatedAt, isFeatureUsed, output);
    } else {
      getProgram().recordOversizedRow();
    }
    getProgram().releaseWorkspace(workspace);
    return isReadable;
  }
}
