package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.SlicedTask;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads a base file into memory, for {@link RowBase#adoptImage}. */
final class LoadImageTask implements SlicedTask<RowBase> {
  private final RowBase base;
  private final PagedBuffer image;
  private final BlockTable leaves;
  private @Nullable BaseScanner scanner;

  /** Takes over {@code base}. */
  LoadImageTask(RowBase base) {
    this.base = base;
    image = new PagedBuffer(base.getMemory());
    BlockTable residentLeaves = base.getLeaves();
    leaves = residentLeaves == null ? new BlockTable(base.getMemory(), 0) : residentLeaves.retain();
  }

  @Override
  public @Nullable RowBase runSlice() throws IOException {
    if (scanner == null) {
      scanner = new BaseScanner(base);
    }
    int size = scanner.readChunk();
    image.appendBytes(scanner.row.array, 0, size);
    if (size > 0) {
      return null;
    }
    if (base.getLeaves() == null) {
      try (BaseFileReader file = base.openReader()) {
        file.readIndex(
                base.getDirectory().partition(),
                base.getSummary().programId(),
                base.getOffset(),
                base.getMemory(),
                _ -> leaves)
            .close();
      }
    }
    image.retain();
    return new RowBase(
        base.getDirectory(),
        base.getIndex().retain(),
        base.getMemory(),
        true,
        leaves.retain(),
        image);
  }

  @Override
  public void close() throws IOException {
    try (base;
        leaves;
        Closeable _ = scanner) {
      image.release();
    }
  }

  @Override
  public void discardResult(RowBase result) {
    result.close();
  }
}
