package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads a stored segment, and returns whether it has its checksum. */
public final class ChecksumTask implements SlicedTask<Boolean> {
  private static final int CHUNK_BYTES = 4 << 20;

  private final ObjectStore store;
  private final String key;
  private final StoredObject object;
  private final CRC32C checksum = new CRC32C();
  private long position;

  public ChecksumTask(ObjectStore store, int partition, StoredObject object) {
    this.store = store;
    this.object = object;
    key = object.formatKey(partition);
  }

  @Override
  public @Nullable Boolean runSlice() throws IOException {
    if (position >= object.sizeBytes()) {
      return checksum.getValue() == object.checksum();
    }
    checksum.update(store.readRange(key, position, CHUNK_BYTES));
    position += CHUNK_BYTES;
    return null;
  }
}
