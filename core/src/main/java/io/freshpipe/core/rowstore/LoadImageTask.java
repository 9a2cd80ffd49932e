package io.freshpipe.core.rowstore;

import io.freshpipe.core.runtime.SlicedTask;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads a base file into memory. */
final class LoadImageTask implements SlicedTask<PagedBuffer> {
  private final RowBase base;
  private final PagedBuffer image;
  private @Nullable BaseScanner scanner;

  /** Takes over {@code base}. */
  LoadImageTask(RowBase base) {
    this.base = base;
    image = new PagedBuffer(base.getMemory());
  }

  @Override
  public @Nullable PagedBuffer runSlice() throws IOException {
    if (scanner == null) {
      scanner = new BaseScanner(base.getIndex(), base.openBlocks());
    }
    int size = scanner.readChunk();
    image.appendBytes(scanner.row.array, 0, size);
    if (size > 0) {
      return null;
    }
    image.retain();
    return image;
  }

  @Override
  public void close() throws IOException {
    try (base;
        Closeable _ = scanner) {
      image.release();
    }
  }

  @Override
  public void discardResult(PagedBuffer result) {
    result.release();
  }
}
