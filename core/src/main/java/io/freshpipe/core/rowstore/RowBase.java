package io.freshpipe.core.rowstore;

import java.io.IOException;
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
  private @Nullable PagedBuffer image;
  private boolean isClosed;

  private RowBase(
      BaseDirectory directory,
      BaseIndex index,
      RowMemory memory,
      boolean isDurable,
      @Nullable PagedBuffer image) {
    this.directory = directory;
    this.index = index;
    sizeBytes = index.getPosition(index.getBlockCount());
    this.memory = memory;
    this.isDurable = isDurable;
    this.image = image;
  }

  /** Creates the first handle on a base, which takes over {@code index} and {@code image}. */
  static RowBase create(
      BaseDirectory directory,
      BaseIndex index,
      RowMemory memory,
      boolean isDurable,
      @Nullable PagedBuffer image) {
    return new RowBase(directory, index, memory, isDurable, image);
  }

  /** Returns the base at offset 0, which has no rows and needs no file. */
  public static RowBase createEmpty(BaseDirectory directory, int programId, RowMemory memory) {
    BaseSummary summary = new BaseSummary(programId, 0, 0, Long.MIN_VALUE);
    try (BaseIndex.Builder builder = new BaseIndex.Builder(memory)) {
      BaseIndex index = builder.buildIndex(directory.partition(), summary, 0);
      return create(directory, index, memory, true, new PagedBuffer(memory));
    }
  }

  /** Reads the index of a local file, and none of its rows. It blocks. */
  public static RowBase openFile(
      BaseDirectory directory, int programId, long offset, RowMemory memory) throws IOException {
    try (BaseFileReader file =
        BaseFileReader.openLocal(directory, directory.getFileName(programId, offset))) {
      return create(
          directory,
          file.readIndex(directory.partition(), programId, offset, memory),
          memory,
          true,
          null);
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
    return index.getMemoryBytes();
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
    setImage(null);
    if (!isClosed) {
      isClosed = true;
      index.release();
    }
  }

  RowBase duplicate() {
    index.retain();
    if (image != null) {
      image.retain();
    }
    return new RowBase(directory, index, memory, isDurable, image);
  }

  BaseIndex getIndex() {
    return index;
  }

  RowMemory getMemory() {
    return memory;
  }

  long getImageBytes() {
    return image == null ? 0 : image.getCapacity();
  }

  /** Takes over {@code newImage}, or with null leaves the rows only in the file. */
  void setImage(@Nullable PagedBuffer newImage) {
    if (image != null) {
      image.release();
    }
    image = newImage;
  }

  /** Copies a block of a resident base into {@code destination}. */
  void copyBlock(int block, byte[] destination) {
    Objects.requireNonNull(image)
        .readBytes(index.getPosition(block), destination, 0, index.getLength(block));
  }

  /** Returns a cursor before the first row of a block. It blocks unless the base is resident. */
  BlockCursor readBlock(int block) throws IOException {
    byte[] bytes = new byte[index.getLength(block)];
    try (BlockSource source = openBlocks()) {
      source.readBlocks(index, block, block + 1, bytes);
    }
    BlockCursor cursor = new BlockCursor();
    cursor.reset(bytes, bytes.length);
    return cursor;
  }

  /** Opens the image, or else the file, which blocks. */
  BlockSource openBlocks() throws IOException {
    PagedBuffer source = image;
    if (source == null) {
      return BaseFileReader.openLocal(
          directory, directory.getFileName(getSummary().programId(), getOffset()));
    }
    return (_, firstBlock, endBlock, destination) -> {
      long position = index.getPosition(firstBlock);
      source.readBytes(position, destination, 0, (int) (index.getPosition(endBlock) - position));
    };
  }
}
