package io.freshpipe.cli.backfill;

import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** Refuses the Parquet files that the library would misread without an error, or never finish. */
final class ParquetChecks {
  /** The library allocates 3 batches of at least 16,384 values, with 36 bytes for each string. */
  private static final long MIN_STRING_COLUMN_BYTES = 3 * 16_384 * 36;

  private static final int MAGIC_BYTES = 4;

  /** The footer's length and the magic number. */
  private static final int TRAILER_BYTES = Integer.BYTES + MAGIC_BYTES;

  /** The end of one file and the start of the next. */
  private static final long FILE_BOUNDARY =
      ByteBuffer.wrap("PAR1PAR1".getBytes(StandardCharsets.US_ASCII))
          .order(ByteOrder.nativeOrder())
          .getLong();

  private ParquetChecks() {}

  /**
   * Refuses concatenated files, whose last footer would be applied to the first file's data. The
   * last file cannot start later than the number of bytes that its footer does not account for.
   */
  static void checkSingleFile(Path path, List<RowGroup> groups) throws IOException {
    long dataEnd =
        groups.stream()
            .flatMap(group -> group.columns().stream())
            .mapToLong(chunk -> chunk.chunkStartOffset() + chunk.metaData().totalCompressedSize())
            .reduce(0, Math::max);
    try (FileChannel channel = FileChannel.open(path);
        Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      long trailerStart = bytes.byteSize() - TRAILER_BYTES;
      int footerLength =
          bytes.get(
              ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN), trailerStart);
      for (long offset = trailerStart - footerLength - dataEnd; offset > 0; offset--) {
        if (bytes.get(ValueLayout.JAVA_LONG_UNALIGNED, offset) == FILE_BOUNDARY) {
          throw new IOException(
              "this is a concatenation of Parquet files; pass them as separate files");
        }
      }
      if (groups.isEmpty() && trailerStart - footerLength > MAGIC_BYTES) {
        throw new IOException("the Parquet footer is damaged: the file has data, but no row group");
      }
    }
  }

  /** Throws if the library's buffers for {@code columns} alone exceed the heap. */
  static void checkHeap(List<SchemaNode> columns) throws IOException {
    long stringColumnCount =
        columns.stream()
            .filter(
                column ->
                    column instanceof SchemaNode.PrimitiveNode primitive
                        && primitive.type() == PhysicalType.BYTE_ARRAY)
            .count();
    long requiredBytes = stringColumnCount * MIN_STRING_COLUMN_BYTES;
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (requiredBytes > heapBytes) {
      throw new IOException(
          "%d string columns need over %d MiB, but the Java heap has %d MiB; raise -Xmx in FRESHPIPE_JAVA_OPTIONS"
              .formatted(stringColumnCount, requiredBytes >> 20, heapBytes >> 20));
    }
  }

  /** Checks the chunks of a column that the import reads. */
  static void checkColumn(Path path, SchemaNode.PrimitiveNode column, List<RowGroup> groups)
      throws IOException {
    for (RowGroup group : groups) {
      ColumnChunk columnChunk = group.columns().get(column.columnIndex());
      ColumnMetaData chunk = columnChunk.metaData();
      if (chunk.totalCompressedSize() > Integer.MAX_VALUE) {
        throw new IOException(
            "column '%s' has a chunk of %d bytes, and the limit is 2 GiB; write smaller row groups"
                .formatted(column.name(), chunk.totalCompressedSize()));
      }
      try (FileChannel channel = FileChannel.open(path);
          Arena arena = Arena.ofConfined()) {
        checkPages(
            channel
                .map(
                    FileChannel.MapMode.READ_ONLY,
                    columnChunk.chunkStartOffset(),
                    chunk.totalCompressedSize(),
                    arena)
                .asByteBuffer(),
            column,
            column.maxRepetitionLevel() == 0 ? group.numRows() : chunk.numValues());
      }
    }
  }

  /**
   * The library loops on a page that exceeds its chunk, decodes all definition levels as RLE, and
   * pairs the columns' values without comparing their counts.
   */
  private static void checkPages(
      ByteBuffer chunk, SchemaNode.PrimitiveNode column, long expectedCount) throws IOException {
    long valueCount = 0;
    while (valueCount < expectedCount && chunk.hasRemaining()) {
      ThriftCompactReader reader = new ThriftCompactReader(chunk.slice());
      PageHeader page = PageHeaderReader.read(reader);
      if (page.compressedPageSize() < 0
          || page.compressedPageSize() > chunk.remaining() - reader.getBytesRead()) {
        break;
      }
      chunk.position(chunk.position() + reader.getBytesRead() + page.compressedPageSize());
      if (page.type() == PageHeader.PageType.DATA_PAGE_V2) {
        valueCount += page.dataPageHeaderV2().numValues();
      } else if (page.type() == PageHeader.PageType.DATA_PAGE) {
        valueCount += page.dataPageHeader().numValues();
        if (column.maxDefinitionLevel() > 0
            && page.dataPageHeader().definitionLevelEncoding() == Encoding.BIT_PACKED) {
          throw new IOException(
              "column '%s' has nulls in the deprecated BIT_PACKED encoding, which is not supported; rewrite the file"
                  .formatted(column.name()));
        }
      }
    }
    if (valueCount != expectedCount) {
      throw new IOException(
          "the Parquet data cannot be decoded: a row group has %d %s, but the pages of column '%s' have %d"
              .formatted(
                  expectedCount,
                  column.maxRepetitionLevel() == 0 ? "rows" : "values",
                  column.name(),
                  valueCount));
    }
  }
}
