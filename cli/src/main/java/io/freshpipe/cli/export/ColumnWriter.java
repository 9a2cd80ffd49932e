package io.freshpipe.cli.export;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.RecordCursor;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/** Takes each row's values in column order, and writes those that a query needs to its vectors. */
final class ColumnWriter {
  private final long[] projection;
  private final @Nullable DuckDBWritableVector[] vectors;
  // For each text column, its UTF-8 values. One native call then writes all of them.
  private final byte[] @Nullable [] @Nullable [] texts;
  private final long usedColumnLimit;
  private int rowIndex;
  private int columnIndex;

  /** {@code projection} has the table's column index for each of a chunk's vectors. */
  ColumnWriter(int columnCount, long[] projection) {
    this.projection = projection;
    usedColumnLimit = Arrays.stream(projection).max().orElse(-1) + 1;
    vectors = new DuckDBWritableVector[columnCount];
    texts = new byte[columnCount][][];
  }

  void beginChunk(DuckDBDataChunkWriter chunk) {
    rowIndex = 0;
    for (int index = 0; index < projection.length; index++) {
      // A query that needs no column asks for a virtual one.
      if (projection[index] >= 0) {
        int column = Math.toIntExact(projection[index]);
        DuckDBWritableVector vector = chunk.vector(index);
        vectors[column] = vector;
        if (vector.getType() == DuckDBColumnType.VARCHAR) {
          texts[column] = new byte[(int) chunk.capacity()][];
        }
      }
    }
  }

  void endRow() {
    rowIndex++;
    columnIndex = 0;
  }

  /** Returns the row count. */
  int endChunk() {
    for (int column = 0; column < vectors.length; column++) {
      if (texts[column] != null) {
        Objects.requireNonNull(vectors[column])
            .setStringUtf8Batch(0, Arrays.copyOf(texts[column], rowIndex));
      }
    }
    return rowIndex;
  }

  /** Returns whether the query reads the next column. */
  boolean isNextColumnUsed() {
    return vectors[columnIndex] != null;
  }

  /** Returns whether the query reads any column from the next one on. */
  boolean hasUsedColumns() {
    return columnIndex < usedColumnLimit;
  }

  void writeNull() {
    DuckDBWritableVector vector = vectors[columnIndex];
    if (vector != null && texts[columnIndex] == null) {
      vector.setNull(rowIndex);
    }
    columnIndex++;
  }

  void writeLong(long value) {
    DuckDBWritableVector vector = vectors[columnIndex++];
    if (vector != null) {
      vector.setLong(rowIndex, value);
    }
  }

  void writeDouble(double value) {
    DuckDBWritableVector vector = vectors[columnIndex++];
    if (vector != null) {
      vector.setDouble(rowIndex, value);
    }
  }

  void writeBoolean(boolean value) {
    DuckDBWritableVector vector = vectors[columnIndex++];
    if (vector != null) {
      vector.setBoolean(rowIndex, value);
    }
  }

  void writeText(byte[] array, int start, int length) {
    var values = texts[columnIndex++];
    if (values != null) {
      values[rowIndex] = Arrays.copyOfRange(array, start, start + length);
    }
  }

  void writeText(String value) {
    var values = texts[columnIndex++];
    if (values != null) {
      values[rowIndex] = value.getBytes(StandardCharsets.UTF_8);
    }
  }

  void writeField(RecordCursor event, int index, FieldType type) {
    if (!isNextColumnUsed() || event.isNull(index)) {
      writeNull();
      return;
    }
    switch (type) {
      case STRING ->
          writeText(event.getArray(), event.getStringStart(index), event.getStringLength(index));
      case LONG -> writeLong(event.getLong(index));
      case DOUBLE -> writeDouble(event.getDouble(index));
      case BOOLEAN -> writeBoolean(event.getBoolean(index));
    }
  }
}
