package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.SlicedTask;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the first key of some blocks of a base, whose index has only a prefix of each. */
final class ListKeysTask implements SlicedTask<List<ByteBuffer>> {
  private final RowBase base;
  private final List<Integer> blocks;
  private final List<ByteBuffer> keys = new ArrayList<>();

  /** Takes over {@code base}. {@code blocks} must not be empty. */
  ListKeysTask(RowBase base, List<Integer> blocks) {
    this.base = base;
    this.blocks = blocks;
  }

  @Override
  public @Nullable List<ByteBuffer> runSlice() throws IOException {
    BlockCursor row =
        base.readBlock(Objects.requireNonNull(base.getLeaves()), blocks.get(keys.size()));
    row.nextRow();
    keys.add(
        ByteBuffer.wrap(Arrays.copyOfRange(row.array, row.keyStart, row.keyStart + row.keyLength)));
    return keys.size() == blocks.size() ? keys : null;
  }

  @Override
  public void close() {
    base.close();
  }
}
