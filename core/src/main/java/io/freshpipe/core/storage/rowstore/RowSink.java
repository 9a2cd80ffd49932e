package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.compute.feature.RowState;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Takes the updates of one key after another, in ascending key order. */
public interface RowSink {
  /**
   * Starts the row of the first {@code keyLength} bytes of {@code key}, which must not change until
   * {@link #endRow}. Returns false if a slice's work was not enough, and the call must be repeated.
   */
  boolean tryBeginRow(byte[] key, int keyLength) throws IOException;

  /** Returns the row in decoded form, for many updates; or null if the sink decodes no rows. */
  @Nullable RowState openRow();

  /** Adds the encoded updates in the first {@code length} bytes of {@code array}. */
  void addUpdates(byte[] array, int length);

  /** Stores the row, and returns the work since the previous one, in encoded bytes. */
  int endRow() throws IOException;
}
