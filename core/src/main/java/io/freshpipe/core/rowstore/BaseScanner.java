package io.freshpipe.core.rowstore;

import java.io.Closeable;
import java.io.IOException;

/** Reads a base from its first row to its last, in chunks of whole blocks. */
final class BaseScanner implements Closeable {
  private static final int CHUNK_BYTES = 256 << 10;

  final BlockCursor row = new BlockCursor();

  private final BaseIndex index;
  private final BlockSource source;
  private int nextBlock;

  /** Takes over {@code source}. */
  BaseScanner(BaseIndex index, BlockSource source) {
    this.index = index;
    this.source = source;
  }

  /** Moves {@link #row} before the first row of the next chunk. Returns its size; 0 at the end. */
  int readChunk() throws IOException {
    int firstBlock = nextBlock;
    int size = 0;
    while (nextBlock < index.getBlockCount()
        && (size == 0 || size + index.getLength(nextBlock) <= CHUNK_BYTES)) {
      size += index.getLength(nextBlock++);
    }
    if (size > 0) {
      boolean isLast = nextBlock == index.getBlockCount();
      int capacity = isLast ? size : Math.max(size, CHUNK_BYTES);
      byte[] chunk = row.array.length == capacity ? row.array : new byte[capacity];
      source.readBlocks(index, firstBlock, nextBlock, chunk);
      row.reset(chunk, size);
    }
    return size;
  }

  /** Returns the size of the current chunk if a row has made it larger than usual, or 0. */
  int getLargeChunkBytes() {
    return row.array.length > CHUNK_BYTES ? row.array.length : 0;
  }

  boolean nextRow() throws IOException {
    return row.nextRow() || (readChunk() > 0 && row.nextRow());
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
