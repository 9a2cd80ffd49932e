package io.freshpipe.server.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes fragments into prepared files. Owned by the WAL's writer thread. */
final class WalWriter implements Closeable {
  private static final byte[] ZERO_PAGE = new byte[WalFormat.PAGE_BYTES];

  private final WalDirectory directory;
  private final WalFormat format;
  private final WalFileSupplier supplier;
  private final WalEndMarker endMarker;
  private final ChannelWriter channelWriter;

  /** The bytes that are not yet written, which belong at {@code bufferOffset} of the open file. */
  private final ByteBuffer buffer;

  /** The index in {@code buffer} of each fragment. */
  private final List<Integer> fragmentIndexes = new ArrayList<>();

  private @Nullable OpenFile openFile;
  private int bufferOffset;
  private long position;

  private record OpenFile(long number, long salt, Path path, FileChannel channel) {}

  /** Writes all remaining bytes of {@code source} at {@code offset}. */
  interface ChannelWriter {
    void writeFully(FileChannel channel, ByteBuffer source, long offset) throws IOException;
  }

  WalWriter(
      WalDirectory directory,
      WalFormat format,
      WalFileSupplier supplier,
      long position,
      ChannelWriter channelWriter)
      throws IOException {
    this.directory = directory;
    this.format = format;
    this.supplier = supplier;
    this.position = position;
    this.channelWriter = channelWriter;
    this.buffer = ByteBuffer.allocateDirect(format.fileBytes());
    endMarker = new WalEndMarker(directory.getStartFile());
    endMarker.writePosition(position);
  }

  /** Buffers a batch. It blocks while the next file is not prepared. */
  void writeBatch(byte[] batch) throws IOException {
    int start = 0;
    do {
      long salt = openCurrentFile().salt();
      int length = format.getFragmentLength(position, batch.length - start);
      fragmentIndexes.add(buffer.position());
      WalFormat.encodeFragment(buffer, salt, batch, start, length);
      position = format.skipFragment(position, length);
      start += length;
    } while (start < batch.length);
  }

  /** Makes all buffered batches durable. */
  void syncBatches() throws IOException {
    syncFile();
    endMarker.writePosition(position);
  }

  @Override
  public void close() throws IOException {
    try (endMarker) {
      closeFile();
    }
  }

  private void syncFile() throws IOException {
    if (openFile == null || buffer.position() == 0) {
      return;
    }
    int endOffset = bufferOffset + buffer.position();
    if (format.getFileNumber(position) == openFile.number()) {
      buffer.put(WalFormat.encodeTerminator(openFile.salt()));
    }
    // A write of part of an uncached page would first read that page from the disk.
    buffer.put(
        ZERO_PAGE, 0, Math.floorMod(-(bufferOffset + buffer.position()), WalFormat.PAGE_BYTES));
    buffer.flip();
    if (bufferOffset % WalFormat.PAGE_BYTES + buffer.limit() > WalFormat.PAGE_BYTES) {
      writePayloads(openFile);
      buffer.limit(fragmentIndexes.getLast() + Long.BYTES);
    }
    channelWriter.writeFully(openFile.channel(), buffer, bufferOffset);
    openFile.channel().force(false);
    buffer.clear();
    fragmentIndexes.clear();
    bufferOffset = endOffset;
  }

  /**
   * Writes {@code buffer} with a terminator in place of each fragment's first 8 bytes. SIGKILL ends
   * a write at a page boundary, and recovery reports a partial fragment as damage. After this
   * write, the next one completes the fragments in order, and a terminator follows each prefix.
   */
  private void writePayloads(OpenFile file) throws IOException {
    long[] headers = fragmentIndexes.stream().mapToLong(buffer::getLong).toArray();
    for (int index : fragmentIndexes) {
      buffer.putLong(
          index,
          WalFormat.insertTerminator(buffer.getLong(index), bufferOffset + index, file.salt()));
    }
    channelWriter.writeFully(file.channel(), buffer.duplicate(), bufferOffset);
    for (int i = 0; i < headers.length; i++) {
      buffer.putLong(fragmentIndexes.get(i), headers[i]);
    }
  }

  private void closeFile() throws IOException {
    if (openFile != null) {
      openFile.channel().close();
      PageCache.evictFile(openFile.path());
      openFile = null;
    }
  }

  private OpenFile openCurrentFile() throws IOException {
    long fileNumber = format.getFileNumber(position);
    if (openFile == null || openFile.number() != fileNumber) {
      syncFile();
      closeFile();
      long salt = supplier.takeFile(fileNumber).orElseThrow(ClosedChannelException::new);
      Path path = directory.getFile(fileNumber);
      openFile =
          new OpenFile(fileNumber, salt, path, FileChannel.open(path, StandardOpenOption.WRITE));
      bufferOffset = format.getOffset(position);
    }
    return openFile;
  }
}
