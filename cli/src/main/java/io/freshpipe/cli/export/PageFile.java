package io.freshpipe.cli.export;

import io.freshpipe.client.HistoryScan;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.scan.ScanRow;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An append-only file of the pages of several scans. An entry has a page's rows and its position
 * under one checksum, so the scans can continue from any intact prefix. Thread-safe.
 */
final class PageFile implements Closeable {
  /** A row's cell is its id without this many low bits. */
  static final int CELL_BITS = 16;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_ENTRY_BYTES = 256 << 20;
  private static final byte[] NO_BYTES = new byte[0];

  private final Path path;
  // Unlike a channel, it stays open if a thread is interrupted.
  private final RandomAccessFile file;
  // By scan name, without their rows.
  private final Map<String, HistoryScan.Page> lastPages = new HashMap<>();
  private long sizeBytes;
  private long rowCount;
  // Cursors skip an entry unless one of its cells is set. Null selects all entries.
  private @Nullable BitSet selectedCells;

  /** An entry. Its rows have consecutive ids, which are unique in the file. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Entry(long firstRowId, byte[] body) {
    List<ScanRow> decodeRows() {
      return ScanRow.decodeRows(new ByteReader(body).readBytes());
    }
  }

  /** Gives each entry to one of the threads that share it. */
  final class Cursor {
    private long position;

    /** Returns null at the end of the file. */
    @Nullable Entry readEntry() throws IOException {
      synchronized (PageFile.this) {
        while (position < sizeBytes && !isSelected(position)) {
          position += HEADER_BYTES + readHeader(position).getInt();
        }
        if (position == sizeBytes) {
          return null;
        }
        byte[] body = tryReadBody(position, sizeBytes);
        if (body == null) {
          throw new IOException(path + " is damaged at position " + position);
        }
        Entry entry = new Entry(position, body);
        position += HEADER_BYTES + body.length;
        return entry;
      }
    }
  }

  /** Opens or creates the file, and truncates it before its first damaged entry. */
  PageFile(Path path) throws IOException {
    this.path = path;
    file = new RandomAccessFile(path.toFile(), "rw");
    for (byte[] body; (body = tryReadBody(sizeBytes, file.length())) != null; ) {
      registerEntry(body, body.length);
    }
    if (file.length() > sizeBytes) {
      file.setLength(sizeBytes);
      // After a power loss, a discarded entry must not follow a new one.
      file.getFD().sync();
    }
  }

  /** Like the other overload, with {@code rows} in place of the page's own. */
  int appendPage(String scanName, HistoryScan.Page page, List<ScanRow> rows) throws IOException {
    ByteWriter encodedRows = new ByteWriter();
    rows.forEach(row -> row.writeTo(encodedRows));
    return appendPage(
        scanName, new HistoryScan.Page(encodedRows.toByteArray(), page.position(), page.isLast()));
  }

  /** Appends a page with its position, and returns its row count. */
  int appendPage(String scanName, HistoryScan.Page page) throws IOException {
    int pageRowCount = ScanRow.countRows(page.encodedRows());
    ByteWriter body = new ByteWriter(page.encodedRows().length + 1024);
    body.writeBytes(page.encodedRows());
    body.writeVarLong(pageRowCount);
    body.writeString(scanName);
    body.writeBytes(page.position());
    body.writeBoolean(page.isLast());
    int length = body.getSize();
    int checksum = computeChecksum(body.getArray(), length);
    synchronized (this) {
      file.seek(sizeBytes);
      file.write(ByteBuffer.allocate(HEADER_BYTES).putInt(length).putInt(checksum).array());
      file.write(body.getArray(), 0, length);
      registerEntry(body.getArray(), length);
    }
    return pageRowCount;
  }

  /** Returns a page with no rows, and the position from which a scan continues. */
  synchronized HistoryScan.Page getLastPage(String scanName) {
    return lastPages.getOrDefault(scanName, new HistoryScan.Page(NO_BYTES, NO_BYTES, false));
  }

  synchronized long getRowCount() {
    return rowCount;
  }

  /** Lets cursors skip the entries without a row in {@code cells}, later entries included. */
  synchronized void selectCells(BitSet cells) {
    selectedCells = cells;
  }

  synchronized boolean hasPages() {
    return sizeBytes > 0;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void registerEntry(byte[] body, int length) {
    ByteReader input = new ByteReader(body, 0, length);
    input.skipBytes(input.readVarInt());
    rowCount += input.readVarInt();
    lastPages.put(
        input.readString(), new HistoryScan.Page(NO_BYTES, input.readBytes(), input.readBoolean()));
    sizeBytes += HEADER_BYTES + length;
  }

  /** An entry has fewer rows than bytes. */
  private boolean isSelected(long position) throws IOException {
    if (selectedCells == null) {
      return true;
    }
    int cell = selectedCells.nextSetBit((int) (position >> CELL_BITS));
    return cell >= 0 && cell <= (position + readHeader(position).getInt()) >> CELL_BITS;
  }

  private ByteBuffer readHeader(long position) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    file.seek(position);
    file.readFully(header.array());
    return header;
  }

  private byte @Nullable [] tryReadBody(long position, long limit) throws IOException {
    if (limit - position < HEADER_BYTES) {
      return null;
    }
    ByteBuffer header = readHeader(position);
    int length = header.getInt();
    if (length <= 0 || length > Math.min(MAX_ENTRY_BYTES, limit - position - HEADER_BYTES)) {
      return null;
    }
    byte[] body = new byte[length];
    file.readFully(body);
    return computeChecksum(body, length) == header.getInt() ? body : null;
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
