package io.freshpipe.core.storage.rowstore;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a checkpoint of release 0.1.0 with a base of the same rows. It sorts them in memory,
 * where that release held them too. A damaged checkpoint is deleted.
 *
 * <p>A checkpoint is a sequence of blocks: compressed size, plain size and checksum as
 * little-endian int32, then zstd data. The first block is a header, and an empty one is the last.
 */
public final class ConvertCheckpointTask implements SlicedTask<RowBase> {
  private static final int FORMAT_VERSION = 1;
  private static final int BLOCK_HEADER_BYTES = 3 * Integer.BYTES;
  private static final int SLICE_BYTES = 256 << 10;

  // The tags of a block's entries. The fragments of a large row's state precede its key.
  private static final int END_OF_BLOCK = 0;
  private static final int PACKED_ROW = 1;
  private static final int LARGE_ROW_FRAGMENT = 2;
  private static final int LARGE_ROW_KEY = 3;

  private final BaseDirectory directory;
  private final BaseDirectory.Entry checkpoint;
  private final BaseWriter writer;
  // Each key's only node holds the row's data, and then its state length as an int64.
  private final UpdateChains rows;
  private final ByteWriter rowData = new ByteWriter();
  private FileStore.@Nullable Reader file;
  private @Nullable Iterator<UpdateChains.Chain> sortedRows;
  private long position;
  private long foldedCount;
  private long evictionTime = Long.MIN_VALUE;

  public ConvertCheckpointTask(
      BaseDirectory directory, BaseDirectory.Entry checkpoint, RowMemory memory) {
    this.directory = directory;
    this.checkpoint = checkpoint;
    rows = new UpdateChains(memory);
    writer =
        new BaseWriter(
            directory,
            checkpoint.programId(),
            checkpoint.offset(),
            memory,
            BaseWriter.Target.CONVERTED_FILE);
  }

  @Override
  public @Nullable RowBase runSlice() throws IOException {
    if (sortedRows != null) {
      return writeRows(sortedRows);
    }
    try {
      if (file == null) {
        file = directory.files().openFile(checkpoint.name());
        readHeader(readBlock(file));
      }
      readRows(readBlock(file));
    } catch (MalformedDataException e) {
      directory.files().deletePath(checkpoint.name());
      throw e;
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    try (writer;
        Closeable _ = file) {
      rows.release();
    }
  }

  @Override
  public void discardResult(RowBase result) {
    result.close();
  }

  private void readHeader(ByteReader header) {
    if (header.readVarInt() != FORMAT_VERSION
        || header.readVarInt() != RowState.FORMAT_VERSION
        || header.readVarInt() != directory.partition()
        || header.readVarInt() != checkpoint.programId()
        || header.readVarLong() != checkpoint.offset()) {
      throw createDamageError("has another format version or identity");
    }
    foldedCount = header.readVarLong();
  }

  private void readRows(ByteReader block) {
    if (!block.hasRemaining()) {
      sortedRows = rows.listSortedChains().iterator();
      return;
    }
    // Each block repeats the row format version.
    block.skipBytes(1);
    evictionTime = Math.max(evictionTime, block.readLong());
    for (int tag = block.readByte(); tag != END_OF_BLOCK; tag = block.readByte()) {
      byte[] bytes = block.readBytes();
      switch (tag) {
        case PACKED_ROW -> {
          int stateLength = block.readVarInt();
          int dataLength = block.readVarInt();
          rowData.writeRaw(block.getArray(), block.skipBytes(dataLength), dataLength);
          addRow(bytes, stateLength);
        }
        case LARGE_ROW_FRAGMENT -> rowData.writeRaw(bytes, 0, bytes.length);
        case LARGE_ROW_KEY -> addRow(bytes, rowData.getSize());
        default -> throw createDamageError("has the unknown entry tag " + tag);
      }
    }
  }

  private void addRow(byte[] key, int stateLength) {
    rowData.writeLong(stateLength);
    rows.appendUpdates(key, key.length, rowData.getArray(), rowData.getSize());
    rowData.truncate(0);
  }

  private @Nullable RowBase writeRows(Iterator<UpdateChains.Chain> remaining) throws IOException {
    if (!remaining.hasNext()) {
      return writer.finishBase(
          new BaseSummary(checkpoint.programId(), checkpoint.offset(), foldedCount, evictionTime));
    }
    UpdateChains.Reader reader = new UpdateChains.Reader();
    for (int byteCount = 0; byteCount < SLICE_BYTES && remaining.hasNext(); ) {
      UpdateChains.Chain row = remaining.next();
      reader.selectRange(row.updates());
      int dataLength = reader.readChunk() - Long.BYTES;
      int stateLength = (int) new ByteReader(reader.getChunk(), dataLength, Long.BYTES).readLong();
      writer.addRow(row.key(), 0, row.key().length, stateLength, reader.getChunk(), 0, dataLength);
      byteCount += dataLength;
    }
    return null;
  }

  private ByteReader readBlock(FileStore.Reader source) throws IOException {
    ByteBuffer header =
        ByteBuffer.wrap(readBytes(source, BLOCK_HEADER_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
    byte[] compressed = readBytes(source, header.getInt());
    int plainSize = header.getInt();
    if (header.getInt()
        != (BaseIndex.computeChecksum(compressed, 0, compressed.length) ^ plainSize)) {
      throw createDamageError("fails its checksum");
    }
    try {
      return new ByteReader(Zstd.decompress(compressed, plainSize));
    } catch (ZstdException e) {
      throw createDamageError("does not decompress: " + e.getMessage());
    }
  }

  private byte[] readBytes(FileStore.Reader source, int length) throws IOException {
    if (length < 0 || length > source.getSizeBytes() - position) {
      throw createDamageError("is truncated");
    }
    byte[] bytes = new byte[length];
    source.readFully(position, bytes, 0, length);
    position += length;
    return bytes;
  }

  private MalformedDataException createDamageError(String problem) {
    return new MalformedDataException(checkpoint.name() + " " + problem);
  }
}
