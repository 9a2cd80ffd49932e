package io.freshpipe.core.rowstore;

import java.io.Closeable;
import java.io.IOException;

/** The blocks of a base: in memory, in a local file or in a peer's. */
interface BlockSource extends Closeable {
  /** Copies the blocks from {@code firstBlock} to {@code endBlock - 1} into {@code destination}. */
  void readBlocks(BaseIndex index, int firstBlock, int endBlock, byte[] destination)
      throws IOException;

  @Override
  default void close() throws IOException {}
}
