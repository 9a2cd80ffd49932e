package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A row that depends on no workspace, in the form in which {@link CachedRows} keeps it.
 *
 * @param decoded null if the row is packed
 * @param state the encoding of a packed row
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
record DetachedRow(@Nullable RowState decoded, byte[] state) {
  private static final byte[] NO_BYTES = new byte[0];

  /**
   * Packs {@code row} if it takes at most {@code maxPackedBytes}. It stays readable.
   *
   * @param previousStateBytes the size of the encoding that {@code row} was decoded from
   */
  static DetachedRow create(
      RowState row, int previousStateBytes, int maxPackedBytes, RowWorkspace workspace) {
    // Measuring a row repacks it, which takes time in proportion to its size.
    if (previousStateBytes <= maxPackedBytes && workspace.removeExpired(row) <= maxPackedBytes) {
      ByteWriter state = workspace.encodeRow(row);
      if (state.getSize() <= maxPackedBytes) {
        return new DetachedRow(null, state.toByteArray());
      }
    }
    return createDecoded(row, workspace);
  }

  static DetachedRow createDecoded(RowState row, RowWorkspace workspace) {
    workspace.detachRow(row);
    return new DetachedRow(row, NO_BYTES);
  }

  /** Returns the decoded row, or a copy of the packed one in {@code workspace}. */
  RowState openRow(long evictionTime, RowMemory memory, RowWorkspace workspace) {
    if (decoded == null) {
      return workspace.decodeRow(
          state, 0, state.length, state.length, evictionTime, memory.getMaxRowBytes());
    }
    decoded.setEvictionTime(evictionTime);
    return decoded;
  }
}
