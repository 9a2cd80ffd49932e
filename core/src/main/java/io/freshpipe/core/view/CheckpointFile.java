package io.freshpipe.core.view;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.freshpipe.core.feature.CheckpointCursor;
import io.freshpipe.core.feature.ViewRows;
import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * A file with one view version's rows in one partition, at an offset.
 *
 * <p>It is a sequence of blocks: compressed size, plain size and CRC32C as little-endian int32,
 * then zstd data. The first block holds the format versions, partition, view id, offset and the
 * count of folded records. Each further block holds a chunk of rows. An empty block ends the file.
 */
record CheckpointFile(int partition, int viewId, long offset) {
  private static final int FORMAT_VERSION = 1;
  private static final int BLOCK_HEADER_BYTES = 3 * Integer.BYTES;
  private static final int COMPRESSION_LEVEL = 1;
  private static final int READ_AHEAD_BYTES = 1 << 20;
  private static final Pattern NAME_PATTERN =
      Pattern.compile(".*/(\\d{1,9})-(\\d{1,18})\\.checkpoint");

  static String getDirectory(int partition) {
    return "partitions/" + partition + "/checkpoints";
  }

  /** Returns the checkpoints among a partition's files, in ascending offset order. */
  static List<CheckpointFile> parseListing(int partition, List<FileStore.FileInfo> files) {
    return files.stream()
        .map(file -> NAME_PATTERN.matcher(file.name()))
        .filter(Matcher::matches)
        .map(
            name ->
                new CheckpointFile(
                    partition, Integer.parseInt(name.group(1)), Long.parseLong(name.group(2))))
        .sorted(Comparator.comparingLong(CheckpointFile::offset))
        .toList();
  }

  String getName() {
    return getDirectory(partition) + "/" + viewId + "-" + offset + ".checkpoint";
  }

  FileStore.Writer createFile(FileStore files, boolean isTransient) throws IOException {
    return isTransient ? files.createTransientFile(getName()) : files.createFile(getName());
  }

  /** Writes the file, one block for each call. */
  static final class Writer implements Closeable {
    private final FileStore.Writer file;
    private final CheckpointCursor rows;
    private final ByteWriter block = new ByteWriter();
    private final ZstdCompressCtx compressor;
    private byte[] output = new byte[0];

    Writer(FileStore files, CheckpointFile checkpoint, ViewBuild build, boolean isTransient)
        throws IOException {
      rows = build.getRows().createCheckpointCursor();
      block.writeVarLong(FORMAT_VERSION);
      block.writeVarLong(ViewRows.ROW_FORMAT_VERSION);
      block.writeVarLong(checkpoint.partition());
      block.writeVarLong(checkpoint.viewId());
      block.writeVarLong(checkpoint.offset());
      block.writeVarLong(build.getFoldedCount());
      file = checkpoint.createFile(files, isTransient);
      compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
    }

    /** Returns false once the file is published. */
    boolean writeNextBlock() throws IOException {
      flushBlock();
      if (rows.writeChunk(block)) {
        return true;
      }
      if (block.getSize() > 0) {
        flushBlock();
      }
      flushBlock();
      file.publish();
      return false;
    }

    @Override
    public void close() throws IOException {
      compressor.close();
      file.close();
    }

    private void flushBlock() throws IOException {
      int maxSize = (int) Zstd.compressBound(block.getSize());
      if (output.length < BLOCK_HEADER_BYTES + maxSize) {
        output = new byte[BLOCK_HEADER_BYTES + maxSize + maxSize / 8];
      }
      int compressedSize =
          compressor.compressByteArray(
              output, BLOCK_HEADER_BYTES, maxSize, block.getArray(), 0, block.getSize());
      ByteBuffer.wrap(output)
          .order(ByteOrder.LITTLE_ENDIAN)
          .putInt(compressedSize)
          .putInt(block.getSize())
          .putInt(computeChecksum(output, BLOCK_HEADER_BYTES, compressedSize, block.getSize()));
      file.write(output, 0, BLOCK_HEADER_BYTES + compressedSize);
      block.truncate(0);
    }
  }

  /** Reads the file, one block for each call. Damage throws {@link MalformedDataException}. */
  static final class Reader implements Closeable {
    private final FileStore.Reader file;
    private final CheckpointFile checkpoint;
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private byte[] plain = new byte[0];
    private long filePosition;
    private long foldedCount = -1;

    /** A verified block, whose compressed data is at {@code start} in the buffer. */
    private record Block(int start, int compressedSize, int plainSize, boolean hasRows) {}

    Reader(FileStore.Reader file, CheckpointFile checkpoint) {
      this.file = file;
      this.checkpoint = checkpoint;
    }

    /** Returns how many of the view's input records the checkpoint holds. */
    long getFoldedCount() {
      return foldedCount;
    }

    /** Returns false at the end of the file. */
    boolean readNextBlock(ViewRows rows) throws IOException {
      Block block = readBlock();
      if (block.hasRows()) {
        rows.readCheckpointChunk(decompressBlock(block));
      }
      return block.plainSize() > 0;
    }

    /** Verifies a block and writes it unchanged. Returns false at the end of the file. */
    boolean copyNextBlock(FileStore.Writer destination) throws IOException {
      Block block = readBlock();
      destination.write(
          buffer.array(),
          block.start() - BLOCK_HEADER_BYTES,
          BLOCK_HEADER_BYTES + block.compressedSize());
      return block.plainSize() > 0;
    }

    @Override
    public void close() throws IOException {
      decompressor.close();
      file.close();
    }

    private Block readBlock() throws IOException {
      fillBuffer(BLOCK_HEADER_BYTES);
      int compressedSize = buffer.getInt(buffer.position());
      fillBuffer(compressedSize < 0 ? compressedSize : BLOCK_HEADER_BYTES + compressedSize);
      int plainSize = buffer.getInt(buffer.position() + Integer.BYTES);
      int checksum = buffer.getInt(buffer.position() + 2 * Integer.BYTES);
      int start = buffer.position() + BLOCK_HEADER_BYTES;
      if (checksum != computeChecksum(buffer.array(), start, compressedSize, plainSize)) {
        throw createDamageError("fails its checksum");
      }
      buffer.position(start + compressedSize);
      Block block = new Block(start, compressedSize, plainSize, foldedCount >= 0 && plainSize > 0);
      if (foldedCount < 0) {
        readHeader(decompressBlock(block));
      }
      return block;
    }

    private void readHeader(ByteReader header) {
      boolean isExpected =
          header.readVarInt() == FORMAT_VERSION
              && header.readVarInt() == ViewRows.ROW_FORMAT_VERSION
              && checkpoint.equals(
                  new CheckpointFile(
                      header.readVarInt(), header.readVarInt(), header.readVarLong()));
      if (!isExpected) {
        throw createDamageError("has another format version or identity");
      }
      foldedCount = header.readVarLong();
    }

    private ByteReader decompressBlock(Block block) {
      if (plain.length < block.plainSize()) {
        plain = new byte[block.plainSize() + block.plainSize() / 8];
      }
      try {
        decompressor.decompressByteArray(
            plain, 0, block.plainSize(), buffer.array(), block.start(), block.compressedSize());
      } catch (ZstdException e) {
        throw createDamageError("does not decompress: " + e.getMessage());
      }
      return new ByteReader(plain, 0, block.plainSize());
    }

    private void fillBuffer(int neededBytes) throws IOException {
      long unreadBytes = file.getSizeBytes() - filePosition;
      if (neededBytes < 0 || neededBytes - buffer.remaining() > unreadBytes) {
        throw createDamageError("is truncated");
      }
      if (buffer.remaining() >= neededBytes) {
        return;
      }
      int readBytes = (int) Math.min(unreadBytes, Math.max(READ_AHEAD_BYTES, neededBytes));
      int size = buffer.remaining() + readBytes;
      ByteBuffer filled =
          size <= buffer.capacity()
              ? buffer.compact()
              : ByteBuffer.allocate(size + size / 4).order(ByteOrder.LITTLE_ENDIAN).put(buffer);
      file.readFully(filePosition, filled.array(), filled.position(), readBytes);
      filePosition += readBytes;
      buffer = filled.limit(size).rewind();
    }

    private MalformedDataException createDamageError(String problem) {
      return new MalformedDataException(checkpoint.getName() + " " + problem);
    }
  }

  private static int computeChecksum(byte[] array, int start, int length, int plainSize) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, start, length);
    return (int) checksum.getValue() ^ plainSize;
  }
}
