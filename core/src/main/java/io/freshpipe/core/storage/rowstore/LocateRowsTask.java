package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.SlicedTask;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Builds the {@link RowLocator} of a resident base. */
final class LocateRowsTask implements SlicedTask<RowLocator> {
  private static final int SLICE_ROW_COUNT = 2048;
  private static final int SLICE_BYTES = 1 << 20;

  private final RowBase base;
  private final RowLocator locator;
  private @Nullable BaseScanner scanner;
  private int position;
  private boolean isHandedOver;

  /** Takes over {@code base}, whose size must fit an int. */
  LocateRowsTask(RowBase base) {
    this.base = base;
    locator = new RowLocator(base.getMemory(), base.getRowCount());
  }

  @Override
  public @Nullable RowLocator runSlice() throws IOException {
    if (locator.tryAllocateSlots()) {
      return null;
    }
    if (scanner == null) {
      scanner = new BaseScanner(base);
    }
    int startPosition = position;
    for (int i = 0; i < SLICE_ROW_COUNT && position - startPosition < SLICE_BYTES; i++) {
      if (!scanner.nextRow()) {
        isHandedOver = true;
        return locator;
      }
      BlockCursor row = scanner.row;
      int length = row.dataStart + row.dataLength - row.rowStart;
      locator.addRow(RowTable.hashKey(row.array, row.keyStart, row.keyLength), position, length);
      position += length;
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    try (base;
        BaseScanner _ = scanner) {
      if (!isHandedOver) {
        isHandedOver = true;
        locator.close();
      }
    }
  }

  @Override
  public void discardResult(RowLocator result) {
    result.close();
  }
}
