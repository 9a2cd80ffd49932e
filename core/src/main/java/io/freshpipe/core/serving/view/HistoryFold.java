package io.freshpipe.core.serving.view;

import io.freshpipe.core.storage.rowstore.RowSink;
import java.io.Closeable;
import java.io.IOException;

/** Passes the records of some consecutive segment ranges to rows, in key order. */
interface HistoryFold extends Closeable {
  /** The work of a slice, in units of about 2 ns. */
  int SLICE_WORK = 128_000;

  int ROW_WORK = 200;
  int ROW_BYTE_WORK = 2;
  int RUN_WORK = 40;

  /** Returns the offset that the rows are at once the fold is finished. */
  long getLastOffset();

  long getFailedEventCount();

  /** Returns how many of the reported records were not read, since no window reaches them. */
  long getSkippedCount();

  boolean isFinished();

  /**
   * Passes rows to {@code sink}, and reads about {@code maxCount} records at most. Returns their
   * number plus that of skipped records.
   */
  long foldSlice(RowSink sink, int maxCount) throws IOException;
}
