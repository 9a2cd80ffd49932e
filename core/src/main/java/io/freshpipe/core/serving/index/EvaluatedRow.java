package io.freshpipe.core.serving.index;

import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.storage.rowstore.RowStore;
import java.util.function.BiFunction;

/** A row whose features have been written in this step of the event loop. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record EvaluatedRow(RowStore rows, byte[] key, long offset, long evaluatedAt) {
  /** See {@link RowWorkspace#listMinRecordTimes}. */
  long[] listMinRecordTimes(int featureIndex) {
    return inspectRow(
        (workspace, row) -> workspace.listMinRecordTimes(row, evaluatedAt, featureIndex));
  }

  /** See {@link RowWorkspace#listFingerprints}. */
  long[] listFingerprints(int featureIndex) {
    return inspectRow(
        (workspace, row) -> workspace.listFingerprints(row, evaluatedAt, featureIndex));
  }

  /** See {@link RowWorkspace#findValueTime}. */
  long findValueTime(int featureIndex) {
    return inspectRow((workspace, row) -> workspace.findValueTime(row, evaluatedAt, featureIndex));
  }

  private <T> T inspectRow(BiFunction<RowWorkspace, RowState, T> inspection) {
    RowWorkspace workspace = rows.getProgram().acquireWorkspace();
    T result = inspection.apply(workspace, rows.openRow(key, offset, workspace));
    rows.getProgram().releaseWorkspace(workspace);
    return result;
  }
}
