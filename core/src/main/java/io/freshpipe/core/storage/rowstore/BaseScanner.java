package io.freshpipe.core.storage.rowstore;

import io.freshpipe.protocol.ByteReader;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads a base from its first row to its last, in chunks of whole blocks. */
final class BaseScanner implements Closeable {
  private static final int CHUNK_BYTES = 256 << 10;

  /** Leaves are read in bulk, since a remote file discards its read-ahead at each seek. */
  private static final int LEAF_WINDOW_BYTES = 64 << 10;

  final BlockCursor row = new BlockCursor();

  private final RowBase base;
  private final @Nullable BaseFileReader file;
  private BlockTable blocks;
  private ByteReader encodedLeaves = new ByteReader(new byte[0]);
  private int nextLeaf;
  private int nextBlock;
  private boolean isClosed;

  /** Opens the image, or else the file, which blocks. */
  BaseScanner(RowBase base) throws IOException {
    this(base, base.isResident() ? null : base.openReader());
  }

  /** Takes over {@code file}, which may be null only if {@code base} is resident. */
  BaseScanner(RowBase base, @Nullable BaseFileReader file) {
    this.base = base;
    this.file = file;
    BlockTable leaves = base.getLeaves();
    blocks = leaves == null ? new BlockTable(base.getMemory(), 0) : leaves.retain();
    nextLeaf = leaves == null ? 0 : base.getIndex().getLeafCount();
  }

  /** Moves {@link #row} before the first row of the next chunk. Returns its size; 0 at the end. */
  int readChunk() throws IOException {
    int leafCount = base.getIndex().getLeafCount();
    if (file != null && nextBlock == blocks.getBlockCount() && nextLeaf < leafCount) {
      if (!encodedLeaves.hasRemaining()) {
        encodedLeaves = base.getIndex().readEncodedLeaves(nextLeaf, LEAF_WINDOW_BYTES, file);
      }
      BlockTable leaf = base.getIndex().decodeLeaf(nextLeaf++, encodedLeaves);
      blocks.close();
      blocks = leaf;
      nextBlock = 0;
    }
    int firstBlock = nextBlock;
    int size = 0;
    while (nextBlock < blocks.getBlockCount()
        && (size == 0 || size + blocks.getLength(nextBlock) <= CHUNK_BYTES)) {
      size += blocks.getLength(nextBlock++);
    }
    if (size > 0) {
      boolean isLast = nextBlock == blocks.getBlockCount() && nextLeaf == leafCount;
      int capacity = isLast ? size : Math.max(size, CHUNK_BYTES);
      byte[] chunk = row.array.length == capacity ? row.array : new byte[capacity];
      base.readBlocks(file, blocks, firstBlock, nextBlock, chunk);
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
    if (!isClosed) {
      isClosed = true;
      try (file) {
        blocks.close();
      }
    }
  }
}
