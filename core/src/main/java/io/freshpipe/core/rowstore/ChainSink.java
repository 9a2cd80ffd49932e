package io.freshpipe.core.rowstore;

import io.freshpipe.core.feature.RowState;
import org.jspecify.annotations.Nullable;

/** Appends updates to chains, so that no row of the base is read. */
final class ChainSink implements RowSink {
  private final UpdateChains chains;
  private byte[] key = new byte[0];
  private int keyLength;

  ChainSink(UpdateChains chains) {
    this.chains = chains;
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
    chains.appendUpdates(key, keyLength, array, length);
  }

  @Override
  public int endRow() {
    return 0;
  }
}
