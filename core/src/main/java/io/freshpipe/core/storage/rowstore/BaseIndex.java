package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The immutable description of a base file, with a reference count. Consecutive entries of the
 * file's index form a <em>leaf</em>. Only the root above the leaves is always in memory. See
 * docs/development/formats.md.
 *
 * <pre>
 * block*   rows in ascending key order, each: key, state length, data length, data
 * index    format versions, partition, summary, row count, block count, and for each block:
 *          lowest possible key, length, CRC32C
 * trailer  int64 position of the index; int32 CRC32C of the index; int32 CRC32C of the position
 * </pre>
 *
 * <p>A row's data is its encoded state, and then updates that are not yet folded into it.
 */
final class BaseIndex implements AutoCloseable {
  static final int TRAILER_BYTES = 2 * Long.BYTES;

  /** The part of an encoded index that is on the heap while it is read or written. */
  static final int CHUNK_BYTES = 256 << 10;

  private static final int FORMAT_VERSION = 2;

  /** Has the same layout, but its rows may have corrections. */
  private static final int UNMIGRATED_VERSION = 1;

  // A leaf ends once it has reached both of these.
  private static final int MIN_LEAF_BYTES = 2 << 10;
  private static final int MIN_LEAF_BLOCK_COUNT = 64;

  private final int partition;
  private final BaseSummary summary;
  private final long rowCount;
  private final RowMemory memory;
  // Its blocks are the encoded leaves.
  private final BlockTable root;
  // The position of each leaf's first block, and then the size of all blocks.
  private long[] leafStartPositions = {0};

  /** The sequential bytes of an encoded index. */
  interface Encoding {
    /** Returns a reader at the first unread byte, which has the whole header or next entry. */
    ByteReader loadNextEntry() throws IOException;
  }

  /** Divides the encoded entries into leaves, and adds those to the root. */
  private final class RootBuilder {
    private final LongStream.Builder startPositions = LongStream.builder().add(0);
    private final ByteWriter firstKey = new ByteWriter();
    private final CRC32C checksum = new CRC32C();
    private int leafBytes;
    private int leafBlockCount;
    private long endPosition;

    void readEntry(ByteReader input, boolean isLast) {
      int start = input.getPosition();
      int keyLength = input.readVarInt();
      int keyStart = input.skipBytes(keyLength);
      endPosition += input.readVarInt();
      long _ = input.readVarLong();
      if (leafBlockCount++ == 0) {
        firstKey.writeRaw(input.getArray(), keyStart, keyLength);
      }
      checksum.update(input.getArray(), start, input.getPosition() - start);
      leafBytes += input.getPosition() - start;
      if (isLast || (leafBytes >= MIN_LEAF_BYTES && leafBlockCount >= MIN_LEAF_BLOCK_COUNT)) {
        root.addBlock(
            firstKey.getArray(), 0, firstKey.getSize(), leafBytes, (int) checksum.getValue());
        startPositions.add(endPosition);
        firstKey.truncate(0);
        checksum.reset();
        leafBytes = 0;
        leafBlockCount = 0;
      }
      if (isLast) {
        leafStartPositions = startPositions.build().toArray();
      }
    }
  }

  /** Creates an index with no leaves, as that of a base with no file. */
  BaseIndex(int partition, BaseSummary summary, long rowCount, RowMemory memory) {
    this.partition = partition;
    this.summary = summary;
    this.rowCount = rowCount;
    this.memory = memory;
    root = new BlockTable(memory, 0);
  }

  /**
   * Decodes an index without its trailer, and adds its blocks to {@code leaves}. The caller closes
   * the result.
   */
  static BaseIndex decodeIndex(Encoding encoding, RowMemory memory, @Nullable BlockTable leaves)
      throws IOException {
    ByteReader input = encoding.loadNextEntry();
    int version = input.readVarInt();
    int rowVersion = input.readVarInt();
    if ((version != FORMAT_VERSION && version != UNMIGRATED_VERSION)
        || rowVersion != RowState.FORMAT_VERSION) {
      throw new MalformedDataException(
          "base has format version %d and row format version %d, expected %d and %d"
              .formatted(version, rowVersion, FORMAT_VERSION, RowState.FORMAT_VERSION));
    }
    int partition = input.readVarInt();
    BaseSummary summary =
        new BaseSummary(
            input.readVarInt(),
            input.readVarLong(),
            input.readVarLong(),
            input.readLong(),
            version == UNMIGRATED_VERSION);
    long rowCount = input.readVarLong();
    int blockCount = input.readVarInt();
    try (BaseIndex index = new BaseIndex(partition, summary, rowCount, memory)) {
      RootBuilder builder = index.new RootBuilder();
      ByteReader entry = new ByteReader(new byte[0]);
      for (int block = 0; block < blockCount; block++) {
        input = encoding.loadNextEntry();
        int start = input.getPosition();
        builder.readEntry(input, block == blockCount - 1);
        if (leaves != null) {
          entry.reset(input.getArray(), start, input.getPosition() - start);
          leaves.readEntry(entry);
        }
      }
      return index.retain();
    }
  }

  /**
   * Appends the index and the trailer to a file that has the blocks of {@code spill} and {@code
   * leaves}, and builds the root.
   */
  void writeIndex(LeafSpill spill, BlockTable leaves, FileStore.Writer file) throws IOException {
    int blockCount = spill.getBlockCount() + leaves.getBlockCount();
    ByteWriter output = new ByteWriter();
    output.writeVarLong(summary.needsMigration() ? UNMIGRATED_VERSION : FORMAT_VERSION);
    output.writeVarLong(RowState.FORMAT_VERSION);
    output.writeVarLong(partition);
    output.writeVarLong(summary.programId());
    output.writeVarLong(summary.offset());
    output.writeVarLong(summary.foldedCount());
    output.writeLong(summary.evictionTime());
    output.writeVarLong(rowCount);
    output.writeVarLong(blockCount);
    CRC32C checksum = new CRC32C();
    ByteReader key = new ByteReader(new byte[0]);
    ByteReader entry = new ByteReader(new byte[0]);
    RootBuilder builder = new RootBuilder();
    for (int block = 0; block < blockCount; block++) {
      if (output.getSize() >= CHUNK_BYTES) {
        checksum.update(output.getArray(), 0, output.getSize());
        file.write(output.getArray(), 0, output.getSize());
        output.truncate(0);
      }
      if (block < spill.getBlockCount()) {
        ByteReader input = spill.loadNextEntry();
        int start = input.getPosition();
        builder.readEntry(input, block == blockCount - 1);
        output.writeRaw(input.getArray(), start, input.getPosition() - start);
      } else {
        int start = output.getSize();
        leaves.writeEntry(block - spill.getBlockCount(), output, key);
        entry.reset(output.getArray(), start, output.getSize() - start);
        builder.readEntry(entry, block == blockCount - 1);
      }
    }
    int trailerStart = output.getSize();
    checksum.update(output.getArray(), 0, trailerStart);
    output.writeLong(leaves.getPosition(leaves.getBlockCount()));
    long positionChecksum = computeChecksum(output.getArray(), trailerStart, Long.BYTES);
    output.writeLong(positionChecksum << Integer.SIZE | checksum.getValue());
    file.write(output.getArray(), 0, output.getSize());
  }

  static int computeChecksum(byte[] array, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, start, length);
    return (int) checksum.getValue();
  }

  int getPartition() {
    return partition;
  }

  BaseSummary getSummary() {
    return summary;
  }

  long getRowCount() {
    return rowCount;
  }

  long getMemoryBytes() {
    return root.getMemoryBytes();
  }

  /** Returns the size of the file's blocks. */
  long getSizeBytes() {
    return leafStartPositions[getLeafCount()];
  }

  int getLeafCount() {
    return leafStartPositions.length - 1;
  }

  /** Returns the only leaf that can hold {@code key}. There must be one leaf at least. */
  int findLeaf(byte[] key) {
    return Math.max(0, root.findBlock(key));
  }

  /** Reads a leaf from the base's file. The caller closes it. */
  BlockTable readLeaf(int leaf, BaseFileReader file) throws IOException {
    return decodeLeaf(leaf, readEncodedLeaves(leaf, 0, file));
  }

  /** Reads the leaves from {@code firstLeaf} on that fit in {@code maxBytes}, and one at least. */
  ByteReader readEncodedLeaves(int firstLeaf, int maxBytes, BaseFileReader file)
      throws IOException {
    long startPosition = root.getPosition(firstLeaf);
    int endLeaf = firstLeaf + 1;
    while (endLeaf < getLeafCount() && root.getPosition(endLeaf + 1) - startPosition <= maxBytes) {
      endLeaf++;
    }
    byte[] encoding = new byte[(int) (root.getPosition(endLeaf) - startPosition)];
    long firstLeafPosition = file.getSizeBytes() - TRAILER_BYTES - root.getPosition(getLeafCount());
    file.readBlocks(firstLeafPosition, root, firstLeaf, endLeaf, encoding);
    return new ByteReader(encoding);
  }

  /** Decodes the leaf that is next in {@code input}. The caller closes it. */
  BlockTable decodeLeaf(int leaf, ByteReader input) {
    BlockTable blocks = new BlockTable(memory, leafStartPositions[leaf]);
    for (int end = input.getPosition() + root.getLength(leaf); input.getPosition() < end; ) {
      blocks.readEntry(input);
    }
    return blocks;
  }

  BaseIndex retain() {
    root.retain();
    return this;
  }

  @Override
  public void close() {
    root.close();
  }
}
