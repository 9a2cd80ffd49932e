package io.freshpipe.cli.export;

import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.scan.ScanRow;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.SequencedMap;
import java.util.stream.LongStream;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;

/** Lets DuckDB's threads read a {@link PageFile} as a table, in no particular order. */
final class PageTableFunction
    implements DuckDBTableFunction<PageFile, PageFile.Cursor, PageTableFunction.ThreadState> {
  /** Writes all columns of a row, whose record {@code event} is at. Several threads call it. */
  interface RowDecoder {
    void decodeRow(long rowId, ScanRow row, RecordCursor event, ColumnWriter output);
  }

  /** One thread's part of a query. */
  static final class ThreadState {
    private final ColumnWriter output;
    private final RecordCursor event = new RecordCursor();
    private Iterator<ScanRow> rows = Collections.emptyIterator();
    private long rowId;

    private ThreadState(ColumnWriter output) {
      this.output = output;
    }
  }

  private final PageFile file;
  private final SequencedMap<String, String> sqlTypesByColumn;
  private final RowDecoder decoder;

  PageTableFunction(
      PageFile file, SequencedMap<String, String> sqlTypesByColumn, RowDecoder decoder) {
    this.file = file;
    this.sqlTypesByColumn = sqlTypesByColumn;
    this.decoder = decoder;
  }

  @Override
  public PageFile bind(DuckDBTableFunctionBindInfo info) {
    sqlTypesByColumn.forEach(
        (name, type) -> info.addResultColumn(name, DuckDBColumnType.valueOf(type)));
    info.setCardinality(file.getRowCount(), true);
    return file;
  }

  @Override
  public PageFile.Cursor init(DuckDBTableFunctionInitInfo info) {
    info.setMaxThreads(Runtime.getRuntime().availableProcessors());
    return file.new Cursor();
  }

  @Override
  public ThreadState localInit(DuckDBTableFunctionInitInfo info) {
    long[] projection =
        LongStream.range(0, info.getColumnCount()).map(info::getColumnIndex).toArray();
    return new ThreadState(new ColumnWriter(sqlTypesByColumn.size(), projection));
  }

  /** Returns rows of only one page, which limits their size. */
  @Override
  public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter chunk)
      throws IOException {
    PageFile.Cursor cursor = info.getInitData();
    ThreadState state = info.getLocalInitData();
    while (!state.rows.hasNext()) {
      PageFile.Entry entry = cursor.readEntry();
      if (entry == null) {
        return 0;
      }
      state.rows = entry.decodeRows().iterator();
      state.rowId = entry.firstRowId();
    }
    state.output.beginChunk(chunk);
    for (long count = chunk.capacity(); count > 0 && state.rows.hasNext(); count--) {
      ScanRow row = state.rows.next();
      state.event.reset(row.record(), 0, row.record().length);
      state.event.next();
      decoder.decodeRow(state.rowId++, row, state.event, state.output);
      state.output.endRow();
    }
    return state.output.endChunk();
  }
}
