package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.compute.feature.RowState;
import org.jspecify.annotations.Nullable;

/** Appends updates to chains, so that no row of the base is read. */
final class ChainSink implements RowSink {
  private final LayeredRows rows;
  private byte[] key = new byte[0];
  private int keyLength;

  ChainSink(LayeredRows rows) {
    this.rows = rows;
  }

  @Override
  public boolean tryBeginRow(byte[] newKey, int newKeyLength) {
    key = newKey;
    keyLength = newKeyLength;
    return true;
  }

  @Override
  public @Nullable RowState openRow() {
    return null;
  }

  @Override
  public void addUpdates(byte[] array, int length) {
    rows.appendUpdates(RowTable.hashKey(key, 0, keyLength), key, 0, keyLength, array, 0, length);
  }

  @Override
  public int endRow() {
    return 0;
  }
}
