package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;

/** Reads a stored segment with one request for each call. */
record ObjectReader(SegmentDirectory directory, StoredObject object) implements FileStore.Reader {
  @Override
  public long getSizeBytes() {
    return object.sizeBytes();
  }

  @Override
  public void readFully(long position, byte[] destination, int start, int length)
      throws IOException {
    if (length == 0) {
      return;
    }
    String key = object.formatKey(directory.getPartition());
    byte[] contents = directory.getStore().readRange(key, position, length);
    if (contents.length != length) {
      throw new MalformedDataException(
          "object " + key + " has fewer than " + object.sizeBytes() + " bytes");
    }
    System.arraycopy(contents, 0, destination, start, length);
  }

  @Override
  public void close() {}
}
