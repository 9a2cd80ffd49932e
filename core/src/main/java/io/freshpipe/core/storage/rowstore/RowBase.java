package io.freshpipe.core.storage.rowstore;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A handle on immutable rows in key order. They are in a file, in an off-heap image of the file's
 * blocks, or in both. One thread at a time uses a handle; {@link #duplicate} makes another.
 */
public final class RowBase implements AutoCloseable {
  private final BaseDirectory directory;
  private final BaseIndex index;
  private final RowMemory memory;
  private final boolean isDurable;
  private final long sizeBytes;
  private @Nullable BlockTable leaves;
  private @Nullable PagedBuffer image;
  private boolean isClosed;
  // The last search, since a read prepares its row and then opens it.
  private byte @Nullable [] searchedKey;
  private int searchedHash;
  private Extent foundExtent = Extent.EMPTY;
  // Belongs to this handle alone.
  private @Nullable RowLocator locator;

  /** Consecutive whole rows of the image. */
  record Extent(long position, int length) {
    static final Extent EMPTY = new Extent(0, 0);
  }

  /** Takes over {@code index}, {@code leaves} and {@code image}. An image needs the leaves. */
  RowBase(
      BaseDirectory directory,
      BaseIndex index,
      RowMemory memory,
      boolean isDurable,
      @Nullable BlockTable leaves,
      @Nullable PagedBuffer image) {
    this.directory = directory;
    this.index = index;
    this.leaves = leaves;
    sizeBytes = leaves == null ? index.getSizeBytes() : leaves.getPosition(leaves.getBlockCount());
    this.memory = memory;
    this.isDurable = isDurable;
    this.image = image;
  }

  /** Returns the base at offset 0, which has no rows and needs no file. */
  public static RowBase createEmpty(BaseDirectory directory, int programId, RowMemory memory) {
    BaseSummary summary = new BaseSummary(programId, 0, 0, Long.MIN_VALUE);
    BaseIndex index = new BaseIndex(directory.partition(), summary, 0, memory);
    return new RowBase(
        directory, index, memory, true, new BlockTable(memory, 0), new PagedBuffer(memory));
  }

  /** Reads the index of a local file, and none of its rows. It blocks. */
  public static RowBase openFile(
      BaseDirectory directory, int programId, long offset, RowMemory memory) throws IOException {
    try (BaseFileReader file =
            BaseFileReader.openLocal(directory, directory.getFileName(programId, offset));
        BlockTable leaves = new BlockTable(memory, 0)) {
      BaseIndex index =
          file.readIndex(
              directory.partition(),
              programId,
              offset,
              memory,
              indexBytes -> memory.hasSpaceForLeaves(indexBytes) ? leaves : null);
      boolean keepsLeaves = leaves.getBlockCount() > 0 && memory.hasSpaceForLeaves(0);
      return new RowBase(
          directory, index, memory, true, keepsLeaves ? leaves.retain() : null, null);
    }
  }

  public BaseDirectory getDirectory() {
    return directory;
  }

  public BaseSummary getSummary() {
    return index.getSummary();
  }

  public long getOffset() {
    return getSummary().offset();
  }

  public long getRowCount() {
    return index.getRowCount();
  }

  /** Returns the size of the rows, in the file or in memory. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the off-heap memory of the index. */
  public long getIndexBytes() {
    return index.getMemoryBytes() + (leaves == null ? 0 : leaves.getMemoryBytes());
  }

  /** Returns false for an intermediate result that is only in memory. */
  public boolean isDurable() {
    return isDurable;
  }

  public boolean isResident() {
    return image != null;
  }

  @Override
  public void close() {
    releasePages(true);
    if (!isClosed) {
      isClosed = true;
      index.close();
    }
  }

  RowBase duplicate() {
    if (image != null) {
      image.retain();
    }
    return new RowBase(
        directory,
        index.retain(),
        memory,
        isDurable,
        leaves == null ? null : leaves.retain(),
        image);
  }

  BaseIndex getIndex() {
    return index;
  }

  RowMemory getMemory() {
    return memory;
  }

  long getImageBytes() {
    return (image == null ? 0 : image.getCapacity())
        + (locator == null ? 0 : locator.getMemoryBytes());
  }

  /** Returns all blocks, or null if the leaves of the index are only in the file. */
  @Nullable BlockTable getLeaves() {
    return leaves;
  }

  /** Returns rows among which that of {@code key} is, if it has one. It needs the leaves. */
  Extent findRows(int hash, byte[] key) {
    if (hash != searchedHash || !Arrays.equals(key, searchedKey)) {
      Extent row = locator == null || image == null ? null : locator.findRow(hash, key, image);
      foundExtent = row == null || row.length() == RowLocator.MAX_LENGTH ? findBlock(key) : row;
      searchedHash = hash;
      searchedKey = key;
    }
    return foundExtent;
  }

  /** See {@link RowLocator#prefetchSlot}. */
  long prefetchSlot(int hash) {
    return locator == null ? 0 : locator.prefetchSlot(hash);
  }

  /** See {@link RowLocator#prefetchRow}. */
  long prefetchRow(int hash) {
    return locator == null || image == null ? 0 : locator.prefetchRow(hash, image);
  }

  private Extent findBlock(byte[] key) {
    BlockTable blocks = Objects.requireNonNull(leaves);
    int block = blocks.findBlock(key);
    return block == BlockTable.NO_BLOCK
        ? Extent.EMPTY
        : new Extent(blocks.getPosition(block), blocks.getLength(block));
  }

  void copyRows(Extent rows, byte[] destination) {
    if (rows.length() > 0) {
      Objects.requireNonNull(image).readBytes(rows.position(), destination, 0, rows.length());
    }
  }

  /** Returns whether a {@link LocateRowsTask} could speed up {@link #findRows}. */
  public boolean lacksLocator() {
    return locator == null && image != null && sizeBytes > 0 && sizeBytes <= Integer.MAX_VALUE;
  }

  /** Takes over {@code newLocator}, which it keeps as long as the image. */
  void adoptLocator(RowLocator newLocator) {
    if (lacksLocator()) {
      locator = newLocator;
    } else {
      newLocator.close();
    }
  }

  /**
   * Takes the image and the leaves of {@code loaded}, another handle on this base, and closes it.
   */
  void adoptImage(RowBase loaded) {
    releasePages(true);
    image = loaded.image;
    leaves = loaded.leaves;
    loaded.image = null;
    loaded.leaves = null;
    loaded.close();
  }

  /** Frees the image, and the leaves too unless {@link RowMemory#hasSpaceForLeaves}. */
  void evictImage() {
    releasePages(!memory.hasSpaceForLeaves(0));
  }

  /**
   * Returns the blocks among which {@code key} is. It blocks without the leaves. The caller closes
   * them.
   */
  BlockTable findBlocks(byte[] key) throws IOException {
    if (leaves != null) {
      return leaves.retain();
    }
    if (index.getLeafCount() == 0) {
      return new BlockTable(memory, 0);
    }
    try (BaseFileReader file = openReader()) {
      return index.readLeaf(index.findLeaf(key), file);
    }
  }

  /** Returns a cursor before the first row of a block. It blocks unless the base is resident. */
  BlockCursor readBlock(BlockTable blocks, int block) throws IOException {
    byte[] bytes = new byte[blocks.getLength(block)];
    try (BaseFileReader file = isResident() ? null : openReader()) {
      readBlocks(file, blocks, block, block + 1, bytes);
    }
    BlockCursor cursor = new BlockCursor();
    cursor.reset(bytes, bytes.length);
    return cursor;
  }

  /**
   * Reads the blocks before {@code endBlock} from {@code file}, or from the image if that is null.
   */
  void readBlocks(
      @Nullable BaseFileReader file,
      BlockTable blocks,
      int firstBlock,
      int endBlock,
      byte[] destination)
      throws IOException {
    if (file == null) {
      copyBlocks(blocks, firstBlock, endBlock, destination);
    } else {
      file.readBlocks(0, blocks, firstBlock, endBlock, destination);
    }
  }

  void copyBlocks(BlockTable blocks, int firstBlock, int endBlock, byte[] destination) {
    long position = blocks.getPosition(firstBlock);
    Objects.requireNonNull(image)
        .readBytes(position, destination, 0, (int) (blocks.getPosition(endBlock) - position));
  }

  BaseFileReader openReader() throws IOException {
    return BaseFileReader.openLocal(
        directory, directory.getFileName(getSummary().programId(), getOffset()));
  }

  private void releasePages(boolean includesLeaves) {
    if (locator != null) {
      locator.close();
      locator = null;
    }
    if (image != null) {
      image.release();
      image = null;
    }
    if (leaves != null && includesLeaves) {
      leaves.close();
      leaves = null;
    }
  }
}
