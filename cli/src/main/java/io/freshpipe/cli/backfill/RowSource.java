package io.freshpipe.cli.backfill;

import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The rows of one input file, in order. */
interface RowSource extends Closeable {
  /** Returns the next row that is not blank, or null at the end of the file. */
  @Nullable Row readRow() throws IOException;

  /** Returns the fraction of the file that has been read, from 0 to 1. */
  double getProgress();
}
